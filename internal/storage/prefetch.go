package storage

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"sunkv/internal/platform/cpucache"
)

var slotSetPlan = cpucache.NewPlan[slotSet]()

// RecordKey names a record of a shard.
type RecordKey struct {
	ShardID uint64
	Key     []byte
}

// PrefetchRecords runs loader, and with it loads those of records that are in the record cache.
func PrefetchRecords(engine Engine, loader *cpucache.Loader, records []RecordKey) {
	store, ok := engine.(*bufferedEngine)
	if !ok {
		loader.Run()
		return
	}
	hashes, key := make([]uint64, 0, prefetchCount), make([]byte, 0, 128)
	for _, record := range records {
		key = AppendShardKey(key[:0], PrefixData, record.ShardID, record.Key)
		hashes = append(hashes, xxhash.Sum64(key))
	}
	store.base.cache.entries.prefetch(loader, hashes)
}

// prefetch reads without the partitions' locks. A concurrent change only makes it load other bytes of the table.
func (t *cacheTable) prefetch(loader *cpucache.Loader, hashes []uint64) {
	t.mappingMutex.RLock()
	defer t.mappingMutex.RUnlock()
	if t.mapping == nil {
		hashes = nil
	}
	for _, hash := range hashes {
		slotSetPlan.Queue(loader, t.partitions[hash%partitionCount].findSet(hash))
	}
	loader.Run()
	entries := make([][]byte, 0, prefetchCount)
	for _, hash := range hashes {
		for _, slot := range t.partitions[hash%partitionCount].findSet(hash) {
			if hasTag(slot, hash) {
				entries = append(entries, t.findEntry(hash, decodePosition(slot)))
				loader.QueueBytes(entries[len(entries)-1][:entryHeaderBytes])
			}
		}
	}
	loader.Run()
	for _, entry := range entries {
		length := entryHeaderBytes + int(binary.LittleEndian.Uint16(entry)) + int(binary.LittleEndian.Uint16(entry[2:]))
		loader.QueueBytes(entry[:min(length, len(entry))])
	}
	loader.Run()
}
