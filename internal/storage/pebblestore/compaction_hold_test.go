package pebblestore

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestCompactionsAreHeldOnlyDuringABulkLoad(t *testing.T) {
	const maxCount = 3
	synctest.Test(t, func(t *testing.T) {
		var sublevelCount, allowedCount atomic.Int32
		hold := compactionHold{backgroundTask: newBackgroundTask()}
		hold.start(sublevelCount.Load, func() {
			count := 0
			for count < maxCount && hold.allowsCompaction(count) {
				count++
			}
			allowedCount.Store(int32(count))
		})
		defer hold.stop()
		for _, step := range []struct {
			rate                                      uint64
			sublevelCount, manualCount, expectedCount int32
		}{
			{rate: minLoadRate / 2, expectedCount: maxCount},
			{rate: 2 * minLoadRate},
			{rate: 2 * minLoadRate, manualCount: 1, expectedCount: maxCount},
			{rate: 2 * minLoadRate, sublevelCount: loadSublevelCount, expectedCount: 1},
			{rate: 2 * minLoadRate, sublevelCount: loadSublevelCount - 1},
			{expectedCount: maxCount},
		} {
			sublevelCount.Store(step.sublevelCount)
			hold.manualCount.Store(step.manualCount)
			hold.scheduleRound()
			for range 3 * loadSampleDuration / time.Second {
				hold.writtenBytes.Add(step.rate)
				time.Sleep(time.Second)
			}
			if count := allowedCount.Load(); count != step.expectedCount {
				t.Errorf("%+v: %d compactions are allowed", step, count)
			}
		}
	})
}
