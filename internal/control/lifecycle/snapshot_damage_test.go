package lifecycle_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"sunkv/internal/control/backup"
	"sunkv/internal/control/backupfile"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/testing/virtualcluster"
)

// loseRecords deletes each record of id on node that contains text, and leaves no tombstone.
func (f *fixture) loseRecords(id shard.ID, node *virtualcluster.Node, text string) {
	batch := node.Engine.NewBatch()
	f.requireSuccess(storage.ScanRecords(node.Engine, uint64(id), nil, func(key []byte, record storage.Record) bool {
		if bytes.Contains(record.Value, []byte(text)) {
			batch.Delete(storage.AppendShardKey(nil, storage.PrefixData, uint64(id), key))
		}
		return true
	}))
	f.requireSuccess(batch.Commit(true))
}

func TestChangesOfAReplicaWithALostOrOutdatedRecordAreRefused(t *testing.T) {
	// The changes of the larger shard come from its change index.
	for _, shardBytes := range []int{1000, 500_000} {
		for _, isOutdated := range []bool{false, true} {
			f := newFixture(t, virtualcluster.Options{})
			node := f.Node("tokyo")
			id := f.CreateShard(node, "s")
			f.fillShard("tokyo", "s", shardBytes)
			f.MustRun(node, "SET", "{s}key", "original")
			baseIndex, rollback := f.openSnapshot().State().Index, node.Engine.NewBatch()
			f.requireSuccess(storage.ScanRecords(node.Engine, uint64(id), nil, func(key []byte, record storage.Record) bool {
				if isOutdated && bytes.Contains(record.Value, []byte("original")) {
					rollback.Put(storage.AppendShardKey(nil, storage.PrefixData, uint64(id), key), record.Append(nil))
				}
				return true
			}))
			f.MustRun(node, "SET", "{s}key", "modified")
			f.RunFor(time.Second)
			f.loseRecords(id, node, "modified")
			f.requireSuccess(rollback.Commit(true))
			snapshot := f.openSnapshot()
			if !snapshot.SelectChanges(baseIndex) {
				t.Fatal("SelectChanges is false")
			}
			if err := backup.VisitSource(snapshot, func(_, _ []byte) error { return nil }); err == nil || !strings.Contains(err.Error(), "damaged") {
				t.Errorf("with %d bytes and an outdated record: %t, the error is %v, expected damage", shardBytes, isOutdated, err)
			}
		}
	}
}

func TestBackupAfterAnAcceptedLostRecordIsValid(t *testing.T) { checkBackupAfterAcceptedLoss(t, 0) }

func TestBackupOfALargeShardAfterAnAcceptedLostRecordIsValid(t *testing.T) {
	checkBackupAfterAcceptedLoss(t, 260)
}

func checkBackupAfterAcceptedLoss(t *testing.T, sizeMiB int) {
	f := newFixture(t, virtualcluster.Options{})
	id := f.CreateShard(f.Node("tokyo"), "s")
	f.MustRun(f.Node("tokyo"), "MSET", "{s}lost", "original", "{s}other", "intact")
	for index := range sizeMiB {
		f.MustRun(f.Node("tokyo"), "SETRANGE", fmt.Sprint("{s}large:", index), fmt.Sprint(1<<20), "x")
	}
	f.RunFor(time.Second)
	for _, node := range f.Nodes {
		f.loseRecords(id, node, "original")
	}
	f.Change(id, func(leader *virtualcluster.Node, config *shard.Config) error {
		settings := config.Settings.CloneVT()
		settings.SumEpoch, settings.SumBase, settings.AcceptsDamage = settings.SumEpoch+1, nil, true
		return leader.Host.UpdateSettings(id, settings)
	})
	f.RunFor(time.Second)
	var layer bytes.Buffer
	writer := backupfile.NewWriter(&layer)
	f.requireSuccess(writer.WriteShard(f.openSnapshot()))
	f.requireSuccess(writer.WriteTrailer())
	for _, file := range [][]byte{layer.Bytes(), f.writeBackup(f.newOperator("tokyo").Backup("s"))} {
		_, err := backupfile.Verify(bytes.NewReader(file))
		f.requireSuccess(err)
	}
}
