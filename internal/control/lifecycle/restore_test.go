package lifecycle_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backupfile"
	"sunkv/internal/control/catalog"
	"sunkv/internal/control/operation"
	"sunkv/internal/kv"
	"sunkv/internal/node/services"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/version"
)

func (f *fixture) expectReserved(region, name string) {
	f.t.Helper()
	for _, words := range [][]string{{"GET", "{" + name + "}seed"}, {"SET", "{" + name + "}seed", "other"}, {"DEL", "{" + name + "}seed"}} {
		if reply, err := f.Run(f.Node(region), words...); !errors.Is(err, kv.ErrUnavailable) || !errors.Is(err, shard.ErrReserved) {
			f.t.Fatalf("%q in %s = %q, %v, expected the refusal of a reserved name", words, region, reply, err)
		}
	}
}

func TestReservedNameRefusesUntilItIsRestoredOrReleased(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	operator := f.newOperator("tokyo")
	f.CreateShard(f.Node("tokyo"), "existing")
	f.CreateShard(f.Node("virginia"), "s")
	file := f.writeBackup(operator.Backup("s"))
	_, err := operator.Drop(adminapi.Drop{Name: "s"})
	f.requireSuccess(err)
	f.expectReply("mumbai", nilReply, "GET", "{s}seed")
	f.requireSuccess(operator.SetReserved(adminapi.Reservation{Names: []string{"s", "existing", "released"}, IsReserved: true}))
	f.expectReserved("mumbai", "s")
	f.expectReserved("virginia", "s")
	f.expectReserved("oregon", "released")
	f.expectReply("mumbai", formatBulk("seed"), "GET", "{existing}seed")
	f.requireError(operator.Create(adminapi.Residency{Name: "s"}), operation.ErrConflict, "sunkv restore")
	_, err = operator.Backup("s")
	f.requireError(err, operation.ErrConflict, "not been restored")

	_, err = restoreBackup(operator, file)
	f.requireSuccess(err)
	f.expectReply("mumbai", formatBulk("seed"), "GET", "{s}seed")
	f.expectReply("virginia", "+OK\r\n", "SET", "{s}seed", "newer")
	_, err = operator.Drop(adminapi.Drop{Name: "released"})
	f.requireSuccess(err)
	f.expectReply("oregon", nilReply, "GET", "{released}seed")
	f.expectReply("oregon", "+OK\r\n", "SET", "{released}seed", "new")
}

func TestRestoredShardIsLedFromItsHome(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.CreateShard(f.Node("frankfurt"), "s")
	file := f.writeBackup(f.newOperator("tokyo").Backup("s"))
	f = newFixture(t, virtualcluster.Options{Seed: 2})
	_, err := restoreBackup(f.newOperator("tokyo"), file)
	f.requireSuccess(err)
	if region := f.FindLeader(f.findShard("frankfurt", "s")).Self.Region; region != "frankfurt" {
		t.Fatalf("the leader is in %s, expected frankfurt", region)
	}
}

func TestRestoreReturnsLeadershipAfterAnElection(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.CreateShard(f.Node("frankfurt"), "s")
	f.fillShard("frankfurt", "s", 2_000_000)
	file := f.writeBackup(f.newOperator("frankfurt").Backup("s"))
	f = newFixture(t, virtualcluster.Options{Seed: 2, LinkMbitS: 2, Settings: `{"link_mbit_s": 2}`})
	home := f.Node("frankfurt")
	f.After(2*time.Second, home.Crash)
	f.After(7*time.Second, func() { f.Restart(home) })
	_, err := restoreBackup(f.newOperator("tokyo"), file)
	f.requireSuccess(err)
	if status, _ := home.Host.Status(f.findShard("frankfurt", "s")); !status.IsLeader {
		t.Fatal("the restore returned before frankfurt led the shard")
	}
}

func TestContinuedRestoreRefusesOtherRegions(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.CreateShard(f.Node("tokyo"), "s")
	f.fillShard("tokyo", "s", 500_000)
	file := f.writeBackup(f.newOperator("tokyo").Backup("s"))
	f = newFixture(t, virtualcluster.Options{Seed: 2})
	operator := f.newOperator("tokyo")
	restoreWithRegions := func(regions []string) error {
		reader := backupfile.NewReader(bytes.NewReader(file))
		f.requireSuccess(reader.StartShard())
		_, err := operator.Restore(reader, regions)
		return err
	}
	_, err := restoreBackup(operator, file[:len(file)/2])
	f.requireError(err, backupfile.ErrDamaged, "truncated")
	f.requireError(restoreWithRegions(asianRegions), operation.ErrConflict, "allowed regions")
	f.requireSuccess(restoreWithRegions([]string{}))
	f.requireError(restoreWithRegions(asianRegions), operation.ErrConflict, "allowed regions")
	f.requireSuccess(operator.Restrict(adminapi.Residency{Name: "s", Regions: asianRegions}))
	f.requireSuccess(restoreWithRegions(asianRegions))
}

func TestCancelDropsOnlyAnUnfinishedShardOfTheSameBackup(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.CreateShard(f.Node("tokyo"), "s")
	f.fillShard("tokyo", "s", 500_000)
	download, err := f.newOperator("tokyo").Backup("s")
	file := f.writeBackup(download, err)
	origin := download.Header().Origin
	f = newFixture(t, virtualcluster.Options{Seed: 2})
	operator, request := f.newOperator("tokyo"), adminapi.CanceledShard{Name: "s", OriginID: origin.ShardId, OriginIndex: origin.Index}
	_, err = restoreBackup(operator, file[:len(file)/2])
	f.requireError(err, backupfile.ErrDamaged, "truncated")
	f.requireError(operator.CancelRestore(adminapi.CanceledShard{Name: "s", OriginID: origin.ShardId}), operation.ErrConflict, "another backup")
	f.requireSuccess(operator.CancelRestore(request))
	f.expectReply("mumbai", nilReply, "GET", "{s}seed")
	_, err = restoreBackup(operator, file)
	f.requireSuccess(errors.Join(err, operator.CancelRestore(request)))
	f.expectReply("mumbai", formatBulk("seed"), "GET", "{s}seed")
}

func TestReleaseOfANameEndsItsCreationInFlight(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	operator, node := f.newOperator("tokyo"), f.Node("frankfurt")
	f.requireSuccess(operator.SetReserved(adminapi.Reservation{Names: []string{"s"}, IsReserved: true}))
	f.expectReserved("frankfurt", "s")
	// The creation has read the reservation, and writes the record only after the release.
	node.Catalog.CreateWith(catalog.Creation{Name: "s", Settings: &shard.Settings{Phase: shard.Phase_PHASE_LOADING}}, node.Now().Add(time.Minute), func(*shard.Config, error) {})
	f.RunFor(10 * time.Millisecond)
	node.Pause()
	f.RunFor(500 * time.Millisecond)
	f.requireSuccess(operator.SetReserved(adminapi.Reservation{Names: []string{"s"}}))
	node.Resume()
	f.RunFor(10 * time.Second)
	f.expectReply("tokyo", nilReply, "GET", "{s}seed")
}

func TestCanceledRestoreLeavesTheRegionsOfItsNameUnchanged(t *testing.T) {
	for _, inherited := range [][]string{nil, {"frankfurt", "mumbai", "tokyo"}} {
		savedRegions := slices.Compact(slices.Sorted(slices.Values(slices.Concat(asianRegions, inherited))))
		f := newFixture(t, virtualcluster.Options{})
		f.requireSuccess(f.newOperator("tokyo").Create(adminapi.Residency{Name: "s", Regions: savedRegions}))
		f.fillShard("tokyo", "s", 500_000)
		download, err := f.newOperator("tokyo").Backup("s")
		file, origin := f.writeBackup(download, err), download.Header().Origin
		f = newFixture(t, virtualcluster.Options{Seed: 2})
		operator, expected := f.newOperator("tokyo"), asianRegions
		if inherited != nil {
			expected = inherited
			f.requireSuccess(operator.Create(adminapi.Residency{Name: "s", Regions: inherited}))
			_, err = operator.Drop(adminapi.Drop{Name: "s"})
			f.requireSuccess(err)
		}
		reader := backupfile.NewReader(bytes.NewReader(file[:len(file)/2]))
		f.requireSuccess(reader.StartShard())
		_, err = operator.Restore(reader, westernRegions)
		f.requireError(err, backupfile.ErrDamaged, "truncated")
		f.requireSuccess(operator.CancelRestore(adminapi.CanceledShard{Name: "s", OriginID: origin.ShardId, OriginIndex: origin.Index}))
		_, err = restoreBackup(operator, file)
		f.requireSuccess(err)
		f.waitForHolders(f.findShard("tokyo", "s"), expected...)
		f.expectAllowedRegions("s", expected)
	}
}

func TestBackupRestoresOnlyIntoTheSameOrALaterVersion(t *testing.T) {
	current := newFixture(t, virtualcluster.Options{})
	next := newFixture(t, virtualcluster.Options{Configure: func(config *services.Config) {
		config.Versions = version.NewGate(version.Range{Min: version.Max, Max: version.Max + 1})
	}})
	current.CreateShard(current.Node("tokyo"), "old")
	next.CreateShard(next.Node("tokyo"), "new")
	_, err := restoreBackup(next.newOperator("tokyo"), current.writeBackup(current.newOperator("tokyo").Backup("old")))
	next.requireSuccess(err)
	_, err = restoreBackup(current.newOperator("tokyo"), next.writeBackup(next.newOperator("tokyo").Backup("new")))
	current.requireError(err, operation.ErrConflict, "needs cluster version")
}
