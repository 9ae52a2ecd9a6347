package mono

import (
	"sync"
	"testing"
	"time"
)

func TestSleepNeverReturnsEarly(t *testing.T) {
	var sleepers sync.WaitGroup
	for range 8 {
		sleepers.Go(func() {
			for duration := -10 * time.Microsecond; duration < 300*time.Microsecond; duration += 2 * time.Microsecond {
				start := time.Now()
				Sleep(duration)
				if elapsed := time.Since(start); elapsed < duration {
					t.Errorf("Sleep(%v) returned after %v", duration, elapsed)
				}
			}
		})
	}
	sleepers.Wait()
}
