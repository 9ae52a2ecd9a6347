package lifecycle_test

import (
	"fmt"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/node/services"
	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/topology"
)

// measureFirstWriteTime writes to shardCount new shards from node, and repeats each write every 500 ms until one succeeds.
// It returns the time until the last success.
func (f *fixture) measureFirstWriteTime(node *virtualcluster.Node, shardCount int) time.Duration {
	const retryInterval = 500 * time.Millisecond
	startTime, isWritten := f.Now(), make(map[int]bool)
	for len(isWritten) < shardCount {
		if f.Now()-startTime > waitTimeout {
			f.t.Fatalf("only %d of %d shards accepted a write within %v", len(isWritten), shardCount, waitTimeout)
		}
		for index := range shardCount {
			if isWritten[index] {
				continue
			}
			node.Executor.Submit(f.NewRequest(node, "SET", fmt.Sprintf("{new%d}key", index), "value"), func(response kv.Response) {
				if response.Err == nil {
					isWritten[index] = true
				}
			})
		}
		f.RunUntil(retryInterval, func() bool { return len(isWritten) == shardCount })
	}
	return f.Now() - startTime
}

// checkFirstWriteTime returns an error if measureFirstWriteTime exceeds 5 s.
func (f *fixture) checkFirstWriteTime(node *virtualcluster.Node, shardCount int) error {
	const maxRecoveryTime = 5 * time.Second
	if elapsed := f.measureFirstWriteTime(node, shardCount); elapsed > maxRecoveryTime {
		return fmt.Errorf("the first writes took %v, expected at most %v", elapsed, maxRecoveryTime)
	}
	return nil
}

// acceptLossWithDelayedNode starts a reconciliation of the catalog while one node's messages take maxDelay longer in each direction.
func (f *fixture) acceptLossWithDelayedNode(maxDelay time.Duration) {
	f.rollBackCatalog(func() {})
	delayedID, startTime := f.Node("mumbai").ID(), f.Now()
	f.SetExtraDelay(func(from, to topology.NodeID) time.Duration {
		if (from == delayedID) == (to == delayedID) {
			return 0
		}
		// A gradual increase leaves no gap between heartbeats.
		return min((f.Now()-startTime)/10, maxDelay)
	})
	f.acceptLoss("tokyo-1")
	f.waitForCatalogLeaders()
}

func TestFirstWriteAfterAcceptedLossWithDelayedNode(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.acceptLossWithDelayedNode(700 * time.Millisecond)
	knownbug.ExpectFailure(t, "journal/bugs/recovery/delayed_node_prolongs_reconciliation.md", `^the first writes took`, func() error {
		return f.checkFirstWriteTime(f.Node("oregon"), 1)
	})
}

func TestManyFirstWritesAfterCatalogFailover(t *testing.T) {
	const shardCount = 320
	f := newFixture(t, virtualcluster.Options{Configure: func(config *services.Config) { config.MaxWriteWindowBytes = 1 << 10 }})
	writer := f.Node("frankfurt")
	f.FindLeader(writer.Membership.SystemShards()[1].ShardID()).Crash()
	knownbug.ExpectFailure(t, "journal/bugs/routing/creations_queue_after_catalog_failover.md", `^the first writes took`, func() error {
		return f.checkFirstWriteTime(writer, shardCount)
	})
}

func TestReconciliationEndsBesideNodeWithLongRoundTrips(t *testing.T) {
	const maxDuration = 30 * time.Second
	f := newFixture(t, virtualcluster.Options{})
	f.acceptLossWithDelayedNode(1500 * time.Millisecond)
	if elapsed := f.measureFirstWriteTime(f.Node("oregon"), 1); elapsed > maxDuration {
		t.Errorf("the first write took %v, expected at most %v", elapsed, maxDuration)
	}
}
