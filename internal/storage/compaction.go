package storage

import "github.com/cockroachdb/pebble/v2"

// compactionScheduler is Pebble's default scheduler without its ticker, which wakes an idle process ten times a
// second. The ticker only notices that more compactions may run at once, and this one checks that after each flush.
type compactionScheduler struct {
	*pebble.ConcurrencyLimitScheduler
}

func newCompactionScheduler() compactionScheduler {
	// Pebble exports no other constructor.
	return compactionScheduler{pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()}
}

// UpdateGetAllowedWithoutPermission takes a free slot and returns it, which offers all free slots to waiting
// compactions. That needs a lock that the caller holds.
func (s compactionScheduler) UpdateGetAllowedWithoutPermission() {
	go func() {
		if isGranted, grant := s.TrySchedule(); isGranted {
			grant.Done()
		}
	}()
}

// CountCompactedBytes returns the bytes that compactions have written since engine was opened. It can block briefly.
func CountCompactedBytes(engine Engine) (byteCount uint64) {
	if store, ok := engine.(*bufferedEngine); ok {
		for _, level := range store.base.db.Metrics().Levels {
			byteCount += level.TableBytesCompacted
		}
	}
	return byteCount
}
