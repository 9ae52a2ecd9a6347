package virtualtime

import (
	"time"

	"sunkv/internal/platform/boundedclock"
)

// TimeSource is a boundedclock.Source that measures a node's wall clock against true time. Like a time daemon, it notices a
// step of that clock only at its next measurement. Tests may change its exported fields at any time.
type TimeSource struct {
	Node *Node
	// MaxError and MaxDrift are reported. Error is what each measurement adds to true time.
	MaxError, Error time.Duration
	MaxDrift        float64
	// Interval is the time between two queries, and MeasurementInterval the least time between two measurements.
	Interval, MeasurementInterval time.Duration
	// Failure, if set, is the result of every query.
	Failure error

	measuredAt time.Time
	// measuredOffset is Node.wallOffset as of measuredAt.
	measuredOffset int64
}

// Query implements boundedclock.Source.
func (s *TimeSource) Query() (boundedclock.Report, error) {
	trueTime := WallOrigin.Add(s.Node.world.now)
	if trueTime.Sub(s.measuredAt) >= s.MeasurementInterval {
		s.measuredAt, s.measuredOffset = trueTime, s.Node.wallOffset
	}
	correction := trueTime.Add(s.Error).Sub(time.Unix(0, int64(s.Node.Now())+s.measuredOffset))
	return boundedclock.Report{Correction: correction, MaxError: s.MaxError, MaxDrift: s.MaxDrift, MeasuredAt: s.measuredAt}, s.Failure
}

// QueryInterval implements boundedclock.Source.
func (s *TimeSource) QueryInterval() time.Duration { return s.Interval }
