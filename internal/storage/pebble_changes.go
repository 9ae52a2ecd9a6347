package storage

import (
	"math"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// indexPropertyName is part of the stored format.
const indexPropertyName = "sunkv.record-index"

// overloadSublevelCount is the depth of level 0 from which compaction counts as lagging.
const overloadSublevelCount = 10

// indexMapper records the range of Raft indexes of the records in each block and table.
type indexMapper struct{}

func newIndexCollector() pebble.BlockPropertyCollector {
	return sstable.NewBlockIntervalCollector(indexPropertyName, indexMapper{}, nil)
}

func (indexMapper) MapPointKey(key pebble.InternalKey, value []byte) (sstable.BlockInterval, error) {
	if len(key.UserKey) == 0 || key.UserKey[0] != PrefixData {
		return sstable.BlockInterval{}, nil
	}
	if record, err := DecodeRecord(value); err == nil {
		return sstable.BlockInterval{Lower: record.Index, Upper: record.Index + 1}, nil
	}
	// A Pebble deletion has no index. Skipping its block would expose the record that it hides.
	return sstable.BlockInterval{Upper: math.MaxUint64}, nil
}

func (indexMapper) MapRangeKeys(sstable.Span) (sstable.BlockInterval, error) {
	return sstable.BlockInterval{}, nil
}

func (r pebbleReader) scanChangedBlocks(lower, upper []byte, afterIndex uint64, visit func(key, value []byte) bool) error {
	// Pebble asks for one spare element of capacity.
	filters := append(make([]pebble.BlockPropertyFilter, 0, 2), sstable.NewBlockIntervalFilter(indexPropertyName, afterIndex+1, math.MaxUint64, nil))
	return r.iterate(&pebble.IterOptions{LowerBound: lower, UpperBound: upper, PointKeyFilters: filters}, false, visit)
}

// ScanChanges visits, in ascending order, the current version of every record in [lower, upper) whose index exceeds
// afterIndex. It skips blocks of older records where the engine can, and may visit any version of an older record. The
// index of a stored record must never decrease unless the key is deleted in between.
func ScanChanges(reader Reader, lower, upper []byte, afterIndex uint64, visit func(key, value []byte) bool) error {
	if snapshot, ok := reader.(pebbleSnapshot); ok && afterIndex > 0 {
		return snapshot.scanChangedBlocks(lower, upper, afterIndex, visit)
	}
	return reader.Scan(lower, upper, false, visit)
}

// IsOverloaded reports whether the engine's compactions lag, so that writes which can wait should. It can block briefly.
func IsOverloaded(engine Engine) bool {
	store, ok := engine.(*pebbleEngine)
	return ok && store.db.Metrics().Levels[0].Sublevels >= overloadSublevelCount
}
