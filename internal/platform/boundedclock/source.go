package boundedclock

import (
	"fmt"
	"time"
)

// Source knows how far a wall clock can be from true time.
type Source interface {
	// Query returns an error if the source is unreachable, unsynchronized or stale. It can block for a bounded time.
	Query() (Report, error)
	// QueryInterval returns the time from one query to the next.
	QueryInterval() time.Duration
}

// Report describes a wall clock at some time during a query.
type Report struct {
	// True time is within MaxError of the wall clock plus Correction.
	Correction, MaxError time.Duration
	// MaxDrift bounds the error that the monotonic clock adds in one unit of its time.
	MaxDrift float64
	// MeasuredAt changes whenever the source has compared the wall clock with its reference.
	MeasuredAt time.Time
}

func (r Report) checkWidth() error {
	if r.MaxError > MaxError {
		return fmt.Errorf("the time source's error bound of %v exceeds %v", r.MaxError.Round(10*time.Microsecond), MaxError)
	}
	return nil
}

// buildAnchor takes the readings around the query. The interval also covers a step that is too small to be detected.
func (r Report) buildAnchor(before, after reading) anchor {
	center := int64(after.at) + after.wallOffset + int64(r.Correction)
	radius := int64(r.MaxError+after.duration+minStep) + int64(float64(after.at.Sub(before.at))*r.MaxDrift)
	return anchor{interval: Interval{Earliest: center - radius, Latest: center + radius}, at: after.at, maxDrift: r.MaxDrift}
}
