package lifecycle_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/noticelog"
	"sunkv/internal/control/operation"
	"sunkv/internal/shard"
	"sunkv/internal/testing/knownbug"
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

// The saved id ends without a drop of its own, as in a shard's recovery. Its notices have no name, as in version 5.
func TestRecoveryOrdersARestrictionAndTheDropOfAnotherShardID(t *testing.T) {
	const savedID, droppedID = 1, 3
	name, savedRegions := []byte("s"), []string{"frankfurt", "mumbai", "oregon", "virginia"}
	newRestriction := func(regions []string) *noticelog.Notice {
		return &noticelog.Notice{ShardId: savedID, AllowedRegions: regions, SettingsVersion: 1}
	}
	newDrop := func(regions []string) *noticelog.Notice {
		return &noticelog.Notice{ShardId: droppedID, DroppedName: name, Incarnation: 1, DropTimestampMs: 1, AllowedRegions: regions}
	}
	for _, notices := range [][]*noticelog.Notice{{newRestriction(savedRegions), newDrop(dataRegions)}, {newDrop(savedRegions), newRestriction(dataRegions)}} {
		f := newFixture(t, virtualcluster.Options{})
		for _, notice := range notices {
			f.Node("tokyo").Lifecycle.Notices().Append(notice, f.requireSuccess)
			f.RunFor(5 * time.Second)
		}
		f.expectReservationWithRegions(&shard.Config{Id: savedID, Name: name, Settings: &shard.Settings{AllowedRegions: savedRegions, DropTimestampMs: 2}}, dataRegions)
	}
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

// The notice has no name, as in version 5, and the backup has an earlier id of the restricted shard.
func TestRecoveryKeepsARestrictionOfVersion5OnAnotherShardID(t *testing.T) {
	source, f := newFixture(t, virtualcluster.Options{}), newFixture(t, virtualcluster.Options{})
	source.createOutlyingShard("s")
	source.requireSuccess(source.newOperator("tokyo").Restrict(adminapi.Residency{Name: "s", Regions: dataRegions}))
	source.RunFor(10 * time.Second)
	var restriction *noticelog.Notice
	source.Node("tokyo").Lifecycle.Reconciliation.VisitNotices(noticelog.KeyPrefix, func(notice *noticelog.Notice) { restriction = notice }, source.requireSuccess)
	source.RunFor(5 * time.Second)
	if !slices.Equal(restriction.GetAllowedRegions(), dataRegions) {
		t.Fatalf("the last notice is %v, expected the allowed regions %q", restriction, dataRegions)
	}
	restriction.ShardId, restriction.RestrictedName = 3, nil
	f.Node("tokyo").Lifecycle.Notices().Append(restriction, f.requireSuccess)
	knownbug.ExpectFailure(t, "journal/bugs/security/recovery_forgets_restriction_after_backup.md", `has the allowed regions \[\], expected`, func() error {
		return f.checkReservationWithRegions(&shard.Config{Id: 1, Name: []byte("s")}, dataRegions)
	})
}

func TestRestoreAfterARecoveryNamesBothRestrictionsAndNoDrop(t *testing.T) {
	source, f := newFixture(t, virtualcluster.Options{}), newFixture(t, virtualcluster.Options{Seed: 1})
	source.requireSuccess(source.newOperator("tokyo").Create(adminapi.Residency{Name: "s", Regions: westernRegions}))
	file := source.damageAfterBackup("tokyo")
	f.Node("tokyo").Lifecycle.Notices().Append(&noticelog.Notice{ShardId: 1, AllowedRegions: dataRegions, SettingsVersion: 1}, f.requireSuccess)
	f.reserveSavedName(&shard.Config{Id: 1, Name: []byte("s")})
	_, err := restoreBackup(f.newOperator("oregon"), file)
	f.requireError(err, operation.ErrConflict, fmt.Sprintf("saved with the allowed regions %q, and the catalog keeps the restriction %q", westernRegions, dataRegions))
}

func (f *fixture) reserveSavedName(savedShards ...*shard.Config) {
	f.RunFor(10 * time.Second)
	if plan := f.recoverWithSavedNames(nil, savedShards...); plan.ReservedNameCount != 1 || plan.BackupError != "" {
		f.t.Fatalf("plan = %+v, expected one reserved name and no error", plan)
	}
}

func (f *fixture) expectReservationWithRegions(saved *shard.Config, regions []string, laterEntries ...*shard.Config) {
	f.requireSuccess(f.checkReservationWithRegions(saved, regions, laterEntries...))
}

func (f *fixture) checkReservationWithRegions(saved *shard.Config, regions []string, laterEntries ...*shard.Config) error {
	f.reserveSavedName(append([]*shard.Config{saved}, laterEntries...)...)
	operator := f.newOperator("oregon")
	f.requireSuccess(operator.SetReserved(adminapi.Reservation{Names: []string{"s"}}))
	f.runUntilServed("oregon", "SET", "{s}key", "new")
	leader, err := operator.RunBarrier("s")
	f.requireSuccess(err)
	if actual := leader.Config.Settings.GetAllowedRegions(); !slices.Equal(actual, regions) {
		return fmt.Errorf("the next shard has the allowed regions %q, expected %q", actual, regions)
	}
	return nil
}

// The saved id has ended without a drop, as in a shard's recovery. Its successor was restricted, dropped, and restored by a job
// that the ledger has evicted, so the lister has the saved shard both without and with the start of that restore.
func TestRecoveryKeepsTheRestrictionOfASuccessorThatWasDroppedAfterTheBackup(t *testing.T) {
	const savedID, successorID, saveTimeMs, dropTimeMs, restoreTimeMs = 1, 3, 1000, 2000, 3000
	name, widerRegions := []byte("s"), []string{"frankfurt", "mumbai", "oregon", "virginia"}
	for testName, test := range map[string]struct {
		savedRegions     []string
		hasEarlierNotice bool
	}{"wider": {widerRegions, false}, "wider with a notice": {widerRegions, true}, "other": {westernRegions, false}} {
		t.Run(testName, func(t *testing.T) {
			f := newFixture(t, virtualcluster.Options{})
			if test.hasEarlierNotice {
				f.Node("tokyo").Lifecycle.Notices().Append(&noticelog.Notice{ShardId: savedID, RestrictedName: name, AllowedRegions: test.savedRegions, SettingsVersion: 1}, f.requireSuccess)
				f.RunFor(5 * time.Second)
			}
			drop := &noticelog.Notice{ShardId: successorID, DroppedName: name, Incarnation: 1, DropTimestampMs: dropTimeMs, AllowedRegions: dataRegions}
			f.Node("tokyo").Lifecycle.Notices().Append(drop, f.requireSuccess)
			saved := &shard.Config{Id: savedID, Name: name, Settings: &shard.Settings{AllowedRegions: test.savedRegions, Origin: &shard.Origin{TimestampMs: saveTimeMs}}}
			restored := saved.CloneVT()
			restored.Settings.DropTimestampMs = restoreTimeMs
			f.expectReservationWithRegions(saved, dataRegions, restored)
		})
	}
}
