package mono

import (
	"testing"
	"time"
)

func TestSystemClockFollowsBootTime(t *testing.T) {
	clock := NewSystemClock()
	var previous Time
	for range 10_000 {
		before, now, after := readBootTime(), clock.Now(), readBootTime()
		if now < before.Add(-skewTolerance) || now > after || now < previous {
			t.Fatalf("Now() = %d after %d, between CLOCK_BOOTTIME readings %d and %d", now, previous, before, after)
		}
		previous = now
	}
}

func TestSystemClockCountsSuspensionAndIgnoresWallSteps(t *testing.T) {
	var monotonic, suspended, wallStep time.Duration
	systemCallCount := 0
	clock := newSystemClock(
		func() Time { systemCallCount++; return Time(time.Hour + monotonic + suspended) },
		func() (elapsed, skew time.Duration) { return monotonic, suspended + wallStep })
	for _, step := range []struct {
		name                           string
		running, suspension, wallDelta time.Duration
		expectedSystemCallCount        int
	}{
		{name: "running", running: time.Minute},
		{name: "suspension", suspension: 3 * time.Second, expectedSystemCallCount: 1},
		{name: "forward step", wallDelta: time.Hour, expectedSystemCallCount: 1},
		{name: "backward step during suspension", suspension: time.Second, wallDelta: -time.Hour, expectedSystemCallCount: 1},
		{name: "running again", running: time.Second},
	} {
		before := clock.Now()
		systemCallCount = 0
		monotonic, suspended, wallStep = monotonic+step.running, suspended+step.suspension, wallStep+step.wallDelta
		if elapsed := clock.Now().Sub(before); elapsed != step.running+step.suspension || systemCallCount != step.expectedSystemCallCount {
			t.Errorf("%s: advanced by %v with %d system calls", step.name, elapsed, systemCallCount)
		}
	}
}

func BenchmarkNow(b *testing.B) {
	for name, readNow := range map[string]func() Time{
		"system": NewSystemClock().Now, "faulty": NewFaultyClock(NewSystemClock()).Now, "clock_gettime": readBootTime,
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				readNow()
			}
		})
	}
}
