package memstore

import (
	"fmt"
	"math"

	"sunkv/internal/storage"
)

// ScanEntries implements storage.EntryReader.
func (e *Engine) ScanEntries(shardID, low, high uint64, visit func(index uint64, value []byte) bool) error {
	return storage.ScanEntryKeys(e, shardID, low, high, visit)
}

func (t tree) hasEntries(shardID, low, high uint64) (isFound bool) {
	_ = storage.ScanEntryKeys(t, shardID, low, high, func(uint64, []byte) bool {
		isFound = true
		return false
	})
	return isFound
}

// AppendEntry panics at the commit unless index follows the shard's last entry.
func (b *memoryBatch) AppendEntry(shardID, index uint64, value []byte) {
	b.add(0, func(t tree) {
		if t.hasEntries(shardID, index, math.MaxUint64) || !t.hasEntries(shardID, index-1, index) && t.hasEntries(shardID, 0, index) {
			panic(fmt.Sprintf("entry %d of shard %x does not follow its last one", index, shardID))
		}
	})
	b.Put(storage.AppendEntryKey(nil, shardID, index), value)
}

// DeleteEntries panics at the commit if it leaves a gap.
func (b *memoryBatch) DeleteEntries(shardID, low, high uint64) {
	if low >= high {
		return
	}
	b.add(0, func(t tree) {
		if t.hasEntries(shardID, 0, low) && t.hasEntries(shardID, high, math.MaxUint64) {
			panic(fmt.Sprintf("shard %x has entries on both sides of the deleted range [%d, %d)", shardID, low, high))
		}
	})
	b.DeleteRange(storage.AppendEntryKey(nil, shardID, low), storage.AppendEntryKey(nil, shardID, high))
}
