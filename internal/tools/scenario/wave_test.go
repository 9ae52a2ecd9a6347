package scenario

import (
	"math"
	"slices"
	"testing"
)

func TestWaveRepeatsItsArrivalsOnTheSameShards(t *testing.T) {
	const shardCount, arrivalCount = 48, 12
	first, _ := generateAndLoad(t, GenerateOptions{Preset: "real-sizes", ShardCount: shardCount})
	for dayOffset := range 5 {
		loaded, rows := generateAndLoad(t, GenerateOptions{Preset: "real-sizes", ShardCount: shardCount, DayOffset: dayOffset})
		detectors, replayedArrivalCount, homeReadCount := make([]ArrivalDetector, shardCount), 0, 0.0
		for _, row := range rows {
			index, _ := loaded.ShardIndex(row.Shard)
			_, isArrival := detectors[index].ObserveRow(slices.Index(loaded.Regions, row.Region), row.Start, row.End())
			switch {
			case row.Start.Before(loaded.ReplayStart):
			case isArrival:
				replayedArrivalCount++
			default:
				homeReadCount += float64(row.Reads)
			}
		}
		readRate := homeReadCount / shardCount / loaded.ToRealOffset(loaded.ReplayEnd).Seconds()
		if !slices.Equal(loaded.Shards, first.Shards) || replayedArrivalCount != arrivalCount || math.Abs(readRate-2.5) > 0.01 {
			t.Errorf("day %d has %d arrivals and %.2f reads per shard and second: expected %d and 2.5, on the shards of day 0",
				dayOffset, replayedArrivalCount, readRate, arrivalCount)
		}
	}
}
