package lifecycle_test

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/catalog"
	"sunkv/internal/control/noticelog"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

// createShardOnMumbai creates "s" so that only mumbai knows of it after rollBackCatalog.
func (f *fixture) createShardOnMumbai() {
	f.requireSuccess(f.newOperator("tokyo").Create(adminapi.Residency{Name: "s", Regions: []string{"tokyo", "singapore", "mumbai"}}))
	f.CreateShard(f.Node("tokyo"), "s")
}

func (f *fixture) expectNoEmptyRead() {
	f.t.Helper()
	for deadline := f.Now() + 20*time.Second; f.Now() < deadline; f.RunFor(time.Second) {
		if reply, err := f.Run(f.Node("oregon"), "GET", "{s}seed"); err == nil && reply != formatBulk("seed") {
			f.t.Fatalf("GET = %q, expected the value on mumbai's disk or a refusal", reply)
		}
	}
}

// waiveNodeAndRestartIt accepts the loss of region's node after a power loss without any rollback.
func (f *fixture) waiveNodeAndRestartIt(region string) {
	f.CutPower(f.Nodes...)
	f.Restart(slices.DeleteFunc(slices.Clone(f.Nodes), func(node *virtualcluster.Node) bool { return node == f.Node(region) })...)
	f.acceptLoss(region + "-1")
	f.RunFor(10 * time.Second)
	f.Boot(f.Node(region))
	f.RunFor(10 * time.Second)
}

func TestReconciliationWaitsForNodeThatReturnedAfterEarlierWaiver(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.waiveNodeAndRestartIt("mumbai")
	f.rollBackCatalog(f.createShardOnMumbai)
	f.RunFor(time.Second)
	f.crashRegions("mumbai")
	f.acceptLoss("tokyo-1")
	f.expectNoEmptyRead()
}

func TestReconciliationWaitsForNodeThatWasLostAfterRollback(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{Settings: `{"repair_after_seconds": 30, "region_repair_after_seconds": 30}`})
	clusterShardID := f.Nodes[0].Membership.SystemShards()[0].ShardID()
	f.ReplaceVoter(clusterShardID, f.Node("singapore"), f.Node("virginia"))
	f.rollBackCatalog(f.createShardOnMumbai)
	f.RunFor(time.Second)
	f.crashRegions("mumbai")
	f.WaitUntil("mumbai is lost", waitTimeout, func() bool { return f.Node("oregon").Topology.Health(f.Node("mumbai").ID()) == topology.Lost })
	for _, region := range []string{"oregon", "singapore"} {
		f.RunFor(5 * time.Second)
		f.Kill(f.Node(region))
		f.Boot(f.Node(region))
	}
	f.acceptLoss("tokyo-1")
	f.expectNoEmptyRead()
	f.acceptLoss("mumbai-1")
	f.expectFirstReply("oregon", nilReply, "GET", "{s}seed")
}

func TestAcceptedLossRevivesNoDroppedShard(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id := f.CreateShard(f.Node("tokyo"), "s")
	f.rollBackCatalog(func() {
		f.dropShard("tokyo", "s")
		f.createOutlyingShard("s")
		f.runUntilServed("frankfurt", "SET", "{s}seed", lastValue)
	})
	f.acceptLoss("tokyo-1")
	if f.RunUntil(10*time.Second, func() bool { return f.FindLeader(id) != nil }) {
		t.Fatal("the dropped shard has a leader")
	}
	f.expectFirstReply("oregon", formatBulk(lastValue), "GET", "{s}seed")
}

// eraseStoredReplica restarts node on the disk of a voter which had not received shard id yet.
func (f *fixture) eraseStoredReplica(node *virtualcluster.Node, id shard.ID) {
	f.CutPower(node)
	batch := node.Engine.NewBatch()
	for _, prefix := range append([]byte{storage.PrefixReplica}, storage.ShardPrefixes...) {
		lower, upper := storage.AppendShardKey(nil, prefix, uint64(id), nil), storage.AppendShardLimit(nil, prefix, uint64(id))
		f.requireSuccess(node.Engine.Scan(lower, upper, false, func(key, _ []byte) bool {
			batch.Delete(slices.Clone(key))
			return true
		}))
	}
	f.requireSuccess(batch.Commit(true))
	f.Boot(node)
}

func TestAcceptedLossRecreatesNoVoterOfDroppedShard(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	restored, lagging := f.Node("singapore"), f.Node("oregon")
	id := f.CreateShard(f.Node("tokyo"), "s")
	f.rollBackCatalog(func() {
		f.dropShard("tokyo", "s")
		f.createOutlyingShard("s")
		f.runUntilServed("frankfurt", "SET", "{s}seed", lastValue)
	})
	f.eraseStoredReplica(restored, id)
	f.acceptLoss("tokyo-1")
	if f.RunUntil(10*time.Second, func() bool { return f.FindLeader(id) != nil }) {
		t.Fatal("the dropped shard has a leader")
	}
	f.expectFirstReply(lagging.Self.Name, formatBulk(lastValue), "GET", "{s}seed")
}

// discardDropOfFormat3 leaves a drop of "s" only in the notices that dataRegions store. Data format 3 let a shard
// continue after the loss of its drop, whose notice has no timestamp.
func (f *fixture) discardDropOfFormat3() {
	id := f.CreateShard(f.Node("tokyo"), "s")
	f.createOutlyingShard("other")
	f.waiveNodeAndRestartIt("tokyo")
	f.rollBackCatalog(func() {
		node := f.Node("tokyo")
		store := &catalog.Store{Loop: node.Node, Executor: node.Executor}
		record := &catalog.Record{Version: 1, Value: peer.Marshal(&noticelog.Notice{ShardId: uint64(id), Retires: true, Purges: true, DroppedName: []byte("s")})}
		key := string(binary.BigEndian.AppendUint64([]byte("~notice/"), 1))
		store.Append(node.Membership.SystemShards()[0], key, record, node.Now().Add(time.Second), func(_ string, err error) { f.requireSuccess(err) })
		f.dropShard("frankfurt", "other")
	})
	f.acceptLoss("tokyo-1")
	f.RunFor(20 * time.Second)
}

func TestRestoredDropOfFormat3DeletesNoContinuedShard(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.discardDropOfFormat3()
	f.expectReply("oregon", formatBulk("seed"), "GET", "{s}seed")
}

func TestCatalogRecoveryReplaysNoDiscardedDropOfFormat3(t *testing.T) {
	for name, hasCopy := range map[string]bool{"with a copy of the cluster shard": true, "without a copy": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, virtualcluster.Options{})
			f.discardDropOfFormat3()
			f.crashRegions("singapore")
			if !hasCopy {
				f.deleteReplicaAndCopy(f.Node("oregon"), f.Node("oregon").Membership.SystemShards()[0].ShardID())
			}
			operator := f.newOperator("frankfurt")
			_, err := f.forceRecovery(operator)
			f.requireSuccess(err)
			f.RunFor(10 * time.Second)
			_, err = recoverShard(operator, "s")
			f.requireSuccess(err)
			f.expectReply("oregon", formatBulk("seed"), "GET", "{s}seed")
		})
	}
}

func (f *fixture) deleteReplicaAndCopy(node *virtualcluster.Node, id shard.ID) {
	node.Host.Purge(id)
	f.RunFor(time.Second)
	node.Staging.DeleteCopy(id)
	f.RunFor(time.Second)
}

// Only tokyo and mumbai hear of the lost version, and mumbai hears nothing of the rollback.
func TestAcceptedLossReusesNoVersionOfClusterState(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	tokyo, mumbai, oregon := f.Node("tokyo"), f.Node("mumbai"), f.Node("oregon")
	updateSettings := func(node *virtualcluster.Node, patch string) {
		node.UpdateSettings([]byte(patch), func(_ topology.Settings, err error) { f.requireSuccess(err) })
		f.RunFor(10 * time.Second)
	}
	f.rollBackCatalog(func() {
		f.SetFilter(func(packet *virtualtime.Packet) bool {
			return packet.Kind != peer.KindBaseMembership || packet.To == tokyo.ID() || packet.To == mumbai.ID()
		})
		updateSettings(tokyo, `{"max_concurrent_changes": 11}`)
		f.Kill(mumbai)
	})
	f.SetFilter(nil)
	f.acceptLoss("tokyo-1")
	updateSettings(oregon, `{"max_concurrent_changes": 22}`)
	f.Boot(mumbai)
	f.RunFor(15 * time.Second)
	if mumbai.Topology.Settings().MaxConcurrentChanges != 22 {
		t.Fatalf("max_concurrent_changes = %d at the returning node, expected 22", mumbai.Topology.Settings().MaxConcurrentChanges)
	}
}

func TestBackupDoesNotReadADiscardedHistory(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.CreateShard(f.Node("tokyo"), "s")
	f.RunFor(time.Second)
	f.rollBackCatalog(func() {
		for range 20 {
			f.runUntilServed("tokyo", "SET", "{s}key", "discarded")
		}
		f.RunFor(10 * time.Second)
	})
	f.acceptLoss("tokyo-1")
	f.expectFirstReply("oregon", "+OK\r\n", "SET", "{s}key", "acknowledged")
	// The waived voter keeps its id until the waiver arrives.
	waived := f.Node("tokyo")
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		return packet.To != waived.ID() || packet.Kind < peer.KindBaseRollback || packet.Kind >= peer.KindBaseRollback+16
	})
	f.Boot(waived)
	f.RunFor(time.Second)
	if file := f.writeBackup(f.newOperator("tokyo").Backup("s")); !bytes.Contains(file, []byte("acknowledged")) {
		t.Fatalf("backup = %q, expected the acknowledged value in it", file)
	}
}
