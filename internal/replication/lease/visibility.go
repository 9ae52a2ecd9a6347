package lease

import (
	"time"

	"sunkv/internal/platform/boundedclock"
	"sunkv/internal/platform/mono"
)

// This file holds the safety rules of visibility times, which docs/internals/hot-keys.md numbers.

// MaxVisibilityDelay bounds the time from a proposal to its visibility time.
const MaxVisibilityDelay = 500 * time.Millisecond

// Visibility is when an entry takes effect. The zero value stands for an entry that takes effect when it commits.
type Visibility struct {
	// visibleAt is rule V1: a Unix time in nanoseconds that is part of the entry, and so binds every replica in every term.
	visibleAt int64
	// deadline is a local time by which visibleAt has passed.
	deadline mono.Time
}

// NewVisibility is rule V4. visibleAt was at most delay ahead when the leader proposed the entry, which this node has had
// since receivedAt. The margin covers a monotonic clock that is 5% fast.
func NewVisibility(visibleAt int64, delay time.Duration, receivedAt mono.Time) Visibility {
	delay = min(delay, MaxVisibilityDelay)
	return Visibility{visibleAt: visibleAt, deadline: receivedAt.Add(delay + delay/20)}
}

// ComputeWait is rule V2. It returns how long after now a replica should next try to apply the entry, or 0 if it may.
func (v Visibility) ComputeWait(clock *boundedclock.Clock, now mono.Time) time.Duration {
	if now >= v.deadline {
		return 0
	}
	wait := v.deadline.Sub(now)
	if interval, err := clock.Read(now); err == nil {
		wait = min(wait, time.Duration(max(v.visibleAt-interval.Earliest, 0)))
	}
	return wait
}

// IsPending is rule V3. It reports that no replica can have applied the entry, or a later one, at now.
func (v Visibility) IsPending(clock *boundedclock.Clock, now mono.Time) bool {
	if now >= v.deadline {
		return false // This also bounds the harm of a wrong clock.
	}
	interval, err := clock.Read(now)
	return err == nil && interval.Latest < v.visibleAt
}
