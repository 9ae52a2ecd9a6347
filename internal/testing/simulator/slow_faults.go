package simulator

import (
	"slices"
	"time"

	"sunkv/internal/topology"
)

// delayRiseDuration is long enough for a rising delay to leave no gap between heartbeats, as in a filling queue.
const delayRiseDuration = 4 * time.Second

// startDelay delays all messages to and from the targets, and loses none.
func (s *simulation) startDelay(f *fault) {
	startedAt, maxDelay := s.world.Now(), pickFrom(s.random, 500*time.Millisecond, 700*time.Millisecond, 900*time.Millisecond)
	s.tracef("FAULT delays by up to %v", maxDelay)
	f.computeDelay = func() time.Duration {
		return time.Duration(float64(maxDelay) * min(float64(s.world.Now()-startedAt)/float64(delayRiseDuration), 1))
	}
	s.world.SetExtraDelay(s.computeDelay)
}

func (s *simulation) computeDelay(from, to topology.NodeID) (delay time.Duration) {
	for _, active := range s.faults {
		if active.computeDelay != nil && active.hasTarget(s.hostsByNode[from]) != active.hasTarget(s.hostsByNode[to]) {
			delay = max(delay, active.computeDelay())
		}
	}
	return delay
}

// startRepeatedPause lets the targets run only briefly between pauses that are shorter than a node lease.
func (s *simulation) startRepeatedPause(f *fault) {
	pauseDuration, runDuration := pickFrom(s.random, 700*time.Millisecond, 900*time.Millisecond, 1100*time.Millisecond), pickFrom(s.random, 30*time.Millisecond, 200*time.Millisecond)
	var repeat func()
	repeat = func() {
		if slices.Contains(s.faults, f) {
			s.startPause(f)
			s.world.After(pauseDuration, f.undo)
			s.world.After(pauseDuration+runDuration, repeat)
		}
	}
	repeat()
}
