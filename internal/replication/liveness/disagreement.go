package liveness

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"sunkv/internal/platform/mono"
)

// disagreementVersion is the first version whose log entries carry Monitor.LatestTimeMs. Without that, a relative expiry
// would count from the time of a slow region.
const disagreementVersion = 6

// disagreement is how far the cluster times of half of the regions that are heard differ from this node's, in nanoseconds. If
// only two regions reach each other and their times diverge, neither can tell which is right. Keys then expire by the earlier
// time, and relative expiries count from the later one, so that no key expires early while either is right.
type disagreement struct {
	behind, ahead atomic.Int64
	// uncomparedTime is the time since the last comparison with another region.
	uncomparedTime time.Duration
}

// updateDisagreement follows a growing difference only as fast as clock rates can cause it. A step of cluster time, which
// reaches the regions one after another, therefore moves no expiry. A node that hears no other region keeps its values.
func (m *Monitor) updateDisagreement(now mono.Time, elapsed time.Duration) {
	offset := m.clock.offset.Load()
	ranges := m.collectRegionRanges(now, newOffsetRange(offset, 0), nil, func(clocks *peerClocks) offsetRange { return clocks.clusterTime })
	m.clock.disagreement.uncomparedTime += elapsed
	if len(ranges) < 2 || !m.config.Versions.IsActive(disagreementVersion) {
		return
	}
	elapsed, m.clock.disagreement.uncomparedTime = m.clock.disagreement.uncomparedTime, 0
	follow := func(stored *atomic.Int64, difference int64) {
		stored.Store(max(min(difference, stored.Load()+limitSlew(difference, elapsed)), 0))
	}
	halfCount := (len(ranges) + 1) / 2
	slices.SortFunc(ranges, func(a, b offsetRange) int { return cmp.Compare(a.high, b.high) })
	follow(&m.clock.disagreement.behind, offset-ranges[halfCount-1].high)
	slices.SortFunc(ranges, func(a, b offsetRange) int { return cmp.Compare(b.low, a.low) })
	follow(&m.clock.disagreement.ahead, ranges[halfCount-1].low-offset)
}

// LatestTimeMs returns the time from which a relative expiry counts, or 0 if that is ClusterTimeMs. It is safe for concurrent use.
func (m *Monitor) LatestTimeMs(now mono.Time) int64 {
	d := &m.clock.disagreement
	if d.behind.Load() == 0 && d.ahead.Load() == 0 {
		return 0
	}
	return m.clock.read(now.Add(time.Duration(d.ahead.Load()))).UnixMilli()
}
