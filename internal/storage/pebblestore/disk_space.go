package pebblestore

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"sunkv/internal/storage"
)

const (
	// The write-ahead log takes up to the inverse of logDiskDivisor of the disk, within these limits.
	minLogLimitBytes, maxLogLimitBytes = 128 << 20, 1 << 30
	logDiskDivisor                     = 8

	// A compaction ends without a result if the free space falls below reservedSegmentCount segments of the log. It
	// checks that after each spaceCheckBytes of output, and no compaction starts for compactionPause afterwards.
	reservedSegmentCount = 4
	spaceCheckBytes      = 2 << 20
	compactionPause      = 3 * time.Second
	// inputDeletionDelay covers the reads that still use the inputs of a finished compaction, and their deletion.
	inputDeletionDelay = 2 * time.Second

	// The inverse of flushMarginDivisor of a segment covers the preallocation of the next segment, and the manifest.
	flushMarginDivisor = 4
)

var errCompactionSpace = errors.New("a compaction needs more free disk space, and will be repeated")

// computeLogLimit returns the disk space that the write-ahead log of a store in directory may take.
func (o Options) computeLogLimit(directory string) int64 {
	usage, err := cmp.Or(o.FileSystem, vfs.Default).GetDiskUsage(directory)
	if err != nil { // A file system in memory has no size.
		return maxLogLimitBytes
	}
	return int64(min(max(usage.TotalBytes/logDiskDivisor, minLogLimitBytes), maxLogLimitBytes))
}

// measureAvailableBytes returns the free space of the store's disk.
func (e *pebbleEngine) measureAvailableBytes() uint64 {
	usage, err := e.options.FS.GetDiskUsage(e.directory)
	if err != nil { // A file system in memory has no size.
		return math.MaxUint64
	}
	return usage.AvailBytes
}

// ReclaimSpace implements storage.Engine.
func (e *pebbleEngine) ReclaimSpace() {
	e.trimmer.needsSpace.Store(true)
	e.trimmer.scheduleRound()
	e.hold.needsSpace.Store(true)
	e.reclaimer.endDelay()
}

// EstimateFlushBytes returns the free disk space that a store may need to move its write-ahead log to its tables.
func EstimateFlushBytes(engine storage.Engine) int64 {
	e := engine.(*pebbleEngine)
	return e.log.SizeBytes() + e.trimmer.segmentBytes/flushMarginDivisor
}

// MeasureCompactionBytes returns the output of a store's running compactions, and the replaced tables that await their
// deletion. It returns 0 from inputDeletionDelay after the last compaction, and can block briefly until then.
func MeasureCompactionBytes(engine storage.Engine) int64 {
	e := engine.(*pebbleEngine)
	if !e.options.Experimental.CompactionScheduler.(*compactionScheduler).hasCompactedWithin(inputDeletionDelay) {
		return 0
	}
	metrics := e.db.Metrics()
	return metrics.Compact.InProgressBytes + int64(metrics.Table.ZombieSize+metrics.Table.ObsoleteSize)
}

// FreeRange implements storage.Engine.
func (e *pebbleEngine) FreeRange(lower, upper []byte) error {
	// An excision bypasses the log, so the tables must first hold the batch that deleted the range.
	if err := e.db.Flush(); err != nil {
		return err
	}
	return classifyError(e.db.Excise(context.Background(), pebble.KeyRange{Start: lower, End: upper}))
}

// checkCompactionSpace fails if a compaction is about to fill the disk, after which a write to the log would stop the node.
func (e *pebbleEngine) checkCompactionSpace(scheduler *compactionScheduler) error {
	if e.measureAvailableBytes() < uint64(reservedSegmentCount*e.trimmer.segmentBytes) {
		scheduler.pauseCompactions(compactionPause)
		return errCompactionSpace
	}
	return nil
}
