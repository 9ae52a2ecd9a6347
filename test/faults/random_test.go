package faults

import (
	"errors"
	"flag"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"sunkv/internal/tools/devcluster"
)

var (
	actionList = flag.String("actions", "kill,pause,wipe,rollback,partition,partition_one_way,cap,clock_step,clock_rate",
		"the faults of TestRandomFaults")
	minHandoffRate = flag.Float64("min-handoffs-per-minute", 0, "the rate that TestRandomFaults must reach to pass")
)

// TestRandomFaults injects three independent sequences of faults, which overlap: of processes, links and clocks.
func TestRandomFaults(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Options{NodesPerRegion: 2, LinkMbitS: *linkMbitS}, chooseShardCount(24))
	f.startActivity()
	start := time.Now()
	var sequences sync.WaitGroup
	for _, group := range [][]string{{"kill", "pause", "wipe", "rollback"}, {"partition", "partition_one_way", "cap"}, {"clock_step"}, {"clock_rate"}} {
		actions := slices.DeleteFunc(group, func(action string) bool { return !slices.Contains(strings.Split(*actionList, ","), action) })
		random := f.newRandom()
		sequences.Go(func() {
			// Each action occurs at least once.
			for isFirst := true; len(actions) > 0 && (isFirst || time.Since(start) < *duration) && !t.Failed(); isFirst = false {
				for _, index := range random.Perm(len(actions)) {
					f.runFault(f.drawFault(random, actions[index]))
					time.Sleep(drawDuration(random, *duration/10))
				}
			}
		})
	}
	sequences.Wait()
	handoffCount, swapCount := f.moves.sumMoves()
	handoffRate := float64(handoffCount) / time.Since(start).Minutes()
	f.logEvent("%d handoffs (%.0f per minute) and %d voter swaps in %v", handoffCount, handoffRate, swapCount, time.Since(start))
	if handoffRate < *minHandoffRate {
		t.Errorf("%.0f handoffs per minute: expected at least %v", handoffRate, *minHandoffRate)
	}
	f.require(f.cluster.WaitUntilReady(t.Context()))
	f.stopActivity()
	f.waitForFullReplication(f.nodes)
	f.checkHistory()
}

// drawDuration returns up to limit, and at most 8 s. Many results are near the lease timeouts.
func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	limit = min(limit, pickRandom(random, []time.Duration{2 * time.Second, 8 * time.Second}))
	return 1 + time.Duration(random.Int64N(int64(limit)))
}

func (f *fixture) drawFault(random *rand.Rand, action string) devcluster.Fault {
	node := pickRandom(random, f.nodes)
	link := node.Region + "/" + pickRandom(random, f.listRegionsExcept(node.Region))
	fault := devcluster.Fault{
		Action: action, Target: pickRandom(random, []string{node.Name, node.Region}), Duration: drawDuration(random, *duration/4),
	}
	switch action {
	case "wipe", "rollback":
		fault.Target = node.Name
	case "partition":
		fault.Target = pickRandom(random, []string{fault.Target, link})
	case "partition_one_way":
		fault.Target = link
	case "cap":
		fault.Target, fault.Value = link, pickRandom(random, []float64{0.1, 1, 5})
	case "clock_step":
		fault.Value = pickRandom(random, []float64{-1, 1}) * (1 + 11*random.Float64()) * time.Hour.Seconds()
	case "clock_rate":
		fault.Value = pickRandom(random, []float64{0.95, 1.05})
		fault.Duration *= 3
	}
	return fault
}

// runFault returns when fault has ended. After the loss of a disk it also waits for the repair, because the promises
// do not cover the loss of two copies of a shard.
func (f *fixture) runFault(fault devcluster.Fault) {
	f.logEvent("%s %s %.5g for %v", fault.Action, fault.Target, fault.Value, fault.Duration.Round(time.Millisecond))
	undo, err := f.cluster.InjectFault(fault)
	if err != nil {
		f.Error(err)
		return
	}
	time.Sleep(fault.Duration)
	undo()
	if fault.Action == "wipe" || fault.Action == "rollback" {
		if err := errors.Join(f.cluster.WaitUntilReady(f.Context()), f.waitForVoters(f.nodes)); err != nil {
			f.Error(err)
		}
		f.logEvent("%s is repaired", fault.Target)
	}
}
