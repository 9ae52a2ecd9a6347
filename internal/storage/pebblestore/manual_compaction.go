package pebblestore

import (
	"bytes"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// maxCompactionBytes bounds the tables of the lowest level in one manual compaction, and so its temporary disk space.
// On a small disk, a quarter of the limit of the log does.
const maxCompactionBytes = 256 << 20

func (e *pebbleEngine) computeMaxCompactionBytes() uint64 {
	return min(maxCompactionBytes, uint64(e.trimmer.limitBytes/4))
}

// keyRange is the range [lower, upper).
type keyRange struct{ lower, upper []byte }

func (r keyRange) overlaps(other keyRange) bool {
	return bytes.Compare(r.lower, other.upper) < 0 && bytes.Compare(other.lower, r.upper) < 0
}

// computeSuccessor returns the lowest key above key.
func computeSuccessor(key []byte) []byte { return append(slices.Clip(key), 0) }

func findTableRange(table *pebble.SSTableInfo) keyRange {
	return keyRange{table.Smallest.UserKey, computeSuccessor(table.Largest.UserKey)}
}

// listLowestTables returns the lowest level that overlaps keys, and its tables that do.
func (e *pebbleEngine) listLowestTables(keys keyRange) (level int, tables []pebble.SSTableInfo, err error) {
	levels, err := e.db.SSTables(pebble.WithKeyRangeFilter(keys.lower, keys.upper))
	for level, tables := range slices.Backward(levels) {
		if len(tables) > 0 {
			return level, tables, nil
		}
	}
	return 0, nil, err
}

// compactRange merges all levels within keys into the lowest one.
func (e *pebbleEngine) compactRange(ctx context.Context, keys keyRange) error {
	for bytes.Compare(keys.lower, keys.upper) < 0 {
		_, tables, err := e.listLowestTables(keys)
		if err != nil {
			return err
		}
		part, sizeBytes := keys, uint64(0)
		for _, table := range tables {
			if sizeBytes += table.Size; sizeBytes > e.computeMaxCompactionBytes() && bytes.Compare(table.Smallest.UserKey, keys.lower) > 0 {
				part.upper = table.Smallest.UserKey
				break
			}
		}
		if err := e.compactToLowestLevel(ctx, part); err != nil {
			return err
		}
		keys.lower = part.upper
	}
	return nil
}

// compactToLowestLevel repeats the compaction if an automatic one has moved a table below the levels that it covered.
func (e *pebbleEngine) compactToLowestLevel(ctx context.Context, keys keyRange) error {
	e.hold.manualCount.Add(1)
	defer e.hold.manualCount.Add(-1)
	e.options.Experimental.CompactionScheduler.UpdateGetAllowedWithoutPermission() // Pebble asks for no slot while a compaction waits.
	for compactedLevel := -1; ; {
		level, _, err := e.listLowestTables(keys)
		if err != nil || level <= compactedLevel {
			return err
		}
		if err := e.db.Compact(ctx, keys.lower, keys.upper, false); err != nil {
			return err
		}
		compactedLevel = level
	}
}

// rewriteRanges replaces every table that overlaps one of ranges. Pebble rewrites a table only to merge another into
// it, so this first writes a deletion of range keys, of which the store has none.
func (e *pebbleEngine) rewriteRanges(ctx context.Context, ranges []keyRange) error {
	for _, keys := range ranges {
		if err := e.db.RangeKeyDelete(keys.lower, keys.upper, pebble.NoSync); err != nil {
			return err
		}
	}
	for _, keys := range ranges {
		if err := e.compactRange(ctx, keys); err != nil {
			return err
		}
	}
	return nil
}
