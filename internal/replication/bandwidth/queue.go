package bandwidth

import (
	"time"

	"sunkv/internal/platform/eventloop"
)

const (
	// A grant holds about grantDuration of its link's budget, which is how long one message of that size delays other traffic.
	grantDuration = 10 * time.Millisecond
	// MinGrantBytes and MaxGrantBytes bound Queue.GrantBytes.
	MinGrantBytes, MaxGrantBytes = 4 << 10, 256 << 10
)

type waiter struct {
	missingBytes int
	done         func()
}

// Queue grants the background budget of one Link in order of arrival, to transfers that have no priority and bound their own bytes in flight.
type Queue struct {
	link    *Link
	waiters []waiter
	timer   eventloop.Timer
}

// NewQueue returns a Queue of link. If that is nil, its budget is unlimited.
func NewQueue(loop eventloop.Loop, link *Link) *Queue {
	q := &Queue{link: link}
	q.timer = loop.NewTimer(q.grantBudget)
	return q
}

// Rate returns the budget in bytes per second.
func (q *Queue) Rate() float64 {
	if q.link == nil {
		return unlimitedRate
	}
	return q.link.Rate()
}

// GrantBytes returns the argument of Acquire that suits the link.
func (q *Queue) GrantBytes() int {
	return int(min(max(q.Rate()*grantDuration.Seconds(), MinGrantBytes), MaxGrantBytes))
}

// WaiterCount returns the number of calls of Acquire that wait.
func (q *Queue) WaiterCount() int { return len(q.waiters) }

// Acquire calls done once byteCount bytes may be sent to this node, and never within the call.
func (q *Queue) Acquire(byteCount int, done func()) {
	q.waiters = append(q.waiters, waiter{missingBytes: byteCount, done: done})
	if len(q.waiters) == 1 {
		q.timer.Reset(0)
	}
}

// Charge accounts for excessBytes beyond what was acquired, or returns unused budget if that is negative.
func (q *Queue) Charge(excessBytes int) {
	if q.link != nil {
		q.link.Charge(excessBytes)
	}
}

func (q *Queue) grantBudget() {
	for len(q.waiters) > 0 {
		first := &q.waiters[0]
		for q.link != nil && first.missingBytes > 0 {
			grantedBytes, retryAfter := q.link.Reserve(first.missingBytes, UrgencyBackground)
			if grantedBytes == 0 {
				q.timer.Reset(retryAfter)
				return
			}
			q.link.Complete(grantedBytes)
			first.missingBytes -= grantedBytes
		}
		done := first.done
		q.waiters = q.waiters[1:]
		done()
	}
}
