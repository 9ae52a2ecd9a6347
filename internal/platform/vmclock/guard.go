package vmclock

import (
	"sync"

	"sunkv/internal/platform/mono"
)

// Guard ends a process whose memory and monotonic clock may be outdated, before it acts on them. It is safe for concurrent use.
type Guard struct {
	*Device
	mono.Clock
	exitsOnMigration bool
	exit             func(cause error)
	exitOnce         sync.Once
}

// NewGuard returns a Guard that is also a mono.Clock with the readings of clock. exit must not return, and is called at most once.
func NewGuard(device *Device, clock mono.Clock, exitsOnMigration bool, exit func(cause error)) *Guard {
	return &Guard{Device: device, Clock: clock, exitsOnMigration: exitsOnMigration, exit: exit}
}

// ExitIfDisrupted returns only if the machine was not restored since Open, and with exitsOnMigration not migrated either.
func (g *Guard) ExitIfDisrupted() {
	cause := g.findRestore()
	if cause == nil && g.exitsOnMigration {
		cause = g.findMigration()
	}
	if cause != nil {
		g.exitOnce.Do(func() { g.exit(cause) }) // Other callers block here.
	}
}

// Now implements mono.Clock. A lease is valid only by a reading of it, so none is used after a disruption.
func (g *Guard) Now() mono.Time {
	now := g.Clock.Now()
	g.ExitIfDisrupted()
	return now
}
