// Package boundedclock yields intervals that contain true time. It anchors the reports of a time source to the monotonic
// clock, and has no bound whenever it has a reason to doubt them. docs/internals/hot-keys.md explains its use.
package boundedclock

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"sunkv/internal/platform/mono"
)

const (
	// MaxError is the widest Report.MaxError that is used. A read can wait for twice the error.
	MaxError = 5 * time.Millisecond
	// reportLifetime is how long a report is extrapolated.
	reportLifetime = 2 * time.Second
	// probationDuration lets heartbeats check a new bound before it is used.
	probationDuration = time.Second
	// ContradictionPenalty is how long a bound is unused after a contradiction.
	ContradictionPenalty = 10 * time.Second
)

// ErrDisabled is the cause for which a Clock has no bound before its first report, and after Disable.
var ErrDisabled = errors.New("bounded clocks are off")

var (
	errStale     = fmt.Errorf("the time source has not reported for %v", reportLifetime)
	errProbation = errors.New("the time source has just begun to report")
)

// Interval is a range of Unix times in nanoseconds.
type Interval struct{ Earliest, Latest int64 }

// anchor relates true time to the monotonic clock.
type anchor struct {
	// interval contained true time at the monotonic time at.
	interval Interval
	at       mono.Time
	maxDrift float64
}

func (a *anchor) extrapolate(now mono.Time) Interval {
	elapsed := now.Sub(a.at)
	drift := time.Duration(float64(elapsed.Abs()) * a.maxDrift)
	return Interval{Earliest: a.interval.Earliest + int64(elapsed-drift), Latest: a.interval.Latest + int64(elapsed+drift)}
}

// bound is the published state of a Clock. It is never modified.
type bound struct {
	// anchor is valid unless sourceError is set.
	anchor
	sourceError error
	// The anchor is unused before suspendedUntil, because of suspensionCause.
	suspendedUntil  mono.Time
	suspensionCause error
}

func (b *bound) checkSource(now mono.Time) error {
	switch {
	case b == nil:
		return ErrDisabled
	case b.sourceError == nil && now.Sub(b.at) > reportLifetime:
		return errStale
	}
	return b.sourceError
}

func (b *bound) check(now mono.Time) error {
	err := b.checkSource(now)
	if err == nil && now < b.suspendedUntil {
		return b.suspensionCause
	}
	return err
}

// Clock is safe for concurrent use. Its zero value has no bound.
type Clock struct {
	bound atomic.Pointer[bound]
	// mutex orders the changes of bound, and guards steps.
	mutex sync.Mutex
	steps stepDetector
}

// Read returns an interval that contains true time at the monotonic time now, or the cause for which there is none.
func (c *Clock) Read(now mono.Time) (Interval, error) {
	current := c.bound.Load()
	if err := current.check(now); err != nil {
		return Interval{}, err
	}
	return current.extrapolate(now), nil
}

// ReadClaim is Read without suspensions. Peers compare their claims, so a suspension lasts as long as its contradiction.
func (c *Clock) ReadClaim(now mono.Time) (claim Interval, hasClaim bool) {
	current := c.bound.Load()
	if current.checkSource(now) != nil {
		return Interval{}, false
	}
	return current.extrapolate(now), true
}

// Contradict suspends the bound for ContradictionPenalty.
func (c *Clock) Contradict(now mono.Time, cause error) {
	c.change(func(next *bound) { next.suspend(now.Add(ContradictionPenalty), cause) })
}

// Disable removes the bound until the next Update.
func (c *Clock) Disable() {
	c.change(func(next *bound) { next.sourceError = ErrDisabled })
}

func (b *bound) suspend(until mono.Time, cause error) {
	if until > b.suspendedUntil {
		b.suspendedUntil, b.suspensionCause = until, cause
	}
}

func (c *Clock) change(modify func(next *bound)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	next := bound{sourceError: ErrDisabled}
	if current := c.bound.Load(); current != nil {
		next = *current
	}
	modify(&next)
	c.bound.Store(&next)
}

// Update queries source, which describes the wall clock of local. It can block, and calls must not overlap.
func (c *Clock) Update(local mono.Clock, source Source) {
	before := readClocks(local)
	report, err := source.Query()
	after := readClocks(local)
	c.change(func(next *bound) {
		c.steps.observeClocks(before)
		c.steps.observeClocks(after)
		if err == nil {
			err = cmp.Or(c.steps.checkReport(report), report.checkWidth())
		}
		if err == nil {
			next.adopt(report.buildAnchor(before, after))
		}
		next.sourceError = err
	})
}

func (b *bound) adopt(next anchor) {
	if b.checkSource(next.at) != nil {
		b.suspend(next.at.Add(probationDuration), errProbation)
	} else if expected := b.extrapolate(next.at); expected.Earliest > next.interval.Latest || next.interval.Earliest > expected.Latest {
		b.suspend(next.at.Add(ContradictionPenalty), errors.New("the time source has contradicted its previous report"))
	}
	b.anchor = next
}
