package lifecycle_test

import (
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/operation"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/testing/virtualcluster"
)

// prepareRecordRollback returns a batch that stores the present records of shard id on node again.
func (f *fixture) prepareRecordRollback(node *virtualcluster.Node, id shard.ID) storage.Batch {
	batch := node.Engine.NewBatch()
	f.requireSuccess(storage.ScanRecords(node.Engine, uint64(id), nil, func(key []byte, record storage.Record) bool {
		batch.Put(storage.AppendShardKey(nil, storage.PrefixData, uint64(id), key), record.Append(nil))
		return true
	}))
	return batch
}

// createEquallyNewSources leaves of "s" an intact learner in tokyo, and a quarantined voter with the same index, term
// and size that lacks the effect of lastCommand. It returns the archive id of the latter.
func (f *fixture) createEquallyNewSources(lastCommand ...string) (archiveID string) {
	id, damaged := f.createOutlyingShard("s"), f.Node("virginia")
	f.fillShard("frankfurt", "s", 500_000)
	f.MustRun(f.Node("frankfurt"), "SET", "{s}a", "old")
	f.Change(id, func(leader *virtualcluster.Node, _ *shard.Config) error {
		return leader.Host.AddLearner(id, f.Node("tokyo").Self)
	})
	f.RunFor(5 * time.Second)
	rollback := f.prepareRecordRollback(damaged, id)
	f.MustRun(f.Node("frankfurt"), lastCommand...)
	f.RunFor(time.Second)
	f.requireSuccess(rollback.Commit(true))
	f.quarantineReplica(id, damaged)
	f.RunFor(500 * time.Millisecond)
	f.crashOutlyingVoters()
	return f.findQuarantinedID()
}

// findQuarantinedID returns the archive id of a quarantined replica of "s".
func (f *fixture) findQuarantinedID() string {
	copies, err := f.newOperator("tokyo").ListCopies("s")
	for _, held := range copies.Copies {
		if held.Kind == adminapi.CopyKindQuarantined {
			return held.ArchiveID
		}
	}
	f.t.Fatalf("copies = %+v with the error %v, expected a quarantined replica", copies.Copies, err)
	return ""
}

func TestRecoveryContinuesNoLoadFromQuarantinedReplica(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	archiveID := f.createEquallyNewSources("DEL", "{s}a")
	host, lostID := f.Node("tokyo").Host, f.findShard("tokyo", "s")
	_, err := f.newInterruptedOperator("tokyo", func() bool {
		id, _ := host.FindShard("s")
		status, _ := host.Status(id)
		return id != lostID && status.UserBytes > 0
	}).Recover(adminapi.Recover{Name: "s", ID: lostID.FormatHex(), SourceNode: "virginia-1", ArchiveID: archiveID})
	f.requireError(err, errInterrupted, "")
	_, err = recoverShard(f.newOperator("tokyo"), "s")
	f.requireSuccess(err)
	f.expectReply("tokyo", formatBulk("seed"), "GET", "{s}seed")
	f.expectReply("tokyo", nilReply, "GET", "{s}a")
}

func TestRestoreDistinguishesBackupOfQuarantinedReplica(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	archiveID, operator := f.createEquallyNewSources("SET", "{s}a", "new"), f.newOperator("tokyo")
	intact, damaged := f.writeBackup(operator.Salvage("s")), f.writeBackup(operator.SalvageArchive("s", archiveID))
	_, err := operator.Drop(adminapi.Drop{Name: "s", IsForced: true})
	f.requireSuccess(err)
	for range 2 {
		_, err = restoreBackup(operator, damaged)
		f.requireSuccess(err)
	}
	_, err = restoreBackup(operator, intact)
	f.requireError(err, operation.ErrConflict, "exists with other data")
}

func TestRecoveryFromArchiveNamesAlternativeWhileQuorumServes(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id := f.createOutvotedShard(0, true)
	archiveID := f.waitForArchive()
	_, err := f.newOperator("tokyo").PlanRecovery("s", archiveID)
	f.requireError(err, operation.ErrConflict, "sunkv backup --archive")
	f.expectIntactArchive(id, archiveID)
}

func TestArchiveCanBeSavedDuringUnfinishedRecovery(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.createOutvotedShard(500_000, true)
	archiveID, operator := f.waitForArchive(), f.newOperator("tokyo")
	f.crashOutlyingVoters()
	f.interruptRecovery()
	file := f.writeBackup(operator.SalvageArchive("s", archiveID))
	f.dropShard("tokyo", "s")
	_, err := restoreBackup(operator, file)
	f.requireSuccess(err)
	f.expectReply("tokyo", formatBulk("original"), "GET", "{s}key")
}

func TestRecoverIfLostDeletesNoNewerArchive(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id, archiving := f.createOutlyingShard("s"), f.Node("virginia")
	f.createRetainedCopy(id, f.Node("tokyo"))
	f.MustRun(f.Node("frankfurt"), "SET", "{s}key", lastValue)
	f.quarantineReplica(id, archiving)
	f.ReplaceVoter(id, archiving, f.Node("oregon"))
	f.waitForArchive()
	f.crashRegions("frankfurt", "mumbai", "oregon")
	f.replaceDisks("frankfurt", "mumbai", "oregon")
	_, err := f.newOperator("tokyo").RecoverIfLost(adminapi.RecoverIfLost{Name: "s"})
	f.requireError(err, operation.ErrConflict, "is newer than every intact copy")
}
