package warmup

import (
	"math"
	"sync/atomic"
	"time"

	"sunkv/internal/platform/mono"
)

const (
	// The warm-up is complete once the replicas without their lease have at most maxUnleasedShare of the forecast reads.
	maxUnleasedShare = 0.01
	// StallTimeout is the time without a new lease after which other work no longer waits for the remaining ones.
	StallTimeout = 3 * time.Second
)

// meter sums the demand of the replicas that get a lease. Each counts one read per hour beyond its forecast, so without any
// forecast the warm-up needs all leases.
type meter struct {
	// dueReads and dueCount include the replicas that have their lease, and unleasedReads and unleasedCount do not.
	dueReads, unleasedReads float64
	dueCount, unleasedCount int
	lastLeaseAt             mono.Time
	isSettled               bool
	// shareBits holds the float64 of UnleasedShare.
	shareBits  atomic.Uint64
	isComplete atomic.Bool
}

func (m *meter) start(now mono.Time) {
	m.lastLeaseAt = now
	m.shareBits.Store(math.Float64bits(1))
}

func (m *meter) addDemand(readsPerHour float64) {
	m.dueReads, m.dueCount = m.dueReads+readsPerHour, m.dueCount+1
	m.unleasedReads, m.unleasedCount = m.unleasedReads+readsPerHour, m.unleasedCount+1
}

// removeDemand ends the wait of a replica that has its lease, or gets none.
func (m *meter) removeDemand(readsPerHour float64, hasLease bool, now mono.Time) {
	m.unleasedReads, m.unleasedCount = max(m.unleasedReads-readsPerHour, 0), m.unleasedCount-1
	if hasLease {
		m.lastLeaseAt = now
	} else {
		m.dueReads, m.dueCount = max(m.dueReads-readsPerHour, 0), m.dueCount-1
	}
}

// publish updates the results of the exported methods, and reports whether the warm-up has first become complete or stalled.
func (m *meter) publish(now mono.Time) (hasSettled bool) {
	var unleased float64
	if m.unleasedCount > 0 {
		unleased = m.unleasedReads + float64(m.unleasedCount)
	}
	if !m.IsComplete() {
		m.shareBits.Store(math.Float64bits(unleased / max(m.dueReads+float64(m.dueCount), 1)))
		m.isComplete.Store(unleased <= maxUnleasedShare*m.dueReads)
	}
	hasSettled = !m.isSettled && (m.IsComplete() || now.Sub(m.lastLeaseAt) >= StallTimeout)
	m.isSettled = m.isSettled || hasSettled
	return hasSettled
}

// UnleasedShare returns the share of the expected reads whose replica still waits for its lease. It is 1 at the start, leaves
// out the replicas that get no lease, and no longer changes after IsComplete. It is safe for concurrent use.
func (m *meter) UnleasedShare() float64 { return math.Float64frombits(m.shareBits.Load()) }

// IsComplete reports whether the node has been able to serve its expected reads locally. It never becomes false again, and
// is safe for concurrent use.
func (m *meter) IsComplete() bool { return m.isComplete.Load() }
