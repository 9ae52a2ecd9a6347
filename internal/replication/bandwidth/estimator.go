package bandwidth

import (
	"cmp"
	"math"
	"time"

	"sunkv/internal/platform/mono"
)

// Rates are in bytes per second. journal/link-budget.md has the measurements behind these values.
const (
	// initialCapacity is assumed for a link of unknown capacity, and unlimitedRate bounds every estimate.
	initialCapacity = 1e6
	minCapacity     = 32e3
	unlimitedRate   = 12.5e9
	// spareShare is the part of the spare capacity that bulk traffic may use. The rest is headroom.
	spareShare = 0.83
	// A measured capacity excludes packet headers, so its headroom only has to absorb the bursts of live traffic. That
	// takes liveHeadroomShare of the live rate, within minSpareShare and maxSpareShare.
	liveHeadroomShare = 0.48
	minSpareShare     = 0.8
	maxSpareShare     = 0.86
	// liveSmoothing is the time constant of the average of live traffic.
	liveSmoothing = 600 * time.Millisecond
	// backlogDuration is how long after a saturation the delayed and repeated live traffic still arrives.
	backlogDuration = 2 * time.Second
	// That traffic enters the average with at most maxBurstRatio times the average.
	maxBurstRatio = 2

	// A queueing delay above the larger of minDelayThreshold and the round trip over delayDivisor is congestion.
	minDelayThreshold = 8 * time.Millisecond
	delayDivisor      = 16
	// confirmDuration is how long congestion lasts before the estimate falls to the delivered rate. It spans two
	// heartbeats, so that one pause of a process does not count.
	confirmDuration = 380 * time.Millisecond
	// A saturated link delivers a steady rate: the highest of steadyDuration is within steadyRatio of the lowest.
	steadyDuration = 580 * time.Millisecond
	steadyRatio    = 1.08
	// minOverload is by how much the offered rate must exceed a steady one to prove that the link is the limit.
	minOverload = 1.1
	// The budget ends a severeOverload before steadyDuration, and its rate is noisier. With a sustained delay of
	// severeDelay, it suffices that the rate stays within severeRatio for confirmDuration.
	severeOverload = 1.3
	severeDelay    = 50 * time.Millisecond
	severeRatio    = 1.25
	// An overload of minRepeatedOverload sets the ceiling after minRepetitionCount congestions whose rates agree within
	// repetitionTolerance.
	minRepeatedOverload = 1.015
	repetitionTolerance = 0.06
	minRepetitionCount  = 3
	// peakMemory is the time constant with which a higher offered rate is forgotten.
	peakMemory = 3 * time.Second
	// shortfallLifetime is how long a shortfall waits for a late heartbeat to confirm it.
	shortfallLifetime = time.Second
	// The budget tries to empty the link's queue in drainDuration plus three round trips. Faster overshoots.
	drainDuration = 500 * time.Millisecond

	// The estimate grows by these factors per second: before any saturation, far from the ceiling, and just above it.
	startupGrowth = 2.4
	fastGrowth    = 1.25
	probeGrowth   = 1.04
	// probeRange is the multiple of the ceiling from which the link is taken to have become faster.
	probeRange = 1.3
	// holdDuration is how long the estimate stays at the ceiling. A probe that fails delays live traffic for about a
	// second, which must be under 1% of the time.
	holdDuration = 2 * time.Minute
)

// floorShares holds the share of the capacity that copying of each Urgency keeps on a full link, because moving a
// shard is what ends the forwarding of its reads.
var floorShares = [...]float64{0: 0.05, UrgencyBackground: 0.05, UrgencyDemand: 0.15, UrgencyRepair: 0.3}

// rateInterval is the time since startTime, in which the delivered rate has stayed between low and high.
type rateInterval struct {
	startTime mono.Time
	low, high float64
	// mean is that of the sampleCount samples after the one at startTime, which may include the earlier rate.
	mean        float64
	sampleCount int
}

// observe adds a sample, and starts a new interval if high would exceed maxRatio times low.
func (r *rateInterval) observe(rate, maxRatio float64, now mono.Time) {
	if r.low, r.high = min(r.low, rate), max(r.high, rate); r.high > maxRatio*r.low {
		*r = rateInterval{startTime: now, low: rate, high: rate, mean: rate}
	} else {
		r.sampleCount++
		r.mean += (rate - r.mean) / float64(r.sampleCount)
	}
}

// congestion is one period of queueing delay.
type congestion struct {
	startTime mono.Time
	// These are the total rate that was asked of the link, its recent peak, and the estimate, at startTime.
	offeredRate, peakRate, capacity float64
	// The delivered rate is within steadyRatio in steady, and within severeRatio in noisy.
	steady, noisy rateInterval
	// Each congestion lowers the estimate once and the ceiling once: later rates show the budget, and not the link.
	hasLoweredCapacity, hasSetCeiling bool
}

// observeRate adds a sample of the delivered rate.
func (c *congestion) observeRate(delivered float64, now mono.Time) {
	c.steady.observe(delivered, steadyRatio, now)
	c.noisy.observe(delivered, severeRatio, now)
}

func (c *congestion) isSevere(usage *Usage) bool {
	return usage.SustainedDelayNs >= int64(severeDelay) && max(c.offeredRate, c.peakRate) > severeOverload*c.noisy.mean
}

func computeDeliveredRate(usage *Usage) float64 {
	return max(float64(usage.LiveRate+usage.BulkRate), minCapacity)
}

// estimator tracks the capacity of one link from its delivered rate and queueing delay.
type estimator struct {
	// configured is the capacity from the settings, or 0.
	configured float64
	capacity   float64
	// ceiling is the rate at which the link last saturated, at ceilingTime. Until then it is the configured capacity.
	ceiling     float64
	ceilingTime mono.Time
	liveRate    float64
	offeredRate float64
	peakRate    float64
	budget      float64
	updateTime  mono.Time
	// Until burstEnd, the reports can include the live traffic that the last saturation has queued.
	burstEnd mono.Time
	// The last repetitionCount congestions all delivered about their mean, repeatedRate.
	repetitionCount int
	repeatedRate    float64
	// hasRepeatedOverload reports that one of them was offered more than it delivered, and has not set the ceiling yet.
	hasRepeatedOverload bool
	// congestion is nil while the queue is empty.
	congestion *congestion
	// shortfall is set while the link delivers less than it was offered and no heartbeat has been late yet.
	shortfall *congestion
}

func newEstimator(configured float64, now mono.Time) *estimator {
	capacity := cmp.Or(configured, initialCapacity)
	return &estimator{configured: configured, capacity: capacity, ceiling: configured, budget: capacity * spareShare, updateTime: now}
}

// update sets the budget from the usage of all nodes of the region.
func (e *estimator) update(usage *Usage, now mono.Time) {
	elapsed := min(now.Sub(e.updateTime), time.Second)
	e.updateTime = now
	liveRate := e.observeLiveRate(float64(usage.LiveRate), elapsed, now)
	delay, roundTrip := time.Duration(usage.QueueDelayNs), time.Duration(usage.RoundTripNs)
	if delay > max(minDelayThreshold, roundTrip/delayDivisor) {
		if e.observeCongestion(usage, now); e.congestion.hasSetCeiling {
			e.burstEnd = now.Add(2 * rateWindow)
		}
	} else {
		delay, e.congestion = 0, nil
		e.offeredRate = e.liveRate + min(e.budget, float64(usage.RequestedRate))
		e.observePeakRate(usage, elapsed)
		e.observeShortfall(usage, now)
		e.growCapacity(usage, elapsed, now)
	}
	drainRate := e.capacity * delay.Seconds() / (drainDuration + 3*roundTrip).Seconds()
	share := spareShare
	if e.ceilingTime != 0 && e.capacity <= e.ceiling {
		share = min(max(1-liveHeadroomShare*e.liveRate/max(e.capacity-e.liveRate, 1), minSpareShare), maxSpareShare)
	}
	if e.congestion != nil && e.congestion.hasSetCeiling && e.congestion.isSevere(usage) && e.hasBacklog(now) {
		// A sender with its own queue drains it only with the rate that the others leave.
		share = 0
	}
	e.budget = max(share*(e.capacity-liveRate)-drainRate, e.computeFloor(usage))
}

// computeFloor returns the lowest budget. No copy on demand reduces replication, so its floor displaces only other traffic.
func (e *estimator) computeFloor(usage *Usage) float64 {
	floor := e.capacity * floorShares[usage.Urgency]
	if Urgency(usage.Urgency) != UrgencyDemand {
		return floor
	}
	return max(min(floor, minSpareShare*(e.capacity-float64(usage.ReplicationRate))), e.capacity*floorShares[UrgencyBackground])
}

// observePeakRate tracks what waiting copies would still request if the link had not slowed. Their windows lower the
// requests together with the deliveries, which hides an overload from offeredRate.
func (e *estimator) observePeakRate(usage *Usage, elapsed time.Duration) {
	if usage.Urgency == 0 {
		e.peakRate = 0
	}
	e.peakRate = max(min(e.peakRate*math.Exp(-elapsed.Seconds()/peakMemory.Seconds()), e.liveRate+e.budget), e.offeredRate)
}

// observeLiveRate returns the rate that the budget leaves to live traffic. A queue delivers that traffic late and then in
// a burst, which needs the link at once but says little of its average.
func (e *estimator) observeLiveRate(rate float64, elapsed time.Duration, now mono.Time) float64 {
	smoothing := liveSmoothing
	if e.congestion != nil || e.shortfall != nil || e.hasBacklog(now) || now < e.burstEnd {
		smoothing *= 4
	}
	sample := rate
	if now < e.burstEnd {
		sample = min(rate, max(maxBurstRatio*e.liveRate, minCapacity))
	}
	if e.liveRate += (sample - e.liveRate) * (1 - math.Exp(-elapsed.Seconds()/smoothing.Seconds())); e.hasBacklog(now) {
		return max(e.liveRate, rate)
	}
	return e.liveRate
}

func (e *estimator) hasBacklog(now mono.Time) bool {
	return e.ceilingTime != 0 && now.Sub(e.ceilingTime) < backlogDuration
}

// observeShortfall starts to time a steady rate before a heartbeat reports the queue, which takes longest when the
// queue grows fastest.
func (e *estimator) observeShortfall(usage *Usage, now mono.Time) {
	delivered := computeDeliveredRate(usage)
	if s := e.shortfall; s == nil || now.Sub(s.startTime) > shortfallLifetime || s.offeredRate <= minOverload*delivered {
		if e.shortfall = nil; e.offeredRate <= minOverload*delivered {
			return
		}
		e.shortfall = &congestion{startTime: now, offeredRate: e.offeredRate, capacity: e.capacity}
	}
	e.shortfall.observeRate(delivered, now)
}

// beginCongestion continues the shortfall, if any, from when its rate became steady.
func (e *estimator) beginCongestion(usage *Usage, now mono.Time) {
	e.congestion, e.shortfall = cmp.Or(e.shortfall, &congestion{capacity: e.capacity}), nil
	current := e.congestion
	current.peakRate = e.peakRate
	current.offeredRate = max(current.offeredRate, e.offeredRate, e.liveRate+min(e.budget, float64(usage.RequestedRate)))
	current.observeRate(computeDeliveredRate(usage), now)
	current.startTime = current.steady.startTime
	// Pauses of a process can make a shortfall look steady, so it counts toward the ceiling only with a sustained delay.
	current.steady = rateInterval{}
	current.steady.observe(computeDeliveredRate(usage), steadyRatio, now)
}

// observeCongestion lowers the estimate to the delivered rate, which equals the capacity while the queue is not empty.
// The delay may have another cause, such as a busy processor, so the ceiling falls only for a steady rate.
func (e *estimator) observeCongestion(usage *Usage, now mono.Time) {
	delivered := computeDeliveredRate(usage)
	if e.congestion == nil {
		e.beginCongestion(usage, now)
	} else {
		e.congestion.observeRate(delivered, now)
	}
	current := e.congestion
	// Without waiting copies, or with a full queue in the opposite direction, the delay says nothing of this one.
	if usage.Urgency == 0 || float64(usage.SentRate) > 0.95*current.capacity {
		return
	}
	if !current.hasLoweredCapacity && now.Sub(current.startTime) >= confirmDuration {
		current.hasLoweredCapacity, e.capacity = true, min(e.capacity, delivered)
		e.countRepetition(delivered, now)
	}
	if !current.hasLoweredCapacity {
		return
	}
	// A rate below the lowered estimate is the effect of that estimate.
	if rate := current.noisy.mean; current.isSevere(usage) && now.Sub(current.noisy.startTime) >= confirmDuration && rate*severeRatio > e.capacity {
		// A link delivers no more than its capacity, so the highest mean is the best.
		if !current.hasSetCeiling || rate > e.ceiling {
			e.setCeiling(rate, true, now)
		}
	} else if rate := current.steady.mean; !current.hasSetCeiling && now.Sub(current.steady.startTime) >= steadyDuration && rate*steadyRatio > e.capacity {
		e.setCeiling(rate, false, now)
	}
}

// countRepetition finds a slight overload, whose congestion ends before the rate is steady: each time, the link
// delivers the same rate. At least once, that must be less than it was offered.
func (e *estimator) countRepetition(delivered float64, now mono.Time) {
	isRepeated := e.repetitionCount > 0 && math.Abs(delivered/e.repeatedRate-1) <= repetitionTolerance
	isOverload := e.congestion.offeredRate >= minRepeatedOverload*delivered
	switch {
	case now.Sub(e.congestion.steady.startTime) < steadyDuration/3:
		// An unsteady rate is no evidence either way.
	case !isRepeated:
		e.repetitionCount, e.repeatedRate, e.hasRepeatedOverload = 1, delivered, isOverload
	default:
		e.repetitionCount, e.hasRepeatedOverload = e.repetitionCount+1, e.hasRepeatedOverload || isOverload
		e.repeatedRate += (delivered - e.repeatedRate) / float64(e.repetitionCount)
		if e.repetitionCount >= minRepetitionCount && e.hasRepeatedOverload {
			e.hasRepeatedOverload = false
			e.ceiling, e.ceilingTime, e.congestion.hasSetCeiling = e.capacity, now, true
		}
	}
}

func (e *estimator) setCeiling(steadyRate float64, isSevere bool, now mono.Time) {
	steadyRate, e.congestion.hasSetCeiling = min(steadyRate, e.congestion.capacity), true
	isProbing := e.congestion.capacity > e.ceiling && (e.ceilingTime != 0 || e.configured == 0)
	if isSevere || e.congestion.offeredRate > minOverload*steadyRate || isProbing && steadyRate > 0.97*e.ceiling {
		e.ceiling, e.ceilingTime = steadyRate, now
	} else {
		// The link delivered about what it was offered, so only repetition lowers the ceiling by much.
		e.ceiling = max(steadyRate, 0.97*e.ceiling)
	}
	e.capacity = steadyRate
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
	case e.configured == 0 && (usage.Urgency == 0 || float64(max(usage.BulkRate, usage.RequestedRate)) < e.budget/2):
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
