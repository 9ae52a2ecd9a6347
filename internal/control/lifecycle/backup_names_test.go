package lifecycle_test

import (
	"errors"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/catalog"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
)

// recoverWithSavedNames loses all that the catalog's survivor could know of "s", and forces a recovery whose backup has names.
func (f *fixture) recoverWithSavedNames(listErr error, names ...string) adminapi.CatalogPlan {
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
	plan, err = operator.RecoverCatalogWithBackups(request, func(index int) (listed []string, err error) {
		for _, name := range names {
			if catalog.FindRecordShardIndex(f.Node("oregon").Membership.SystemShards(), name) == index {
				listed = append(listed, name)
			}
		}
		return listed, listErr
	})
	f.requireSuccess(err)
	return plan
}

func TestForcedRecoveryReservesNameThatOnlyBackupHas(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.createOutlyingShard("intact")
	f.CreateShard(f.Node("tokyo"), "dropped")
	_, err := f.newOperator("tokyo").Drop(adminapi.Drop{Name: "dropped"})
	f.requireSuccess(err)
	if plan := f.recoverWithSavedNames(nil, "s", "intact", "dropped"); plan.ReservedNameCount != 1 || plan.BackupError != "" {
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
