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

// deleteStoredKeys restarts the cluster in directory, without the keys that nodes store under prefix for the shards with names.
func (f *fixture) deleteStoredKeys(directory string, prefix byte, nodes []devcluster.Node, names ...string) {
	var shardIDs []uint64
	for _, name := range names {
		id, err := strconv.ParseUint(decodeOutput[adminapi.Shard](f, "shard", "show", name).ID, 16, 64)
		f.requireSuccess(err)
		shardIDs = append(shardIDs, id)
		f.expectOutput("", "shard", "check", name) // All replicas have then applied the writes.
	}
	f.KillAll()
	for _, node := range nodes {
		engine, err := pebblestore.Open(filepath.Join(directory, node.Name), pebblestore.Options{CacheBytes: 8 << 20})
		f.requireSuccess(err)
		batch := engine.NewBatch()
		for _, id := range shardIDs {
			batch.DeleteRange(storage.AppendShardKey(nil, prefix, id, nil), storage.AppendShardLimit(nil, prefix, id))
		}
		f.requireSuccess(errors.Join(batch.Commit(true), engine.Close()))
	}
	f.requireSuccess(f.RestartAll(f.t.Context()))
}

func TestBackupOfAReplicaWithALostTombstoneRestores(t *testing.T) {
	t.Parallel()
	directory, location, data := t.TempDir(), "file://"+t.TempDir(), dataset{}
	f := startFixture(t, devcluster.Options{Directory: directory})
	// The first shard is scanned, and the changes of the second come from its change index.
	keyCounts := map[string]int{"small": 10, "large": 1000}
	for name, keyCount := range keyCounts {
		f.writeKeys(data, name, keyCount, 1, 1000)
	}
	f.runJob("backup", location)
	for name := range keyCounts {
		f.deleteKey(data, name, 1)
	}
	f.deleteStoredKeys(directory, storage.PrefixTombstone, f.Nodes(), "small", "large")
	if job := f.runJob("backup", location); len(job.Warnings) != 1 || !strings.Contains(job.Warnings[0], `"small" is saved in full`) {
		t.Errorf("the backup has the warnings %q, expected only the scanned shard to be saved in full", job.Warnings)
	}
	f.dropShards("small", "large")
	f.expectOutput("is complete", "restore", location)
	f.expectData(data)
}
