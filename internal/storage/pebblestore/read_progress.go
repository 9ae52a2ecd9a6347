package pebblestore

import (
	"sync/atomic"

	"sunkv/internal/storage"
)

// These count the reads of this process that wait for the disk.
var startedDiskReadCount, finishedDiskReadCount atomic.Uint64

// maxDiskReadCount bounds the threads that wait for reads from the disk.
const maxDiskReadCount = 64

// runningDiskReads holds the startedDiskReadCount of each read that has a thread, or 0.
var runningDiskReads [maxDiskReadCount]atomic.Uint64

var _ storage.ReadProgressReporter = (*pebbleEngine)(nil)

// CountDiskReads implements storage.ReadProgressReporter.
func (*pebbleEngine) CountDiskReads() (startedCount, finishedCount uint64) {
	finishedCount = finishedDiskReadCount.Load()
	return startedDiskReadCount.Load(), finishedCount
}

// FindOldestDiskRead implements storage.ReadProgressReporter.
func (*pebbleEngine) FindOldestDiskRead() (oldest uint64) {
	for index := range runningDiskReads {
		if number := runningDiskReads[index].Load(); number != 0 && (oldest == 0 || number < oldest) {
			oldest = number
		}
	}
	return oldest
}
