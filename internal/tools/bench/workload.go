// Package bench replays a scenario against a real cluster, checks every answer, and computes the metrics that
// docs/reference/benchmarking.md defines.
//
// A run has three roles. The coordinator preloads the cluster, starts the scenario's clock and samples the nodes'
// counters. Load generators each replay a share of the demand. The reporter reads the written keys a last time, checks
// the merged history and merges the metrics. Run plays all three in one process.
package bench

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"sunkv/internal/placement/demandcsv"
	"sunkv/internal/tools/loadgen"
	"sunkv/internal/tools/scenario"
	"sunkv/internal/topology"
)

const (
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
	shards loadgen.Keyspace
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
	if loaded.ValueBytes < loadgen.MinValueBytes || loaded.ValueBytes > maxValueBytes {
		return nil, fmt.Errorf("value_bytes is %d: expected %d to %d", loaded.ValueBytes, loadgen.MinValueBytes, maxValueBytes)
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
			w.shards.AddShard(loadgen.Shard{
				Name: name, Number: uint32(w.shardCount + len(w.listCanaries())), HomeRegion: region, ValueBytes: loadgen.MinValueBytes, StringCount: 2,
			})
		}
	}
	return w, nil
}

// ReduceCanaries keeps one canary per region. That saves two thirds of the canaries' writes, which in a very small
// scenario are as many as its own, and makes max_unavailable_ms a smaller sample.
func (w *Workload) ReduceCanaries() {
	var kept []loadgen.Shard
	for canaries := range slices.Chunk(w.listCanaries(), canariesPerRegion) {
		canaries[0].Number = uint32(w.shardCount + len(kept))
		kept = append(kept, canaries[0])
	}
	w.shards = append(w.shards[:len(w.Shards)], kept...)
}

func (w *Workload) addScenarioShard(shard scenario.Shard, number uint32) {
	valueCount := max(int(shard.SizeBytes/int64(w.ValueBytes)), 1)
	w.shards.AddShard(loadgen.Shard{
		Name: shard.Name, Number: number, HomeRegion: slices.Index(w.Regions, shard.HomeRegion),
		ValueBytes: w.ValueBytes, StringCount: valueCount - valueCount/2, EntryCount: valueCount / 2,
	})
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

func (w *Workload) listCanaries() []loadgen.Shard { return w.shards[len(w.Shards):] }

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
