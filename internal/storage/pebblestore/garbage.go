package pebblestore

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// Garbage is the disk space of deleted keys. A store keeps up to the inverse of storeGarbageDivisor of its size and of
	// freeGarbageDivisor of the free disk space, and in any case minGarbageLimitBytes.
	storeGarbageDivisor  = 20
	freeGarbageDivisor   = 8
	minGarbageLimitBytes = 4 << 20
	// maxRewriteFactor bounds the bytes that a compaction rewrites for each byte that it frees.
	maxRewriteFactor = 100
	// maxGarbageRoundDuration bounds the time for which a purge waits for the collection of other garbage.
	maxGarbageRoundDuration = 30 * time.Second
)

// garbage is the space that a rewrite of ranges would free, and the size of their tables.
type garbage struct {
	ranges                []keyRange
	freedBytes, costBytes uint64
}

// countDeletedBytes follows the commit of deletions, which Pebble notices only in a table.
func (r *reclaimer) countDeletedBytes(byteCount uint64) {
	if byteCount > 0 && r.unflushedDeletedBytes.Add(byteCount) > minGarbageLimitBytes/2 {
		r.scheduleRound()
	}
}

// freeSpace compacts the garbage that costs least per byte, until the store is within its limit. The memtables and the
// tables may each hide half of that limit.
func (r *reclaimer) freeSpace(ctx context.Context) error {
	engine := r.engine
	// Pebble estimates the garbage of a new table in the background, and has no event for that.
	if isPending, err := engine.hasPendingTableStats(); err != nil {
		return err
	} else if isPending {
		r.scheduleRound()
	}
	metrics := engine.db.Metrics()
	limitBytes := min(uint64(metrics.Total().TablesSize)/storeGarbageDivisor, engine.measureAvailableBytes()/freeGarbageDivisor)
	limitBytes = max(limitBytes, minGarbageLimitBytes) / 2
	if max(r.unflushedDeletedBytes.Load(), engine.trimmer.countFlushedBytes()) > limitBytes {
		return FlushLog(engine) // A flush schedules a round.
	}
	totalBytes := metrics.Table.Garbage.PointDeletionsBytesEstimate + metrics.Table.Garbage.RangeDeletionsBytesEstimate +
		metrics.Table.BackingTableSize - min(metrics.VirtualSize(), metrics.Table.BackingTableSize)
	if totalBytes <= limitBytes {
		return nil
	}
	if metrics.Compact.NumInProgress > 0 { // That includes a compaction whose CompactionEnd has scheduled this round.
		r.scheduleRound()
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, maxGarbageRoundDuration)
	defer cancel()
	if err := r.collectGarbage(ctx, totalBytes-limitBytes); !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	r.scheduleRound()
	return nil
}

// hasPendingTableStats also covers the tables whose statistics are being loaded, which PendingStatsCollectionCount omits.
func (e *pebbleEngine) hasPendingTableStats() (bool, error) {
	levels, err := e.db.SSTables()
	return slices.ContainsFunc(levels, func(tables []pebble.SSTableInfo) bool {
		return slices.ContainsFunc(tables, hasPendingStats)
	}), err
}

func hasPendingStats(table pebble.SSTableInfo) bool {
	return table.TableStats == pebble.SSTableInfo{}.TableStats
}

func (r *reclaimer) collectGarbage(ctx context.Context, excessBytes uint64) error {
	candidates, err := r.engine.listGarbage()
	if err == nil && len(candidates) > 0 {
		err = waitForSnapshots(ctx, r.engine.listSnapshots())
	}
	var ranges []keyRange
	for costBytes := uint64(0); len(candidates) > 0 && excessBytes > 0 && costBytes < 16*maxCompactionBytes; candidates = candidates[1:] {
		// Tables of several levels can cover one range. If it still has garbage, the next round finds it.
		if next := candidates[0]; !slices.ContainsFunc(ranges, next.ranges[0].overlaps) {
			ranges = append(ranges, next.ranges...)
			excessBytes, costBytes = excessBytes-min(next.freedBytes, excessBytes), costBytes+next.costBytes
		}
	}
	if err != nil {
		return err
	}
	return r.engine.rewriteRanges(ctx, ranges)
}

// listGarbage returns the garbage that is worth a compaction, with the cheapest first.
func (e *pebbleEngine) listGarbage() ([]*garbage, error) {
	levels, err := e.db.SSTables()
	if err != nil {
		return nil, err
	}
	tables := slices.Concat(levels...)
	candidates := e.listUnreferencedBytes(tables)
	for _, table := range tables {
		if freedBytes := table.TableStats.PointDeletionsBytesEstimate + table.TableStats.RangeDeletionsBytesEstimate; freedBytes > 0 {
			candidates = append(candidates, &garbage{ranges: []keyRange{findTableRange(&table)}, freedBytes: freedBytes})
		}
	}
	for _, candidate := range candidates {
		for _, keys := range candidate.ranges {
			sizeBytes, err := e.db.EstimateDiskUsage(keys.lower, keys.upper)
			if err != nil {
				return nil, err
			}
			candidate.costBytes += sizeBytes
		}
	}
	candidates = slices.DeleteFunc(candidates, func(g *garbage) bool { return g.costBytes >= maxRewriteFactor*g.freedBytes })
	slices.SortFunc(candidates, func(a, b *garbage) int {
		return cmp.Compare(float64(a.costBytes)/float64(a.freedBytes), float64(b.costBytes)/float64(b.freedBytes))
	})
	return candidates, nil
}

// listUnreferencedBytes returns, for each file of virtual tables, the part that none of them covers.
func (e *pebbleEngine) listUnreferencedBytes(tables []pebble.SSTableInfo) (candidates []*garbage) {
	files := make(map[string]*garbage)
	for _, table := range tables {
		if !table.Virtual {
			continue
		}
		path := e.findTablePath(&table)
		file := files[path]
		if file == nil {
			file = &garbage{}
			if info, err := e.options.FS.Stat(path); err == nil { // Otherwise a compaction has just deleted the file.
				file.freedBytes = uint64(info.Size())
			}
			files[path], candidates = file, append(candidates, file)
		}
		file.ranges, file.freedBytes = append(file.ranges, findTableRange(&table)), file.freedBytes-min(table.Size, file.freedBytes)
	}
	return candidates
}
