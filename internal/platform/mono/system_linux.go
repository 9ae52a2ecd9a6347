package mono

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// skewTolerance is the change of (wall clock - CLOCK_MONOTONIC) above which the offset is measured again. It bounds
// the suspension that can go unnoticed.
const skewTolerance = 200 * time.Microsecond

// systemClock follows CLOCK_BOOTTIME, which Go can read only through a system call. That clock is CLOCK_MONOTONIC
// plus an offset that changes only when the machine resumes, and the kernel then advances the wall clock by the same
// amount. So Now reads both of those clocks in user space, and makes the system call only when they have diverged.
type systemClock struct {
	readBootTime func() Time
	// readClocks returns CLOCK_MONOTONIC, and the wall clock minus it, each from a fixed origin.
	readClocks func() (elapsed, skew time.Duration)

	calibrationMutex sync.Mutex
	calibration      atomic.Pointer[calibration]
}

type calibration struct {
	// offset is CLOCK_BOOTTIME at the origin of elapsed, plus later suspensions. It never decreases.
	offset Time
	skew   time.Duration
}

// NewSystemClock returns the machine's clock.
func NewSystemClock() Clock {
	origin := time.Now()
	originUnixNano := origin.UnixNano()
	return newSystemClock(readBootTime, func() (elapsed, skew time.Duration) {
		now := time.Now()
		elapsed = now.Sub(origin)
		return elapsed, time.Duration(now.UnixNano()-originUnixNano) - elapsed
	})
}

func newSystemClock(readBootTime func() Time, readClocks func() (elapsed, skew time.Duration)) *systemClock {
	clock := &systemClock{readBootTime: readBootTime, readClocks: readClocks}
	clock.calibration.Store(&calibration{})
	clock.calibrate()
	return clock
}

func readBootTime() Time { return readSystemClock(unix.CLOCK_BOOTTIME) }

func (c *systemClock) Now() Time {
	for {
		current := c.calibration.Load()
		if elapsed, skew := c.readClocks(); (skew - current.skew).Abs() <= skewTolerance {
			return current.offset.Add(elapsed)
		}
		c.calibrate()
	}
}

// calibrate measures the offset, until neither preemption nor a clock step disturbed the measurement.
func (c *systemClock) calibrate() {
	c.calibrationMutex.Lock()
	defer c.calibrationMutex.Unlock()
	for {
		elapsedBefore, skewBefore := c.readClocks()
		bootTime := c.readBootTime()
		elapsed, skew := c.readClocks()
		if elapsed-elapsedBefore <= skewTolerance && (skew-skewBefore).Abs() <= skewTolerance {
			c.calibration.Store(&calibration{offset: max(c.calibration.Load().offset, bootTime.Add(-elapsed)), skew: skew})
			return
		}
	}
}

func (*systemClock) WallTime() time.Time { return readWallTime() }
