package liveness

import (
	"time"

	"sunkv/internal/platform/mono"
)

// maxStoredTimeAge bounds the error of a stored time: two clocks that are both 5% off gain 3 s in it.
const maxStoredTimeAge = time.Minute

// TimeStore keeps a reading of the monotonic clock and the cluster time at that reading. It survives the process, but
// not the machine's monotonic clock.
type TimeStore interface {
	// LoadTime returns the arguments of the last StoreTime, or zeros.
	LoadTime() (monotonicNs, unixNs int64)
	StoreTime(monotonicNs, unixNs int64)
}

// storedTime is the cluster time of the previous process on this machine.
type storedTime struct {
	store TimeStore
	// offset is that of clusterClock, and counts until expiresAt.
	offset    int64
	expiresAt mono.Time
}

// UseTimeStore makes the Monitor keep cluster time in store. Call it before the loop runs.
func (m *Monitor) UseTimeStore(store TimeStore) {
	m.clock.stored.store = store
	if monotonicNs, unixNs := store.LoadTime(); monotonicNs != 0 && mono.Time(monotonicNs) <= m.config.Loop.Now() {
		m.clock.stored.offset, m.clock.stored.expiresAt = unixNs-monotonicNs, mono.Time(monotonicNs).Add(maxStoredTimeAge)
	}
}

func (c *clusterClock) storeTime(now mono.Time) {
	if c.stored.store != nil && c.isPrecise {
		c.stored.store.StoreTime(int64(now), int64(now)+c.offset.Load())
	}
}

// isWallClockConfirmed reports whether this node lacks cluster time, and its wall clock continues that of the previous
// process. That clock then stands for its region's silent nodes. A majority of regions must still agree.
func (c *clusterClock) isWallClockConfirmed(wallOffset int64, now mono.Time) bool {
	return !c.isAgreed.Load() && now < c.stored.expiresAt && time.Duration(wallOffset-c.stored.offset).Abs() <= maxDrift
}
