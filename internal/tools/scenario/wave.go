package scenario

import (
	"fmt"
	"math"
	"time"

	"sunkv/internal/placement/demandcsv"
)

// This file generates a few minutes of one day in uncompressed time, with production's shard sizes and request rates.
// The same seed gives the same shards on every day, so one preloaded cluster can replay several days.

const (
	waveDuration = 4 * time.Minute
	// Teams arrive between firstArrivalOffset and lastArrivalOffset after replay_start. The largest shard's team is last.
	firstArrivalOffset = 2 * time.Minute
	lastArrivalOffset  = 3 * time.Minute
	workdayDuration    = 8 * time.Hour

	meanReadsPerSecond  = 2.5
	meanWritesPerSecond = 0.25
	// largestShardFactor is the size of the first shard over the mean size.
	largestShardFactor = 10
	sizeSigma          = 0.6
	// Of every movingInterval shards of a home region, one has a second team in the opposite region.
	movingInterval = 4
)

// addWaveShards announces half of the arrivals by hints. The other half have history.
func (g *generator) addWaveShards() {
	count := g.preset.shardCount
	sizes, loads := g.drawFactors(count, sizeSigma), g.drawFactors(count, g.preset.loadSigma)
	sizes[0], loads[0] = largestShardFactor, largestShardFactor
	normalizeMean(sizes)
	normalizeMean(loads)
	for index := range count {
		home, rank := index%len(sites), index/len(sites)
		kind := "office"
		if rank%movingInterval == 0 {
			kind = []string{"daily", "hinted"}[rank/movingInterval%2]
		}
		shard := Shard{fmt.Sprintf("%s-%04d", kind, index), sites[home].region, int64(g.preset.meanShardBytes * sizes[index])}
		g.shards = append(g.shards, shard)
		g.addWaveTeam(shard.Name, shard.HomeRegion, time.Hour-workdayDuration, loads[index], g.firstDate)
		if kind == "office" {
			continue
		}
		region, firstDate := sites[(home+len(sites)/2)%len(sites)].region, g.firstDate
		offset := time.Duration(drawBetween(g.random, float64(firstArrivalOffset), float64(lastArrivalOffset))).Round(time.Second)
		if index == 0 {
			offset = lastArrivalOffset
		}
		if start := g.config.ReplayStart.Add(offset); kind == "hinted" {
			firstDate = g.firstDate.AddDate(0, 0, waveHistoryDays)
			g.hints = append(g.hints, demandcsv.Hint{Shard: shard.Name, Region: region, Start: start, End: start.Add(workdayDuration)})
		}
		g.addWaveTeam(shard.Name, region, offset, loads[index], firstDate)
	}
}

// addWaveTeam adds a team that starts work at offset from replay_start, and at that time of each weekday since firstDate.
func (g *generator) addWaveTeam(shard, region string, offset time.Duration, load float64, firstDate time.Time) {
	for dayStart := g.config.ReplayStart.Add(offset); !dayStart.Before(firstDate); dayStart = dayStart.AddDate(0, 0, -1) {
		if mondayToFriday>>dayStart.Weekday()&1 == 0 {
			continue
		}
		for start := dayStart; start.Sub(dayStart) < workdayDuration && start.Before(g.config.ReplayEnd); {
			row := demandcsv.Row{Start: start, Duration: min(time.Hour, g.config.ReplayEnd.Sub(start)), Shard: shard, Region: region}
			row.Reads = int64(math.Ceil(load * meanReadsPerSecond * row.Duration.Seconds()))
			row.Writes = int64(math.Round(load * meanWritesPerSecond * row.Duration.Seconds()))
			g.rows, start = append(g.rows, row), row.End()
		}
	}
}

func (g *generator) drawFactors(count int, sigma float64) []float64 {
	factors := make([]float64, count)
	for index := range factors {
		factors[index] = g.drawFactor(sigma)
	}
	return factors
}

// normalizeMean scales values to a mean of 1.
func normalizeMean(values []float64) {
	total := 0.0
	for _, value := range values {
		total += value
	}
	for index := range values {
		values[index] *= float64(len(values)) / total
	}
}
