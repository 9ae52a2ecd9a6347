package boundedclock

import (
	"fmt"
	"time"

	"sunkv/internal/platform/mono"
)

const (
	// A change of the wall clock against the monotonic clock is a step from minStep on.
	minStep = 250 * time.Microsecond
	// maxReadingDuration keeps the uncertainty of two readings below minStep.
	maxReadingDuration = 50 * time.Microsecond
	// stepMeasurementCount is the number of measurements that a source needs to notice a step, since it filters outliers.
	stepMeasurementCount = 4
)

// reading is a simultaneous reading of both clocks, to within duration.
type reading struct {
	at mono.Time
	// wallOffset is the wall clock in Unix nanoseconds, less the monotonic clock.
	wallOffset int64
	duration   time.Duration
}

// readClocks repeats a reading that was preempted.
func readClocks(local mono.Clock) reading {
	for {
		start, wallTime, end := local.Now(), local.WallTime(), local.Now()
		if duration := end.Sub(start); duration <= maxReadingDuration {
			return reading{at: end, wallOffset: wallTime.UnixNano() - int64(end), duration: duration}
		}
	}
}

// stepDetector refuses the reports after a step of the wall clock. Until its next measurements, a source describes the
// wall clock as it was before.
type stepDetector struct {
	last reading
	step time.Duration
	// awaitedCount is the number of measurements that must still follow step, and measuredAt the last one that was seen.
	awaitedCount int
	measuredAt   time.Time
}

func (d *stepDetector) observeClocks(next reading) {
	if change := time.Duration(next.wallOffset - d.last.wallOffset); d.last.at != 0 && change.Abs() >= minStep {
		// The first new measurement can precede the step.
		d.step, d.awaitedCount = change, stepMeasurementCount+1
	}
	d.last = next
}

func (d *stepDetector) checkReport(report Report) error {
	if !report.MeasuredAt.Equal(d.measuredAt) {
		d.measuredAt, d.awaitedCount = report.MeasuredAt, max(d.awaitedCount-1, 0)
	}
	if d.awaitedCount > 0 {
		return fmt.Errorf("the wall clock has stepped by %v, and the time source needs %d more measurements", d.step.Round(10*time.Microsecond), d.awaitedCount)
	}
	return nil
}
