package lifecycle_test

import (
	"errors"
	"testing"
	"time"

	"sunkv/internal/adminapi"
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
		return recovery.SavedState{BackupID: value, Name: "s", ShardID: id, Index: state.Index, Term: state.Term, TimestampMs: state.TimestampMs, RecordSum: state.RecordSum}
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

func TestRecoveryRefusesASourceThatABackupMayBeLaterThan(t *testing.T) {
	for _, expected := range []string{"the backup second in", "unreadable"} {
		f := newFixture(t, virtualcluster.Options{})
		earlier, later := f.loseQuorumAfterBackups()
		operator := f.newOperator("tokyo")
		operator.SetSavedStateFinder(func(string) ([]recovery.SavedState, error) {
			if expected == "unreadable" {
				return []recovery.SavedState{earlier}, errors.New("no such bucket")
			}
			return []recovery.SavedState{earlier, later}, nil
		})
		plan, err := recoverShard(operator, "s")
		f.requireError(err, operation.ErrConflict, expected)
		f.requireError(err, operation.ErrConflict, plan.BackupConflict)
		if plan.BackupConflict == "" {
			t.Errorf("the plan is %+v, expected a BackupConflict", plan)
		}
		_, err = operator.RecoverIfLost(adminapi.RecoverIfLost{Name: "s", IsForced: true})
		f.requireError(err, operation.ErrConflict, expected)
		if expected == "unreadable" {
			_, err = operator.RecoverIfLost(adminapi.RecoverIfLost{Name: "s", IsForced: true, IgnoresBackups: true})
			f.requireSuccess(err)
			f.expectReply("tokyo", formatBulk("first"), "GET", "{s}key")
		} else {
			// The refusals have fenced nothing.
			f.Restart(f.Node("frankfurt"), f.Node("mumbai"))
			f.expectReply("tokyo", formatBulk("second"), "GET", "{s}key")
		}
	}
}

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
