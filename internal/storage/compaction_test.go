package storage

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"sunkv/internal/testwait"
)

// backloggedStore always has a compaction waiting, and never finishes one.
type backloggedStore struct{ allowedCount, runningCount atomic.Int32 }

func (s *backloggedStore) GetAllowedWithoutPermission() int { return int(s.allowedCount.Load()) }

func (s *backloggedStore) GetWaitingCompaction() (bool, pebble.WaitingCompaction) {
	return true, pebble.WaitingCompaction{}
}

func (s *backloggedStore) Schedule(pebble.CompactionGrantHandle) bool {
	s.runningCount.Add(1)
	return true
}

func TestFlushStartsTheCompactionsThatBecameAllowed(t *testing.T) {
	scheduler, store := newCompactionScheduler(), &backloggedStore{}
	scheduler.Register(1, store)
	defer scheduler.Unregister()
	for _, allowedCount := range []int32{1, 3} {
		store.allowedCount.Store(allowedCount)
		scheduler.UpdateGetAllowedWithoutPermission()
		testwait.Until(t, "the allowed compactions run", func() bool { return store.runningCount.Load() == allowedCount })
	}
}
