package pebblestore

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"sunkv/internal/testing/testwait"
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

// Each table overlaps only its neighbors, so it adds a sublevel but no depth, and Pebble compacts nothing.
func TestSublevelsThatNoCompactionRemovesAreNoOverload(t *testing.T) {
	engine, err := Open("store", Options{FileSystem: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer engine.Close()
	db := engine.(*pebbleEngine).db
	for index := range byte(2 * overloadSublevelCount) {
		first, last := []byte{0xff, index}, []byte{0xff, index + 1}
		if err := errors.Join(db.Set(first, nil, pebble.NoSync), db.Set(last, nil, pebble.NoSync), db.Flush()); err != nil {
			t.Fatal(err)
		}
	}
	if count := db.Metrics().Levels[0].Sublevels; count < overloadSublevelCount {
		t.Fatalf("level 0 has %d sublevels: expected at least %d", count, overloadSublevelCount)
	}
	if engine.IsOverloaded() {
		t.Error("an idle store counts as overloaded")
	}
}
