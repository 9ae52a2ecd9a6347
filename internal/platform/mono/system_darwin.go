package mono

import (
	"time"

	"golang.org/x/sys/unix"
)

// systemClock reads CLOCK_MONOTONIC_RAW, which on macOS is continuous time and needs no system call.
type systemClock struct{}

// NewSystemClock returns the machine's clock.
func NewSystemClock() Clock { return systemClock{} }

func (systemClock) Now() Time { return readSystemClock(unix.CLOCK_MONOTONIC_RAW) }

func (systemClock) WallTime() time.Time { return readWallTime() }
