package lifecycle_test

import (
	"slices"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/noticelog"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
)

func TestRecoveryReservesNameWithARestrictionThatFollowedItsBackup(t *testing.T) {
	for _, restoreTimeMs := range []int64{0, 1} {
		f, regions := newFixture(t, virtualcluster.Options{}), []string{"frankfurt", "mumbai", "virginia"}
		restrictedID := f.createOutlyingShard("restricted")
		f.requireSuccess(f.newOperator("tokyo").Restrict(adminapi.Residency{Name: "restricted", Regions: regions}))
		// No survivor knows the name "s", and the cluster shard has the restriction of its saved id.
		f.expectReservationWithRegions(&shard.Config{Id: uint64(restrictedID), Name: []byte("s"), Settings: &shard.Settings{DropTimestampMs: restoreTimeMs}}, regions)
	}
}

func TestRecoveryReservesNameWithTheRestrictionOfAnotherShardID(t *testing.T) {
	f, regions := newFixture(t, virtualcluster.Options{}), []string{"frankfurt", "mumbai", "virginia"}
	notice := &noticelog.Notice{ShardId: 3, RestrictedName: []byte("s"), AllowedRegions: regions, SettingsVersion: 1}
	f.Node("tokyo").Lifecycle.Notices().Append(notice, f.requireSuccess)
	f.expectReservationWithRegions(&shard.Config{Id: 1, Name: []byte("s")}, regions)
}

func TestNoticeOfARestrictionHasTheNameOfItsShard(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.createOutlyingShard("s")
	f.requireSuccess(f.newOperator("tokyo").Restrict(adminapi.Residency{Name: "s", Regions: dataRegions}))
	f.RunFor(10 * time.Second)
	var names []string
	f.Node("tokyo").Lifecycle.Reconciliation.VisitNotices(noticelog.KeyPrefix, func(notice *noticelog.Notice) { names = append(names, string(notice.RestrictedName)) }, f.requireSuccess)
	f.RunFor(5 * time.Second)
	if !slices.Contains(names, "s") {
		t.Errorf("the notices have the names %q, expected s", names)
	}
}

func (f *fixture) expectReservationWithRegions(saved *shard.Config, regions []string) {
	f.RunFor(10 * time.Second)
	if plan := f.recoverWithSavedNames(nil, saved); plan.ReservedNameCount != 1 || plan.BackupError != "" {
		f.t.Fatalf("plan = %+v, expected one reserved name and no error", plan)
	}
	operator := f.newOperator("oregon")
	f.requireSuccess(operator.SetReserved(adminapi.Reservation{Names: []string{"s"}}))
	f.runUntilServed("oregon", "SET", "{s}key", "new")
	leader, err := operator.RunBarrier("s")
	f.requireSuccess(err)
	if actual := leader.Config.Settings.GetAllowedRegions(); !slices.Equal(actual, regions) {
		f.t.Errorf("the next shard has the allowed regions %q, expected %q", actual, regions)
	}
}
