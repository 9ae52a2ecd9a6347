package bandwidth

import (
	"cmp"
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
	// liveSmoothing is the time constant of the average of live traffic.
	liveSmoothing = 600 * time.Millisecond

	// A queueing delay above the larger of minDelayThreshold and the round trip over delayDivisor is congestion.
	minDelayThreshold = 8 * time.Millisecond
	delayDivisor      = 16
	// confirmDuration is how long congestion lasts before the delivered rate counts as the capacity. It spans two
	// heartbeats, so that one pause of a process does not count.
	confirmDuration = 380 * time.Millisecond
	// minOverload is the overload from which one episode of congestion can set the ceiling.
	minOverload = 0.1
	// The budget tries to empty the link's queue in drainDuration plus three round trips. Faster overshoots.
	drainDuration = 500 * time.Millisecond

	// The estimate grows by these factors per second: before any saturation, far from the ceiling, and just above it.
	startupGrowth = 2.4
	fastGrowth    = 1.2
	probeGrowth   = 1.04
	// probeRange is the multiple of the ceiling from which the link is taken to have become faster.
	probeRange = 1.3
	// holdDuration is how long the estimate stays at the ceiling. A probe that fails delays live traffic for about a
	// second, which must be under 1% of the time.
	holdDuration = 2 * time.Minute
)

// estimator tracks the capacity of one link from its delivered rate and queueing delay.
type estimator struct {
	// configured is the capacity from the settings, or 0.
	configured float64
	capacity   float64
	// ceiling is the rate at which the link last saturated, at ceilingTime. Until then it is the configured capacity.
	ceiling     float64
	ceilingTime mono.Time
	liveRate    float64
	budget      float64
	updateTime  mono.Time
	// congestedSince is 0 while the queue is empty. offeredRate is the total rate that was allowed before then.
	congestedSince mono.Time
	offeredRate    float64
	// overload is by what share offeredRate exceeded the delivered rate, once isMeasured.
	overload   float64
	isMeasured bool
}

func newEstimator(configured float64, now mono.Time) *estimator {
	capacity := cmp.Or(configured, initialCapacity)
	return &estimator{configured: configured, capacity: capacity, ceiling: configured, budget: capacity * spareShare, updateTime: now}
}

// update sets the budget from the usage of all nodes of the region.
func (e *estimator) update(usage *Usage, now mono.Time) {
	elapsed := min(now.Sub(e.updateTime), time.Second)
	e.updateTime = now
	smoothing := liveSmoothing
	if e.congestedSince != 0 {
		// A queue delivers live traffic late and then in a burst, which says little of its rate.
		smoothing *= 4
	}
	e.liveRate += (float64(usage.LiveRate) - e.liveRate) * (1 - math.Exp(-elapsed.Seconds()/smoothing.Seconds()))
	delay := time.Duration(usage.QueueDelayNs)
	if delay > max(minDelayThreshold, time.Duration(usage.RoundTripNs)/delayDivisor) {
		e.observeCongestion(usage, now)
	} else {
		delay, e.congestedSince, e.overload, e.isMeasured = 0, 0, 0, false
		e.offeredRate = e.liveRate + e.budget
		e.growCapacity(usage, elapsed, now)
	}
	floorShare := backgroundFloorShare
	if Urgency(usage.Urgency) > UrgencyBackground {
		floorShare = urgentFloorShare
	}
	drainRate := e.capacity * delay.Seconds() / (drainDuration + 3*time.Duration(usage.RoundTripNs)).Seconds()
	e.budget = max(spareShare*(e.capacity-e.liveRate)-drainRate, e.capacity*floorShare)
}

// observeCongestion lowers the estimate to the delivered rate, which equals the capacity while the queue is not empty.
func (e *estimator) observeCongestion(usage *Usage, now mono.Time) {
	e.congestedSince = cmp.Or(e.congestedSince, now)
	// Only the first measurement counts: later ones show the reduced budget, and not the link.
	if !e.isMeasured && now.Sub(e.congestedSince) >= confirmDuration {
		e.isMeasured = true
		// Without waiting copies, or with a full queue in the opposite direction, the delay says nothing of this one.
		if usage.Urgency > 0 && float64(usage.SentRate) < 0.95*e.capacity {
			e.lowerCapacity(min(max(float64(usage.LiveRate+usage.BulkRate), minCapacity), e.capacity), now)
		}
	}
	// A link that delivers less than it is offered builds a queue in proportion. Other causes of delay do not.
	if e.overload > minOverload && time.Duration(usage.QueueDelayNs).Seconds() > min(e.overload, 1)*confirmDuration.Seconds()/3 {
		e.ceiling, e.ceilingTime = e.capacity, now
	}
}

func (e *estimator) lowerCapacity(delivered float64, now mono.Time) {
	e.overload = e.offeredRate/delivered - 1
	if e.capacity > e.ceiling && (e.ceiling > 0 || e.overload > 0) {
		// A probe has failed.
		e.ceiling, e.ceilingTime = max(delivered, 0.97*e.ceiling), now
	} else if e.ceiling > 0 {
		// The delay may have another cause, such as a busy processor, so only repetition lowers the ceiling by much.
		e.ceiling = max(delivered, 0.97*e.ceiling)
	}
	e.capacity = delivered
}

// growCapacity raises the estimate to the ceiling, and after holdDuration beyond it.
func (e *estimator) growCapacity(usage *Usage, elapsed time.Duration, now mono.Time) {
	growth, limit := fastGrowth, cmp.Or(e.configured, unlimitedRate)
	if e.configured == 0 {
		e.capacity = max(e.capacity, e.liveRate)
	}
	switch {
	case e.capacity < e.ceiling:
		limit = e.ceiling
	case e.configured == 0 && (usage.Urgency == 0 || float64(usage.BulkRate) < e.budget/2):
		// Nothing would test a higher estimate.
		return
	case e.ceiling == 0:
		growth = startupGrowth
	case e.ceilingTime != 0 && now.Sub(e.ceilingTime) < holdDuration:
		return
	case e.capacity < probeRange*e.ceiling:
		growth = probeGrowth
	}
	e.capacity = min(e.capacity*math.Pow(growth, elapsed.Seconds()), limit)
}
