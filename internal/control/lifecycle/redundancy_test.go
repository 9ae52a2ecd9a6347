package lifecycle_test

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backupfile"
	"sunkv/internal/control/membership"
	"sunkv/internal/platform/peer"
	"sunkv/internal/storage/memstore"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

// lastValue is the last acknowledged value of the key {s}key.
const lastValue = "the last acknowledged value"

// restartOnOldDisk returns once node has detected that disk is old, and runs under a new id.
func (f *fixture) restartOnOldDisk(node *virtualcluster.Node, disk *memstore.Engine) {
	f.t.Helper()
	oldID := node.ID()
	node.Crash()
	node.Engine = disk
	f.Boot(node)
	f.WaitUntil(node.Self.Name+" has a new id", 20*time.Second, func() bool { return node.ID() != oldID })
}

func (f *fixture) expectSalvagedLastValue(region string) {
	f.t.Helper()
	reader := backupfile.NewReader(bytes.NewReader(f.writeBackup(f.newOperator(region).Salvage("s"))))
	f.requireSuccess(reader.StartShard())
	for {
		records, err := reader.ReadRecords()
		if errors.Is(err, io.EOF) {
			f.t.Fatalf("the salvage in %s lacks %q", region, lastValue)
		}
		f.requireSuccess(err)
		if bytes.Contains(records, []byte(lastValue)) {
			return
		}
	}
}

func TestSalvageAfterAllNodesAreRestoredFromSnapshots(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.CreateShard(f.Node("mumbai"), "s")
	f.MustRun(f.Node("mumbai"), "SET", "{s}key", lastValue)
	var disks []*memstore.Engine
	for _, node := range f.Nodes {
		f.RunFor(time.Second)
		disks = append(disks, node.Engine.Clone())
	}
	f.CutPower(f.Nodes...)
	for index, node := range f.Nodes {
		node.Engine = disks[index]
		f.Boot(node)
	}
	f.RunFor(time.Minute)
	if slices.ContainsFunc(f.Nodes, func(node *virtualcluster.Node) bool { _, found := node.Host.FindShard("s"); return found }) {
		t.Fatal("a voter has kept its node id, so the salvage would not need an orphan")
	}
	for _, node := range f.Nodes {
		f.expectSalvagedLastValue(node.Self.Region)
	}
}

func TestRecoveryReplaysTheLogOfAnOrphan(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id, follower := f.createOutlyingShard("s"), f.Node("virginia")
	f.Node("mumbai").Crash()
	f.MustRun(f.Node("frankfurt"), "SET", "{s}key", lastValue)
	// The follower has not learned yet that the write is committed.
	disk := follower.Engine.Clone()
	f.Node("frankfurt").Crash()
	f.RunFor(3 * time.Second)
	f.restartOnOldDisk(follower, disk)
	f.RunFor(time.Minute)
	f.Restart(follower)
	f.RunFor(10 * time.Second)
	plan, err := recoverShard(f.newOperator("tokyo"), "s")
	f.requireSuccess(err)
	if plan.Source.Kind != adminapi.CopyKindOrphan {
		t.Fatalf("the source is %+v, expected an orphan", plan.Source)
	}
	f.expectReply("tokyo", formatBulk(lastValue), "GET", "{s}key")
	f.waitForHolders(id, outlyingRegions...)
}

func TestOrphanStaysUntilAQuorumHasItsEntries(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id, follower, lagging := f.createOutlyingShard("s"), f.Node("virginia"), f.Node("mumbai")
	// The lagging voter still supports the leader's lease.
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		return packet.To != lagging.ID() || packet.Kind < peer.KindBaseMultiraft || packet.Kind >= peer.KindBaseRouter
	})
	f.MustRun(f.Node("frankfurt"), "SET", "{s}key", lastValue)
	disk := follower.Engine.Clone()
	f.RunFor(2 * time.Second)
	f.restartOnOldDisk(follower, disk)
	f.RunFor(30 * time.Second)
	if !slices.Contains(follower.Host.ListOrphans(), id) {
		t.Fatal("erasure: the orphan was deleted while only the leader had its last entry")
	}
	f.SetFilter(nil)
	f.WaitUntil("the orphan is a retained copy", waitTimeout, func() bool {
		return !slices.Contains(follower.Host.ListOrphans(), id) && follower.Staging.HasCopy(id)
	})
}

func TestDropDeletesOrphans(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id, follower := f.createOutlyingShard("s"), f.Node("virginia")
	disk := follower.Engine.Clone()
	f.crashOutlyingVoters()
	f.restartOnOldDisk(follower, disk)
	f.RunFor(10 * time.Second)
	_, err := f.newOperator("tokyo").Drop(adminapi.Drop{Name: "s", IsForced: true})
	f.requireSuccess(err)
	f.waitForHolders(id, outlyingRegions...)
}

func TestRemovedNodeStaysASourceUntilItsShardIsRecovered(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{
		Settings: `{"repair_after_seconds": 5, "region_repair_after_seconds": 5}`, ExpectedFailure: membership.ErrRemoved,
	})
	f.createOutlyingShard("s")
	removed := f.Node("frankfurt")
	f.Node("virginia").Crash()
	f.MustRun(removed, "SET", "{s}key", lastValue)
	f.crashOutlyingVoters()
	f.Restart(f.Node("virginia"))
	f.WaitUntil("the node is lost", waitTimeout, func() bool { return f.Node("tokyo").Topology.Health(removed.ID()) == topology.Lost })
	f.Node("tokyo").RemoveNode(removed.Self.Name, f.requireSuccess)
	f.WaitUntil("the node is removed", waitTimeout, func() bool { return f.Node("tokyo").Membership.IsRetired(removed.ID()) })
	f.Restart(removed)
	f.RunFor(time.Minute)
	if removed.Failure != nil {
		t.Fatalf("erasure: the node with the last copy of a write stopped: %v", removed.Failure)
	}
	_, err := recoverShard(f.newOperator("tokyo"), "s")
	f.requireSuccess(err)
	f.expectReply("tokyo", formatBulk(lastValue), "GET", "{s}key")
	f.WaitUntil("the removed node stops", waitTimeout, func() bool { return errors.Is(removed.Failure, membership.ErrRemoved) })
}

func TestRetainedCopyIsNotEvictedWhileItsShardHasNoQuorum(t *testing.T) {
	for _, limit := range []string{`"retained_share": 0`, `"max_copies": 3`} {
		t.Run(limit, func(t *testing.T) {
			f := newFixture(t, virtualcluster.Options{Settings: `{"repair_after_seconds": 20, ` + limit + `}`})
			id := f.createOutlyingShard("s")
			f.MustRun(f.Node("frankfurt"), "SET", "{s}key", lastValue)
			f.ReplaceVoter(id, f.Node("virginia"), f.Node("oregon"))
			f.crashOutlyingVoters()
			f.RunFor(time.Minute)
			if !slices.Contains(f.listHolders(id), "virginia") {
				t.Fatal("erasure: a copy was evicted while its shard had no quorum")
			}
			// Nodes of two regions stay silent, so that the eviction needs the leader's confirmation.
			f.Restart(f.Node("frankfurt"), f.Node("mumbai"))
			f.Node("virginia").Pause()
			f.RunFor(10 * time.Second)
			f.CutPower(f.Node("mumbai"), f.Node("singapore"))
			f.RunFor(5 * time.Second)
			f.Node("virginia").Resume()
			f.waitForHolders(id, "frankfurt", "mumbai", "oregon")
		})
	}
}

func TestRepairStartsFromAnOrphan(t *testing.T) {
	const shardBytes = 2e6
	f := newFixture(t, virtualcluster.Options{Regions: catalogRegions, EnablePlanner: true})
	id, follower := f.CreateShard(f.Node("tokyo"), "s"), f.Node("oregon")
	f.fillShard("tokyo", "s", shardBytes)
	f.RunFor(5 * time.Second)
	disk := follower.Engine.Clone()
	f.MustRun(f.Node("tokyo"), "SET", "{s}key", lastValue)
	f.RunFor(2 * time.Second)
	f.restartOnOldDisk(follower, disk)
	f.WaitUntil("the new id votes", waitTimeout, func() bool {
		status, _ := follower.Host.Status(id)
		return status.Config.FindNode(follower.ID()).IsVoter()
	})
	stagedBytes := follower.Staging.Stats().StagedBytes
	t.Logf("the repair copied %d bytes", stagedBytes)
	if stagedBytes > shardBytes/100 {
		t.Errorf("expected at most 1%% of the shard's %v bytes", shardBytes)
	}
}

func TestRemovedNodeWithoutPeersExitsAfterRecovery(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{
		Settings: `{"repair_after_seconds": 5, "region_repair_after_seconds": 5}`, ExpectedFailure: membership.ErrRemoved,
		RoundTrip: time.Millisecond, // A message that times out starts heartbeats.
	})
	var voters []*virtualcluster.Node
	var admin *virtualcluster.Node
	var voterRegions, otherRegions []string
	for _, node := range f.Nodes {
		if node.Membership.SystemShards()[0].FindNode(node.ID()) == nil {
			voters, voterRegions = append(voters, node), append(voterRegions, node.Self.Region)
		} else {
			admin, otherRegions = node, append(otherRegions, node.Self.Region)
		}
	}
	operator, removed := f.newOperator(admin.Self.Region), voters[0]
	f.requireSuccess(operator.Create(adminapi.Residency{Name: "s", Regions: voterRegions}))
	f.runUntilServed(admin.Self.Region, "SET", "{s}key", lastValue)
	f.RunFor(time.Second)
	id := f.findShard(removed.Self.Region, "s")
	removed.Crash()
	f.WaitUntil("the node is lost", waitTimeout, func() bool { return admin.Topology.Health(removed.ID()) == topology.Lost })
	admin.RemoveNode(removed.Self.Name, f.requireSuccess)
	f.WaitUntil("the node is removed", waitTimeout, func() bool { return admin.Membership.IsRetired(removed.ID()) })
	f.replaceDisks(voterRegions[1:]...)
	// The first boot learns of the removal, so the second one has no neighbors.
	for range 2 {
		f.Restart(removed)
		f.RunFor(time.Minute)
	}
	_, err := operator.Recover(adminapi.Recover{Name: "s", ID: id.FormatHex(), SourceNode: removed.Self.Name, Regions: otherRegions})
	f.requireSuccess(err)
	f.WaitUntil("the removed node stops", waitTimeout, func() bool { return errors.Is(removed.Failure, membership.ErrRemoved) })
	f.expectReply(admin.Self.Region, formatBulk(lastValue), "GET", "{s}key")
}
