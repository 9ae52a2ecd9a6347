package pebblestore

import (
	"bytes"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sunkv/internal/storage"
	"sunkv/internal/testing/testwait"
)

func TestPurgeRemovesKeyNamesFromEveryFile(t *testing.T) {
	const shardID, name = 1, "name-of-a-customer"
	for description, test := range map[string]struct {
		otherTableCount int
		isRemovedNode   bool
	}{"small store": {}, "several rounds": {otherTableCount: 3 * maxPaddingTableCount}, "removed node": {isRemovedNode: true}} {
		t.Run(description, func(t *testing.T) {
			fileSystem := vfs.NewMem()
			engine := openReclaimingStore(t, fileSystem, time.Hour)
			for index := range test.otherTableCount {
				batch := engine.NewBulkBatch()
				batch.Put(encodeNumberedKey(storage.PrefixData, shardID+1, index), []byte("value"))
				check(t, batch.Commit())
			}
			batch := engine.NewBatch()
			batch.Put(storage.AppendShardKey(nil, storage.PrefixData, shardID, []byte(name)), []byte("value"))
			check(t, batch.Commit(true))
			check(t, FlushLog(engine))
			check(t, engine.Close())

			// The new manifest begins with all tables, so that Pebble does not rotate it by itself.
			delay := 5 * time.Millisecond
			if test.isRemovedNode {
				delay = time.Hour
			}
			engine = openReclaimingStore(t, fileSystem, delay)
			defer func() { check(t, engine.Close()) }()
			if deleteAndPurgeShard(t, engine, shardID); test.isRemovedNode {
				check(t, PurgeAllShards(t.Context(), engine))
			}
			testwait.Until(t, "no file has the key's name", func() bool {
				contents, isComplete := readFiles(t, fileSystem)
				return isComplete && !bytes.Contains(contents, []byte(name))
			})
			keyCount := 0
			check(t, engine.Scan([]byte{storage.PrefixData}, []byte{storage.PrefixData + 1}, false, func(_, _ []byte) bool { keyCount++; return true }))
			if keyCount != test.otherTableCount {
				t.Errorf("the store has %d keys, expected the %d of the other shard", keyCount, test.otherTableCount)
			}
		})
	}
}
