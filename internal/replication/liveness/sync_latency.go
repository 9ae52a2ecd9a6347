package liveness

import (
	"cmp"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/topology"
)

const (
	// A write waits for up to four log batches of its leader, so with slowSyncLatency those take almost half of its deadline.
	slowSyncLatency = 200 * time.Millisecond
	// minSlowSyncDuration gives followers that became slow together with their leader time to report it. They need two writes.
	minSlowSyncDuration = 2 * time.Second
	// minSlowerSyncLatency is the threshold of HasSlowerSyncs.
	minSlowerSyncLatency = 125 * time.Millisecond
	// syncLatencyRatio is how many times faster another disk must be to count as better.
	syncLatencyRatio = 4
	// A peer that has reported minStallLatency, or slowSyncLatency in minSlowReportCount heartbeats in a row, gets no handoff
	// for stallMemory. Its leaders may have stepped down, and its disk can be fast between stalls.
	minStallLatency, minSlowReportCount, stallMemory = 2 * slowSyncLatency, 3, 15 * time.Second
	// syncLatencyUnit keeps the latency of a healthy disk out of heartbeats.
	syncLatencyUnit = 25 * time.Millisecond
	// syncLatencyLifetime is how long a measurement holds on a node that writes no further batch.
	syncLatencyLifetime = 10 * time.Second
)

// syncHistory describes the last small log batches of this node.
type syncHistory struct {
	last, previous time.Duration
	measuredAt     mono.Time
	// slowSince is when the series of batches with slowSyncLatency began, or 0. Its last batch ended at slowEnd.
	slowSince, slowEnd mono.Time
}

// RecordSyncLatency records the duration of a log batch that is too small to depend on the rate of the disk.
func (m *Monitor) RecordSyncLatency(duration time.Duration, now mono.Time) {
	h := &m.syncHistory
	if now.Sub(h.measuredAt) > syncLatencyLifetime {
		*h = syncHistory{}
	}
	switch h.measuredAt = now; {
	case duration >= slowSyncLatency:
		h.slowSince, h.slowEnd = cmp.Or(h.slowSince, now.Add(-duration)), now
	case h.slowSince != 0 && now.Sub(h.slowEnd) < min(h.last, NodeLeaseDuration):
		return // A disk that stalls repeatedly is fast between its stalls, so a run that is shorter than the last one does not count.
	default:
		h.slowSince = 0
	}
	h.last, h.previous = duration, h.last
}

// FindSyncLatency returns the shorter duration of the last two small log batches of node, or 0. node can be this node.
func (m *Monitor) FindSyncLatency(node topology.NodeID, now mono.Time) time.Duration {
	if h := &m.syncHistory; node == m.config.Self.ID && now.Sub(h.measuredAt) <= syncLatencyLifetime {
		return min(h.last, h.previous).Truncate(syncLatencyUnit)
	}
	if state := m.peers[node]; state != nil {
		return state.syncLatency
	}
	return 0
}

// HasSlowSyncs reports whether this node's log has persistently been too slow for a leader.
func (m *Monitor) HasSlowSyncs() bool {
	h := &m.syncHistory
	return h.slowSince != 0 && h.slowEnd.Sub(h.slowSince) >= minSlowSyncDuration
}

// HasSlowerSyncs reports whether the disk of node makes it a much worse leader than other. Its threshold is below that
// of HasSlowSyncs, because a node has fewer batches to wait for once it has stepped down.
func (m *Monitor) HasSlowerSyncs(node, other topology.NodeID, now mono.Time) bool {
	latency := m.FindSyncLatency(node, now)
	return latency >= minSlowerSyncLatency && latency >= syncLatencyRatio*m.FindSyncLatency(other, now)
}

func (s *peerState) recordSyncLatency(latency time.Duration, now mono.Time) {
	if s.syncLatency, s.slowReportCount = latency, s.slowReportCount+1; latency < slowSyncLatency {
		s.slowReportCount = 0
	} else if latency >= minStallLatency || s.slowReportCount >= minSlowReportCount {
		s.stallMemoryEnd = now.Add(stallMemory)
	}
}

// HasRecentStalls reports whether the disk of the peer node has stalled within stallMemory, while this node's is much faster.
func (m *Monitor) HasRecentStalls(node topology.NodeID, now mono.Time) bool {
	state := m.peers[node]
	return state != nil && now < state.stallMemoryEnd && syncLatencyRatio*m.FindSyncLatency(m.config.Self.ID, now) <= minStallLatency
}
