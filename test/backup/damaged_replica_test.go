package backup

import (
	"errors"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"sunkv/internal/adminapi"
	"sunkv/internal/storage"
	"sunkv/internal/storage/pebblestore"
	"sunkv/internal/tools/devcluster"
)

func TestBackupOfAReplicaWithALostTombstoneRestores(t *testing.T) {
	t.Parallel()
	directory, location, data := t.TempDir(), "file://"+t.TempDir(), dataset{}
	f := startFixture(t, devcluster.Options{Directory: directory})
	// The first shard is scanned, and the changes of the second come from its change index.
	keyCounts, shardIDs := map[string]int{"small": 10, "large": 1000}, []uint64{}
	for name, keyCount := range keyCounts {
		f.writeKeys(data, name, keyCount, 1, 1000)
	}
	f.runJob("backup", location)
	for name := range keyCounts {
		f.deleteKey(data, name, 1)
		id, err := strconv.ParseUint(decodeOutput[adminapi.Shard](f, "shard", "show", name).ID, 16, 64)
		f.requireSuccess(err)
		shardIDs = append(shardIDs, id)
		f.expectOutput("", "shard", "check", name) // All replicas have then applied the deletion.
	}
	f.KillAll()
	for _, node := range f.Nodes() {
		engine, err := pebblestore.Open(filepath.Join(directory, node.Name), pebblestore.Options{CacheBytes: 8 << 20})
		f.requireSuccess(err)
		batch := engine.NewBatch()
		for _, id := range shardIDs {
			batch.DeleteRange(storage.AppendShardKey(nil, storage.PrefixTombstone, id, nil), storage.AppendShardLimit(nil, storage.PrefixTombstone, id))
		}
		f.requireSuccess(errors.Join(batch.Commit(true), engine.Close()))
	}
	f.requireSuccess(f.RestartAll(t.Context()))
	if job := f.runJob("backup", location); len(job.Warnings) != 1 || !strings.Contains(job.Warnings[0], `"small" is saved in full`) {
		t.Errorf("the backup has the warnings %q, expected only the scanned shard to be saved in full", job.Warnings)
	}
	f.dropShards("small", "large")
	f.expectOutput("is complete", "restore", location)
	f.expectData(data)
}
