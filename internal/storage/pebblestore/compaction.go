package pebblestore

import (
	"github.com/cockroachdb/pebble/v2"

	"sunkv/internal/storage"
)

// urgentSublevelCount is the depth of level 0 from which Pebble allows a second compaction, and compactions pause
// less. It is below overloadSublevelCount, so that pauses do not slow staging.
const urgentSublevelCount = 6

// compactionScheduler is Pebble's default scheduler, with a compactionPacer for each compaction. It lacks the ticker,
// which wakes an idle process ten times a second only to notice that more compactions may run at once.
type compactionScheduler struct {
	*pebble.ConcurrencyLimitScheduler
	store pacedStore
}

// pacedStore paces the compactions that the scheduler starts.
type pacedStore struct{ pebble.DBForCompaction }

func (s pacedStore) Schedule(grant pebble.CompactionGrantHandle) bool {
	return s.DBForCompaction.Schedule(s.newPacer(grant))
}

func (s pacedStore) newPacer(grant pebble.CompactionGrantHandle) *compactionPacer {
	isUrgent := func() bool { return s.GetAllowedWithoutPermission() > 1 }
	return &compactionPacer{CompactionGrantHandle: grant, isUrgent: isUrgent}
}

func newCompactionScheduler() *compactionScheduler {
	// Pebble exports no other constructor.
	return &compactionScheduler{ConcurrencyLimitScheduler: pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()}
}

func (s *compactionScheduler) Register(goroutineCount int, store pebble.DBForCompaction) {
	s.store = pacedStore{store}
	s.ConcurrencyLimitScheduler.Register(goroutineCount, s.store)
}

func (s *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	isGranted, grant := s.ConcurrencyLimitScheduler.TrySchedule()
	if !isGranted {
		return false, nil
	}
	return true, s.store.newPacer(grant)
}

// UpdateGetAllowedWithoutPermission takes a free slot and returns it, which offers all free slots to waiting
// compactions. That needs a lock that the caller holds.
func (s *compactionScheduler) UpdateGetAllowedWithoutPermission() {
	go func() {
		if isGranted, grant := s.TrySchedule(); isGranted {
			grant.Done()
		}
	}()
}

// CountCompactedBytes returns the bytes that compactions have written since engine was opened. It can block briefly.
func CountCompactedBytes(engine storage.Engine) (byteCount uint64) {
	if store, ok := engine.(*pebbleEngine); ok {
		for _, level := range store.db.Metrics().Levels {
			byteCount += level.TableBytesCompacted
		}
	}
	return byteCount
}
