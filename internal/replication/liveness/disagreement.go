package liveness

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"sunkv/internal/platform/mono"
)

// disagreement is how far the cluster times of half of the regions that are heard differ from this node's, in nanoseconds. If
// only two regions reach each other and their times diverge, neither can tell which is right. Keys then expire by the earlier
// time, and relative expiries count from the later one, so that no key expires early while either is right.
type disagreement struct {
	behind, ahead atomic.Int64
	// uncomparedTime is the time since the last comparison with another region.
	uncomparedTime time.Duration
	// bias is this node's own estimate of time less its cluster time. A node that starts during a disagreement can adopt
	// the other region's time, which would otherwise end the disagreement. Comparisons use the estimates.
	bias int64
}

// buildMessage returns nil if all fields of d are zero.
func (d *disagreement) buildMessage() *Disagreement {
	behind, ahead := d.behind.Load(), d.ahead.Load()
	if behind == 0 && ahead == 0 && d.uncomparedTime == 0 && d.bias == 0 {
		return nil
	}
	return &Disagreement{BehindNs: behind, AheadNs: ahead, UncomparedNs: int64(d.uncomparedTime), BiasNs: d.bias}
}

// raiseTo raises behind and ahead to at least those of minimum.
func (d *disagreement) raiseTo(minimum differences) {
	d.behind.Store(max(d.behind.Load(), minimum.behind))
	d.ahead.Store(max(d.ahead.Load(), minimum.ahead))
}

// startDisagreement follows this node's adoption of cluster time from wall clocks that differ, by up to maxInitialSpread.
func (m *Monitor) startDisagreement(now mono.Time) {
	proven, _ := measureDifferences(m.clock.offset.Load(), m.collectRegionRanges(now, m.clock.region.wall, nil, selectWall))
	// Samples of wall clocks assume a symmetric round trip.
	const sampleError = int64(maxPreciseRoundTrip / 2)
	m.clock.disagreement.raiseTo(differences{behind: proven.behind - sampleError, ahead: proven.ahead - sampleError})
}

// inheritDisagreement follows this node's adoption of cluster time. reported is the disagreement of a peer whose cluster
// time is within peerTime. The local wall clock becomes this node's estimate, if a drift of that peer can explain it.
func (m *Monitor) inheritDisagreement(reported *Disagreement, peerTime offsetRange, now mono.Time) {
	offset, estimate := m.clock.offset.Load(), m.config.Loop.WallTime().UnixNano()-int64(now)
	peerOffset, drift := peerTime.clampOffset(offset), int64(maxSlewRate*float64(reported.UncomparedNs))
	known := offsetRange{low: peerOffset - reported.BehindNs, high: peerOffset + reported.AheadNs}
	plausible := offsetRange{low: peerTime.low - reported.BehindNs - drift, high: peerTime.high + reported.AheadNs + drift}
	// reported omits the uncertainty of the peer's own samples.
	if uncertainty := (peerTime.high - peerTime.low) / 2; estimate < plausible.low-uncertainty || estimate > plausible.high+uncertainty {
		estimate = known.clampOffset(estimate)
	}
	m.clock.disagreement.bias = estimate - offset
	m.clock.disagreement.raiseTo(differences{behind: offset - min(known.low, estimate), ahead: max(known.high, estimate) - offset})
}

// updateDisagreement follows a growing difference only as fast as clock rates can cause it. A step of cluster time, which
// reaches the regions one after another, therefore moves no expiry. A node that hears no other region keeps its values.
// isPrecise reports that a majority of wall clocks has determined cluster time.
func (m *Monitor) updateDisagreement(now mono.Time, elapsed time.Duration, isPrecise bool) {
	d, offset := &m.clock.disagreement, m.clock.offset.Load()
	if isPrecise {
		d.bias = 0
	}
	own := newOffsetRange(offset+d.bias, 0)
	proven, hasComparison := measureDifferences(offset, m.collectRegionRanges(now, own, nil, func(clocks *peerClocks) offsetRange { return clocks.estimate }))
	if d.uncomparedTime += elapsed; !hasComparison {
		return
	}
	// A delayed sample proves a smaller difference, but no decrease. This is the most that it could have proven without the delay.
	possible, _ := measureDifferences(offset, m.collectRegionRanges(now, own, nil, func(clocks *peerClocks) offsetRange {
		return offsetRange{low: clocks.estimate.low + clocks.queueDelay, high: clocks.estimate.high - clocks.queueDelay}
	}))
	elapsed, d.uncomparedTime = d.uncomparedTime, 0
	follow := func(stored *atomic.Int64, proven, possible int64) {
		previous := stored.Load()
		stored.Store(max(min(proven, previous+limitSlew(proven, elapsed)), min(previous, possible), 0))
	}
	follow(&d.behind, proven.behind, possible.behind)
	follow(&d.ahead, proven.ahead, possible.ahead)
}

// differences is how far half of the regions are at least behind an offset, and ahead of it, in nanoseconds.
type differences struct{ behind, ahead int64 }

// measureDifferences needs the ranges of at least two regions. It reorders ranges.
func measureDifferences(offset int64, ranges []offsetRange) (result differences, hasComparison bool) {
	if len(ranges) < 2 {
		return result, false
	}
	halfCount := (len(ranges) + 1) / 2
	slices.SortFunc(ranges, func(a, b offsetRange) int { return cmp.Compare(a.high, b.high) })
	result.behind = offset - ranges[halfCount-1].high
	slices.SortFunc(ranges, func(a, b offsetRange) int { return cmp.Compare(b.low, a.low) })
	result.ahead = ranges[halfCount-1].low - offset
	return result, true
}

// LatestTimeMs returns the time from which a relative expiry counts, or 0 if that is ClusterTimeMs. It is safe for concurrent use.
func (m *Monitor) LatestTimeMs(now mono.Time) int64 {
	d := &m.clock.disagreement
	if d.behind.Load() == 0 && d.ahead.Load() == 0 {
		return 0
	}
	return m.clock.read(now.Add(time.Duration(d.ahead.Load()))).UnixMilli()
}
