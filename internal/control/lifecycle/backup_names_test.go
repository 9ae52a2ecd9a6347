package lifecycle_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/catalog"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
)

// recoverWithSavedNames loses all that the catalog's survivor could know of "s", and forces a recovery whose backup has savedShards.
func (f *fixture) recoverWithSavedNames(listErr error, savedShards ...*shard.Config) adminapi.CatalogPlan {
	f.isolateRegion("oregon")
	f.RunFor(5 * time.Second)
	f.requireSuccess(f.newOperator("tokyo").Create(adminapi.Residency{Name: "s", Regions: catalogRegions}))
	f.runUntilServed("tokyo", "SET", "{s}key", lastValue)
	f.crashRegions("tokyo", "singapore")
	operator, request := f.newOperator("oregon"), adminapi.RecoverCatalog{IsForced: true}
	plan, err := operator.PlanCatalogRecovery()
	f.requireSuccess(err)
	for _, lost := range plan.Shards {
		request.IDs = append(request.IDs, lost.ID)
	}
	plan, err = operator.RecoverCatalogWithBackups(request, func(index int) (listed []*shard.Config, err error) {
		for _, saved := range savedShards {
			if catalog.FindRecordShardIndex(f.Node("oregon").Membership.SystemShards(), string(saved.Name)) == index {
				listed = append(listed, saved)
			}
		}
		return listed, listErr
	})
	f.requireSuccess(err)
	return plan
}

func TestForcedRecoveryReservesNameThatOnlyBackupHas(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	intactID, droppedID := f.createOutlyingShard("intact"), f.CreateShard(f.Node("tokyo"), "dropped")
	_, err := f.newOperator("tokyo").Drop(adminapi.Drop{Name: "dropped"})
	f.requireSuccess(err)
	savedShards := []*shard.Config{{Id: 1, Name: []byte("s")}, {Id: uint64(intactID), Name: []byte("intact")}, {Id: uint64(droppedID), Name: []byte("dropped")}}
	if plan := f.recoverWithSavedNames(nil, savedShards...); plan.ReservedNameCount != 1 || plan.BackupError != "" {
		t.Fatalf("plan = %+v, expected one reserved name and no error", plan)
	}
	f.runUntilServed("oregon", "SET", "{intact}key", "new")
	f.runUntilServed("oregon", "SET", "{dropped}key", "new")
	f.expectListing("oregon", "dropped", "intact", "s")
	for _, words := range [][]string{{"GET", "{s}key"}, {"SET", "{s}key", "new"}} {
		if reply, err := f.Run(f.Node("oregon"), words...); !errors.Is(err, shard.ErrReserved) {
			t.Fatalf("%s = %q, %v, expected shard.ErrReserved", words[0], reply, err)
		}
	}
	f.Restart(f.Node("tokyo"), f.Node("singapore"))
	f.RunFor(20 * time.Second)
	f.expectReply("oregon", formatBulk(lastValue), "GET", "{s}key")
}

func TestForcedRecoveryReportsUnreadableBackup(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	if plan := f.recoverWithSavedNames(errors.New("no such bucket")); plan.BackupError != "no such bucket" {
		t.Fatalf("plan = %+v, expected the error of the backup", plan)
	}
	f.runUntilServed("oregon", "SET", "{new}key", "value")
}

func TestRecoveryReservesNameWhoseEarlierShardWasDropped(t *testing.T) {
	for _, nodeReturns := range []bool{false, true} {
		f, savedRegions := newFixture(t, virtualcluster.Options{}), []string{"frankfurt", "mumbai", "oregon"}
		var savedShards []*shard.Config
		for _, name := range []string{"s", "twice", "twice"} {
			savedShards = append(savedShards, &shard.Config{Id: uint64(f.CreateShard(f.Node("tokyo"), name)), Name: []byte(name)})
			_, err := f.newOperator("tokyo").Drop(adminapi.Drop{Name: name})
			f.requireSuccess(err)
		}
		// The backup has a later shard "s", and the first of the two dropped shards "twice".
		savedShards[0].Id, savedShards[0].Settings = 1, &shard.Settings{AllowedRegions: savedRegions}
		if plan := f.recoverWithSavedNames(nil, savedShards[:2]...); plan.ReservedNameCount != 1 {
			t.Fatalf("plan = %+v, expected one reserved name", plan)
		}
		if reply, err := f.Run(f.Node("oregon"), "GET", "{s}key"); !errors.Is(err, shard.ErrReserved) {
			t.Fatalf("GET = %q, %v, expected shard.ErrReserved", reply, err)
		}
		if nodeReturns {
			f.Restart(f.Node("tokyo"), f.Node("singapore"))
			f.RunFor(20 * time.Second)
			f.expectReply("oregon", formatBulk(lastValue), "GET", "{s}key")
			continue
		}
		operator := f.newOperator("oregon")
		f.requireSuccess(operator.SetReserved(adminapi.Reservation{Names: []string{"s"}}))
		f.runUntilServed("oregon", "SET", "{s}key", "new")
		leader, err := operator.RunBarrier("s")
		f.requireSuccess(err)
		if actual := leader.Config.Settings.GetAllowedRegions(); !slices.Equal(actual, savedRegions) {
			t.Errorf("the next shard has the allowed regions %q, expected %q", actual, savedRegions)
		}
	}
}

func TestRecoveryReservesNoRestoredNameThatWasDroppedSince(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	createAndDrop := func(name string) {
		f.CreateShard(f.Node("tokyo"), name)
		_, err := f.newOperator("tokyo").Drop(adminapi.Drop{Name: name})
		f.requireSuccess(err)
	}
	createAndDrop("s")
	restored := &shard.Settings{DropTimestampMs: f.Node("tokyo").Liveness.ClusterTime().UnixMilli()}
	createAndDrop("later")
	f.recoverWithSavedNames(nil, &shard.Config{Id: 1, Name: []byte("s"), Settings: restored}, &shard.Config{Id: 3, Name: []byte("later"), Settings: restored})
	f.expectListing("oregon", "s")
}

func TestRecoveryReservesNameThatWasRestoredAfterItsDrop(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	saved := &shard.Config{Id: uint64(f.CreateShard(f.Node("tokyo"), "s")), Name: []byte("s")}
	_, err := f.newOperator("tokyo").Drop(adminapi.Drop{Name: "s"})
	f.requireSuccess(err)
	restored := saved.CloneVT()
	restored.Settings = &shard.Settings{DropTimestampMs: f.Node("tokyo").Liveness.ClusterTime().UnixMilli()}
	f.recoverWithSavedNames(nil, restored, saved)
	if reply, err := f.Run(f.Node("oregon"), "GET", "{s}key"); !errors.Is(err, shard.ErrReserved) {
		t.Fatalf("GET = %q, %v, expected shard.ErrReserved", reply, err)
	}
}
