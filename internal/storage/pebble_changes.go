package storage

import (
	"bytes"
	"cmp"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// indexPropertyName is part of the stored format.
const indexPropertyName = "sunkv.record-index"

// indexMapper records the range of Raft indexes of the records in each block and table.
type indexMapper struct{}

func newIndexCollector() pebble.BlockPropertyCollector {
	return sstable.NewBlockIntervalCollector(indexPropertyName, indexMapper{}, nil)
}

func (indexMapper) MapPointKey(key pebble.InternalKey, value []byte) (interval sstable.BlockInterval, _ error) {
	if record, err := DecodeRecord(value); err == nil && bytes.HasPrefix(key.UserKey, []byte{PrefixData}) {
		interval = sstable.BlockInterval{Lower: record.Index, Upper: record.Index + 1}
	}
	return interval, nil
}

func (indexMapper) MapRangeKeys(sstable.Span) (sstable.BlockInterval, error) {
	return sstable.BlockInterval{}, nil
}

// scanChangedBlocks visits the current versions of at least the records whose index exceeds afterIndex. Skipping a
// block can expose a version that the block overwrites or deletes, so an unfiltered iterator confirms each candidate.
func (s *pebbleSnapshot) scanChangedBlocks(lower, upper []byte, afterIndex uint64, visit func(key, value []byte) bool) error {
	current, err := s.source.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return fmt.Errorf("scan store: %w", err)
	}
	filters := []pebble.BlockPropertyFilter{sstable.NewBlockIntervalFilter(indexPropertyName, afterIndex+1, math.MaxUint64, nil)}
	var readErr error
	err = s.iterate(&pebble.IterOptions{LowerBound: lower, UpperBound: upper, PointKeyFilters: filters}, false, func(key, value []byte) bool {
		if record, decodeErr := DecodeRecord(value); decodeErr == nil && record.Index <= afterIndex {
			return true
		}
		if !current.SeekGE(key) || !bytes.Equal(current.Key(), key) {
			readErr = current.Error()
			return readErr == nil
		}
		value, readErr = current.ValueAndErr()
		return readErr == nil && visit(key, value)
	})
	return cmp.Or(err, readErr, current.Close())
}

// ScanChanges visits, in key order from startKey, the records and tombstones of a shard whose index exceeds afterIndex,
// until visit returns false. It skips blocks of older records where the engine can.
func ScanChanges(snapshot Snapshot, shardID uint64, startKey []byte, afterIndex uint64, visit func(key []byte, record Record) bool) error {
	lower, upper := AppendShardKey(nil, PrefixData, shardID, startKey), AppendShardLimit(nil, PrefixData, shardID)
	var decodeErr, scanErr error
	visitEncoded := func(key, value []byte) bool {
		var record Record
		record, decodeErr = DecodeRecord(value)
		return decodeErr == nil && (record.Index <= afterIndex && afterIndex > 0 || visit(key[ShardPrefixBytes:], record))
	}
	if filterable, ok := snapshot.(*pebbleSnapshot); ok && afterIndex > 0 {
		scanErr = filterable.scanChangedBlocks(lower, upper, afterIndex, visitEncoded)
	} else {
		scanErr = snapshot.Scan(lower, upper, false, visitEncoded)
	}
	if err := cmp.Or(scanErr, decodeErr); err != nil {
		return fmt.Errorf("scan changes of shard %x: %w", shardID, err)
	}
	return nil
}
