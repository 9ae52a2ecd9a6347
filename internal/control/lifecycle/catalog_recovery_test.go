package lifecycle_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/catalog"
	"sunkv/internal/control/lifecycle"
	"sunkv/internal/control/operation"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/staging"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/storage/memstore"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

// catalogRegions hold the voters of every system shard.
var catalogRegions = []string{"tokyo", "singapore", "oregon"}

func recoverCatalog(operator *lifecycle.Operator) (adminapi.CatalogPlan, error) {
	return confirmRecovery(operator, adminapi.RecoverCatalog{})
}

// forceRecovery first expects the refusal of a recovery that is not forced.
func (f *fixture) forceRecovery(operator *lifecycle.Operator) (adminapi.CatalogPlan, error) {
	f.t.Helper()
	_, err := recoverCatalog(operator)
	f.requireError(err, operation.ErrConflict, "may hold all replicas of a shard")
	return confirmRecovery(operator, adminapi.RecoverCatalog{IsForced: true})
}

func confirmRecovery(operator *lifecycle.Operator, request adminapi.RecoverCatalog) (adminapi.CatalogPlan, error) {
	plan, err := operator.PlanCatalogRecovery()
	if err != nil {
		return plan, err
	}
	for _, lost := range plan.Shards {
		request.IDs = append(request.IDs, lost.ID)
	}
	return operator.RecoverCatalog(request)
}

func (f *fixture) crashRegions(regions ...string) {
	for _, region := range regions {
		f.Node(region).Crash()
	}
	f.SetFilter(nil)
	f.RunFor(10 * time.Second)
}

func (f *fixture) isolateRegion(region string) {
	id := f.Node(region).ID()
	f.SetFilter(func(packet *virtualtime.Packet) bool { return packet.To != id && packet.From != id })
}

func (f *fixture) dropShard(region, name string) {
	f.t.Helper()
	_, err := f.newOperator(region).Drop(adminapi.Drop{Name: name})
	f.requireSuccess(err)
}

func (f *fixture) expectListing(region string, expected ...string) {
	f.t.Helper()
	var names []string
	for cursor := (&catalog.Cursor{}); cursor != nil; {
		configs, next, err := f.newOperator(region).List(*cursor)
		f.requireSuccess(err)
		for _, config := range configs {
			names = append(names, string(config.Name))
		}
		cursor = next
	}
	slices.Sort(names)
	if !slices.Equal(names, expected) {
		f.t.Fatalf("listed shards = %q, expected %q", names, expected)
	}
}

// restartLostVoters brings back a quorum of each of the replaced shards, and fails if one of those ever leads. The
// cluster state, the notices and the record of the first shard arrive late, so the quorums have time to form.
func (f *fixture) restartLostVoters(replaced []*shard.Config, regions ...string) {
	f.t.Helper()
	for _, region := range regions {
		f.Restart(f.Node(region))
	}
	restartedAt := f.Now()
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		if elapsed := f.Now() - restartedAt; packet.Kind >= peer.KindBaseRouter && packet.Kind < peer.KindBaseStaging {
			return elapsed > 20*time.Second || elapsed > 10*time.Second && !bytes.Contains(packet.Payload, replaced[0].Name)
		}
		return true
	})
	f.RunUntil(30*time.Second, func() bool {
		for _, region := range regions {
			for _, config := range replaced {
				if status, _ := f.Node(region).Host.Status(config.ShardID()); status.IsLeader {
					f.t.Fatalf("the replaced shard %q has a leader in %s", config.Name, region)
				}
			}
		}
		return false
	})
}

func TestCatalogRecoveryCorrectsAStaleCopy(t *testing.T) {
	for _, lostCount := range []int{2, 3} {
		t.Run(fmt.Sprint(lostCount, " lost voters"), func(t *testing.T) {
			f := newFixture(t, virtualcluster.Options{})
			allowed, lostRegions := []string{"frankfurt", "mumbai", "virginia"}, catalogRegions[:2]
			replaced := f.Node("tokyo").Membership.SystemShards()
			f.CreateShard(f.Node("frankfurt"), "old")
			f.CreateShard(f.Node("frankfurt"), "recreated")
			droppedID := f.CreateShard(f.Node("tokyo"), "dropped")
			// The surviving voter misses all that follows, and keeps a replica of the dropped shard.
			f.isolateRegion("oregon")
			f.RunFor(5 * time.Second)
			f.requireSuccess(f.newOperator("tokyo").Create(adminapi.Residency{Name: "resident", Regions: allowed}))
			for _, name := range []string{"dropped", "recreated", "resident"} {
				f.dropShard("tokyo", name)
			}
			f.runUntilServed("frankfurt", "SET", "{recreated}seed", "second")
			f.CreateShard(f.Node("frankfurt"), "new")
			f.crashRegions(catalogRegions[:lostCount]...)
			if oregon := f.Node("oregon"); lostCount == 3 {
				_, err := recoverCatalog(f.newOperator("virginia"))
				f.requireError(err, operation.ErrConflict, "needs a majority")
				oregon.Engine = memstore.New()
				f.Restart(oregon)
				f.RunFor(10 * time.Second)
			}
			plan, err := f.forceRecovery(f.newOperator("virginia"))
			f.requireSuccess(err)
			if len(plan.Shards) != len(replaced) {
				t.Fatalf("plan = %+v, expected all %d system shards", plan, len(replaced))
			}
			f.expectListing("oregon", "new", "old", "recreated")
			f.expectReply("oregon", formatBulk("second"), "GET", "{recreated}seed")
			f.expectReply("oregon", nilReply, "GET", "{dropped}seed")
			f.runUntilServed("oregon", "SET", "{resident}key", "value")
			f.waitForHolders(f.findShard("virginia", "resident"), allowed...)
			f.dropShard("oregon", "recreated")
			f.expectReply("mumbai", ":1\r\n", "INCR", "{recreated}seed")

			f.restartLostVoters(replaced, lostRegions...)
			f.expectListing("tokyo", "new", "old", "recreated", "resident")
			f.expectReply("tokyo", formatBulk("1"), "GET", "{recreated}seed")
			f.waitForHolders(droppedID)
			for _, config := range replaced {
				f.waitForHolders(config.ShardID())
			}
			if plan, err = f.newOperator("tokyo").PlanCatalogRecovery(); err != nil || len(plan.Shards) > 0 {
				t.Fatalf("plan after the recovery = %+v, %v, expected no shards", plan, err)
			}
		})
	}
}

func TestReturningNodesRegisterTheShardsThatOnlyTheyKnew(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.isolateRegion("oregon")
	f.RunFor(5 * time.Second)
	for _, name := range []string{"unknown", "superseded"} {
		f.requireSuccess(f.newOperator("tokyo").Create(adminapi.Residency{Name: name, Regions: catalogRegions}))
		f.runUntilServed("tokyo", "SET", "{"+name+"}key", "old")
	}
	superseded, _ := f.Node("tokyo").Host.Status(f.findShard("tokyo", "superseded"))
	f.crashRegions("tokyo", "singapore")
	_, err := f.forceRecovery(f.newOperator("oregon"))
	f.requireSuccess(err)
	f.runUntilServed("oregon", "SET", "{superseded}key", "new")
	f.restartLostVoters([]*shard.Config{superseded.Config}, "tokyo", "singapore")
	f.expectListing("oregon", "superseded", "unknown")
	f.expectReply("frankfurt", formatBulk("old"), "GET", "{unknown}key")
	f.expectReply("tokyo", formatBulk("new"), "GET", "{superseded}key")
}

func TestInterruptedCatalogRecoveryCanBeRepeatedElsewhere(t *testing.T) {
	for delay, isInterrupted := time.Duration(0), true; isInterrupted; delay += 700*time.Millisecond + delay/8 {
		f := newFixture(t, virtualcluster.Options{})
		f.CreateShard(f.Node("tokyo"), "s")
		f.requireSuccess(f.newOperator("tokyo").SetReserved(adminapi.Reservation{Names: []string{"reserved"}, IsReserved: true}))
		f.RunFor(time.Second)
		f.crashRegions("tokyo", "singapore")
		node := f.Node("virginia")
		version, changedAt := node.Membership.Version(), f.Now()
		_, err := confirmRecovery(f.newInterruptedOperator("virginia", func() bool {
			if node.Membership.Version() == version {
				changedAt = f.Now()
			}
			return f.Now()-changedAt > delay
		}), adminapi.RecoverCatalog{IsForced: true})
		if isInterrupted = errors.Is(err, errInterrupted); isInterrupted {
			if reply, err := f.Run(f.Node("mumbai"), "GET", "{s}seed"); err == nil {
				t.Fatalf("after %v, a shard without a quorum served %q", delay, reply)
			}
			_, err = confirmRecovery(f.newOperator("mumbai"), adminapi.RecoverCatalog{IsForced: true})
		}
		f.requireSuccess(err)
		f.expectReserved("frankfurt", "reserved")
		_, err = recoverShard(f.newOperator("frankfurt"), "s")
		f.requireSuccess(err)
		f.expectReply("oregon", formatBulk("seed"), "GET", "{s}seed")
	}
}

func TestRecordShardIsRecoveredBesideAWorkingClusterShard(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.CreateShard(f.Node("tokyo"), "s")
	systemShards := f.Node("tokyo").Membership.SystemShards()
	recordShard := systemShards[catalog.FindRecordShardIndex(systemShards, "s")]
	for index, member := range recordShard.Members[1:] {
		f.ReplaceVoter(recordShard.ShardID(), f.Node(member.Region), f.Node(outlyingRegions[index]))
	}
	f.crashOutlyingVoters()
	operator := f.newOperator("tokyo")
	_, err := operator.RecoverCatalog(adminapi.RecoverCatalog{})
	f.requireError(err, operation.ErrConflict, "confirm it again")
	plan, err := f.forceRecovery(operator)
	f.requireSuccess(err)
	if len(plan.Shards) != 1 || plan.Shards[0].Name != string(recordShard.Name) {
		t.Fatalf("plan = %+v, expected only %q", plan, recordShard.Name)
	}
	f.restartLostVoters([]*shard.Config{recordShard}, outlyingRegions...)
	f.expectListing("mumbai", "s")
}

func TestCatalogRecoveryAfterAllDisksAreRestoredFromDifferentMoments(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.CreateShard(f.Node("tokyo"), "s")
	f.CreateShard(f.Node("frankfurt"), "other")
	var snapshots []*memstore.Engine
	for _, node := range f.Nodes {
		f.runUntilServed("tokyo", "INCR", "{s}count")
		f.runUntilServed("frankfurt", "INCR", "{other}count")
		f.RunFor(5 * time.Second)
		snapshots = append(snapshots, node.Engine.Clone())
	}
	for index, node := range f.Nodes {
		node.Crash()
		node.Engine = snapshots[index]
	}
	f.Restart(f.Nodes...)
	f.RunFor(20 * time.Second)
	operator := f.newOperator("tokyo")
	clusterPlan, err := operator.PlanClusterRecovery()
	f.requireSuccess(err)
	if !slices.Equal(clusterPlan.ShardNames, []string{"other", "s"}) {
		t.Fatalf("the plan of the cluster = %+v, expected both shards", clusterPlan)
	}
	plan, err := recoverCatalog(operator)
	f.requireSuccess(err)
	if len(plan.JoiningNodes) < 2 {
		t.Fatalf("plan = %+v, expected several nodes with a new id", plan)
	}
	for _, name := range clusterPlan.ShardNames {
		_, err = operator.RecoverIfLost(adminapi.RecoverIfLost{Name: name})
		f.requireSuccess(err)
		f.expectReply("mumbai", formatBulk("seed"), "GET", "{"+name+"}seed")
	}
	// The newest snapshots of the shards' voters are those of oregon and virginia.
	f.expectReply("mumbai", formatBulk("6"), "GET", "{s}count")
	f.expectReply("mumbai", formatBulk("5"), "GET", "{other}count")
	if clusterPlan, err = operator.PlanClusterRecovery(); err != nil || !clusterPlan.IsEmpty() {
		t.Fatalf("the plan of the cluster = %+v with the error %v, expected an empty one", clusterPlan, err)
	}
}

func TestCatalogRecoveryAdmitsTheReplacementsOfTwoOfThreeNodes(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{Regions: catalogRegions})
	f.CreateShard(f.Node("tokyo"), "s")
	f.crashRegions(catalogRegions[1:]...)
	for _, node := range f.Nodes[1:] {
		node.Engine = memstore.New()
		f.Restart(node)
	}
	f.RunFor(5 * time.Second)
	_, err := recoverCatalog(f.newOperator("tokyo"))
	f.requireSuccess(err)
	_, err = recoverShard(f.newOperator("tokyo"), "s")
	f.requireSuccess(err)
	f.expectReply("oregon", formatBulk("seed"), "GET", "{s}seed")
	for _, node := range f.Nodes {
		node.RestartGate.PollCause()
		f.WaitUntil("every shard has all its voters", 10*time.Second, func() bool { return node.RestartGate.PollCause() == "" })
	}
}

func TestCatalogRecoveryKeepsCountOfReservedNames(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	names := []string{"first", "second", "third"}
	f.requireSuccess(f.newOperator("tokyo").SetReserved(adminapi.Reservation{Names: names, IsReserved: true}))
	f.RunFor(time.Second)
	f.crashRegions("tokyo", "singapore")
	_, err := f.forceRecovery(f.newOperator("oregon"))
	f.requireSuccess(err)
	f.RunFor(15 * time.Second)
	reservedCount := 0
	for _, node := range f.Nodes {
		if node.IsRunning() {
			reservedCount += node.Catalog.CountReservedNames(node.Host)
		}
	}
	if reservedCount != len(names) {
		t.Fatalf("%d names count as reserved, expected %d", reservedCount, len(names))
	}
}

func TestCatalogRecoverySelectsNoVoterWithoutWitnesses(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{NodesPerRegion: 2})
	f.crashRegions("singapore-2", "oregon-2", "mumbai-2")
	startedAt := f.Now()
	_, err := confirmRecovery(f.newOperator("tokyo-1"), adminapi.RecoverCatalog{IsForced: true})
	f.requireSuccess(err)
	if f.Now()-startedAt > 30*time.Second {
		t.Errorf("the recovery took %v, expected at most 30s", f.Now()-startedAt)
	}
	for _, config := range f.Node("tokyo-1").Membership.SystemShards() {
		if config.Settings.GetPredecessorId() != 0 && config.FindNode(f.Node("tokyo-2").ID()) != nil {
			t.Errorf("catalog shard %q has a voter on tokyo-2, which has lost most of its witnesses", config.Name)
		}
	}
}

func TestCatalogRecoveryFindsCopyOfFormat3AfterDropOfItsName(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.CreateShard(f.Node("tokyo"), "s")
	f.dropShard("tokyo", "s")
	id, holder := f.CreateShard(f.Node("tokyo"), "s"), f.Node("mumbai")
	f.createRetainedCopy(id, holder)
	key, cursor := storage.AppendShardKey(nil, storage.PrefixCopy, uint64(id), []byte{storage.PrefixData}), &staging.Cursor{}
	f.requireSuccess(storage.LoadMessage(holder.Engine, string(key), cursor))
	cursor.Incarnation, cursor.Term = 0, 0
	batch := holder.Engine.NewBatch()
	batch.Put(key, peer.Marshal(cursor))
	f.requireSuccess(batch.Commit(true))
	f.Restart(holder)
	f.RunFor(5 * time.Second)
	f.crashRegions(catalogRegions...)
	f.replaceDisks(catalogRegions...)
	operator := f.newOperator("virginia")
	_, err := f.forceRecovery(operator)
	f.requireSuccess(err)
	_, err = recoverShard(operator, "s")
	f.requireSuccess(err)
	f.expectReply("virginia", formatBulk("seed"), "GET", "{s}seed")
}
