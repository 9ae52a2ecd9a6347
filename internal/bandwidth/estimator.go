package bandwidth

import (
	"math"
	"time"

	"sunkv/internal/mono"
)

// Rates are in bytes per second. journal/link-budget.md has the measurements behind these values.
const (
	// initialCapacity is assumed for a link of unknown capacity, and unlimitedRate bounds every estimate.
	initialCapacity = 1e6
	minCapacity     = 32e3
	unlimitedRate   = 12.5e9
	// spareShare is the part of the spare capacity that bulk traffic may use. The rest is headroom.
	spareShare = 0.88
	// Copying keeps these shares of the capacity under any load, because moving a shard is what ends forwarding.
	backgroundFloorShare = 0.05
	urgentFloorShare     = 0.15

	// A queueing delay above the larger of minDelayThreshold and the round trip over delayDivisor is congestion.
	minDelayThreshold = 5 * time.Millisecond
	delayDivisor      = 20
	// confirmDuration is how long congestion lasts before the delivered rate counts as the capacity.
	confirmDuration = 300 * time.Millisecond
	// drainDuration is the time in which the budget tries to empty the link's queue.
	drainDuration = 700 * time.Millisecond

	// The estimate grows by these factors per second: before any congestion, far from the ceiling, and near it.
	startupGrowth = 2.4
	fastGrowth    = 1.15
	probeGrowth   = 1.004
	// probeRange is the multiple of the ceiling from which the link is taken to have become faster.
	probeRange = 1.2
)

// estimator tracks the capacity of one link from its delivered rate and queueing delay.
type estimator struct {
	// configured is the capacity from the settings, or 0.
	configured float64
	capacity   float64
	// ceiling is the capacity at which the link last saturated, or 0.
	ceiling    float64
	budget     float64
	updateTime mono.Time
	// congestedSince is 0 while the queue is empty. offeredRate is the total rate that was allowed before then.
	congestedSince mono.Time
	offeredRate    float64
	measureTime    mono.Time
}

func newEstimator(configured float64, now mono.Time) *estimator {
	capacity := configured
	if configured == 0 {
		capacity = initialCapacity
	}
	return &estimator{configured: configured, capacity: capacity, budget: capacity * spareShare, updateTime: now}
}

// update sets the budget from the usage of all nodes of the region.
func (e *estimator) update(usage *Usage, now mono.Time) {
	elapsed := min(now.Sub(e.updateTime), time.Second)
	e.updateTime = now
	delay := time.Duration(usage.QueueDelayNs)
	if delay > max(minDelayThreshold, time.Duration(usage.RoundTripNs)/delayDivisor) {
		e.observeCongestion(usage, now)
	} else {
		delay, e.congestedSince, e.measureTime = 0, 0, 0
		e.offeredRate = float64(usage.LiveRate) + e.budget
		e.growCapacity(usage, elapsed)
	}
	floorShare := backgroundFloorShare
	if Urgency(usage.Urgency) > UrgencyBackground {
		floorShare = urgentFloorShare
	}
	spare := spareShare * (e.capacity - float64(usage.LiveRate))
	e.budget = max(spare-e.capacity*delay.Seconds()/drainDuration.Seconds(), e.capacity*floorShare)
}

// observeCongestion lowers the estimate to the delivered rate, which equals the capacity while the queue is not empty.
func (e *estimator) observeCongestion(usage *Usage, now mono.Time) {
	if e.congestedSince == 0 {
		e.congestedSince = now
	}
	// Only the first measurement counts: later ones show the reduced budget, and not the link.
	if e.measureTime != 0 || now.Sub(e.congestedSince) < confirmDuration {
		return
	}
	e.measureTime = now
	// Without waiting copies, or with a full queue in the opposite direction, the delay says nothing of this direction.
	if usage.Urgency == 0 || float64(usage.SentRate) > 0.95*e.capacity {
		return
	}
	delivered := max(float64(usage.LiveRate+usage.BulkRate), minCapacity)
	e.capacity = min(e.capacity, delivered)
	if e.ceiling == 0 && e.configured == 0 || delivered < 0.85*e.offeredRate || e.ceiling > 0 && delivered > 0.97*e.ceiling {
		e.ceiling = e.capacity
	} else {
		// The link delivered about what was offered, so the delay may have another cause. Only repetition counts.
		e.ceiling = max(0.97*e.findKnownCapacity(), e.capacity)
	}
}

func (e *estimator) findKnownCapacity() float64 {
	if e.ceiling > 0 {
		return e.ceiling
	}
	return e.configured
}

// growCapacity raises the estimate: slowly near the ceiling, so that the queue stays short when it is reached again.
func (e *estimator) growCapacity(usage *Usage, elapsed time.Duration) {
	limit := e.configured
	if limit == 0 {
		limit = unlimitedRate
		e.capacity = max(e.capacity, float64(usage.LiveRate))
		if usage.Urgency == 0 || float64(usage.BulkRate) < e.budget/2 {
			return
		}
	}
	growth := probeGrowth
	switch {
	case e.ceiling == 0:
		growth = startupGrowth
	case e.capacity < e.ceiling:
		growth, limit = fastGrowth, min(limit, e.ceiling)
	case e.capacity > probeRange*e.ceiling:
		growth = fastGrowth
	}
	e.capacity = min(e.capacity*math.Pow(growth, elapsed.Seconds()), limit)
}
