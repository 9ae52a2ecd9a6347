package bench

import (
	"context"
	"fmt"
	"sort"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/tools/history"
	"sunkv/internal/tools/loadgen"
)

const (
	clockProbeCount = 4
	// clockDriftRate bounds the drift of a load machine's monotonic clock between two measurements.
	clockDriftRate = 100e-6
)

// clockReading is all that the coordinator tells a load process.
type clockReading struct {
	RunID int64 `json:"run_id,string"`
	// Offset is the time since replay_start on the coordinator's monotonic clock. It is negative before.
	Offset            time.Duration `json:"offset_ns"`
	CheckedShardCount int           `json:"checked_shard_count"`
}

// clockEstimate locates replay_start on the local clock.
type clockEstimate struct {
	clockReading
	origin, measuredAt time.Time
	// uncertainty is half the round trip of the reading: the coordinator read its clock at some time within it.
	uncertainty time.Duration
}

func computeMaxDrift(elapsed time.Duration) time.Duration {
	return time.Duration(clockDriftRate * float64(elapsed))
}

// measureClock returns the estimate from the fastest of several readings.
func measureClock(ctx context.Context, coordinator *adminapi.Client) (clockEstimate, error) {
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	best := clockEstimate{uncertainty: endOfTime}
	for range clockProbeCount {
		var reading clockReading
		sent := time.Now()
		if err := coordinator.Get(ctx, clockPath, &reading); err != nil {
			return best, fmt.Errorf("read the coordinator's clock: %w", err)
		}
		if halfTrip := time.Since(sent)/2 + 1; halfTrip < best.uncertainty {
			best = clockEstimate{reading, sent.Add(halfTrip - reading.Offset), sent, halfTrip}
		}
	}
	return best, nil
}

// awaitClock waits for the coordinator without a timeout, and returns the best of the estimates until shortly before
// the replay. The first ones are poor, because all load processes ask at once.
func awaitClock(ctx context.Context, coordinator *adminapi.Client) (clockEstimate, error) {
	best, err := measureClock(ctx, coordinator)
	for ; err != nil; best, err = measureClock(ctx, coordinator) {
		if err := loadgen.SleepUntil(ctx, time.Now().Add(time.Second)); err != nil {
			return best, err
		}
	}
	refinementCtx, cancel := context.WithDeadline(ctx, best.origin.Add(-best.uncertainty-time.Second))
	defer cancel()
	for loadgen.SleepUntil(refinementCtx, time.Now().Add(2*time.Second)) == nil {
		current, err := measureClock(refinementCtx, coordinator)
		if err == nil && current.uncertainty < best.uncertainty+computeMaxDrift(current.measuredAt.Sub(best.measuredAt)) {
			best = current
		}
	}
	return best, context.Cause(ctx)
}

// clockTracker follows the drift of the local clock against the coordinator's.
type clockTracker struct {
	// estimates is sorted by time. The times of a log count from the origin of the first.
	estimates []clockEstimate
	// uncertainty bounds the error of interpolating between any two consecutive estimates.
	uncertainty time.Duration
}

func newClockTracker(initial clockEstimate) *clockTracker {
	return &clockTracker{estimates: []clockEstimate{initial}}
}

// addMeasurement ignores a slow measurement that neither improves nor contradicts the previous one. One stall of the
// machine would otherwise widen every operation of the run, and hide violations.
func (t *clockTracker) addMeasurement(current clockEstimate) {
	previous := t.estimates[len(t.estimates)-1]
	if current.RunID != previous.RunID {
		return
	}
	maxDrift, change := computeMaxDrift(current.measuredAt.Sub(previous.measuredAt)), current.origin.Sub(previous.origin).Abs()
	uncertainty := max(previous.uncertainty, current.uncertainty) + maxDrift/2
	if change > previous.uncertainty+current.uncertainty+maxDrift {
		uncertainty += change // A clock stepped at an unknown time in between.
	} else if current.uncertainty >= previous.uncertainty+maxDrift {
		return
	}
	t.estimates, t.uncertainty = append(t.estimates, current), max(t.uncertainty, uncertainty)
}

// toCoordinatorOffset interpolates linearly, which keeps the order of a session's operations.
func (t *clockTracker) toCoordinatorOffset(offset time.Duration) time.Duration {
	instant := t.estimates[0].origin.Add(offset)
	index := sort.Search(len(t.estimates), func(index int) bool { return t.estimates[index].measuredAt.After(instant) })
	previous := &t.estimates[max(index-1, 0)]
	if index == 0 || index == len(t.estimates) {
		return instant.Sub(previous.origin)
	}
	next := &t.estimates[index]
	fraction := float64(instant.Sub(previous.measuredAt)) / float64(next.measuredAt.Sub(previous.measuredAt))
	return instant.Sub(previous.origin) - time.Duration(fraction*float64(next.origin.Sub(previous.origin)))
}

// correctLog returns a copy of log, which ended before end, with its times on the coordinator's clock.
func (t *clockTracker) correctLog(log *history.Log, end time.Time) *history.Log {
	last := t.estimates[len(t.estimates)-1]
	corrected := &history.Log{Uncertainty: max(t.uncertainty, last.uncertainty+computeMaxDrift(end.Sub(last.measuredAt)))}
	for operation := range log.All() {
		operation.Call, operation.Return = t.toCoordinatorOffset(operation.Call), t.toCoordinatorOffset(operation.Return)
		corrected.Add(operation)
	}
	return corrected
}
