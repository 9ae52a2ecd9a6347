package simulator

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"sunkv/internal/platform/boundedclock"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

// drawClockError returns Plan.MaxClockError.
func drawClockError(seed uint64) time.Duration {
	return pickFrom(rand.New(rand.NewPCG(seed, 2)), 0, 0, time.Millisecond, boundedclock.MaxError)
}

// createTimeSource returns a source that keeps its bound, with the largest error that this allows.
func (s *simulation) createTimeSource(h *host) boundedclock.Source {
	maxError := s.plan.MaxClockError
	if maxError == 0 {
		return nil
	}
	h.timeSource = &virtualtime.TimeSource{
		Node: h.machine.Node, MaxError: maxError, Error: pickFrom(s.random, -maxError, maxError),
		Interval: 250 * time.Millisecond, MeasurementInterval: pickFrom(s.random, 0, time.Second),
	}
	if s.plan.HasSkewedClocks || slices.Contains(s.plan.Faults, "clock_rate") {
		h.timeSource.MaxDrift = boundedclock.MaxFaultyDrift
	}
	return h.timeSource
}

// startTimeSourceFaults adds to the plan's faults, which include large steps and wrong rates of clocks.
func (s *simulation) startTimeSourceFaults() {
	if s.plan.MaxClockError != 0 {
		s.repeat(pickFrom(s.random, 0, time.Second, 5*time.Second), s.injectTimeSourceFault)
	}
}

func (s *simulation) injectTimeSourceFault() {
	h := pickRandom(s, s.hosts)
	source, maxError := h.timeSource, s.plan.MaxClockError
	step := pickFrom[time.Duration](s.random, -1, 1) * (time.Millisecond + s.world.RandomDuration(20*time.Millisecond))
	type sourceFault struct {
		name        string
		start, undo func()
	}
	chosen := pickFrom(s.random,
		sourceFault{"failure", func() { source.Failure = errors.New("injected failure") }, func() { source.Failure = nil }},
		sourceFault{"wide bound", func() { source.MaxError = time.Second }, func() { source.MaxError = maxError }},
		sourceFault{"opposite error", func() { source.Error = -source.Error }, func() {}},
		sourceFault{"small step", func() { source.Node.StepWallClock(step) }, func() { source.Node.StepWallClock(-step) }},
		sourceFault{"setting", func() { s.setBoundedClocks(s.drawChance(0.5)) }, func() { s.setBoundedClocks(true) }},
	)
	s.tracef("FAULT of the time source of %s: %s", h, chosen.name)
	chosen.start()
	s.world.After(s.world.RandomDuration(s.plan.MaxFaultDuration), chosen.undo)
}

func (s *simulation) setBoundedClocks(isEnabled bool) {
	if node := pickRandom(s, s.hosts).process; node.isServing() && s.isActive && !s.isLoadSuspended {
		node.services.UpdateSettings(fmt.Appendf(nil, `{"bounded_clocks": %t}`, isEnabled), func(topology.Settings, error) {})
	}
}
