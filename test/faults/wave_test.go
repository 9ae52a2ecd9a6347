package faults

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/testing/bounds"
	"sunkv/internal/tools/devcluster"
)

const sourceRegion, targetRegion = "tokyo", "frankfurt"

// TestFaultDuringWave moves all shards from one region to another, and injects a fault while some are in a voter swap
// and others in a handoff.
func TestFaultDuringWave(t *testing.T) { runWaveFaults(t, (*fixture).startWave) }

// TestFaultInsideSteps lifts the limit on concurrent changes, so that the fault finds thousands of shards in a
// joint configuration or in a handoff.
func TestFaultInsideSteps(t *testing.T) { runWaveFaults(t, (*fixture).startSimultaneousSteps) }

func runWaveFaults(t *testing.T, startMoves func(*fixture)) {
	if *shardCount == 0 {
		t.Skip("needs -shard-count; internal/replication/multiraft has a short version in virtual time")
	}
	for name, fault := range map[string]devcluster.Fault{
		"source killed": {Action: "kill", Target: sourceRegion},
		"target killed": {Action: "kill", Target: targetRegion},
		"link cut":      {Action: "partition_one_way", Target: sourceRegion + "/" + targetRegion},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, devcluster.Options{LinkMbitS: *linkMbitS, Policy: "static"}, *shardCount)
			f.setRepairDelay(time.Hour)
			startMoves(f)
			survivors, regions := f.listNodesOutside(fault.Target), f.listRegionsExcept(fault.Target)
			canaries := f.sampleShards(50)
			f.injectFault(fault.Action, fault.Target, 0)
			outages := make(chan time.Duration, 1)
			go func() { outages <- f.measureOutage(canaries, regions) }()
			expectTimedBound(t, "longest time without a leader", f.measureLeaderOutage(survivors), bounds.MaxOutage)
			expectTimedBound(t, "time until each canary accepts a write", <-outages, bounds.MaxOutage)
			f.writeAllShardsOnce(regions)
			// A leader describes its shard only outside a joint configuration. Followers that are cut off cannot tell.
			f.require(f.runOnShards(512, func(shard int) error {
				return f.callAdmin(f.listNodesOutside(sourceRegion)[0], "/v1/shard?name="+f.shardNames[shard], nil)
			}))
			f.logEvent("no shard is in a joint configuration")
			f.checkHistory()
		})
	}
}

// prepareWave gives half of the shards a voter in the target region, so that their handoffs coincide with the voter
// swaps of the others.
func (f *fixture) prepareWave() (sources, targets []devcluster.Node) {
	f.Helper()
	sources, targets = f.listNodesIn(sourceRegion), f.listNodesIn(targetRegion)
	f.require(f.runOnShards(1024, func(shard int) error { return f.writeShard(shard, slices.Index(f.regions, sourceRegion)) }))
	f.logEvent("created %d shards", len(f.shardNames))
	preparedCount := len(f.shardNames) / 2
	f.require(f.runForIndexes(preparedCount, 256, func(index int) error { return f.pinShard(sources[0], 2*index, sourceRegion, targetRegion) }))
	f.require(f.retryUntilSuccess(func() error {
		stats, err := f.sumStats(targets)
		if err == nil && (stats.ReplicaCount < preparedCount || stats.JointCount > 0) {
			return fmt.Errorf("%s has %d of %d replicas", targetRegion, stats.ReplicaCount, preparedCount)
		}
		return err
	}))
	f.logEvent("%d shards have a replica in %s", preparedCount, targetRegion)
	return sources, targets
}

func (f *fixture) pinAllShards(node devcluster.Node) {
	f.Helper()
	f.require(f.runOnShards(1024, func(shard int) error { return f.pinShard(node, shard, targetRegion, sourceRegion) }))
}

func (f *fixture) setChangeLimit(node devcluster.Node, limit int) {
	f.Helper()
	f.require(adminapi.NewClient(node.AdminAddress).Patch(f.Context(), "/v1/settings", map[string]int{"max_concurrent_changes": limit}, nil))
}

// startSimultaneousSteps holds the moves back until all shards are pinned. It returns when a tenth of them are inside a
// step. A node cannot start steps much faster than it finishes them; internal/replication/multiraft has a test with nearly all.
func (f *fixture) startSimultaneousSteps() {
	f.Helper()
	sources, _ := f.prepareWave()
	f.setChangeLimit(sources[0], 1)
	f.startLoad()
	f.pinAllShards(sources[0])
	f.setChangeLimit(sources[0], len(f.shardNames))
	for peakCount := 0; ; time.Sleep(10 * time.Millisecond) {
		stats, err := f.sumStats(sources)
		f.require(err)
		if peakCount = max(peakCount, stats.JointCount+stats.HandoffCount); peakCount >= len(f.shardNames)/10 {
			f.logEvent("%s leads %d shards; %d are joint and %d in a handoff", sourceRegion, stats.LeaderCount, stats.JointCount, stats.HandoffCount)
			return
		}
		if stats.LeaderCount == 0 {
			f.Fatalf("at most %d shards were inside a step at once: expected a tenth", peakCount)
		}
	}
}

// startWave returns when both swaps and handoffs are under way.
func (f *fixture) startWave() {
	f.Helper()
	sources, targets := f.prepareWave()
	f.startLoad()
	f.pinAllShards(sources[0])
	f.require(f.retryUntilSuccess(func() error {
		stats, err := f.sumStats(targets)
		if err == nil && (stats.JointCount == 0 || stats.LeaderCount == 0) {
			return fmt.Errorf("%s has %d leaders and %d joint replicas: expected both", targetRegion, stats.LeaderCount, stats.JointCount)
		}
		f.logEvent("all shards are pinned; %s has %d replicas, %d joint and %d leading", targetRegion, stats.ReplicaCount, stats.JointCount, stats.LeaderCount)
		return err
	}))
}

// measureLeaderOutage waits until all shards have a leader at once, and returns the longest time that one had none.
// The wait itself is longer, because handoffs among the remaining regions go on.
func (f *fixture) measureLeaderOutage(nodes []devcluster.Node) time.Duration {
	f.Helper()
	start := time.Now()
	time.Sleep(2 * time.Second) // A leader that is cut off counts until it steps down.
	var stats adminapi.Stats
	f.require(f.retryUntilSuccess(func() (err error) {
		if stats, err = f.sumStats(nodes); err == nil && stats.LeaderCount < len(f.shardNames) {
			return fmt.Errorf("%d of %d shards have a leader", stats.LeaderCount, len(f.shardNames))
		}
		return err
	}))
	f.logEvent("all shards have a leader at once after %v; %d promises expired", time.Since(start), stats.ExpiredNodeLeaseCount)
	time.Sleep(time.Until(start.Add(bounds.MaxOutage)))
	return time.Duration(stats.MaxLeaderlessMs) * time.Millisecond
}

// writeAllShardsOnce counts the shards whose first write fails, and repeats those writes.
func (f *fixture) writeAllShardsOnce(regions []string) {
	f.Helper()
	failures := make([]error, len(f.shardNames))
	f.require(f.runOnShards(512, func(shard int) error {
		err := f.writeShard(shard, slices.Index(f.regions, regions[shard%len(regions)]))
		if err != nil {
			failures[shard] = err
		}
		return err
	}))
	failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil })
	f.logEvent("every shard has accepted a write; first failures: %v", failures[:min(len(failures), 3)])
	expectTimedBound(f.T, "shards whose first write failed", len(failures), 0)
}
