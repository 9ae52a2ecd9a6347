// Package bench replays a scenario against a real cluster, checks every answer, and computes the metrics that
// docs/benchmarking.md defines.
//
// A run has three roles. The coordinator preloads the cluster, starts the scenario's clock and samples the nodes'
// counters. Load generators each replay a share of the demand. The reporter reads the written keys a last time, checks
// the merged history and merges the metrics. Run plays all three in one process.
package bench

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"sunkv/internal/cluster"
	"sunkv/internal/history"
	"sunkv/internal/scenario"
)

const (
	// streamCount is the number of streams in a shard. They have the key indexes below it; strings have the rest.
	streamCount = 16
	// minValueBytes holds a value's number and 8 bytes that depend on it. Canaries write values of this size.
	minValueBytes = 16
	// maxValueBytes keeps a page of stream entries within a node's reply limit.
	maxValueBytes     = 512 << 10
	maxRegionCount    = 127
	canariesPerRegion = 3
	scenarioDay       = 24 * time.Hour
)

// Workload is a scenario with its canary shards and the layout of every shard's keys.
type Workload struct {
	*scenario.Scenario
	// shards holds the scenario's shards, then the canaries.
	shards []shardLayout
	// nearestRoundTrips holds each region's round trip to the nearest other region.
	nearestRoundTrips []time.Duration
}

type shardLayout struct {
	name                    string
	slot                    uint16
	homeRegion              int
	valueBytes              int
	stringCount, entryCount int
}

// LoadWorkload reads the scenario in directory.
func LoadWorkload(directory string) (*Workload, error) {
	loaded, err := scenario.Load(directory)
	if err != nil {
		return nil, err
	}
	if loaded.ValueBytes < minValueBytes || loaded.ValueBytes > maxValueBytes {
		return nil, fmt.Errorf("value_bytes is %d: expected %d to %d", loaded.ValueBytes, minValueBytes, maxValueBytes)
	}
	if len(loaded.Regions) > maxRegionCount {
		return nil, fmt.Errorf("regions has %d names: expected at most %d", len(loaded.Regions), maxRegionCount)
	}
	w := &Workload{Scenario: loaded}
	for _, shard := range loaded.Shards {
		valueCount := max(int(shard.SizeBytes/int64(loaded.ValueBytes)), 1)
		w.addShard(shard.Name, slices.Index(w.Regions, shard.HomeRegion), loaded.ValueBytes, valueCount-valueCount/2, valueCount/2)
	}
	for region, regionName := range w.Regions {
		w.nearestRoundTrips = append(w.nearestRoundTrips, w.RoundTrip(regionName, w.Regions[w.sortByDistance(region)[0]]))
		for number := 1; number <= canariesPerRegion; number++ {
			name := fmt.Sprintf("canary-%s-%d", regionName, number)
			if _, exists := w.ShardIndex(name); exists {
				return nil, fmt.Errorf("the shard name %q is reserved for a canary", name)
			}
			w.addShard(name, region, minValueBytes, 2, 0)
		}
	}
	return w, nil
}

// ReduceCanaries keeps one canary per region. That saves two thirds of the canaries' writes, which in a very small
// scenario are as many as its own, and makes max_unavailable_ms a smaller sample.
func (w *Workload) ReduceCanaries() {
	var kept []shardLayout
	for canaries := range slices.Chunk(w.listCanaries(), canariesPerRegion) {
		kept = append(kept, canaries[0])
	}
	w.shards = append(w.shards[:len(w.Shards)], kept...)
}

func (w *Workload) addShard(name string, homeRegion, valueBytes, stringCount, entryCount int) {
	w.shards = append(w.shards, shardLayout{name, cluster.ComputeSlot(name), homeRegion, valueBytes, stringCount, entryCount})
}

func (w *Workload) listCanaries() []shardLayout { return w.shards[len(w.Shards):] }

// sortByDistance returns all regions but origin, nearest first.
func (w *Workload) sortByDistance(origin int) []int {
	var regions []int
	for region := range w.Regions {
		if region != origin {
			regions = append(regions, region)
		}
	}
	slices.SortStableFunc(regions, func(a, b int) int { return cmp.Compare(w.RTTMillis[origin][a], w.RTTMillis[origin][b]) })
	return regions
}

// ReplayDuration returns the real time from replay_start to replay_end.
func (w *Workload) ReplayDuration() time.Duration { return w.ToRealOffset(w.ReplayEnd) }

func (w *Workload) toScenarioTime(offset time.Duration) time.Time {
	clock := cluster.ScenarioClock{ScenarioOrigin: w.ReplayStart, DaySeconds: w.DaySeconds}
	return clock.ToScenarioTime(clock.RealOrigin.Add(offset))
}

// periodClock divides the replay into periods of one scenario duration, counted from an origin.
type periodClock struct {
	origin, length time.Duration
	count          int
}

func (w *Workload) newPeriodClock(origin time.Time, length time.Duration) periodClock {
	return periodClock{
		origin: w.ToRealOffset(origin),
		length: max(w.ToRealOffset(w.ReplayStart.Add(length)), 1),
		count:  int((w.ReplayEnd.Sub(origin) + length - 1) / length),
	}
}

// newDayClock returns the measured days.
func (w *Workload) newDayClock() periodClock { return w.newPeriodClock(w.MeasureStart, scenarioDay) }

// findPeriod returns the period of a real offset. Offsets outside all periods belong to the nearest one.
func (c periodClock) findPeriod(offset time.Duration) int {
	return min(int(max(offset-c.origin, 0)/c.length), c.count-1)
}

// countInitialValues returns the number of values that the preload gives key.
func (w *Workload) countInitialValues(key history.Key) int {
	if key.Index >= streamCount {
		return 1
	}
	return (w.shards[key.Shard].entryCount + streamCount - 1 - int(key.Index)) / streamCount
}

func (w *Workload) appendKey(buffer []byte, key history.Key) []byte {
	buffer = append(append(buffer, '{'), w.shards[key.Shard].name...)
	if key.Index < streamCount {
		return strconv.AppendUint(append(buffer, "}x"...), uint64(key.Index), 10)
	}
	return strconv.AppendUint(append(buffer, "}s"...), uint64(key.Index-streamCount), 10)
}

func (w *Workload) formatKey(key history.Key) string { return string(w.appendKey(nil, key)) }

// appendValue appends the bytes that stand for a numbered value of key: the number, then incompressible bytes that
// depend on the key and the number. A reader can therefore verify a value without knowing who wrote it.
func (w *Workload) appendValue(buffer []byte, key history.Key, number uint64) []byte {
	end := len(buffer) + w.shards[key.Shard].valueBytes
	buffer = binary.BigEndian.AppendUint64(buffer, number)
	var random rand.PCG
	random.Seed(uint64(key.Shard)<<32|uint64(key.Index), number)
	for len(buffer) < end {
		buffer = binary.LittleEndian.AppendUint64(buffer, random.Uint64())
	}
	return buffer[:end]
}
