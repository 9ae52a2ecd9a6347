package faults

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/testing/bounds"
	"sunkv/internal/tools/devcluster"
	"sunkv/internal/tools/history"
	"sunkv/internal/tools/loadgen"
)

const (
	// maxMassFailover is the target for the time from a region's failure to the last election.
	maxMassFailover = 4 * time.Second
	// One in uniformWriteInterval requests of a uniform load is a write.
	uniformWriteInterval = 10
)

// TestDenseRegions is a benchmark for nodes with many leaders. It kills one region for 20 s, and then another one while
// that hands off all its shards.
func TestDenseRegions(t *testing.T) {
	if *shardCount == 0 {
		t.Skip("needs -shard-count; 120000 gives 20,000 leaders per node")
	}
	f := startFixture(t, devcluster.Options{LinkMbitS: *linkMbitS}, *shardCount)
	f.require(f.runOnShards(4096, func(shard int) error { return f.writeShard(shard, shard%len(f.regions)) }))
	f.logEvent("created %d shards", len(f.shardNames))
	f.measureSlowestRequest(func() { time.Sleep(15 * time.Second) })

	var restartRegion func()
	expectTimedBound(t, "slowest request at the failure", f.measureSlowestRequest(func() {
		restartTime := time.Now().Add(20 * time.Second)
		restartRegion = f.killAndAwaitElections("tokyo")
		time.Sleep(time.Until(restartTime))
	}, "tokyo"), bounds.MaxOutage)
	expectTimedBound(t, "slowest request from the start of the returning processes", f.measureSlowestRequest(func() {
		restartRegion()
		time.Sleep(25 * time.Second)
	}), bounds.MaxOutage)

	f.pinHomeShards("mumbai", "singapore")
	expectTimedBound(t, "slowest request at the failure during handoffs", f.measureSlowestRequest(func() {
		f.releaseHandoffs("mumbai")
		f.killAndAwaitElections("mumbai")
	}, "mumbai"), bounds.MaxOutage)
	f.checkHistory()
}

// measureSlowestRequest sends requests to uniformly drawn shards during phase, and repeats each until it succeeds. A
// request goes to the home region of its shard, or to the next region if that is one of avoidedRegions.
func (f *fixture) measureSlowestRequest(phase func(), avoidedRegions ...string) (maxLatency time.Duration) {
	ctx, cancel := context.WithCancel(f.activity)
	var requests sync.WaitGroup
	var mutex sync.Mutex
	random, interval := f.newRandom(), time.Second/time.Duration(*requestRate)
	requests.Go(func() {
		for index := range loadgen.PaceRequests(ctx, time.Now(), loadgen.NewFixedSchedule(interval, math.MaxInt)) {
			shard, kind, start := random.IntN(len(f.shardNames)), history.ReadTail, time.Now()
			if index%uniformWriteInterval == 0 {
				kind = history.Append
			}
			region := shard % len(f.regions)
			if slices.Contains(avoidedRegions, f.regions[region]) {
				region = (region + 1) % len(f.regions)
			}
			requests.Go(func() {
				if err := f.retryUntilSuccess(func() error {
					operation := f.recorder.NewOperation(kind, history.Key{Shard: uint32(shard)}, region)
					_, err := f.recorder.PerformOperation(&operation)
					f.outcomes.add(kind.IsWrite(), operation.Return-operation.Call, err)
					return err
				}); err != nil {
					f.Errorf("a request to shard %d failed for %v: %v", shard, progressTimeout, err)
				}
				mutex.Lock()
				defer mutex.Unlock()
				maxLatency = max(maxLatency, time.Since(start))
			})
		}
	})
	phase()
	cancel()
	requests.Wait()
	return maxLatency
}

// killAndAwaitElections reports the time from the kill to the last election that no handoff caused.
func (f *fixture) killAndAwaitElections(region string) (restartRegion func()) {
	f.Helper()
	const quietPeriod = 2 * time.Second
	killTime := time.Now()
	restartRegion = f.injectFault("kill", region, 0)
	time.Sleep(bounds.MaxOutage)
	var lastElection time.Duration
	f.require(f.retryUntilSuccess(func() error {
		for _, node := range f.listNodesOutside(region) {
			var stats adminapi.Stats
			if err := f.callAdmin(node, "/v1/stats", &stats); err != nil {
				return err
			}
			age := time.Duration(stats.LastFailoverAgeMs) * time.Millisecond
			if stats.OverdueLeaderCount > 0 || stats.FailoverCount > 0 && age < quietPeriod {
				return fmt.Errorf("%s has %d shards without a leader, and won an election %v ago", node.Name, stats.OverdueLeaderCount, age)
			}
			if stats.FailoverCount > 0 {
				lastElection = max(lastElection, time.Since(killTime)-age)
			}
		}
		return nil
	}))
	expectTimedBound(f.T, "last election after the failure of "+region, lastElection, maxMassFailover)
	return restartRegion
}

// pinHomeShards pins the shards that were created in source to target, and lets only one move at a time.
func (f *fixture) pinHomeShards(source, target string) {
	f.Helper()
	f.setChangeLimit(f.nodes[0], 1)
	node := f.listNodesIn(source)[0]
	f.require(f.runForIndexes(len(f.shardNames)/len(f.regions), 1024, func(index int) error {
		return f.pinShard(node, index*len(f.regions)+slices.Index(f.regions, source), target, source)
	}))
}

// releaseHandoffs lifts the limit on moves. It returns once a tenth of the shards of source are in a handoff, or a fifth have left.
func (f *fixture) releaseHandoffs(source string) {
	f.Helper()
	homeCount := len(f.shardNames) / len(f.regions)
	f.setChangeLimit(f.nodes[0], homeCount)
	var stats adminapi.Stats
	f.require(f.retryUntilSuccess(func() (err error) {
		if stats, err = f.sumStats(f.listNodesIn(source)); err == nil && stats.HandoffCount < homeCount/10 && stats.LeaderCount > homeCount*4/5 {
			return fmt.Errorf("%s still leads %d shards, of which %d are in a handoff", source, stats.LeaderCount, stats.HandoffCount)
		}
		return err
	}))
	f.logEvent("%s leads %d shards, of which %d are in a handoff", source, stats.LeaderCount, stats.HandoffCount)
}

func (f *fixture) listNodesIn(region string) []devcluster.Node {
	return slices.DeleteFunc(slices.Clone(f.nodes), func(node devcluster.Node) bool { return node.Region != region })
}
