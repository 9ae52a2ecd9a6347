package pebblestore

import (
	"sync/atomic"

	"sunkv/internal/storage"
)

// These count the reads of this process that wait for the disk.
var startedDiskReadCount, finishedDiskReadCount atomic.Uint64

var _ storage.ReadProgressReporter = (*pebbleEngine)(nil)

// CountDiskReads implements storage.ReadProgressReporter.
func (*pebbleEngine) CountDiskReads() (startedCount, finishedCount uint64) {
	finishedCount = finishedDiskReadCount.Load()
	return startedDiskReadCount.Load(), finishedCount
}
