package pebblestore

import (
	"bytes"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sunkv/internal/storage"
	"sunkv/internal/testing/testwait"
)

func expectNumberedValue(t *testing.T, reader storage.Reader, shardID uint64) {
	t.Helper()
	if value, _, err := reader.Get(encodeNumberedKey(storage.PrefixData, shardID, 7), nil); !bytes.Equal(value, createValue(shardID, 7, 100)) {
		t.Errorf("shard %d has the value %x, with error %v", shardID, value, err)
	}
}

func TestPurgeWaitsOnlyForSnapshotsOfItsOwnShard(t *testing.T) {
	const keyCount, scannedID, droppedID, savedID, liveID = 40, 1, 2, 3, 4
	for _, isCompacted := range []bool{false, true} {
		t.Run(map[bool]string{false: "write-ahead log", true: "lowest level"}[isCompacted], func(t *testing.T) {
			t.Parallel()
			fileSystem := vfs.NewMem()
			engine := openReclaimingStore(t, fileSystem, 50*time.Millisecond)
			defer func() { check(t, engine.Close()) }()
			for shardID := uint64(scannedID); shardID <= liveID; shardID++ {
				fillShard(t, engine, storage.PrefixData, shardID, keyCount, 100)
			}
			if isCompacted {
				compactStore(t, engine)
			}
			scanSnapshot, backupSnapshot := engine.NewSnapshot(), engine.NewSnapshot()
			expectNumberedValue(t, scanSnapshot, scannedID)
			expectNumberedValue(t, backupSnapshot, savedID)
			batch := engine.NewBatch()
			storage.RequestPurge(batch, liveID)
			check(t, batch.Commit(true))
			deleteAndPurgeShard(t, engine, savedID)
			deleteAndPurgeShard(t, engine, droppedID)

			testwait.Until(t, "no file holds a value of the dropped shard", func() bool { return areValuesErased(t, fileSystem, droppedID, keyCount) })
			expectNumberedValue(t, backupSnapshot, savedID)
			expectNumberedValue(t, engine, liveID)
			backupSnapshot.Close()
			testwait.Until(t, "no file holds a value of the saved shard", func() bool { return areValuesErased(t, fileSystem, savedID, keyCount) })
			expectNumberedValue(t, scanSnapshot, scannedID)
		})
	}
}
