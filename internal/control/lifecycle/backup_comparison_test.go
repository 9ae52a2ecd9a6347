package lifecycle_test

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backupfile"
	"sunkv/internal/control/operation"
	"sunkv/internal/control/recovery"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

// loseQuorumAfterBackups leaves of shard "s" only a voter that has the value "first", and lacks the write of "second".
// earlier is the state with "first", and later the last one.
func (f *fixture) loseQuorumAfterBackups() (earlier, later recovery.SavedState) {
	id, survivor := f.createOutlyingShard("s"), f.Node("virginia")
	writeAndSave := func(value string) recovery.SavedState {
		f.runUntilServed("frankfurt", "SET", "{s}key", value)
		f.RunFor(time.Second)
		snapshot, err := f.newOperator("frankfurt").OpenSnapshot(id, 0, 0)
		f.requireSuccess(err)
		defer snapshot.Close()
		state := snapshot.State()
		file := f.writeBackup(f.newOperator("frankfurt").Backup("s"))
		return recovery.SavedState{
			BackupID: value, Name: "s", ShardID: id, Index: state.Index, Term: state.Term, TimestampMs: state.TimestampMs, RecordSum: state.RecordSum, IsConfirmed: true,
			Read: func(read func(backupfile.Source) error) error {
				source := backupfile.NewReader(bytes.NewReader(file))
				if err := source.StartShard(); err != nil {
					return err
				}
				return read(source)
			},
		}
	}
	earlier = writeAndSave("first")
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		return packet.From != survivor.ID() && packet.To != survivor.ID()
	})
	later = writeAndSave("second")
	f.crashOutlyingVoters()
	f.SetFilter(nil)
	f.RunFor(10 * time.Second)
	return earlier, later
}

func TestRecoveryIsRefusedForALaterBackupThatItCannotUse(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	earlier, later := f.loseQuorumAfterBackups()
	operator, errMissing := f.newOperator("tokyo"), errors.New("no such object")
	for expected, change := range map[string]func(*recovery.SavedState) error{
		"unconfirmed":               func(state *recovery.SavedState) error { state.IsConfirmed = false; return nil },
		"another history":           func(state *recovery.SavedState) error { state.TimestampMs = earlier.TimestampMs - 1; return nil },
		"allows only the regions":   func(state *recovery.SavedState) error { state.AllowedRegions = dataRegions; return nil },
		"backup that is unreadable": func(*recovery.SavedState) error { return errMissing },
		"it is unreadable": func(state *recovery.SavedState) error {
			state.Read = func(func(backupfile.Source) error) error { return errMissing }
			return nil
		},
	} {
		changed := later
		findErr := change(&changed)
		operator.SetSavedStateFinder(func(string) ([]recovery.SavedState, error) { return []recovery.SavedState{earlier, changed}, findErr })
		_, err := recoverShard(operator, "s")
		f.requireError(err, operation.ErrConflict, expected)
		_, err = operator.RecoverIfLost(adminapi.RecoverIfLost{Name: "s", IsForced: true})
		f.requireError(err, operation.ErrConflict, expected)
	}
	// The refusals have fenced nothing.
	f.Restart(f.Node("frankfurt"), f.Node("mumbai"))
	f.expectReply("tokyo", formatBulk("second"), "GET", "{s}key")
}

func TestInterruptedRecoveryFromALaterBackupContinues(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	earlier, later := f.loseQuorumAfterBackups()
	failing, readCount := later, 0
	// The first read is the verification, and the second the load.
	failing.Read = func(read func(backupfile.Source) error) error {
		if readCount++; readCount != 2 {
			return later.Read(read)
		}
		return later.Read(func(source backupfile.Source) error { return read(unreadableSource{source}) })
	}
	operator := f.newOperator("tokyo")
	operator.SetSavedStateFinder(func(string) ([]recovery.SavedState, error) { return []recovery.SavedState{earlier, failing}, nil })
	if plan, err := recoverShard(operator, "s"); !errors.Is(err, io.ErrUnexpectedEOF) || plan.BackupID != later.BackupID {
		t.Fatalf("the recovery of the plan %+v = %v, expected the backup %s and the error of its load", plan, err, later.BackupID)
	}
	successorID := f.findShard("tokyo", "s")
	result, err := operator.RecoverIfLost(adminapi.RecoverIfLost{Name: "s", IsForced: true})
	if err != nil || result.BackupID != later.BackupID || result.ID != successorID.FormatHex() {
		t.Fatalf("the repeated recovery = %+v, %v, expected the backup %s in the shard %s", result, err, later.BackupID, successorID.FormatHex())
	}
	f.expectReply("tokyo", formatBulk("second"), "GET", "{s}key")
}

type unreadableSource struct{ backupfile.Source }

func (unreadableSource) ReadRecords() ([]byte, error) { return nil, io.ErrUnexpectedEOF }

func TestRecoveryAcceptsASourceWithTheRecordsOfEachBackup(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	earlier, later := f.loseQuorumAfterBackups()
	later.RecordSum = earlier.RecordSum
	dropped := recovery.SavedState{ShardID: earlier.ShardID + 2, Index: later.Index, Term: later.Term, TimestampMs: earlier.TimestampMs - 1}
	operator := f.newOperator("tokyo")
	operator.SetSavedStateFinder(func(string) ([]recovery.SavedState, error) {
		return []recovery.SavedState{earlier, later, dropped}, nil
	})
	_, err := recoverShard(operator, "s")
	f.requireSuccess(err)
	f.expectReply("tokyo", formatBulk("first"), "GET", "{s}key")
}
