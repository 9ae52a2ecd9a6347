package lifecycle_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/node/services"
	"sunkv/internal/shard"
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

func isReconcilingClusterShard(node *virtualcluster.Node) bool {
	return slices.ContainsFunc(node.Lifecycle.Reconciliation.ListUnreconciledShards(), func(config *shard.Config) bool {
		return string(config.Name) == topology.ClusterShardName
	})
}

// startClusterShardReconciliation accepts a loss, and returns the cluster shard's next leader.
func (f *fixture) startClusterShardReconciliation() *virtualcluster.Node {
	f.rollBackCatalog(func() {})
	f.acceptLoss("tokyo-1")
	f.WaitUntil("the reconciliation has started", waitTimeout, func() bool { return slices.ContainsFunc(f.Nodes, isReconcilingClusterShard) })
	return f.Nodes[slices.IndexFunc(f.Nodes, isReconcilingClusterShard)]
}

// localStepTimeout allows for a node's reads and syncs, but for no message to another region and no periodic timer.
const localStepTimeout = 2 * time.Millisecond

func TestLeaderStoresNoticesRightAfterReconciliation(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	leader := f.startClusterShardReconciliation()
	f.WaitUntil("the reconciliation has ended", waitTimeout, func() bool { return !isReconcilingClusterShard(leader) })
	f.WaitUntil("the leader has stored a notice", localStepTimeout, func() bool { return leader.Lifecycle.Notices().StoredPosition().Sequence > 0 })
}

func TestReconciliationSkipsSequencesAndVersionsConcurrently(t *testing.T) {
	const gap = 1 << 20
	f := newFixture(t, virtualcluster.Options{})
	leader := f.startClusterShardReconciliation()
	f.WaitUntil("the leader has skipped notice sequences", waitTimeout, func() bool { return leader.Lifecycle.Notices().KnownSequence() >= gap })
	f.WaitUntil("the leader has skipped versions", localStepTimeout, func() bool { return leader.Membership.Version() >= gap })
}
