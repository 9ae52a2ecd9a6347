package estimate

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"sunkv/internal/placement/planner"
	"sunkv/internal/tools/scenario"
)

type dayTotals struct {
	handoffCount, swapCount, learnerCount int
	stagedBytes                           float64
}

type shardTotals struct {
	readCount, arrivalReadCount, arrivalCount, readyCount, planCount int
	slowReadCounts, slowArrivalReadCounts                            [causeCount]int
	writeMs, writeFloorMs                                            float64
	demandRegions                                                    planner.RegionSet
	days                                                             []dayTotals
}

func (t *shardTotals) findDay(day int) *dayTotals {
	for len(t.days) <= day {
		t.days = append(t.days, dayTotals{})
	}
	return &t.days[day]
}

func (s *shardState) measureRequest(next request, outcome cause) {
	p, totals, region := s.partition, &s.totals, int(next.region)
	totals.demandRegions = totals.demandRegions.With(region)
	if next.isWrite {
		pauseMs := p.toRealMs(max(s.pausedUntil.Sub(p.now), 0))
		totals.writeMs += pauseMs + s.buildWritePath().WriteMs(region)
		totals.writeFloorMs += p.nearestMs[region]
		return
	}
	isLocal := outcome == causeNone
	if totals.readCount++; !isLocal {
		totals.slowReadCounts[outcome]++
	}
	if next.arrivalNumber == 0 {
		return
	}
	if totals.arrivalReadCount++; !isLocal {
		totals.slowArrivalReadCounts[outcome]++
	}
	if state := &s.regions[region]; state.lastArrivalNumber != next.arrivalNumber {
		state.lastArrivalNumber = next.arrivalNumber
		if totals.arrivalCount++; isLocal {
			totals.readyCount++
		}
	}
}

// Cause is the part of the slow read shares that has one cause.
type Cause struct {
	Name                 string  `json:"name"`
	SlowArrivalReadShare float64 `json:"slow_arrival_read_share"`
	SlowReadShare        float64 `json:"slow_read_share"`
}

// Report holds estimates of the metrics of the same names in `sunkv bench`.
type Report struct {
	SlowArrivalReadShare  float64 `json:"slow_arrival_read_share"`
	SlowReadShare         float64 `json:"slow_read_share"`
	ReadyShare            float64 `json:"ready_share"`
	WriteRatio            float64 `json:"write_ratio"`
	MultiRegionWriteRatio float64 `json:"multi_region_write_ratio"`
	StoredCopies          float64 `json:"stored_copies"`
	// StagedShares holds the staged bytes of each day, over the bytes of user data. The first includes the warm-up.
	StagedShares           []float64 `json:"staged_shares"`
	HandoffCount           int       `json:"handoff_count"`
	VoterChangeCount       int       `json:"voter_change_count"`
	LearnerChangeCount     int       `json:"learner_change_count"`
	MaxShardHandoffs       int       `json:"max_shard_handoffs"`
	MaxShardVoterChanges   int       `json:"max_shard_voter_changes"`
	MaxShardLearnerChanges int       `json:"max_shard_learner_changes"`
	PlanCount              int       `json:"plan_count"`
	Causes                 []Cause   `json:"causes"`
}

func divide[Number int | float64](numerator, denominator Number) float64 {
	if denominator == 0 {
		return 0
	}
	return float64(numerator) / float64(denominator)
}

func sumShards[Number int | float64](shards []*shardState, read func(*shardState) Number) (sum Number) {
	for _, shard := range shards {
		sum += read(shard)
	}
	return sum
}

func computeWriteRatio(shards []*shardState) float64 {
	return divide(sumShards(shards, func(s *shardState) float64 { return s.totals.writeMs }),
		sumShards(shards, func(s *shardState) float64 { return s.totals.writeFloorMs }))
}

func createReport(source *scenario.Scenario, shards []*shardState) *Report {
	readCount := sumShards(shards, func(s *shardState) int { return s.totals.readCount })
	arrivalReadCount := sumShards(shards, func(s *shardState) int { return s.totals.arrivalReadCount })
	userBytes := sumShards(shards, func(s *shardState) float64 { return float64(s.input.SizeBytes) })
	report := &Report{
		ReadyShare: divide(sumShards(shards, func(s *shardState) int { return s.totals.readyCount }),
			sumShards(shards, func(s *shardState) int { return s.totals.arrivalCount })),
		WriteRatio:            computeWriteRatio(shards),
		MultiRegionWriteRatio: computeWriteRatio(slices.DeleteFunc(slices.Clone(shards), func(s *shardState) bool { return s.totals.demandRegions.Len() < 2 })),
		StoredCopies: divide(sumShards(shards, func(s *shardState) float64 {
			return float64(s.input.SizeBytes) * float64((s.input.Members() | s.input.Copies).Len())
		}), userBytes),
		PlanCount:    sumShards(shards, func(s *shardState) int { return s.totals.planCount }),
		StagedShares: make([]float64, (source.ReplayEnd.Sub(source.MeasureStart)-1)/(24*time.Hour)+1),
	}
	for index, name := range causeNames {
		part := Cause{
			Name:                 name,
			SlowArrivalReadShare: divide(sumShards(shards, func(s *shardState) int { return s.totals.slowArrivalReadCounts[index] }), arrivalReadCount),
			SlowReadShare:        divide(sumShards(shards, func(s *shardState) int { return s.totals.slowReadCounts[index] }), readCount),
		}
		report.Causes = append(report.Causes, part)
		report.SlowArrivalReadShare, report.SlowReadShare = report.SlowArrivalReadShare+part.SlowArrivalReadShare, report.SlowReadShare+part.SlowReadShare
	}
	for _, shard := range shards {
		for index, day := range shard.totals.days {
			report.StagedShares[min(max(index-1, 0), len(report.StagedShares)-1)] += divide(day.stagedBytes, userBytes)
			report.HandoffCount, report.VoterChangeCount = report.HandoffCount+day.handoffCount, report.VoterChangeCount+day.swapCount
			report.MaxShardHandoffs, report.MaxShardVoterChanges = max(report.MaxShardHandoffs, day.handoffCount), max(report.MaxShardVoterChanges, day.swapCount)
			report.LearnerChangeCount, report.MaxShardLearnerChanges = report.LearnerChangeCount+day.learnerCount, max(report.MaxShardLearnerChanges, day.learnerCount)
		}
	}
	return report
}

// Print writes the report as a table.
func (r *Report) Print(output io.Writer) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintf(table, "slow_arrival_read_share\t%.3f%%\nslow_read_share\t%.3f%%\nready_share\t%.2f%%\n", 100*r.SlowArrivalReadShare, 100*r.SlowReadShare, 100*r.ReadyShare)
	fmt.Fprintf(table, "write_ratio\t%.3f\nmulti_region_write_ratio\t%.3f\nstored_copies\t%.3f\n", r.WriteRatio, r.MultiRegionWriteRatio, r.StoredCopies)
	for day, share := range r.StagedShares {
		fmt.Fprintf(table, "staged on day %d\t%.2f%% of the data\n", day+1, 100*share)
	}
	fmt.Fprintf(table, "handoff_count\t%d, at most %d per shard and day\n", r.HandoffCount, r.MaxShardHandoffs)
	fmt.Fprintf(table, "voter_change_count\t%d, at most %d per shard and day\n", r.VoterChangeCount, r.MaxShardVoterChanges)
	fmt.Fprintf(table, "learner_change_count\t%d, at most %d per shard and day\n", r.LearnerChangeCount, r.MaxShardLearnerChanges)
	for _, part := range r.Causes {
		fmt.Fprintf(table, "%s\t%.3f%% of arrival reads, %.3f%% of reads\n", part.Name, 100*part.SlowArrivalReadShare, 100*part.SlowReadShare)
	}
}
