package lifecycle_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"sunkv/internal/control/backup"
	"sunkv/internal/control/backupfile"
	"sunkv/internal/node/services"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/testing/virtualcluster"
)

// openSnapshot returns the state of shard "s" in tokyo after a barrier.
func (f *fixture) openSnapshot() *backup.Snapshot {
	f.t.Helper()
	leader, err := f.newOperator("tokyo").RunBarrier("s")
	f.requireSuccess(err)
	snapshot, err := f.newOperator("tokyo").OpenSnapshot(leader.Config.ShardID(), leader.AppliedIndex, leader.Config.TermEpoch)
	f.requireSuccess(err)
	f.t.Cleanup(snapshot.Close)
	return snapshot
}

func TestSnapshotNeedsACurrentReplica(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id := f.createSpreadShard("s")
	f.MustRun(f.Node("tokyo"), "SET", "{s}a", "1")
	index := f.openSnapshot().State().Index
	for _, test := range []struct {
		region, expected string
		minIndex         uint64
		termEpoch        uint32
	}{
		{"tokyo", "expected at least index", index + 1000, 0},
		{"tokyo", "in term epoch 1", index, 1},
		{"oregon", "it has no replica", 0, 0},
		{"mumbai", "it has no replica", 0, 0},
	} {
		if _, err := f.newOperator(test.region).OpenSnapshot(id, test.minIndex, test.termEpoch); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("OpenSnapshot for %+v = %v", test, err)
		}
	}
}

// An entry can read damage between the test of the node's mark and the snapshot.
func TestSnapshotOfAStateThatHasReadDamageIsRefused(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id := f.createSpreadShard("s")
	state, batch := f.openSnapshot().State().CopyShallow(), f.Node("tokyo").Engine.NewBatch()
	state.RecordDamage()
	shard.PutState(batch, state, false)
	f.requireSuccess(batch.Commit(true))
	if snapshot, err := f.newOperator("tokyo").OpenSnapshot(id, 0, 0); err == nil {
		snapshot.Close()
		t.Error("OpenSnapshot has succeeded, expected an error")
	}
}

func TestSnapshotListsChangesOnlyWhileItHasTheirTombstones(t *testing.T) {
	const tombstoneLifetime = time.Minute
	f := newFixture(t, virtualcluster.Options{Configure: func(config *services.Config) { config.TombstoneLifetime = tombstoneLifetime }})
	f.CreateShard(f.Node("tokyo"), "s")
	f.MustRun(f.Node("tokyo"), "SET", "{s}deleted", "1")
	baseIndex := f.openSnapshot().State().Index
	f.MustRun(f.Node("tokyo"), "DEL", "{s}deleted")
	snapshot, hasDeletion := f.openSnapshot(), false
	if !snapshot.SelectChanges(baseIndex) {
		t.Fatal("SelectChanges is false after a recent deletion")
	}
	f.requireSuccess(backup.VisitSource(snapshot, func(key, value []byte) error {
		_, isDeletion := backupfile.DecodeChange(value)
		hasDeletion = hasDeletion || isDeletion && bytes.Contains(key, []byte("deleted"))
		return nil
	}))
	if !hasDeletion {
		t.Error("the changes lack the deletion")
	}
	f.RunFor(5 * tombstoneLifetime)
	if f.openSnapshot().SelectChanges(baseIndex) {
		t.Error("SelectChanges is true after the tombstone has expired")
	}
}

// damageValues changes each record of id in tokyo that contains text, and keeps its stored hash.
func (f *fixture) damageValues(id shard.ID, text string) {
	engine := f.Node("tokyo").Engine
	batch := engine.NewBatch()
	f.requireSuccess(storage.ScanRecords(engine, uint64(id), nil, func(key []byte, record storage.Record) bool {
		record.Value = bytes.ReplaceAll(record.Value, []byte(text), bytes.ToUpper([]byte(text)))
		batch.Put(storage.AppendShardKey(nil, storage.PrefixData, uint64(id), key), record.Append(nil))
		return true
	}))
	f.requireSuccess(batch.Commit(true))
}

func TestSnapshotRefusesDamagedRecords(t *testing.T) {
	for _, readsChanges := range []bool{false, true} {
		f := newFixture(t, virtualcluster.Options{})
		id := f.CreateShard(f.Node("tokyo"), "s")
		f.MustRun(f.Node("tokyo"), "SET", "{s}a", "first")
		baseIndex := f.openSnapshot().State().Index
		f.MustRun(f.Node("tokyo"), "SET", "{s}b", "second")
		f.RunFor(time.Second)
		f.damageValues(id, "second")
		snapshot := f.openSnapshot()
		if readsChanges && !snapshot.SelectChanges(baseIndex) {
			t.Fatal("SelectChanges is false")
		}
		if err := backup.VisitSource(snapshot, func(_, _ []byte) error { return nil }); err == nil || !strings.Contains(err.Error(), "damaged") {
			t.Errorf("reading changes: %t: the error is %v, expected damage", readsChanges, err)
		}
	}
}
