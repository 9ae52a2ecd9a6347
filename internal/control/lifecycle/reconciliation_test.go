package lifecycle_test

import (
	"slices"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/replication/rollback"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/topology"
)

// dataRegions hold no voter of a system shard.
var dataRegions = []string{"frankfurt", "mumbai", "virginia"}

// rollBackCatalog leaves the catalog's writes during change only on tokyo's disk, and stops that node.
func (f *fixture) rollBackCatalog(change func()) {
	restored := f.Node("singapore")
	setBlocked := func(isBlocked bool) {
		for _, region := range dataRegions {
			f.SetBlocked(restored.ID(), f.Node(region).ID(), isBlocked)
			f.SetBlocked(f.Node(region).ID(), restored.ID(), isBlocked)
		}
	}
	f.Node("oregon").Crash()
	setBlocked(true)
	f.RunFor(5 * time.Second)
	disk := restored.Engine.Clone()
	change()
	f.CutPower(f.Node("tokyo"), restored)
	restored.Engine = disk
	f.RunFor(time.Second)
	setBlocked(false)
	f.Restart(restored, f.Node("oregon"))
}

func (f *fixture) acceptLoss(names ...string) {
	f.RunFor(15 * time.Second)
	node := f.Node("oregon")
	node.Detector.AcceptLoss(names, node.Topology.Nodes(), func(_ rollback.Acceptance, err error) { f.requireSuccess(err) })
}

func (f *fixture) waitForCatalogLeaders() {
	for _, config := range f.Node("oregon").Membership.SystemShards() {
		f.WaitUntil("the catalog has a leader", waitTimeout, func() bool { return f.FindLeader(config.ShardID()) != nil })
	}
}

// expectFirstReply repeats a command until it is served, which must be with the expected reply.
func (f *fixture) expectFirstReply(region, expected string, words ...string) {
	f.t.Helper()
	for deadline := f.Now() + 30*time.Second; ; f.RunFor(10 * time.Millisecond) {
		if reply, err := f.Run(f.Node(region), words...); err == nil && reply == expected {
			return
		} else if err == nil || f.Now() > deadline {
			f.t.Fatalf("%q in %s = %q with the error %v, expected %q", words, region, reply, err, expected)
		}
	}
}

func TestAcceptedLossOfCatalogRecordsHidesNoShard(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.createOutlyingShard("dropped")
	f.rollBackCatalog(func() {
		f.createOutlyingShard("s")
		f.dropShard("frankfurt", "s")
		f.createOutlyingShard("s")
		f.dropShard("frankfurt", "dropped")
	})
	f.acceptLoss("tokyo-1")
	f.expectFirstReply("oregon", formatBulk("seed"), "GET", "{s}seed")
	f.expectFirstReply("oregon", nilReply, "GET", "{dropped}seed")
	f.RunFor(10 * time.Second)
	f.expectReply("singapore", formatBulk("seed"), "GET", "{s}seed")
	f.expectListing("oregon", "s")
	restored, _ := f.Node("frankfurt").Host.Status(f.findShard("frankfurt", "s"))
	f.dropShard("frankfurt", "s")
	if created, _ := f.Node("frankfurt").Host.Status(f.createOutlyingShard("s")); created.Config.Incarnation <= restored.Config.Incarnation {
		t.Fatalf("the next shard has the incarnation %d, expected more than %d", created.Config.Incarnation, restored.Config.Incarnation)
	}
}

func TestReconciliationWaitsForSilentNodesThatWereNotGivenUp(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.rollBackCatalog(func() { f.createOutlyingShard("s") })
	f.acceptLoss("tokyo-1")
	f.waitForCatalogLeaders()
	for _, region := range dataRegions {
		f.Node(region).Pause()
	}
	f.RunFor(20 * time.Second)
	for _, words := range [][]string{{"GET", "{s}seed"}, {"SET", "{s}seed", "second shard"}} {
		if reply, err := f.Run(f.Node("oregon"), words...); err == nil {
			t.Fatalf("%q = %q while all voters of the shard are paused, expected a refusal", words, reply)
		}
	}
	for _, region := range dataRegions {
		f.Node(region).Resume()
	}
	f.expectFirstReply("oregon", formatBulk("seed"), "GET", "{s}seed")
}

func TestLostNoticesAreRestoredAndTheirSequencesNotReused(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	droppedID, laterID := f.createOutlyingShard("dropped"), f.createOutlyingShard("later")
	f.createRetainedCopy(droppedID, f.Node("oregon"))
	f.rollBackCatalog(func() { f.dropShard("frankfurt", "dropped") })
	f.acceptLoss("tokyo-1")
	f.expectFirstReply("oregon", nilReply, "GET", "{missing}key")
	// The next notice comes from a node that had not read the lost one.
	f.ReplaceVoter(laterID, f.Node("virginia"), f.Node("oregon"))
	f.TransferLeader(laterID, f.Node("oregon"))
	f.dropShard("oregon", "later")
	f.waitForHolders(laterID)
	f.waitForHolders(droppedID)
}

func TestLostFenceNoticeStopsNoReplica(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	regions := append(slices.Clone(outlyingRegions), "oregon")
	for _, name := range []string{"dropped", "s"} {
		f.requireSuccess(f.newOperator("mumbai").Create(adminapi.Residency{Name: name, Regions: regions}))
		f.CreateShard(f.Node("mumbai"), name)
	}
	f.rollBackCatalog(func() {
		f.crashRegions("frankfurt")
		_, err := f.newOperator("tokyo").Drop(adminapi.Drop{Name: "dropped", IsForced: true})
		f.requireSuccess(err)
	})
	f.Restart(f.Node("frankfurt"))
	f.acceptLoss("tokyo-1")
	f.expectFirstReply("mumbai", formatBulk("seed"), "GET", "{s}seed")
	f.expectFirstReply("oregon", nilReply, "GET", "{dropped}seed")
}

func TestAcceptedLossHidesNoShardOfOneSilentNode(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.rollBackCatalog(f.createShardOnMumbai)
	f.RunFor(time.Second)
	f.crashRegions("mumbai")
	f.acceptLoss("tokyo-1")
	f.expectNoEmptyRead()
}

func TestAcceptedLossHidesNoShardOfNodeThatFailsDuringReconciliation(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.rollBackCatalog(f.createShardOnMumbai)
	f.acceptLoss("tokyo-1")
	f.waitForCatalogLeaders()
	f.crashRegions("mumbai")
	f.expectNoEmptyRead()
}

func TestReconciliationSkipsMembersThatWereLostEarlier(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{NodesPerRegion: 2, Settings: `{"repair_after_seconds": 10, "region_repair_after_seconds": 10}`})
	for _, name := range []string{"frankfurt-2", "mumbai-2"} {
		f.Node(name).Crash()
		f.WaitUntil(name+" is lost", waitTimeout, func() bool { return f.Node("oregon").Topology.Health(f.Node(name).ID()) == topology.Lost })
	}
	f.RunFor(10 * time.Second)
	f.CutPower(f.Node("tokyo-1"))
	f.Restart(slices.DeleteFunc(slices.Clone(f.Nodes), func(node *virtualcluster.Node) bool { return !node.IsRunning() })...)
	f.acceptLoss("tokyo-1")
	f.RunFor(15 * time.Second)
	f.expectListing("oregon")
}
