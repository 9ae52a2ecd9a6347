package peerlink

import (
	"time"

	"sunkv/internal/platform/flow"
	"sunkv/internal/platform/mono"
	"sunkv/internal/topology"
)

const (
	// maxPendingProbeCount bounds the probes that a link remembers. The oldest of them already shows a long queue.
	maxPendingProbeCount = 32
	// delaySampleLifetime is how long the delay of an echo stands for that of the link.
	delaySampleLifetime = time.Second
	// queueMemory spans the moments in which the windows of other senders leave a busy link without a queue.
	queueMemory = 2 * time.Second
	// From lostProbeDelay, a link is taken to lose its batches. Waiting for its queue would then never end.
	lostProbeDelay = 5 * time.Second
)

// delayMeter measures the round trip of a link's batches. Heartbeats have their own connection, and so miss most of its queue.
type delayMeter struct {
	// probeTimes holds the send times of the batches whose requested echo has not arrived, oldest first.
	probeTimes []mono.Time
	// The last echo arrived at sampledAt, after roundTrip.
	roundTrip time.Duration
	sampledAt mono.Time
	// queuedUntil is queueMemory after the last estimate above flow.MaxQueueDelay.
	queuedUntil mono.Time
}

func (m *delayMeter) recordProbe(now mono.Time) {
	if count := len(m.probeTimes); count == 0 || count < maxPendingProbeCount && now.Sub(m.probeTimes[count-1]) >= probeInterval {
		m.probeTimes = append(m.probeTimes, now)
	}
}

// observeDelayEcho takes a sample from the last probe of l that has been echoed.
func (s *Set) observeDelayEcho(l *link) {
	for m := &l.delay; len(m.probeTimes) > 0 && l.echoedTime >= s.encodeTime(m.probeTimes[0]); m.probeTimes = m.probeTimes[1:] {
		m.roundTrip, m.sampledAt = s.clock.Now.Sub(m.probeTimes[0]), s.clock.Now
	}
}

// MeasureQueueDelay implements replica.Links.
func (s *Set) MeasureQueueDelay(node topology.NodeID) time.Duration {
	monitor, now := s.config.Liveness, s.config.Loop.Now()
	if node == s.config.Self || !monitor.IsResponsive(node) || !s.MaySend(node) {
		return 0
	}
	l, roundTrip := s.ensureLink(node), monitor.RoundTrip(node)
	if s.requestEcho(l, now) {
		s.config.ScheduleFlush()
	}
	m := &l.delay
	if now.Sub(m.sampledAt) < delaySampleLifetime {
		roundTrip = max(roundTrip, m.roundTrip)
	}
	if len(m.probeTimes) > 0 {
		roundTrip = max(roundTrip, now.Sub(m.probeTimes[0]))
	}
	delay := max(roundTrip-monitor.EstimatePathRoundTrip(node), 0)
	if delay > flow.MaxQueueDelay && delay < lostProbeDelay {
		m.queuedUntil = now.Add(queueMemory)
	}
	return delay
}

// FindQueueLimit implements replica.Links.
func (s *Set) FindQueueLimit(node topology.NodeID) int {
	return s.config.Network.FindQueueLimit(node, s.config.Liveness.EstimatePathRoundTrip(node))
}

// HasRecentQueue implements replica.Links.
func (s *Set) HasRecentQueue(node topology.NodeID) bool {
	s.MeasureQueueDelay(node)
	l := s.byNode[node]
	return l != nil && s.config.Loop.Now() < l.delay.queuedUntil
}

// resetDelayMeter forgets the probes of node, which a silence or a restart may have lost.
func (s *Set) resetDelayMeter(node topology.NodeID) {
	if l := s.byNode[node]; l != nil && !s.config.Liveness.IsResponsive(node) {
		l.delay = delayMeter{}
	}
}
