package bandwidth

import (
	"math"
	"slices"
	"testing"
	"time"

	"sunkv/internal/mono"
)

// fluidLink is a link with a bounded queue, seen through the delays of the real reports.
type fluidLink struct {
	estimator *estimator
	now       mono.Time
	// foreignDelay is added to every heartbeat, and sentRate is the traffic in the opposite direction.
	foreignDelay time.Duration
	sentRate     float64
	queuedBytes  float64
	reports      []*Usage
}

func (l *fluidLink) run(duration time.Duration, capacity float64) {
	const maxQueueSeconds, reportLag = 0.1, 3
	for range duration / activeInterval {
		pendingBytes := l.queuedBytes + l.estimator.budget*activeInterval.Seconds()
		deliveredBytes := min(pendingBytes, capacity*activeInterval.Seconds())
		l.queuedBytes = min(pendingBytes-deliveredBytes, capacity*maxQueueSeconds)
		l.reports = append(l.reports, &Usage{
			BulkRate: float32(deliveredBytes / activeInterval.Seconds()), RequestedRate: float32(l.estimator.budget), SentRate: float32(l.sentRate),
			RoundTripNs: 100e6, QueueDelayNs: int64(l.queuedBytes/capacity*1e9) + int64(l.foreignDelay), Urgency: uint32(UrgencyBackground),
		})
		l.now = l.now.Add(activeInterval)
		l.estimator.update(l.reports[max(len(l.reports)-reportLag, 0)], l.now)
	}
}

func (l *fluidLink) checkBudget(t *testing.T, capacity float64) {
	t.Helper()
	if share := l.estimator.budget / capacity; share < 0.75 || share > 0.95 {
		t.Errorf("the budget is %.2f of the capacity %g at %v", share, capacity, time.Duration(l.now))
	}
}

func TestBudgetFindsCapacity(t *testing.T) {
	for _, test := range []struct{ configured, actual float64 }{{0, 2e5}, {0, 1.25e9}, {1e6, 1e6}, {1e6, 8e5}, {1.25e9, 1e7}} {
		link := &fluidLink{estimator: newEstimator(test.configured, 0)}
		link.run(30*time.Second, test.actual)
		link.checkBudget(t, test.actual)
		link.run(3*time.Second, test.actual/2)
		link.checkBudget(t, test.actual/2)
		link.run(holdDuration+30*time.Second, test.actual)
		link.checkBudget(t, test.actual)
	}
}

func TestForeignDelayLeavesTheCapacity(t *testing.T) {
	for _, sentRate := range []float64{0, 1e6} {
		link := &fluidLink{estimator: newEstimator(1e6, 0)}
		link.run(time.Second, 1e6)
		link.foreignDelay, link.sentRate = 40*time.Millisecond, sentRate
		link.run(10*time.Second, 1e6)
		link.foreignDelay = 0
		link.run(3*time.Second, 1e6)
		link.checkBudget(t, 1e6)
	}
}

func TestBudgetIsDividedByUrgency(t *testing.T) {
	usages := []*Usage{{Urgency: uint32(UrgencyDemand)}, {Urgency: uint32(UrgencyBackground)}, {BulkRate: 30}, nil}
	rates := divideBudget(200, usages, len(usages))
	if expected := []float64{160, 10, 50, 50}; !slices.EqualFunc(rates, expected, func(a, b float64) bool { return math.Abs(a-b) < 1e-6 }) {
		t.Errorf("rates are %v, expected %v", rates, expected)
	}
}

func TestEstimateGrowsForBudgetThatIsSpentAsLiveTraffic(t *testing.T) {
	now := mono.Time(1)
	e := newEstimator(0, now)
	for range 50 {
		now = now.Add(100 * time.Millisecond)
		e.update(&Usage{LiveRate: float32(e.budget), RequestedRate: float32(e.budget), Urgency: uint32(UrgencyBackground)}, now)
	}
	if e.capacity < 10*initialCapacity {
		t.Errorf("capacity is %.0f after 5s without queueing, expected at least %.0f", e.capacity, 10*initialCapacity)
	}
}
