package faults

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"sunkv/internal/testing/chronytest"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/tools/devcluster"
	"sunkv/internal/tools/history"
	"sunkv/internal/tools/loadgen"
)

var hotKeyRegions = []string{"tokyo", "frankfurt", "oregon"}

// TestHotKeys writes and reads one stream and one string of each shard in three regions with leases, while the leader moves among them.
func TestHotKeys(t *testing.T) {
	t.Parallel()
	for mechanism, hasBoundedClocks := range map[string]bool{"conditional_commits": false, "timed_writes": true} {
		t.Run(mechanism, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, devcluster.Options{NodesPerRegion: 1, BoundedClocks: hasBoundedClocks}, chooseShardCount(len(hotKeyRegions)))
			f.createShards()
			f.startHotKeyLoad()
			f.startHotKeyMoves()
			counter := "sunkv_" + mechanism + "_total"
			f.waitForIncrease(counter)
			f.runHotKeyFaults()
			f.require(f.cluster.WaitUntilReady(t.Context()))
			f.waitForIncrease(counter)
			handoffCount, swapCount := f.moves.sumMoves()
			f.logEvent("%d handoffs and %d voter swaps", handoffCount, swapCount)
			f.checkHistory()
		})
	}
}

// startHotKeyLoad starts sessions at a fixed rate. Each request follows the previous reply at once, in another region, so
// the history shows a value that is stale for far less than the delay between the regions.
func (f *fixture) startHotKeyLoad() {
	random, interval := f.newRandom(), time.Second*time.Duration(len(hotKeyRegions))/time.Duration(*requestRate)
	f.workers.Go(func() {
		for index := range loadgen.PaceRequests(f.activity, time.Now(), loadgen.NewFixedSchedule(interval, math.MaxInt)) {
			key, firstKind, readKind := history.Key{}, history.Append, history.ReadTail
			if index%8 == 0 {
				key, firstKind, readKind = history.Key{Index: loadgen.StreamCount}, history.Set, history.Get
			}
			if random.Float64() >= writeShare {
				firstKind = readKind
			}
			key.Shard = random.Uint32N(uint32(len(f.shardNames)))
			order := random.Perm(len(hotKeyRegions))
			f.workers.Go(func() {
				for position, kind := range []history.Kind{firstKind, readKind, readKind} {
					operation := f.recorder.NewOperation(kind, key, slices.Index(f.regions, hotKeyRegions[order[position]]))
					operation.Session = uint32(index + 1)
					_, err := f.recorder.PerformOperation(&operation)
					f.outcomes.add(kind.IsWrite(), operation.Return-operation.Call, err)
				}
			})
		}
	})
}

// startHotKeyMoves returns once a handoff has completed.
func (f *fixture) startHotKeyMoves() {
	for shard := range f.shardNames {
		random := f.newRandom()
		f.workers.Go(func() {
			for index := shard; index == shard || f.sleep(*pinInterval); index++ {
				_ = f.pinShard(pickRandom(random, f.nodes), shard, hotKeyRegions[index%len(hotKeyRegions)], hotKeyRegions...) // Faults make pins fail.
			}
		})
	}
	f.startCountingMoves()
	f.waitForHandoff()
}

// runHotKeyFaults overlaps faults of clocks with those of processes and links, and leaves time for leases to return.
func (f *fixture) runHotKeyFaults() {
	var sequences sync.WaitGroup
	for _, actions := range [][]string{{"pause", "partition", "kill"}, {"clock_step", "clock_rate"}} {
		random, start := f.newRandom(), time.Now()
		sequences.Go(func() {
			for index := 0; (index < len(actions) || time.Since(start) < *duration) && !f.Failed(); index++ {
				fault := f.drawFault(random, actions[index%len(actions)])
				if fault.Target = pickRandom(random, hotKeyRegions); fault.Action == "clock_step" {
					fault.Value = math.Copysign(pickRandom(random, []float64{0.02, 0.1, fault.Value}), fault.Value)
				}
				f.runFault(fault)
				time.Sleep(time.Second + drawDuration(random, *duration/4))
			}
		})
	}
	sequences.Wait()
}

// waitForIncrease returns once counter has increased on any node.
func (f *fixture) waitForIncrease(counter string) {
	f.Helper()
	firstValues := make(map[string]float64)
	f.require(f.retryUntilSuccess(func() error {
		for _, node := range f.nodes {
			metrics, err := processcluster.ReadMetrics(f.Context(), f.cluster.NewAdminClient(node), false)
			if err != nil {
				return err
			}
			if first, isKnown := firstValues[node.Name]; !isKnown {
				firstValues[node.Name] = metrics[counter]
			} else if metrics[counter] > first {
				f.logEvent("%s is %v on %s", counter, metrics[counter], node.Name)
				return nil
			}
		}
		return fmt.Errorf("%s has not increased", counter)
	}))
}

func TestStatusReportsTheFailureOfChrony(t *testing.T) {
	t.Parallel()
	daemon := chronytest.StartServer(t).StartClient(t, "")
	f := startFixture(t, devcluster.Options{
		Regions: processcluster.ThreeRegions, NodesPerRegion: 1, NodeFlags: []string{"--chrony-address=" + daemon.CommandAddress.String()},
	}, 1)
	adminFlag := "--admin=" + f.nodes[0].AdminAddress
	_, err := processcluster.RunCommand(t, "settings", "--bounded-clocks", adminFlag)
	f.require(err)
	f.waitForIncrease("sunkv_clock_error_seconds")
	daemon.Stop()
	f.require(f.retryUntilSuccess(func() error {
		output, err := processcluster.RunCommand(t, "status", adminFlag)
		if !strings.Contains(output, "uses no clock error bound") || !strings.Contains(output, "does not answer") {
			return fmt.Errorf("the status lacks the warning (%w):\n%s", err, output)
		}
		t.Log(output)
		return nil
	}))
	f.createShards()
	f.checkHistory()
}
