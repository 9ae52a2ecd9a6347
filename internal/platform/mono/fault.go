package mono

import (
	"sync"
	"sync/atomic"
	"time"
)

// ClockFault describes how a FaultyClock deviates. Its zero value is a correct clock.
type ClockFault struct {
	// WallOffset is added to the wall clock.
	WallOffset time.Duration `json:"wall_offset_ns"`
	// Rate is the speed of both clocks as a factor of real speed. 0 means 1.
	Rate float64 `json:"rate"`
}

// FaultyClock is a Clock that can be stepped and run at another rate, for fault injection.
type FaultyClock struct {
	base Clock
	// hasHadFault is set before the first SetFault reads base. Until then Now takes no lock, whose cache line all processors would write.
	hasHadFault atomic.Bool

	mutex sync.RWMutex
	fault ClockFault
	// changedAt is the reading of base when the fault last changed, and drift what earlier rates had added by then.
	changedAt Time
	drift     time.Duration
}

// NewFaultyClock returns a clock that equals base until SetFault is called.
func NewFaultyClock(base Clock) *FaultyClock { return &FaultyClock{base: base} }

// SetFault replaces the fault. Monotonic time stays continuous, and drift from an earlier rate remains.
func (c *FaultyClock) SetFault(fault ClockFault) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if fault != (ClockFault{}) {
		c.hasHadFault.Store(true)
	}
	now := c.base.Now()
	c.drift, c.changedAt, c.fault = c.computeDrift(now), now, fault
}

func (c *FaultyClock) computeDrift(now Time) time.Duration {
	if c.fault.Rate == 0 {
		return c.drift
	}
	return c.drift + time.Duration(float64(now.Sub(c.changedAt))*(c.fault.Rate-1))
}

// Now implements Clock.
func (c *FaultyClock) Now() Time {
	if now := c.base.Now(); !c.hasHadFault.Load() {
		return now
	}
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	now := c.base.Now()
	return now.Add(c.computeDrift(now))
}

// WallTime implements Clock.
func (c *FaultyClock) WallTime() time.Time {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.base.WallTime().Add(c.fault.WallOffset + c.computeDrift(c.base.Now()))
}
