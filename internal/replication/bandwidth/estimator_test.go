package bandwidth

import (
	"math"
	"slices"
	"testing"
	"time"

	"sunkv/internal/platform/mono"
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

// The link halves, and the live traffic of a sender's queue arrives at once, later than backlogDuration after the ceiling is set.
func TestLateBurstOfQueuedLiveTrafficLeavesTheBudget(t *testing.T) {
	const liveRate, capacity = 190e3, 750e3
	e, now := newEstimator(2*capacity, 0), mono.Time(0)
	for _, phase := range []struct {
		duration, delay    time.Duration
		liveRate, bulkRate float32
	}{
		{5 * time.Second, 0, liveRate, 1080e3},
		{900 * time.Millisecond, 200 * time.Millisecond, 90e3, 660e3},
		{1600 * time.Millisecond, 800 * time.Millisecond, 140e3, 50e3},
		{300 * time.Millisecond, 0, 1000e3, 30e3},
		{300 * time.Millisecond, 0, liveRate, 300e3},
	} {
		for range phase.duration / activeInterval {
			now = now.Add(activeInterval)
			e.update(&Usage{
				LiveRate: phase.liveRate, BulkRate: phase.bulkRate, RequestedRate: float32(e.budget), Urgency: uint32(UrgencyBackground),
				RoundTripNs: 100e6, QueueDelayNs: int64(phase.delay), SustainedDelayNs: int64(phase.delay),
			}, now)
		}
	}
	if share := e.budget / (capacity - liveRate); share < 0.75 || share > 0.95 {
		t.Errorf("the budget is %.2f of the spare capacity after the burst, expected 0.75 to 0.95", share)
	}
}

func TestDemandFloorDisplacesOnlyForwardedReads(t *testing.T) {
	const capacity = 1e6
	for _, test := range []struct {
		urgency                   Urgency
		replicationRate, expected float64
	}{{UrgencyDemand, 0, 150e3}, {UrgencyDemand, 900e3, 80e3}, {UrgencyDemand, capacity, 50e3}, {UrgencyRepair, capacity, 300e3}} {
		e, now := newEstimator(capacity, 0), mono.Time(0)
		for range 50 {
			now = now.Add(activeInterval)
			e.update(&Usage{LiveRate: capacity, ReplicationRate: float32(test.replicationRate), Urgency: uint32(test.urgency), RoundTripNs: 100e6}, now)
		}
		if math.Abs(e.budget-test.expected) > 1 {
			t.Errorf("%+v: the budget of a full link is %.0f", test, e.budget)
		}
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

func TestOverloadThatTheWindowsHideSetsTheCeiling(t *testing.T) {
	e, now := newEstimator(1e6, 0), mono.Time(0)
	for _, phase := range []struct {
		bulkRate        float32
		delay, duration time.Duration
	}{{800e3, 0, time.Second}, {500e3, 0, 300 * time.Millisecond}, {500e3, 150 * time.Millisecond, 500 * time.Millisecond}} {
		for range phase.duration / activeInterval {
			now = now.Add(activeInterval)
			e.update(&Usage{
				BulkRate: phase.bulkRate, RequestedRate: phase.bulkRate, Urgency: uint32(UrgencyDemand),
				RoundTripNs: 70e6, QueueDelayNs: int64(phase.delay), SustainedDelayNs: int64(phase.delay),
			}, now)
		}
	}
	if e.ceiling != 500e3 {
		t.Errorf("the ceiling is %v, expected 500000", e.ceiling)
	}
}

func TestRepeatedCongestionAtSimilarRatesSetsTheCeiling(t *testing.T) {
	for _, test := range []struct {
		offeredRates    [minRepetitionCount]float64
		expectedCeiling float64
	}{
		{[...]float64{1240e3, 1250e3, 1190e3}, 1185e3},
		{[...]float64{1240e3, 1180e3, 1250e3}, 1185e3},
		{[...]float64{1130e3, 1180e3, 1250e3}, 1185e3},
		{[...]float64{1130e3, 1180e3, 1190e3}, 1500e3},
	} {
		e := newEstimator(1500e3, 0)
		for index, deliveredRate := range []float64{1125e3, 1175e3, 1185e3} {
			e.capacity, e.congestion = deliveredRate, &congestion{offeredRate: test.offeredRates[index]}
			e.countRepetition(deliveredRate, mono.Time(time.Second))
		}
		if e.ceiling != test.expectedCeiling {
			t.Errorf("after the offered rates %v, the ceiling is %v, expected %v", test.offeredRates, e.ceiling, test.expectedCeiling)
		}
	}
}

func TestHeadroomGrowsWithLiveTraffic(t *testing.T) {
	for liveRate, expectedShare := range map[float64]float64{100e3: maxSpareShare, 500e3: minSpareShare} {
		e := newEstimator(1e6, 0)
		e.ceilingTime, e.liveRate = 1, liveRate
		e.update(&Usage{LiveRate: float32(liveRate)}, mono.Time(time.Minute))
		if share := e.budget / (1e6 - liveRate); math.Abs(share-expectedShare) > 0.001 {
			t.Errorf("at a live rate of %v, the share is %v, expected %v", liveRate, share, expectedShare)
		}
	}
}

func TestBudgetIsDividedByUrgency(t *testing.T) {
	usages, total := []*Usage{{}, {}, {BulkRate: 30}, {}}, &Usage{}
	for index, urgency := range []Urgency{UrgencyDemand, UrgencyBackground, 0, 0} {
		usages[index].setUrgency(urgency)
		total.merge(usages[index])
	}
	var rates []float64
	for _, usage := range usages {
		rates = append(rates, buildShare(200, total, len(usages)).divide(usage, total.Weight).computeNodeRate(usage.GetSustainedDelayNs()))
	}
	if expected := []float64{160, 10, 50, 50}; !slices.EqualFunc(rates, expected, func(a, b float64) bool { return math.Abs(a-b) < 1e-6 }) {
		t.Errorf("rates are %v, expected %v", rates, expected)
	}
}

func TestOnlyANodeWithAboveAverageDelayBacksOff(t *testing.T) {
	share := &Share{Rate: 100, SustainedDelayNs: int64(50 * time.Millisecond)}
	for delay, expected := range map[time.Duration]float64{0: 100, 50 * time.Millisecond: 100, 150 * time.Millisecond: 50, time.Second: 10} {
		if rate := share.computeNodeRate(int64(delay)); math.Abs(rate-expected) > 1e-6 {
			t.Errorf("the rate is %v at a delay of %v, expected %v", rate, delay, expected)
		}
	}
}

// A queue that grows fast holds back the heartbeats that report it, and the budget then empties it within steadyDuration.
func TestLateHeartbeatConfirmsAnEarlierShortfall(t *testing.T) {
	e, now := newEstimator(1e6, 0), mono.Time(0)
	update := func(count int, deliveredRate float32, delay time.Duration) {
		for range count {
			now = now.Add(activeInterval)
			e.update(&Usage{
				BulkRate: deliveredRate, RequestedRate: 8e5, Urgency: uint32(UrgencyBackground),
				RoundTripNs: 70e6, QueueDelayNs: int64(delay), SustainedDelayNs: int64(delay),
			}, now)
		}
	}
	update(20, 8e5, 0)
	update(4, 5e5, 0)
	if e.capacity != 1e6 {
		t.Errorf("capacity is %.0f without a late heartbeat, expected 1000000", e.capacity)
	}
	update(1, 5e5, 200*time.Millisecond)
	if e.capacity != 5e5 || e.ceiling != 5e5 {
		t.Errorf("capacity is %.0f and ceiling %.0f after the first late heartbeat, expected 500000", e.capacity, e.ceiling)
	}
}

func TestNoisyRateOfASevereOverloadSetsTheCeiling(t *testing.T) {
	e, now := newEstimator(1e6, 0), mono.Time(0)
	for index, deliveredRate := range []float32{8e5, 8e5, 6.5e5, 4.6e5, 4.7e5, 4.6e5, 5.3e5, 5.2e5, 5.5e5, 4.8e5, 3.5e5} {
		now = now.Add(activeInterval)
		delay := int64(max(index-3, 0)) * 40e6
		e.update(&Usage{
			BulkRate: deliveredRate, RequestedRate: 8e5, Urgency: uint32(UrgencyBackground), RoundTripNs: 70e6, QueueDelayNs: delay, SustainedDelayNs: delay,
		}, now)
	}
	if e.ceiling < 4.9e5 || e.ceiling > 5.2e5 {
		t.Errorf("the ceiling is %.0f, expected about 500000", e.ceiling)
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

func TestBudgetYieldsToTheBacklogOfASaturatedLink(t *testing.T) {
	e, now := newEstimator(1e6, 0), mono.Time(0)
	update := func(count int, liveRate, bulkRate float32, delay time.Duration) {
		for range count {
			now = now.Add(activeInterval)
			e.update(&Usage{
				LiveRate: liveRate, BulkRate: bulkRate, RequestedRate: 7.5e5, Urgency: uint32(UrgencyBackground),
				RoundTripNs: 70e6, QueueDelayNs: int64(delay), SustainedDelayNs: int64(delay),
			}, now)
		}
	}
	update(40, 1e5, 7.5e5, 0)
	update(6, 1e5, 4e5, 100*time.Millisecond)
	if e.budget > 3e4 {
		t.Errorf("the budget is %.0f while a queue remains, expected the floor of 25000", e.budget)
	}
	update(3, 4.5e5, 2e4, 0)
	if e.budget > 5e4 {
		t.Errorf("the budget is %.0f beside a burst of live traffic, expected at most the spare 50000", e.budget)
	}
	update(30, 1e5, 3.4e5, 0)
	if e.budget < 3.3e5 {
		t.Errorf("the budget is %.0f after the backlog, expected at least 330000", e.budget)
	}
}
