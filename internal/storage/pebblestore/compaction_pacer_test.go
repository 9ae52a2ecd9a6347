package pebblestore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

func TestLaggingCompactionsKeepALargerShare(t *testing.T) {
	for allowedCount, expectedShare := range map[int32]float64{1: compactionShare, 2: urgentCompactionShare} {
		scheduler, store := newCompactionScheduler(), &backloggedStore{}
		store.allowedCount.Store(allowedCount)
		scheduler.store = store // Register would start a goroutine that competes for the slots.
		_, grant := scheduler.TrySchedule()
		grant.MeasureCPU(pebble.CompactionGoroutinePrimary)
		if share := grant.(*compactionPacer).pacer.MinShare; share != expectedShare {
			t.Errorf("share with %d allowed compactions = %v, expected %v", allowedCount, share, expectedShare)
		}
	}
}
