package liveness

import (
	"math"
	"time"

	"sunkv/internal/platform/mono"
)

const (
	// A monotonic clock drifts if it has gained or lost over maxDrift within about driftWindow.
	maxDrift    = 250 * time.Millisecond
	driftWindow = 10 * time.Minute
)

// driftDetector compares the monotonic clock with cluster time and with the local wall clock.
type driftDetector struct {
	// clusterDrift and wallDrift are decaying sums of the changes of those clocks' offsets, in nanoseconds.
	clusterDrift, wallDrift float64
	// wallOffset is that of the last update.
	wallOffset int64
}

// limitSlew returns the part of change that a difference of clock rates can explain within elapsed.
func limitSlew(change int64, elapsed time.Duration) int64 {
	return newOffsetRange(0, int64(maxSlewRate*float64(elapsed))).clampOffset(change)
}

// recordCorrection adds one update of the cluster clock. The sums decay only if isPrecise, since a drift would otherwise
// cause no correction.
func (d *driftDetector) recordCorrection(correction, wallOffset int64, elapsed time.Duration, isPrecise bool) {
	decay := 1.0
	if isPrecise {
		decay = math.Exp(-elapsed.Seconds() / driftWindow.Seconds())
	}
	d.clusterDrift = decay*d.clusterDrift + float64(limitSlew(correction, elapsed))
	d.wallDrift = decay*d.wallDrift + float64(limitSlew(wallOffset-d.wallOffset, elapsed))
}

func (d *driftDetector) isDrifting() bool {
	return max(math.Abs(d.clusterDrift), math.Abs(d.wallDrift)) > float64(maxDrift)
}

// correctDrift returns the offset after a slew towards the cluster time of most regions that are heard. That cancels the
// rate error of this node's monotonic clock while too few wall clocks are heard, and follows none of them. If the regions
// are evenly split, the nodes that are not known to drift decide.
func (m *Monitor) correctDrift(now mono.Time, elapsed time.Duration) int64 {
	offset := m.clock.offset.Load()
	own := peerClocks{clusterTime: newOffsetRange(offset, 0), isDrifting: m.clock.drift.isDrifting()}
	computeTarget := func(start int64, selectRange func(*peerClocks) offsetRange) int64 {
		if supported, hasMajority := computeMajorityRange(m.collectRegionRanges(now, selectRange(&own), nil, selectRange), 0); hasMajority {
			return supported.clampOffset(start)
		}
		return start
	}
	target := computeTarget(offset, func(clocks *peerClocks) offsetRange {
		if clocks.isDrifting {
			return offsetRange{}
		}
		return clocks.clusterTime
	})
	target = computeTarget(target, func(clocks *peerClocks) offsetRange { return clocks.clusterTime })
	return offset + limitSlew(target-offset, elapsed)
}
