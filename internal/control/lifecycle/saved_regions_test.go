package lifecycle_test

import (
	"slices"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
)

func TestRecoveryReservesNameWithARestrictionThatFollowedItsBackup(t *testing.T) {
	f, regions := newFixture(t, virtualcluster.Options{}), []string{"frankfurt", "mumbai", "virginia"}
	restrictedID := f.createOutlyingShard("restricted")
	f.requireSuccess(f.newOperator("tokyo").Restrict(adminapi.Residency{Name: "restricted", Regions: regions}))
	f.RunFor(10 * time.Second)
	// No survivor knows the name "s", and the cluster shard has the restriction of its saved id.
	if plan := f.recoverWithSavedNames(nil, &shard.Config{Id: uint64(restrictedID), Name: []byte("s")}); plan.ReservedNameCount != 1 || plan.BackupError != "" {
		t.Fatalf("plan = %+v, expected one reserved name and no error", plan)
	}
	operator := f.newOperator("oregon")
	f.requireSuccess(operator.SetReserved(adminapi.Reservation{Names: []string{"s"}}))
	f.runUntilServed("oregon", "SET", "{s}key", "new")
	leader, err := operator.RunBarrier("s")
	f.requireSuccess(err)
	if actual := leader.Config.Settings.GetAllowedRegions(); !slices.Equal(actual, regions) {
		t.Errorf("the next shard has the allowed regions %q, expected %q", actual, regions)
	}
}
