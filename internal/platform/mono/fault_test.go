package mono

import (
	"testing"
	"time"
)

type manualClock struct{ now Time }

func (c *manualClock) Now() Time           { return c.now }
func (c *manualClock) WallTime() time.Time { return time.Unix(0, int64(c.now)) }

func TestFaultyClock(t *testing.T) {
	base := &manualClock{now: 1}
	clock := NewFaultyClock(base)
	for _, step := range []struct {
		fault                                ClockFault
		expectedElapsed, expectedWallElapsed time.Duration
	}{
		{ClockFault{Rate: 1.25}, 125 * time.Second, 125 * time.Second},
		{ClockFault{Rate: 0.75, WallOffset: -time.Hour}, 75 * time.Second, 75*time.Second - time.Hour},
		{ClockFault{}, 100 * time.Second, 100*time.Second + time.Hour},
	} {
		before, wallBefore := clock.Now(), clock.WallTime()
		clock.SetFault(step.fault)
		base.now = base.now.Add(100 * time.Second)
		elapsed, wallElapsed := clock.Now().Sub(before), clock.WallTime().Sub(wallBefore)
		if elapsed != step.expectedElapsed || wallElapsed != step.expectedWallElapsed {
			t.Errorf("%+v: 100 s took %v of monotonic time and %v of wall time", step.fault, elapsed, wallElapsed)
		}
	}
}

func BenchmarkFaultyClockWithoutFault(b *testing.B) {
	clock := NewFaultyClock(NewSystemClock())
	clock.SetFault(ClockFault{})
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			clock.Now()
		}
	})
}
