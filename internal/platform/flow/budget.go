package flow

import (
	"cmp"
	"math"
	"time"

	"sunkv/internal/platform/mono"
)

const (
	// MaxQueueDelay is the queueing delay above which messages that no request waits for are held back.
	MaxQueueDelay = 100 * time.Millisecond
	// maxAwaitedQueueDelay exceeds the queue that forwarded reads and missed entries keep, and leaves acknowledgements timely.
	maxAwaitedQueueDelay = 250 * time.Millisecond
	// A Budget starts at initialLinkShare of its node's share of a link, or at initialBudgetRate if the capacity is unknown.
	initialLinkShare, initialBudgetRate Rate = 0.25, 128 << 10
	// minBudgetRate remains under any queue, because a move can be what ends that queue. minRepairRate is added for repairs.
	minBudgetRate, minRepairRate Rate = 2 << 10, 16 << 10
	maxBudgetRate                Rate = 1 << 30
	// The unused budget accumulates for burstDuration, and at least up to minBurstBytes.
	burstDuration, minBurstBytes = 100 * time.Millisecond, 8 << 10
	// A rate that is in use grows by steadyGrowth per second near a configured capacity and for steadyDuration after a
	// queue, and otherwise by startupGrowth.
	startupGrowth, steadyGrowth = 2.5, 1.1
	steadyDuration              = 12 * time.Second
	// A queue lowers the rate to budgetDecrease times the capacity that its length implies, and by at most minBudgetDecrease.
	budgetDecrease, minBudgetDecrease = 0.85, 0.25
	// Only a queue that exceeds its limit by longQueueExcess lowers it below lowestRateShare of its initial value.
	lowestRateShare, longQueueExcess = 0.25, 400 * time.Millisecond
	// minTrafficShare of the link's measured rate remains under any queue, so that a flood does not stop repairs and moves.
	minTrafficShare = 0.05
	// budgetLifetime is how long an unused Budget keeps its rate.
	budgetLifetime = 10 * time.Second
	// feedbackDelay is how long the messages of admitted work take to show as a queue.
	feedbackDelay = 700 * time.Millisecond
)

// Urgency is the class of the work that uses a Budget.
type Urgency uint8

const (
	// Deferrable work yields from MaxQueueDelay.
	Deferrable Urgency = iota
	// Awaited work ends the forwarding of reads. It yields from maxAwaitedQueueDelay, so those reads cannot starve it.
	Awaited
	// Repair is Awaited work that restores a voter. It keeps minRepairRate under any queue.
	Repair
)

// Budget is a token bucket for work that sends messages to one node beside live replication. Its rate follows the
// queueing delay on the way to that node, so it holds at any capacity. The zero value is ready for Update. It is not safe for concurrent use.
type Budget struct {
	// IsBounded keeps the rate from exceeding its initial value if the capacity is known.
	IsBounded bool

	rate, linkShare Rate
	// The balances are negative after work that was larger than they were.
	balanceBytes, repairBalanceBytes float64
	updatedAt, decreasedAt           mono.Time
	// peakExcess is the most by which the present queue has exceeded its limit, or 0 without one.
	peakExcess time.Duration
	// lowestRate bounds the effect of short queues, which other senders or a busy process can cause again and again.
	lowestRate Rate
	// trafficBytes is the argument of RecordTraffic. The older of trafficSamples precedes the work that has caused a queue.
	trafficBytes   uint64
	trafficSamples [2]trafficSample
	// awaitedUntil is feedbackDelay after the last Update for work that is not Deferrable.
	awaitedUntil mono.Time
}

type trafficSample struct {
	totalBytes uint64
	sampledAt  mono.Time
}

// reset makes b a full Budget at its initial rate.
func (b *Budget) reset(linkShare Rate, now mono.Time) {
	rate := max(computeInitialRate(linkShare), minBudgetRate)
	sample := trafficSample{b.trafficBytes, now}
	*b = Budget{
		IsBounded: b.IsBounded, rate: rate, lowestRate: max(lowestRateShare*rate, minBudgetRate), linkShare: linkShare, updatedAt: now,
		balanceBytes: computeBurstBytes(rate), repairBalanceBytes: minBurstBytes, trafficBytes: b.trafficBytes, trafficSamples: [2]trafficSample{sample, sample},
	}
}

func computeInitialRate(linkShare Rate) Rate {
	return cmp.Or(initialLinkShare*linkShare, initialBudgetRate)
}

func computeBurstBytes(rate Rate) float64 {
	return max(rate.ComputeBytes(burstDuration), minBurstBytes)
}

// measureTrafficRate returns the mean rate of the link since before the present queue, which approximates its capacity.
func (b *Budget) measureTrafficRate(now mono.Time) Rate {
	first := b.trafficSamples[0]
	return Rate(float64(b.trafficBytes-first.totalBytes) / max(now.Sub(first.sampledAt), feedbackDelay).Seconds())
}

// decreaseRate follows the end of a queue, whose excess has built up within feedbackDelay.
func (b *Budget) decreaseRate(now mono.Time) {
	rate := b.rate * Rate(max(budgetDecrease/(1+b.peakExcess.Seconds()/feedbackDelay.Seconds()), minBudgetDecrease))
	if b.peakExcess >= longQueueExcess && b.trafficBytes > 0 {
		// The configured capacity may be far too high.
		rate, b.lowestRate = min(rate, budgetDecrease*b.measureTrafficRate(now)), min(b.lowestRate, lowestRateShare*initialBudgetRate)
	}
	b.rate, b.decreasedAt = max(rate, b.lowestRate), now
}

// Update refills the budget up to now for work of urgency, and adapts its rate to queueDelay. linkShare is the result of ReadLinkShare.
func (b *Budget) Update(linkShare Rate, urgency Urgency, queueDelay time.Duration, now mono.Time) {
	if b.rate == 0 || linkShare != b.linkShare || now.Sub(b.updatedAt) > budgetLifetime {
		b.reset(linkShare, now)
	}
	elapsed, maxDelay, refillRate := now.Sub(b.updatedAt), MaxQueueDelay, b.rate
	if b.updatedAt = now; urgency != Deferrable {
		b.awaitedUntil = now.Add(feedbackDelay)
	}
	if now < b.awaitedUntil {
		maxDelay = maxAwaitedQueueDelay
	}
	if queueDelay > maxDelay {
		refillRate, b.peakExcess = max(minTrafficShare*b.measureTrafficRate(now), minBudgetRate), max(b.peakExcess, queueDelay-maxDelay)
	} else {
		if b.peakExcess > 0 && (b.decreasedAt == 0 || now.Sub(b.decreasedAt) >= feedbackDelay) {
			b.decreaseRate(now)
			refillRate = b.rate
		}
		if b.peakExcess = 0; now.Sub(b.trafficSamples[1].sampledAt) >= feedbackDelay {
			b.trafficSamples = [2]trafficSample{b.trafficSamples[1], {b.trafficBytes, now}}
		}
	}
	b.balanceBytes = min(b.balanceBytes+refillRate.ComputeBytes(elapsed), computeBurstBytes(refillRate))
	b.repairBalanceBytes = min(b.repairBalanceBytes+minRepairRate.ComputeBytes(elapsed), minBurstBytes)
	// An unused rate says nothing about the link.
	if queueDelay < maxDelay*2/3 && b.balanceBytes < computeBurstBytes(b.rate)/2 {
		growth := startupGrowth
		if b.decreasedAt != 0 && now.Sub(b.decreasedAt) < steadyDuration || b.linkShare.IsKnown() && b.rate > b.linkShare*3/4 {
			growth = steadyGrowth
		}
		b.rate = min(b.rate*Rate(math.Pow(growth, min(elapsed, burstDuration).Seconds())), maxBudgetRate)
		if b.IsBounded && linkShare.IsKnown() {
			b.rate = min(b.rate, max(computeInitialRate(linkShare), minBudgetRate))
		}
	}
}

// CountFreeBytes returns the bytes that work of urgency may send now. Work of any size may start while the result is positive.
func (b *Budget) CountFreeBytes(urgency Urgency) int {
	if urgency == Repair {
		return int(max(b.balanceBytes, 0) + max(b.repairBalanceBytes, 0))
	}
	return int(max(b.balanceBytes, 0))
}

// Charge takes byteCount from the budget.
func (b *Budget) Charge(urgency Urgency, byteCount int) {
	if urgency == Repair && b.balanceBytes <= 0 {
		b.repairBalanceBytes -= float64(byteCount)
	} else {
		b.balanceBytes -= float64(byteCount)
	}
}

// RecordTraffic takes the total bytes that the link has carried for this node so far, of all senders. It precedes Update.
func (b *Budget) RecordTraffic(totalBytes uint64) { b.trafficBytes = totalBytes }
