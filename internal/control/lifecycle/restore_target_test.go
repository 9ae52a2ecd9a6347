package lifecycle_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backup"
	"sunkv/internal/control/backupfile"
	"sunkv/internal/control/membership"
	"sunkv/internal/control/operation"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/topology"
)

func (f *fixture) expectAllowedRegions(name string, expected []string) {
	f.t.Helper()
	leader, err := f.newOperator("tokyo").RunBarrier(name)
	f.requireSuccess(err)
	if actual := leader.Config.Settings.GetAllowedRegions(); !slices.Equal(actual, slices.Sorted(slices.Values(expected))) {
		f.t.Errorf("shard %q has the allowed regions %q, expected %q", name, actual, expected)
	}
}

func TestCopyGetsTheRegionsOfItsSource(t *testing.T) {
	t.Parallel()
	f, westernRegions := newFixture(t, virtualcluster.Options{}), []string{"frankfurt", "virginia", "oregon"}
	operator := f.newOperator("tokyo")
	f.requireSuccess(operator.Create(adminapi.Residency{Name: "copy", Regions: asianRegions}))
	f.dropShard("tokyo", "copy")
	f.requireSuccess(operator.Create(adminapi.Residency{Name: "s", Regions: westernRegions}))
	_, err := restoreWith(operator, f.damageAfterBackup("frankfurt"), adminapi.RestoreOptions{As: "copy"})
	f.requireSuccess(err)
	f.expectAllowedRegions("copy", westernRegions)
}

func TestRestoreStaysWithinItsSavedRegionsAndThoseOfAnotherDroppedShard(t *testing.T) {
	t.Parallel()
	source := newFixture(t, virtualcluster.Options{})
	source.requireSuccess(source.newOperator("tokyo").Create(adminapi.Residency{Name: "s", Regions: append([]string{"oregon"}, asianRegions...)}))
	file := source.damageAfterBackup("tokyo")
	restoreAfterDrop := func(f *fixture, regions ...string) error {
		f.requireSuccess(f.newOperator("tokyo").Restrict(adminapi.Residency{Name: "s", Regions: regions}))
		f.dropShard("tokyo", "s")
		_, err := restoreBackup(f.newOperator("tokyo"), file)
		return err
	}
	// The restriction of the backup's own shard is the later one.
	source.requireSuccess(restoreAfterDrop(source, westernRegions...))
	source.expectAllowedRegions("s", westernRegions)

	f := newFixture(t, virtualcluster.Options{Seed: 2})
	f.CreateShard(f.Node("tokyo"), "s")
	f.requireSuccess(restoreAfterDrop(f, append([]string{"frankfurt"}, asianRegions...)...))
	f.expectAllowedRegions("s", asianRegions)
	f.requireError(restoreAfterDrop(f, westernRegions...), operation.ErrConflict, "choose with --shard and --regions")
	_, err := restoreWith(f.newOperator("tokyo"), file, adminapi.RestoreOptions{Regions: asianRegions})
	f.requireSuccess(err)
	f.expectAllowedRegions("s", asianRegions)
}

func TestCopyGetsARestrictionThatFollowsItsBackup(t *testing.T) {
	t.Parallel()
	f := newFixture(t, virtualcluster.Options{})
	f.createOutlyingShard("s")
	file, operator, regions := f.damageAfterBackup("frankfurt"), f.newOperator("tokyo"), []string{"frankfurt", "mumbai", "virginia"}
	f.requireSuccess(operator.Restrict(adminapi.Residency{Name: "s", Regions: regions}))
	for _, name := range []string{"beside", "after_drop"} {
		_, err := restoreWith(operator, file, adminapi.RestoreOptions{As: name})
		f.requireSuccess(err)
		f.expectAllowedRegions(name, regions)
		if name == "beside" {
			f.dropShard("tokyo", "s")
		}
	}
}

func TestReplacementOfAnotherNameNeedsTheRestrictionOfItsSource(t *testing.T) {
	t.Parallel()
	f, westernRegions := newFixture(t, virtualcluster.Options{EnablePlanner: true}), []string{"frankfurt", "virginia", "oregon"}
	operator := f.newOperator("tokyo")
	f.requireSuccess(operator.Create(adminapi.Residency{Name: "s", Regions: westernRegions}))
	file := f.damageAfterBackup("frankfurt")
	for _, target := range []adminapi.Residency{{Name: "unrestricted"}, {Name: "wider", Regions: append([]string{"tokyo"}, westernRegions...)}} {
		f.requireSuccess(operator.Create(target))
		options := adminapi.RestoreOptions{As: target.Name, Replace: true}
		_, err := restoreWith(operator, file, options)
		f.requireError(err, operation.ErrConflict, "sunkv shard restrict")
		f.requireSuccess(operator.Restrict(adminapi.Residency{Name: target.Name, Regions: westernRegions}))
		_, err = restoreWith(operator, file, options)
		f.requireSuccess(err)
		f.expectAllowedRegions(target.Name, westernRegions)
	}
}

func TestRestoreKeepsAllowedRegionsThatWereRemoved(t *testing.T) {
	t.Parallel()
	f, regions := newFixture(t, virtualcluster.Options{EnablePlanner: true, ExpectedFailure: membership.ErrRemoved}), []string{"frankfurt", "mumbai", "oregon", "virginia"}
	operator, tokyo := f.newOperator("tokyo"), f.Node("tokyo")
	f.requireSuccess(operator.Create(adminapi.Residency{Name: "s", Regions: regions}))
	file := f.damageAfterBackup("frankfurt")
	tokyo.RemoveNode("mumbai-1", f.requireSuccess)
	f.WaitUntil("mumbai is removed", waitTimeout, func() bool { return len(tokyo.Topology.Regions()) == 5 })
	f.dropShard("tokyo", "s")
	_, err := restoreWith(operator, file, adminapi.RestoreOptions{Regions: regions})
	f.requireError(err, operation.ErrInvalid, `unknown region "mumbai"`)
	for _, name := range []string{"s", "copy"} {
		_, err = restoreWith(operator, file, adminapi.RestoreOptions{As: name})
		f.requireSuccess(err)
		f.expectAllowedRegions(name, regions)
	}
}

func TestRestoreOfAJobNeedsItsReservation(t *testing.T) {
	f, file := startDamagedShard(t)
	operator, options := f.newOperator("tokyo"), adminapi.RestoreOptions{As: "copy", RequiresReservation: true}
	f.requireSuccess(operator.SetReserved(adminapi.Reservation{Names: []string{"copy"}, IsReserved: true}))
	for range 2 {
		_, err := restoreWith(operator, file, options)
		f.requireSuccess(err)
	}
	f.dropShard("tokyo", "copy")
	_, err := restoreWith(operator, file, options)
	f.requireError(err, operation.ErrConflict, "no longer reserved")
	f.expectReply("tokyo", ":0\r\n", "EXISTS", "{copy}key")
}

func TestSalvagePrefersACopyOfTheSuccessor(t *testing.T) {
	for name, hasOutdatedReplica := range map[string]bool{"outdated copy": false, "outdated replica": true} {
		t.Run(name, func(t *testing.T) {
			f, file := startDamagedShard(t)
			for range 50 {
				f.runUntilServed("frankfurt", "INCR", "{s}counter")
			}
			f.createRetainedCopy(f.replacedID, f.Node("oregon"))
			f.interruptReplacement(file, isLoadedIncoming)
			f.RunFor(2 * time.Second)
			f.Kill(f.Node("mumbai"))
			f.repeatOperation(func() error { _, err := restoreWith(f.newOperator("tokyo"), file, replaceOptions); return err })
			f.runUntilServed("frankfurt", "SET", "{s}key", "current")
			f.createRetainedCopy(f.findShard("frankfurt", "s"), f.Node("oregon"))
			f.crashRegions("frankfurt", "virginia", "tokyo", "singapore")
			if hasOutdatedReplica {
				f.Restart(f.Node("mumbai"))
			}
			f.RunFor(10 * time.Second)
			file = f.writeBackup(f.newOperator("oregon").Salvage("s"))
			target := newFixture(t, virtualcluster.Options{Seed: 2})
			_, err := restoreBackup(target.newOperator("tokyo"), file)
			target.requireSuccess(err)
			target.expectReply("tokyo", formatBulk("current"), "GET", "{s}key")
		})
	}
}

func TestRecoveredShardIsNotReplacedTwice(t *testing.T) {
	f, file := startDamagedShard(t)
	operator := f.newOperator("tokyo")
	first, err := restoreWith(operator, file, replaceOptions)
	f.requireSuccess(err)
	f.runUntilServed("frankfurt", "SET", "{s}key", "current")
	f.RunFor(2 * time.Second)
	f.crashOutlyingVoters()
	_, err = recoverShard(operator, "s")
	f.requireSuccess(err)
	if result, err := restoreWith(operator, file, replaceOptions); err != nil || !result.WasComplete || result.ArchiveName != first.ArchiveName {
		t.Errorf("the repeated replacement = %+v, %v, expected the result of the first", result, err)
	}
	f.expectReply("tokyo", formatBulk("current"), "GET", "{s}key")
}

func TestRecoveryDeletesAHalfLoadedReplacement(t *testing.T) {
	f, _ := startDamagedShard(t)
	f.fillShard("frankfurt", "s", 2_000_000)
	file, incomingName := f.damageAfterBackup("frankfurt"), topology.FormatIncomingName("s", uint64(f.replacedID))
	f.interruptReplacement(file, func(*shard.Config) bool {
		id, _ := f.Node("virginia").Host.FindShard(incomingName)
		status, _ := f.Node("virginia").Host.Status(id)
		return status.UserBytes > 0
	})
	f.crashOutlyingVoters()
	for _, name := range []string{"s", incomingName} {
		_, err := f.newOperator("tokyo").RecoverIfLost(adminapi.RecoverIfLost{Name: name, IsForced: true})
		f.requireSuccess(err)
	}
	f.expectListing("tokyo", "s")
}

func TestJobDoesNotRepeatAnAbandonedReplacement(t *testing.T) {
	f, file := startDamagedShard(t)
	operator, incomingName := f.newOperator("tokyo"), topology.FormatIncomingName("s", uint64(f.replacedID))
	readOptions := func() adminapi.RestoreOptions {
		target, err := operator.ReadReplacementTarget("s")
		f.requireSuccess(err)
		return adminapi.RestoreOptions{Replace: true, Target: target}
	}
	beforeLoad := readOptions()
	f.interruptReplacement(file, isLoadingIncoming)
	duringLoad := readOptions()
	f.dropShard("tokyo", incomingName)
	for _, options := range []adminapi.RestoreOptions{beforeLoad, duringLoad} {
		_, err := restoreWith(operator, file, options)
		f.requireError(err, operation.ErrConflict, "was canceled")
	}
	f.expectReply("tokyo", formatBulk("damaged"), "GET", "{s}key")
	afterDrop := readOptions()
	_, err := restoreWith(operator, file, afterDrop)
	f.requireSuccess(err)

	f.dropShard("tokyo", "s")
	f.runUntilServed("tokyo", "SET", "{s}key", "new")
	_, err = restoreWith(operator, file, afterDrop)
	f.requireError(err, operation.ErrConflict, "after the job began")
}

func TestReplacementRefusesATakenArchiveName(t *testing.T) {
	f, file := startDamagedShard(t)
	operator, reader := f.newOperator("tokyo"), backupfile.NewReader(bytes.NewReader(file))
	f.requireSuccess(reader.StartShard())
	_, err := operator.Restore(backup.RenameSource(reader, topology.FormatArchiveName("s", uint64(f.replacedID))), nil)
	f.requireSuccess(err)
	_, err = restoreWith(operator, file, replaceOptions)
	f.requireError(err, operation.ErrConflict, "belongs to a restored shard")
	f.expectReply("tokyo", formatBulk("damaged"), "GET", "{s}key")
}

func TestReservedArchiveIsListedAndFollowsARestriction(t *testing.T) {
	f, file := startDamagedShard(t)
	operator, archiveName, regions := f.newOperator("tokyo"), topology.FormatArchiveName("s", 1), []string{"frankfurt", "mumbai", "virginia"}
	f.requireSuccess(operator.SetReserved(adminapi.Reservation{Names: []string{archiveName}, IsReserved: true}))
	f.requireSuccess(operator.Restrict(adminapi.Residency{Name: "s", Regions: regions}))
	expectListedArchive := func() {
		if copies, err := operator.ListCopies("s"); err != nil || !slices.Equal(copies.DetachedNames, []string{archiveName}) {
			t.Fatalf("ListCopies = %+v, %v, expected the archive", copies, err)
		}
	}
	expectListedArchive()
	reader := backupfile.NewReader(bytes.NewReader(file))
	f.requireSuccess(reader.StartShard())
	restricted := backup.RenameSource(reader, archiveName)
	restricted.Header().AllowedRegions = asianRegions
	_, err := operator.RestoreWith(restricted, adminapi.RestoreOptions{})
	f.requireError(err, operation.ErrConflict, "choose with --shard and --regions")
	_, err = operator.RestoreWith(backup.RenameSource(reader, archiveName), adminapi.RestoreOptions{})
	f.requireSuccess(err)
	f.expectAllowedRegions(archiveName, regions)
	f.dropShard("tokyo", "s")
	expectListedArchive()
}

// interceptedSource calls intercept before its first read.
type interceptedSource struct {
	backupfile.Source
	intercept func()
}

func (s *interceptedSource) ReadRecords() ([]byte, error) {
	if intercept := s.intercept; intercept != nil {
		s.intercept = nil
		intercept()
	}
	return s.Source.ReadRecords()
}

func TestReplacementOfADroppedShardLeavesNoIncomingShard(t *testing.T) {
	f, file := startDamagedShard(t)
	reader := backupfile.NewReader(bytes.NewReader(file))
	f.requireSuccess(reader.StartShard())
	_, err := f.newOperator("tokyo").RestoreWith(&interceptedSource{Source: reader, intercept: func() { f.dropShard("tokyo", "s") }}, replaceOptions)
	f.requireError(err, operation.ErrConflict, "dropped or replaced")
	f.expectListing("tokyo")
}

func TestReplacementOfAnUnrelatedShardNeedsTheRestrictionOfItsBackup(t *testing.T) {
	t.Parallel()
	source, f := newFixture(t, virtualcluster.Options{}), newFixture(t, virtualcluster.Options{Seed: 1})
	source.requireSuccess(source.newOperator("tokyo").Create(adminapi.Residency{Name: "s", Regions: asianRegions}))
	file, operator := source.damageAfterBackup("tokyo"), f.newOperator("tokyo")
	f.createOutlyingShard("s")
	_, err := restoreWith(operator, file, replaceOptions)
	f.requireError(err, operation.ErrConflict, "restrict it to those first")
	f.requireSuccess(operator.Restrict(adminapi.Residency{Name: "s", Regions: asianRegions}))
	f.repeatOperation(func() error { _, err := restoreWith(operator, file, replaceOptions); return err })
	f.expectReply("tokyo", formatBulk("saved"), "GET", "{s}key")

	// The operator of the backup's own shard has lifted its restriction on purpose.
	source.requireSuccess(source.newOperator("tokyo").Restrict(adminapi.Residency{Name: "s"}))
	source.repeatOperation(func() error { _, err := restoreWith(source.newOperator("tokyo"), file, replaceOptions); return err })
}
