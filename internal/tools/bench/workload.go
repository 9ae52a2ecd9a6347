// Package bench replays a scenario against a real cluster, checks every answer, and computes the metrics that
// docs/reference/benchmarking.md defines.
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

	"sunkv/internal/placement/demandcsv"
	"sunkv/internal/tools/history"
	"sunkv/internal/tools/scenario"
	"sunkv/internal/topology"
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
	// shardCount and dataBytes describe the whole scenario.
	shardCount int
	dataBytes  int64
	// pack is set for a packed scenario. Its workload has only the shards of packedSlots, and their checkRanks.
	pack        *packReader
	packedSlots slotSet
	checkRanks  []uint32
	// nearestRoundTrips holds each region's round trip to the nearest other region.
	nearestRoundTrips []time.Duration
}

type shardLayout struct {
	name string
	// number is the shard's index in a workload with all shards. Values and records depend on it.
	number                  uint32
	slot                    uint16
	homeRegion              int
	valueBytes              int
	stringCount, entryCount int
}

// LoadWorkload reads the scenario in directory. Of a packed one, each role reads the shards that it needs later.
func LoadWorkload(directory string) (*Workload, error) {
	pack, err := openPack(directory)
	if err != nil {
		return nil, err
	}
	load := scenario.Load
	if pack != nil {
		load = scenario.LoadWithoutShards
	}
	loaded, err := load(directory)
	if err != nil {
		return nil, err
	}
	if loaded.ValueBytes < minValueBytes || loaded.ValueBytes > maxValueBytes {
		return nil, fmt.Errorf("value_bytes is %d: expected %d to %d", loaded.ValueBytes, minValueBytes, maxValueBytes)
	}
	if len(loaded.Regions) > maxRegionCount {
		return nil, fmt.Errorf("regions has %d names: expected at most %d", len(loaded.Regions), maxRegionCount)
	}
	w := &Workload{Scenario: loaded, shardCount: len(loaded.Shards), pack: pack}
	if pack != nil {
		if !slices.Equal(pack.Regions, w.Regions) || !pack.ReplayStart.Equal(w.ReplayStart) {
			return nil, fmt.Errorf("regions or replay_start of %s changed after it was packed: pack it again", directory)
		}
		w.shardCount, w.dataBytes, w.packedSlots = pack.ShardCount, pack.DataBytes, newEmptySlotSet()
	}
	for number, shard := range loaded.Shards {
		w.addScenarioShard(shard, uint32(number))
		w.dataBytes += shard.SizeBytes
	}
	for region, regionName := range w.Regions {
		w.nearestRoundTrips = append(w.nearestRoundTrips, w.RoundTrip(regionName, w.Regions[w.sortByDistance(region)[0]]))
		for number := 1; number <= canariesPerRegion; number++ {
			name := fmt.Sprintf("canary-%s-%d", regionName, number)
			if _, exists := w.ShardIndex(name); exists {
				return nil, fmt.Errorf("the shard name %q is reserved for a canary", name)
			}
			w.addShard(name, uint32(w.shardCount+len(w.listCanaries())), region, minValueBytes, 2, 0)
		}
	}
	return w, nil
}

// ReduceCanaries keeps one canary per region. That saves two thirds of the canaries' writes, which in a very small
// scenario are as many as its own, and makes max_unavailable_ms a smaller sample.
func (w *Workload) ReduceCanaries() {
	var kept []shardLayout
	for canaries := range slices.Chunk(w.listCanaries(), canariesPerRegion) {
		canaries[0].number = uint32(w.shardCount + len(kept))
		kept = append(kept, canaries[0])
	}
	w.shards = append(w.shards[:len(w.Shards)], kept...)
}

func (w *Workload) addShard(name string, number uint32, homeRegion, valueBytes, stringCount, entryCount int) {
	w.shards = append(w.shards, shardLayout{name, number, topology.ComputeSlot(name), homeRegion, valueBytes, stringCount, entryCount})
}

func (w *Workload) addScenarioShard(shard scenario.Shard, number uint32) {
	valueCount := max(int(shard.SizeBytes/int64(w.ValueBytes)), 1)
	w.addShard(shard.Name, number, slices.Index(w.Regions, shard.HomeRegion), w.ValueBytes, valueCount-valueCount/2, valueCount/2)
}

// indexedRow is a row of demand with the indexes of its shard and its region.
type indexedRow struct {
	demandcsv.Row
	shard, region int
	// replayNumber counts the replayed rows of all shards before this one. It seeds the row's requests.
	replayNumber uint32
}

func (w *Workload) isReplayed(row *demandcsv.Row) bool {
	return !row.Start.Before(w.ReplayStart) && row.Start.Before(w.ReplayEnd) && row.Reads+row.Writes > 0
}

// visitDemand calls visit with the rows of at least the workload's shards in slots, each shard's in order of their
// start. It reuses the row, and stops at the first error.
func (w *Workload) visitDemand(slots slotSet, visit func(*indexedRow) error) error {
	if w.pack != nil {
		return w.visitPackedDemand(slots, visit)
	}
	var indexed indexedRow
	for row, err := range w.ReadDemand() {
		if err != nil {
			return err
		}
		indexed.Row, indexed.region = row, slices.Index(w.Regions, row.Region)
		indexed.shard, _ = w.ShardIndex(row.Shard)
		if err := visit(&indexed); err != nil {
			return err
		}
		if w.isReplayed(&row) {
			indexed.replayNumber++
		}
	}
	return nil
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
	clock := topology.ScenarioClock{ScenarioOrigin: w.ReplayStart, DaySeconds: w.DaySeconds}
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
	random.Seed(uint64(w.shards[key.Shard].number)<<32|uint64(key.Index), number)
	for len(buffer) < end {
		buffer = binary.LittleEndian.AppendUint64(buffer, random.Uint64())
	}
	return buffer[:end]
}
