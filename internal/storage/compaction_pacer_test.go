package storage

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"sunkv/internal/testwait"
)

func TestCompactionPausesOnlyForBusyProcessors(t *testing.T) {
	for name, c := range map[string]struct {
		load              processorLoad
		allowedCount      int32
		expectedStepCount int
	}{
		"idle processor":  {processorLoad{hasIdleProcessor: true}, 1, 0},
		"nobody polls":    {processorLoad{}, 1, 1},
		"goroutines wait": {processorLoad{hasWaitingGoroutine: true}, 1, maxPauseStepCount},
		"compactions lag": {processorLoad{hasWaitingGoroutine: true}, 2, 0},
	} {
		scheduler, store, stepCount := newCompactionScheduler(), &backloggedStore{}, 0
		store.allowedCount.Store(c.allowedCount)
		scheduler.Register(1, store)
		_, grant := scheduler.TrySchedule()
		pacer := grant.(*compactionPacer)
		pacer.readLoad, pacer.sleep = func() processorLoad { return c.load }, func(time.Duration) { stepCount++ }
		pacer.MeasureCPU(pebble.CompactionGoroutineSSTableSecondary)
		pacer.MeasureCPU(pebble.CompactionGoroutinePrimary)
		if stepCount != c.expectedStepCount {
			t.Errorf("%s: paused for %d steps, expected %d", name, stepCount, c.expectedStepCount)
		}
	}
}

func TestProcessorLoadFollowsTheScheduler(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	testwait.Until(t, "a processor is idle", func() bool { return readProcessorLoad() == processorLoad{hasIdleProcessor: true} })
	var isDone atomic.Bool
	defer isDone.Store(true)
	for range 3 {
		go func() {
			for !isDone.Load() {
				runtime.Gosched()
			}
		}()
	}
	testwait.Until(t, "goroutines wait", func() bool { return readProcessorLoad() == processorLoad{hasWaitingGoroutine: true} })
}
