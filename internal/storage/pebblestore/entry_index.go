package pebblestore

import (
	"fmt"
	"math"
	"slices"
	"sync"

	"sunkv/internal/storage"
	"sunkv/internal/storage/wal"
)

// entryIndex locates the Raft log entries that only the write-ahead log holds. They are a suffix of each shard's
// entries. Earlier ones have been spilled to Pebble, under storage.PrefixLog.
//
// It changes only under both its mutex and pebbleEngine.commitMutex, so a reader needs either.
type entryIndex struct {
	mutex sync.RWMutex
	// shards has no empty element.
	shards map[uint64]shardEntries
}

type shardEntries struct {
	firstIndex uint64
	// The positions of extents ascend.
	extents []wal.Extent
}

// findSpilledLimit returns an index above all spilled entries.
func (s shardEntries) findSpilledLimit() uint64 {
	if len(s.extents) == 0 {
		return math.MaxUint64
	}
	return s.firstIndex
}

func (s shardEntries) nextIndex() uint64 { return s.firstIndex + uint64(len(s.extents)) }

// contains reports whether the value at start is the current entry at index.
func (s shardEntries) contains(index uint64, start wal.Position) bool {
	return index >= s.firstIndex && index < s.nextIndex() && s.extents[index-s.firstIndex].Start == start
}

func (x *entryIndex) applyChanges(changes encodedChanges) error {
	if len(changes.data) == 0 {
		return nil
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return changes.decode(x.applyChangeLocked)
}

func (x *entryIndex) applyChangeLocked(change entryChange, valueStart wal.Position) error {
	entries, limit := x.shards[change.shardID], change.index+change.deletedCount
	if len(entries.extents) == 0 {
		entries.firstIndex = change.index
	}
	switch isAppend := change.deletedCount == 0; {
	case isAppend && change.index == entries.nextIndex():
		entries.extents = append(entries.extents, wal.NewExtent(valueStart, change.value))
	case !isAppend && limit >= entries.nextIndex():
		entries.extents = entries.extents[:min(max(change.index, entries.firstIndex), entries.nextIndex())-entries.firstIndex]
	case !isAppend && change.index <= entries.firstIndex:
		limit = max(limit, entries.firstIndex)
		entries = shardEntries{limit, slices.Delete(entries.extents, 0, int(limit-entries.firstIndex))}
	default:
		return fmt.Errorf("%w: a change at entry %d of shard %x is at neither end of its entries [%d, %d)",
			storage.ErrCorruptStore, change.index, change.shardID, entries.firstIndex, entries.nextIndex())
	}
	if len(entries.extents) == 0 {
		delete(x.shards, change.shardID)
	} else {
		x.shards[change.shardID] = entries
	}
	return nil
}

// findFirstSegment returns the oldest segment that holds an entry, or math.MaxUint32.
func (x *entryIndex) findFirstSegment() uint32 {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	segment := uint32(math.MaxUint32)
	for _, entries := range x.shards {
		segment = min(segment, entries.extents[0].Start.Segment())
	}
	return segment
}

func (e *pebbleEngine) ScanEntries(shardID, low, high uint64, visit func(index uint64, value []byte) bool) error {
	// The lock keeps a spill from taking entries out of the index, and so their segment from being removed.
	e.entries.mutex.RLock()
	defer e.entries.mutex.RUnlock()
	entries, mayContinue := e.entries.shards[shardID], true
	err := storage.ScanEntryKeys(e, shardID, low, min(high, entries.findSpilledLimit()), func(index uint64, value []byte) bool {
		mayContinue = visit(index, value)
		return mayContinue
	})
	var value []byte
	for index := max(low, entries.firstIndex); index < min(high, entries.nextIndex()) && mayContinue && err == nil; index++ {
		if value, err = e.log.Read(entries.extents[index-entries.firstIndex], value); err == nil {
			mayContinue = visit(index, value)
		}
	}
	return err
}
