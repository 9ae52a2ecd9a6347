package status

import (
	"cmp"
	"slices"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/placement/forecast"
	"sunkv/internal/topology"
)

const maxListedWarningCount = 20

func createOverview(clusterView topology.Topology, clusterTime time.Time, cacheTime time.Duration, regions []regionReport, cuts cutSummary) adminapi.Overview {
	self, settings := clusterView.Self(), clusterView.Settings()
	overview := adminapi.Overview{
		Node: self.Name, Region: self.Region, Time: settings.ScenarioClock.ToScenarioTime(clusterTime).UTC(), Speed: settings.ScenarioClock.Speed(),
		RefreshSeconds: cacheTime.Seconds(), Policy: settings.Policy, LinkMbitS: settings.LinkMbitS,
	}
	var backlog adminapi.Backlog
	var totals clusterTotals
	var reachedRegions []string
	for _, region := range regions {
		if region.AnswerCount > 0 {
			reachedRegions = append(reachedRegions, region.Name)
		}
		totals.add(region.Totals)
		region.RoundTripMs = map[string]float64{}
		for _, other := range regions {
			region.RoundTripMs[other.Name] = readRoundTripMs(clusterView, region.Name, other.Name)
		}
		overview.Regions = append(overview.Regions, region.RegionOverview)
		addBacklog(&backlog, region.Staging)
		overview.Warnings, overview.WarningCount = append(overview.Warnings, region.Warnings...), overview.WarningCount+region.WarningCount
	}
	clusterWarnings := append(totals.findWarnings(clusterView), findBacklogWarnings(backlog, overview.Speed)...)
	warnings := addPartitionWarnings(clusterView, append(clusterWarnings, overview.Warnings...), cuts, reachedRegions, &totals)
	overview.WarningCount += len(warnings) - len(overview.Warnings)
	overview.Warnings = keepFirst(warnings, maxListedWarningCount)
	return overview
}

// sumRegion takes the activities of the members that have a report.
func sumRegion(name string, members []adminapi.NodeStatus, activities []adminapi.Activity) regionReport {
	region := adminapi.RegionOverview{Name: name, NodeCount: len(members), SentMbitS: map[string]adminapi.ClassRates{}, Activity: sumActivities(activities)}
	for _, member := range members {
		region.Warnings = append(region.Warnings, findNodeWarnings(member)...)
		report := member.Report
		if report == nil {
			continue
		}
		region.AnswerCount++
		region.LeaderCount += report.Stats.LeaderCount
		region.ReadLeaseCount += report.Stats.ReadLeaseCount
		region.ReplicaCount += report.Stats.ReplicaCount
		region.ReplicaBytes += report.Stats.ReplicaBytes
		region.RetainedBytes += report.Stats.RetainedBytes
		addBacklog(&region.Staging, report.Staging)
		for to := range report.SentMbitS {
			if region.SentMbitS[to] == nil {
				region.SentMbitS[to] = sumRates(members, name, to)
			}
		}
	}
	region.Warnings, region.WarningCount = keepFirst(region.Warnings, maxListedWarningCount), len(region.Warnings)
	region.FullestNodes = listFullestNodes(members)
	return regionReport{region, sumClusterTotals(members)}
}

func sumActivities(activities []adminapi.Activity) adminapi.Activity {
	sum := adminapi.Activity{HandoffCounts: map[string]int{}, DueCopies: []adminapi.DueCopies{}, Demand: sumSeries(activities), Rankings: sumRankings(activities)}
	for _, activity := range activities {
		sum.Requests.Reads += activity.Requests.Reads
		sum.Requests.ForwardedReads += activity.Requests.ForwardedReads
		sum.Requests.Writes += activity.Requests.Writes
		sum.FailoverCount += activity.FailoverCount
		sum.BusiestShards = append(sum.BusiestShards, activity.BusiestShards...)
		sum.RecentHandoffs = append(sum.RecentHandoffs, activity.RecentHandoffs...)
		for region, count := range activity.HandoffCounts {
			sum.HandoffCounts[region] += count
		}
		sum.DueCopies = addElements(sum.DueCopies, activity.DueCopies, adminapi.DueCopies.Add)
	}
	slices.SortFunc(sum.BusiestShards, func(a, b adminapi.ShardDemand) int { return cmp.Compare(b.ReadsPerHour, a.ReadsPerHour) })
	slices.SortFunc(sum.RecentHandoffs, func(a, b adminapi.Handoff) int { return b.At.Compare(a.At) })
	sum.BusiestShards, sum.RecentHandoffs = keepFirst(sum.BusiestShards, adminapi.MaxListedShardCount), keepFirst(sum.RecentHandoffs, adminapi.MaxListedShardCount)
	return sum
}

// sumSeries starts with the latest start, because nodes answer on either side of a step's boundary.
func sumSeries(activities []adminapi.Activity) adminapi.DemandSeries {
	sum := adminapi.DemandSeries{ActualReads: []uint64{}, ForecastReads: []float32{}}
	for _, activity := range activities {
		if activity.Demand.Start.After(sum.Start) {
			sum.Start = activity.Demand.Start
		}
	}
	for _, activity := range activities {
		series := activity.Demand
		offset := int(sum.Start.Sub(series.Start) / forecast.Step)
		sum.ActualReads = addElements(sum.ActualReads, series.ActualReads[min(offset, len(series.ActualReads)):], func(a, b uint64) uint64 { return a + b })
		sum.ForecastReads = addElements(sum.ForecastReads, series.ForecastReads[min(offset, len(series.ForecastReads)):], func(a, b float32) float32 { return a + b })
	}
	return sum
}

// addElements adds values to sum by index, and extends sum as needed.
func addElements[T any](sum, values []T, add func(a, b T) T) []T {
	for index, value := range values {
		if index < len(sum) {
			sum[index] = add(sum[index], value)
		} else {
			sum = append(sum, value)
		}
	}
	return sum
}

// keepFirst returns a copy of at most count values. It is never nil, so it encodes as a JSON array.
func keepFirst[T any](values []T, count int) []T {
	return append([]T{}, values[:min(len(values), count)]...)
}
