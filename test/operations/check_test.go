package operations

import (
	"bytes"
	"errors"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"sunkv/internal/adminapi"
	"sunkv/internal/storage"
	"sunkv/internal/storage/pebblestore"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
)

// replaceStoredValue changes a shard's records in the data directory of a stopped node.
func replaceStoredValue(t *testing.T, directory string, shardID uint64, old, replacement string) {
	t.Helper()
	engine, err := pebblestore.Open(directory, pebblestore.Options{})
	if err != nil {
		t.Fatal(err)
	}
	batch := engine.NewIndexedBatch()
	writer := storage.NewShardWriter(batch, shardID)
	err = storage.ScanRecords(engine, shardID, nil, func(key []byte, record storage.Record) bool {
		writer.SetIndex(record.Index)
		writer.Put(key, bytes.ReplaceAll(record.Value, []byte(old), []byte(replacement)))
		return true
	})
	if err := errors.Join(err, writer.Err(), batch.Commit(true), engine.Close()); err != nil {
		t.Fatal(err)
	}
}

func TestCheckReportsAndRepairsReplicasThatDiffer(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	f := startFixture(t, devcluster.Options{Regions: processcluster.ThreeRegions, Directory: directory})
	f.runRedis("SET", "{acme}key", "original")
	f.expectFailure(`check shard "missing": no such shard`, "shard", "check", "missing")
	f.expectOutput(": equal", "shard", "check", "acme")
	var shard adminapi.Shard
	f.decodeOutput(&shard, "shard", "show", "acme")
	shardID, _ := strconv.ParseUint(shard.ID, 16, 64)
	// A replica that has applied this write has synced the records of the first one.
	f.runRedis("SET", "{acme}other", "value")
	f.expectOutput(": equal", "shard", "check", "acme")
	for index, node := range f.Nodes() {
		restart := f.killRegion(node.Region)
		replaceStoredValue(t, filepath.Join(directory, node.Name), shardID, []string{"original", "original", "value"}[index], node.Name)
		restart()
		if err := f.WaitUntilReady(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	testwait.Until(t, "a check has compared all replicas", func() bool {
		output, _ := f.runCommand("shard", "check", "acme")
		return strings.Contains(output, ": different") && !strings.Contains(output, "not compared")
	})
	f.expectFailure("no replica that answered matches its record sum", "shard", "check", "acme")
	f.expectOutput("replicas_differ", "status")
	f.expectOutput(": repaired", "shard", "check", "acme", "--keep", f.Nodes()[2].Name)
	f.expectReply("original", "GET", "{acme}key")
	f.expectOutput("replicas_archived", "status")
	var copies adminapi.Copies
	f.decodeOutput(&copies, "shard", "copies", "acme")
	archive, path := copies.Copies[len(copies.Copies)-1], filepath.Join(directory, "archive.backup")
	f.expectOutput("Saved 1 shard", "backup", path, "--shard", "acme", "--archive", archive.ArchiveID)
	f.expectOutput("Deleted archive", "shard", "delete-archive", "acme", archive.ArchiveID, "--yes")
	f.expectFailure("holds archive", "shard", "delete-archive", "acme", archive.ArchiveID, "--yes")
	f.expectOutput("Dropped", "shard", "drop", "acme", "--yes")
	f.expectOutput("Restored", "restore", path)
	f.expectReply(archive.Node, "GET", "{acme}key")
}
