package flow

import (
	"time"

	"sunkv/internal/platform/mono"
)

// Law holds the parameters with which a Window adapts.
type Law struct {
	MinLimit, MaxLimit int
	// A limit that is in use changes by a factor between Decrease and Increase per round trip.
	Decrease, Increase float64
}

// Window bounds an amount in flight, in bytes or in messages. It is not safe for concurrent use.
type Window struct {
	Law
	// Used is the amount in flight, which the owner maintains.
	Used        int
	limit       int
	decreasedAt mono.Time
}

// NewWindow returns an unused Window with initialLimit.
func NewWindow(law Law, initialLimit int) Window { return Window{Law: law, limit: initialLimit} }

// Limit returns the current limit.
func (w *Window) Limit() int { return w.limit }

// SetLimit sets the limit to the value within the Law that is nearest to limit.
func (w *Window) SetLimit(limit int) { w.limit = min(max(limit, w.MinLimit), w.MaxLimit) }

// CountFree returns the part of the limit that is not used. It is negative if Used exceeds the limit.
func (w *Window) CountFree() int { return w.limit - w.Used }

// IsFull reports whether Used has reached the limit.
func (w *Window) IsFull() bool { return w.CountFree() <= 0 }

// Grow records that amount was delivered without congestion. A whole limit raises the limit by the factor Increase.
func (w *Window) Grow(amount int) { w.SetLimit(w.limit + int((w.Increase-1)*float64(amount))) }

// Shrink records that amount in flight caused congestion, and sets the limit to Decrease times that or the old limit.
func (w *Window) Shrink(amount int) { w.SetLimit(int(w.Decrease * float64(min(amount, w.limit)))) }

// ShrinkOnce is Shrink for an operation that began at startedAt. It returns false, and does nothing, if that precedes the last decrease.
func (w *Window) ShrinkOnce(amount int, startedAt, now mono.Time) (hasShrunk bool) {
	if startedAt < w.decreasedAt {
		return false
	}
	w.decreasedAt = now
	w.Shrink(amount)
	return true
}

// FinishRound empties the window after a burst of amount has caused a queueing delay. The new limit would have caused targetDelay.
func (w *Window) FinishRound(amount float64, delay, targetDelay time.Duration) {
	factor := min(max(float64(targetDelay)/float64(max(delay, 1)), w.Decrease), w.Increase)
	w.Used = 0
	w.SetLimit(int(factor * amount))
}
