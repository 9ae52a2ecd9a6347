package staging

import (
	"cmp"
	"math"
	"slices"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/bandwidth"
)

const (
	// minThrottledRate, in bytes per second, is too low to disturb a node's requests.
	minThrottledRate = 8e6
	// A forecast copy should be complete after its notice over noticeDivisor. The rest is slack for failures and urgent copies.
	noticeDivisor = 3
	// On the scenario's clock, users can arrive deadlineUncertainty before a deadline. Beside that, a delay of
	// minThrottledDuration hardly matters, and their first request ends the throttling.
	deadlineUncertainty  = 15 * time.Minute
	minThrottledDuration = deadlineUncertainty / 10
	// throttleMargin covers the pauses between streams, and further passes.
	throttleMargin = 1.1
	// throttleInterval is the time between two grants.
	throttleInterval = 50 * time.Millisecond
)

// throttle limits a node's forecast copies to the rate that their deadlines need, because copying at the rate of a fast
// link delays the requests of both nodes. See journal/copy-deadlines.md.
type throttle struct {
	// rate is in bytes on the wire per second.
	rate float64
	tokenBucket
}

type tokenBucket struct {
	tokens     float64
	refillTime mono.Time
}

// pollBytes returns the credit that throttled transfers may get at now. If that is 0, retryAfter says when to ask again.
func (t *throttle) pollBytes(now mono.Time) (byteCount int, retryAfter time.Duration) {
	return t.pollAtRate(now, max(t.rate, minThrottledRate))
}

func (t *tokenBucket) pollAtRate(now mono.Time, rate float64) (byteCount int, retryAfter time.Duration) {
	grantBytes := rate * throttleInterval.Seconds()
	t.tokens, t.refillTime = min(t.tokens+rate*now.Sub(t.refillTime).Seconds(), 2*grantBytes), now
	if t.tokens < grantBytes {
		return 0, convertSeconds((grantBytes-t.tokens)/rate) + time.Millisecond
	}
	return int(t.tokens), 0
}

// isThrottled reports whether t is a forecast copy that is not overdue, and precedes none that is.
func (t *transfer) isThrottled() bool {
	return t.position.class == classForecast && !t.position.isOverdue
}

// raisesThrottledRate reports whether t would take tokens that first needs for a much earlier target time.
func (s *scheduler) raisesThrottledRate(t, first *transfer, now mono.Time) bool {
	return t.isThrottled() && s.throttle.rate > minThrottledRate &&
		t.position.targetTime.Sub(now).Seconds() > throttleMargin*first.position.targetTime.Sub(now).Seconds()
}

// limitCredit returns how much of neededBytes the throttle and the diskLimit allow t now.
func (s *scheduler) limitCredit(t *transfer, neededBytes int) int {
	if s.diskLimit.appliesTo(t) {
		byteCount, _ := s.diskLimit.pollBytes(s.service.config.Loop.Now())
		neededBytes = min(neededBytes, byteCount)
	}
	if !t.isThrottled() {
		return neededBytes
	}
	byteCount, _ := s.throttle.pollBytes(s.service.config.Loop.Now())
	return min(neededBytes, byteCount)
}

// computeTargetTime returns when a forecast copy that starts at now should be complete.
func (s *scheduler) computeTargetTime(t *transfer, now mono.Time) mono.Time {
	if t.request.Deadline == 0 || t.request.IsPinned || s.service.config.DisablePacing {
		return now
	}
	speed := s.service.config.Topology.Settings().ScenarioClock.Speed()
	noticeSeconds := t.request.Deadline.Sub(now).Seconds() - deadlineUncertainty.Seconds()/speed
	return now.Add(convertSeconds(max(noticeSeconds/noticeDivisor, minThrottledDuration.Seconds()/speed)))
}

// planThrottle sets the lowest rate at which each of the forecast transfers, which are in order, meets its target time.
// It returns the user data per second that the throttle allows, which is infinite while one is overdue.
func (s *scheduler) planThrottle(transfers []*transfer, now mono.Time) float64 {
	var remainingBytes, rate float64
	overdueCount := 0
	for index, t := range transfers {
		// A deadline recedes while users are late, and the target must not follow it.
		t.position.targetTime = min(t.position.targetTime, s.computeTargetTime(t, now))
		if remainingBytes += float64(t.estimateRemainingBytes()); t.position.targetTime <= s.planTime {
			overdueCount, rate = index+1, 0
		} else {
			rate = max(rate, throttleMargin*remainingBytes/t.position.targetTime.Sub(now).Seconds())
		}
	}
	for index, t := range transfers {
		t.position.isOverdue = index < overdueCount
	}
	compression := s.service.receiver.compression
	if s.throttle.rate = max(rate*compression, minThrottledRate); overdueCount > 0 {
		return math.Inf(1)
	}
	return s.throttle.rate / compression
}

// orderLinks sorts the links by the target time of their first forecast transfer, because they share the throttle's tokens.
func (s *scheduler) orderLinks() []*bandwidth.Link {
	links, queue := s.service.budget.ListLinks(), s.queues[classForecast]
	if queue.all.Len() == 0 {
		return links
	}
	findTargetTime := func(link *bandwidth.Link) mono.Time {
		if first, exists := queue.ensureRegion(link.Region()).Min(); exists && first.isThrottled() {
			return first.position.targetTime
		}
		return 0
	}
	return slices.SortedStableFunc(slices.Values(links), func(a, b *bandwidth.Link) int { return cmp.Compare(findTargetTime(a), findTargetTime(b)) })
}
