package realloop

import (
	"testing"

	"sunkv/internal/mono"
)

func TestPriorityTimerOvertakesBacklog(t *testing.T) {
	loop := New(mono.NewSystemClock())
	defer loop.Close()
	firedCount := 0
	for range 10 * maxTimersPerIteration {
		loop.NewTimer(func() { firedCount++ }).Reset(0)
	}
	loop.NewPriorityTimer(func() { loop.Fail(nil) }).Reset(0)
	if err := loop.Run(t.Context()); err != nil || firedCount > maxTimersPerIteration {
		t.Errorf("%d other timers fired first, and the loop returned %v: expected at most one iteration's timers", firedCount, err)
	}
}
