package balancing

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"sunkv/internal/platform/mono"
	"sunkv/internal/topology"
)

var modelSeed = flag.Uint64("model-seed", 1, "seed of the shard sizes in the planner's tests")

const (
	// A production region has these nodes, disks and voters.
	productionNodeCount     = 167
	productionCapacityBytes = 4e12
	shardsPerSlot           = 61
	meanShardBytes          = 300e6
	maxDeviationShare       = 0.15
)

// testRegion runs a planner on a slot map whose moves finish at once.
type testRegion struct {
	planner    planner
	now        mono.Time
	slotMap    topology.SlotMap
	capacities []int64
	weights    [topology.SlotCount]weight
	moved      weight
	moveCount  int
}

func newTestRegion(nodeCount, regionIndex int) *testRegion {
	return &testRegion{
		slotMap:    topology.NewInitialSlotMap(nodeCount, topology.ChooseInitialRangeCount(nodeCount), regionIndex),
		capacities: slices.Repeat([]int64{productionCapacityBytes}, nodeCount),
	}
}

// addShards adds shardCount shards with log-normal sizes in random slots.
func (r *testRegion) addShards(random *rand.Rand, shardCount int, sigma float64) {
	for range shardCount {
		r.weights[random.IntN(topology.SlotCount)].bytes += int64(meanShardBytes * math.Exp(sigma*random.NormFloat64()-sigma*sigma/2))
	}
}

func (r *testRegion) addNodes(nodeCount int, otherRegions ...topology.SlotMap) {
	var positions []int
	for range nodeCount {
		positions, r.capacities = append(positions, len(r.capacities)), append(r.capacities, productionCapacityBytes)
	}
	r.slotMap = r.slotMap.AddPositions(positions, otherRegions)
}

// runRound plans once after delay, and returns the number of moves.
func (r *testRegion) runRound(delay time.Duration) int {
	r.now = r.now.Add(delay)
	nodes, slots := make([]*nodeModel, len(r.capacities)), make([]slotModel, topology.SlotCount)
	for position, capacityBytes := range r.capacities {
		nodes[position] = &nodeModel{id: topology.NodeID(position), capacityBytes: capacityBytes}
	}
	for _, owned := range r.slotMap {
		for slot := owned.First; slot <= owned.Last; slot++ {
			nodes[owned.Position].slots, slots[slot].weight = append(nodes[owned.Position].slots, slot), r.weights[slot]
		}
	}
	model := newRegionModel(nodes, slots)
	r.planner.plan(model, r.now)
	r.planner.recordMoves(model.moves, r.now)
	previous := r.slotMap
	for _, moved := range model.moves {
		r.slotMap = r.slotMap.Overlay(topology.SlotMap{{First: moved.first, Last: moved.last, Position: int(moved.to)}})
	}
	for slot := uint16(0); slot < topology.SlotCount && len(model.moves) > 0; slot++ {
		if previous.Find(slot) != r.slotMap.Find(slot) {
			r.moved = r.moved.add(r.weights[slot])
		}
	}
	r.moveCount += len(model.moves)
	return len(model.moves)
}

// converge fails unless the map becomes constant although every cooldown expires.
func (r *testRegion) converge(t rapid.TB) {
	t.Helper()
	const maxRoundCount = 40
	for roundCount, idleCount := 0, 0; idleCount < 2; roundCount++ {
		if idleCount++; r.runRound(maxCooldown) > 0 {
			idleCount = 0
		}
		if roundCount == maxRoundCount {
			t.Fatalf("slots still move after %d rounds", maxRoundCount)
		}
	}
}

func (r *testRegion) sumWeights() []weight {
	sums := make([]weight, len(r.capacities))
	for slot, added := range r.weights {
		owner := r.slotMap.Find(uint16(slot))
		sums[owner] = sums[owner].add(added)
	}
	return sums
}

// measureDeviation returns the largest relative difference between a node's share of its capacity and the region's.
func (r *testRegion) measureDeviation() (deviation float64) {
	var totalBytes, totalCapacity float64
	sums := r.sumWeights()
	for position, sum := range sums {
		totalBytes, totalCapacity = totalBytes+float64(sum.bytes), totalCapacity+float64(r.capacities[position])
	}
	for position, sum := range sums {
		deviation = max(deviation, math.Abs(float64(sum.bytes)/float64(r.capacities[position])/(totalBytes/totalCapacity)-1))
	}
	return deviation
}

func (r *testRegion) requireBalance(t testing.TB) {
	t.Helper()
	initialDeviation := r.measureDeviation()
	r.converge(t)
	var total weight
	for _, sum := range r.sumWeights() {
		total = total.add(sum)
	}
	t.Logf("deviation %.3f, then %.3f, after %d moves of %.1f%% of the bytes; %d ranges",
		initialDeviation, r.measureDeviation(), r.moveCount, 100*float64(r.moved.bytes)/float64(total.bytes), len(r.slotMap))
	if r.measureDeviation() > maxDeviationShare {
		t.Errorf("expected a deviation of at most %v", maxDeviationShare)
	}
}

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(*modelSeed, 0)) }

func TestHeavyTailedShardsEndWithinTolerance(t *testing.T) {
	for _, sigma := range []float64{1, 1.5, 2, 2.5} {
		t.Run(fmt.Sprint("sigma=", sigma), func(t *testing.T) {
			r := newTestRegion(productionNodeCount, 1)
			r.addShards(newRandom(), shardsPerSlot*topology.SlotCount, sigma)
			// No map can balance a slot that exceeds a node's share.
			for slot := range r.weights {
				r.weights[slot].bytes = min(r.weights[slot].bytes, 1.5e12)
			}
			r.requireBalance(t)
		})
	}
}

func TestBytesFollowCapacity(t *testing.T) {
	r := newTestRegion(productionNodeCount, 1)
	r.addShards(newRandom(), shardsPerSlot*topology.SlotCount, 1.5)
	for position := range r.capacities {
		r.capacities[position] = []int64{1.5e12, 4e12, 8e12}[position%3]
	}
	r.requireBalance(t)
}

func TestGrowthEndsWithinTolerance(t *testing.T) {
	r := newTestRegion(productionNodeCount, 1)
	r.addShards(newRandom(), shardsPerSlot*topology.SlotCount, 1.5)
	for range 13 {
		r.addNodes(1)
	}
	r.requireBalance(t)
}

func TestNodeWithoutCapacityLosesAllSlotsAndRegainsThemEverLater(t *testing.T) {
	r := newTestRegion(2, 0)
	r.weights[0].bytes, r.capacities[0] = 1e3, 0
	if r.runRound(0) > 0 {
		t.Error("one report of a full disk has moved slots")
	}
	r.runRound(spaceDelay)
	if r.slotMap.CountSlots()[0] > 0 {
		t.Fatalf("the map is %v", r.slotMap)
	}
	// For an hour, the disk is full in one minute of three.
	returnCount := 0
	for round := range 360 {
		r.capacities[0] = productionCapacityBytes * int64(min(round/6%3, 1))
		previousOwner := r.slotMap.Find(0)
		r.runRound(roundInterval)
		if previousOwner != 0 && r.slotMap.Find(0) == 0 {
			returnCount++
		}
	}
	if returnCount == 0 || returnCount > 4 {
		t.Errorf("slot 0 has returned %d times in 20 cycles", returnCount)
	}
	r.converge(t)
	if r.slotMap.CountSlots()[0] < topology.SlotCount/4 {
		t.Errorf("the map is %v", r.slotMap)
	}
}

func TestOnlySustainedLoadMovesSlots(t *testing.T) {
	r := newTestRegion(3, 0)
	setLoad := func(load int64) {
		for index := range 36 {
			r.weights[index*topology.SlotCount/36+100] = weight{bytes: 5e9, load: load * int64(1-min(index/12, 1))}
		}
	}
	for range 10 {
		setLoad(10_000)
		r.runRound(time.Minute)
		r.runRound(time.Minute)
		setLoad(0)
		r.runRound(time.Minute)
	}
	setLoad(minOverload / 20)
	r.converge(t)
	if r.moveCount > 0 {
		t.Fatalf("bursts and light load caused %d moves", r.moveCount)
	}
	setLoad(10_000)
	r.requireBalance(t)
	for position, sum := range r.sumWeights() {
		if sum.load > overloadRatio*40_000 {
			t.Errorf("position %d has %d of a load of 120000", position, sum.load)
		}
	}
}

func TestSingleHotSlotStays(t *testing.T) {
	r, random := newTestRegion(productionNodeCount, 1), newRandom()
	r.addShards(random, shardsPerSlot*topology.SlotCount, 1)
	for slot := range r.weights {
		r.weights[slot].load = int64(100 * math.Exp(random.NormFloat64()/2))
	}
	owner := r.slotMap.Find(7)
	r.weights[7].load = 100_000
	r.requireBalance(t)
	if r.slotMap.Find(7) != owner {
		t.Errorf("the hot slot went from position %d to %d", owner, r.slotMap.Find(7))
	}
}

func TestAnyWeightsConvergeWithoutFillingANode(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := newTestRegion(rapid.IntRange(2, 9).Draw(t, "nodeCount"), 1)
		for position := range r.capacities {
			r.capacities[position] = rapid.SampledFrom([]int64{0, 1e9, 1e10, 1e10, 1e12}).Draw(t, "capacity")
		}
		for range rapid.IntRange(0, 60).Draw(t, "shardCount") {
			r.weights[rapid.IntRange(0, topology.SlotCount-1).Draw(t, "slot")] = weight{rapid.Int64Range(0, 2e9).Draw(t, "bytes"), rapid.Int64Range(0, 1e5).Draw(t, "load")}
		}
		before := r.sumWeights()
		r.converge(t)
		for position, after := range r.sumWeights() {
			if after.bytes > max(before[position].bytes, r.capacities[position]) {
				t.Fatalf("position %d went from %d to %d bytes, and has a capacity of %d", position, before[position].bytes, after.bytes, r.capacities[position])
			}
		}
	})
}

// BenchmarkGrowth grows six regions and their data to production size. It reports the peers that the resulting maps imply if
// every slot has replicas in all regions, and the mean share of a node's slots that its closest peer in a region has.
func BenchmarkGrowth(b *testing.B) {
	for _, growth := range []struct{ initialCount, stepCount int }{{10, 1}, {10, 16}, {84, 1}, {84, 16}, {84, 83}, {productionNodeCount, 0}} {
		b.Run(fmt.Sprintf("from=%d/step=%d", growth.initialCount, growth.stepCount), func(b *testing.B) {
			regions := growRegions(b, growth.initialCount, growth.stepCount)
			peerCounts, peerCount, closestSlotCount := make([]int, productionNodeCount), 0, 0
			for _, other := range regions[1:] {
				sharedCounts, largestCounts := make(map[[2]int]int), make(map[int]int)
				for slot, position := range regions[0].slotMap.All() {
					sharedCounts[[2]int{position, other.slotMap.Find(slot)}]++
				}
				for pair, sharedCount := range sharedCounts {
					peerCounts[pair[0]]++
					closestSlotCount += max(sharedCount-largestCounts[pair[0]], 0)
					largestCounts[pair[0]] = max(largestCounts[pair[0]], sharedCount)
				}
				peerCount += len(sharedCounts)
			}
			b.ReportMetric(float64(peerCount)/productionNodeCount, "mean-peers")
			b.ReportMetric(float64(slices.Max(peerCounts)), "max-peers")
			b.ReportMetric(100*float64(closestSlotCount)/float64(len(regions)-1)/topology.SlotCount, "closest-peer-%")
			b.ReportMetric(100*regions[0].measureDeviation(), "deviation-%")
			b.ReportMetric(100*float64(regions[0].moved.bytes)/(shardsPerSlot*topology.SlotCount*meanShardBytes), "balanced-bytes-%")
		})
	}
}

func growRegions(b *testing.B, initialCount, stepCount int) (regions []*testRegion) {
	const shardsPerNode = shardsPerSlot * topology.SlotCount / productionNodeCount
	random := newRandom()
	for index := range 6 {
		regions = append(regions, newTestRegion(initialCount, index))
		regions[index].addShards(random, initialCount*shardsPerNode, 1.5)
		regions[index].converge(b)
	}
	for nodeCount := initialCount; nodeCount < productionNodeCount; nodeCount += stepCount {
		for index, r := range regions {
			var otherRegions []topology.SlotMap
			for _, other := range slices.Concat(regions[:index], regions[index+1:]) {
				otherRegions = append(otherRegions, other.slotMap)
			}
			addedCount := min(stepCount, productionNodeCount-nodeCount)
			r.addNodes(addedCount, otherRegions...)
			r.addShards(random, addedCount*shardsPerNode, 1.5)
			r.converge(b)
		}
	}
	return regions
}

// BenchmarkPlan times the first plan of a production region whose shards are heavy-tailed.
func BenchmarkPlan(b *testing.B) {
	initial := newTestRegion(productionNodeCount, 1)
	initial.addShards(newRandom(), shardsPerSlot*topology.SlotCount, 2)
	initial.runRound(0)
	for b.Loop() {
		r := *initial
		r.planner.lastMoves = nil
		r.runRound(bytesDelay)
	}
}

func TestUnevenBulkLoadMovesNoSlot(t *testing.T) {
	const nodeCount, slowRoundCount, slotBytes = 16, 18, 18 << 20
	r := newTestRegion(nodeCount, 0)
	// Half of the nodes are loaded twice as fast as the others.
	for round := 1; round <= 2*slowRoundCount; round++ {
		for slot := range r.weights {
			speed := 1 + 2*r.slotMap.Find(uint16(slot))/nodeCount
			r.weights[slot].bytes = min(int64(round*speed)*slotBytes/slowRoundCount, slotBytes)
		}
		if moveCount := r.runRound(roundInterval); moveCount > 0 {
			t.Fatalf("round %d has %d moves, expected none", round, moveCount)
		}
	}
}
