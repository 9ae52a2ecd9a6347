package pebblestore

import (
	"context"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"sunkv/internal/storage"
)

// urgentSublevelCount is the depth of level 0 from which Pebble allows a second compaction, and compactions pause
// less. It is below overloadSublevelCount, so that pauses do not slow staging.
const urgentSublevelCount = 6

// compactionScheduler runs as many compactions as Pebble allows, each with a compactionPacer. Unlike Pebble's default, it
// has no ticker, which would wake an idle process ten times a second.
type compactionScheduler struct {
	store pebble.DBForCompaction
	// granter offers free slots to waiting compactions. That needs a lock of Pebble which its callers may hold.
	granter      backgroundTask
	hold         compactionHold
	readPressure readPressure
	mutex        sync.Mutex
	runningCount int
	// No compaction starts before resumeTime.
	resumeTime time.Time
	// releaseTime is that of the last releaseSlot.
	releaseTime time.Time
}

func newCompactionScheduler() *compactionScheduler {
	return &compactionScheduler{granter: newBackgroundTask(), hold: compactionHold{backgroundTask: newBackgroundTask()}}
}

func (s *compactionScheduler) Register(_ int, store pebble.DBForCompaction) {
	s.store = store
	s.granter.runRounds(0, func(ctx context.Context) {
		for ctx.Err() == nil && s.acquireSlot() {
			if isWaiting, _ := store.GetWaitingCompaction(); !isWaiting || !store.Schedule(s.newPacer()) {
				s.releaseSlot()
				return
			}
		}
	})
}

func (s *compactionScheduler) Unregister() { s.granter.stop() }

func (s *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if !s.acquireSlot() {
		s.granter.scheduleRound() // It may hold the last slot without using it.
		return false, nil
	}
	return true, s.newPacer()
}

func (s *compactionScheduler) UpdateGetAllowedWithoutPermission() { s.granter.scheduleRound() }

func (s *compactionScheduler) acquireSlot() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.runningCount >= s.store.GetAllowedWithoutPermission() || !s.hold.allowsCompaction(s.runningCount) || time.Now().Before(s.resumeTime) {
		return false
	}
	s.runningCount++
	return true
}

func (s *compactionScheduler) pauseCompactions(duration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.resumeTime = time.Now().Add(duration)
	time.AfterFunc(duration, s.granter.scheduleRound)
}

func (s *compactionScheduler) releaseSlot() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.runningCount, s.releaseTime = s.runningCount-1, time.Now()
}

// hasCompactedWithin is false only if no compaction has run within the last duration.
func (s *compactionScheduler) hasCompactedWithin(duration time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.runningCount > 0 || time.Since(s.releaseTime) < duration
}

func (s *compactionScheduler) newPacer() *compactionPacer {
	return &compactionPacer{
		pauseNanos: &s.readPressure.pauseNanos,
		isUrgent:   func() bool { return s.store.GetAllowedWithoutPermission() > 1 },
		onDone: func() {
			s.releaseSlot()
			s.granter.scheduleRound()
		},
	}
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
