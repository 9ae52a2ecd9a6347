package flow

import (
	"testing"
	"time"

	"sunkv/internal/platform/mono"
)

// runBudget sends all that a Budget allows for 30 s, over a link of capacity whose queue shows after feedbackDelay.
// It returns the rate and the longest queue of the last 15 s.
func runBudget(linkShare, capacity Rate, urgency Urgency, otherDelay time.Duration, otherRate Rate) (sentRate Rate, maxDelay time.Duration) {
	const step, stepCount, workBytes = 10 * time.Millisecond, 3000, 1024
	// The limit on concurrent steps bounds the queue.
	const maxWorkDelay = 4 * time.Second
	now := mono.Time(time.Second)
	budget, delays := &Budget{}, make([]time.Duration, feedbackDelay/step)
	var trafficBytes uint64
	for index := range stepCount {
		now = now.Add(step)
		budget.RecordTraffic(trafficBytes)
		budget.Update(linkShare, urgency, delays[index]+otherDelay, now)
		sentBytes := 0
		for ; budget.CountFreeBytes(urgency) > 0 && delays[len(delays)-1]+capacity.ComputeTransferTime(sentBytes) < maxWorkDelay; sentBytes += workBytes {
			budget.Charge(urgency, workBytes)
		}
		trafficBytes += uint64(float64(sentBytes) + otherRate.ComputeBytes(step))
		delay := max(delays[len(delays)-1]+capacity.ComputeTransferTime(sentBytes)-step, 0)
		if delays = append(delays, delay); index >= stepCount/2 {
			sentRate, maxDelay = sentRate+Rate(sentBytes)/15, max(maxDelay, delay)
		}
	}
	return sentRate, maxDelay
}

func TestBudgetFindsTheCapacity(t *testing.T) {
	for _, capacity := range []Rate{100e3, 1e6, 100e6} {
		for _, linkShare := range []Rate{0, capacity, 4 * capacity, 1000 * capacity} {
			if sentRate, maxDelay := runBudget(linkShare, capacity, Awaited, 0, 0); sentRate < capacity/2 || maxDelay > 600*time.Millisecond {
				t.Errorf("capacity %.0f, configured as %.0f: sent %.0f with a queue of %v, expected half of the capacity and at most 600ms", capacity, linkShare, sentRate, maxDelay)
			}
		}
	}
}

func TestBudgetYieldsToAQueueByUrgency(t *testing.T) {
	const capacity = 1e6
	for _, test := range []struct {
		urgency          Urgency
		otherDelay       time.Duration
		minRate, maxRate Rate
	}{
		{Deferrable, 150 * time.Millisecond, minBudgetRate * 0.9, minBudgetRate * 1.1},
		{Awaited, 150 * time.Millisecond, capacity / 2, capacity * 1.1},
		{Awaited, time.Second, minBudgetRate * 0.9, minBudgetRate * 1.1},
		{Repair, time.Second, minRepairRate, (minRepairRate + minBudgetRate) * 1.1},
	} {
		if sentRate, _ := runBudget(capacity, capacity, test.urgency, test.otherDelay, 0); sentRate < test.minRate || sentRate > test.maxRate {
			t.Errorf("urgency %d beside a queue of %v: sent %.0f, expected %.0f to %.0f", test.urgency, test.otherDelay, sentRate, test.minRate, test.maxRate)
		}
	}
}

func TestBudgetKeepsAShareOfAFloodedLink(t *testing.T) {
	for _, capacity := range []Rate{250e3, 2.5e6, 100e6} {
		if sentRate, _ := runBudget(0, capacity, Deferrable, time.Second, capacity); sentRate < capacity/25 || sentRate > capacity/15 {
			t.Errorf("beside a flood of %.0f, the budget sent %.0f, expected about a twentieth of that", capacity, sentRate)
		}
	}
}

func TestShortQueuesOfOthersLeaveABudgetItsLowestRate(t *testing.T) {
	const linkShare, step = 16e6, 20 * time.Millisecond
	now, sentBytes := mono.Time(time.Second), 0
	budget := &Budget{}
	for index := range int(time.Minute / step) {
		var delay time.Duration
		if now = now.Add(step); index%40 == 0 {
			delay = 3 * MaxQueueDelay
		}
		budget.Update(linkShare, Deferrable, delay, now)
		if freeBytes := budget.CountFreeBytes(Deferrable); freeBytes > 0 {
			budget.Charge(Deferrable, freeBytes)
			if index >= int(50*time.Second/step) {
				sentBytes += freeBytes
			}
		}
	}
	if sentRate := sentBytes / 10; sentRate < linkShare/20 {
		t.Errorf("the budget allows %d bytes per second, expected at least a twentieth of %v", sentRate, linkShare)
	}
}
