package bench

import (
	"context"
	"fmt"
	"time"

	"sunkv/internal/admin/api"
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
func measureClock(ctx context.Context, coordinator *api.Client) (clockEstimate, error) {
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
func awaitClock(ctx context.Context, coordinator *api.Client) (clockEstimate, error) {
	best, err := measureClock(ctx, coordinator)
	for ; err != nil; best, err = measureClock(ctx, coordinator) {
		if err := sleepUntil(ctx, time.Now().Add(time.Second)); err != nil {
			return best, err
		}
	}
	refinementCtx, cancel := context.WithDeadline(ctx, best.origin.Add(-best.uncertainty-time.Second))
	defer cancel()
	for sleepUntil(refinementCtx, time.Now().Add(2*time.Second)) == nil {
		current, err := measureClock(refinementCtx, coordinator)
		if err == nil && current.uncertainty < best.uncertainty+computeMaxDrift(current.measuredAt.Sub(best.measuredAt)) {
			best = current
		}
	}
	return best, context.Cause(ctx)
}

// clockTracker bounds the error of an estimate at any time since it was made.
type clockTracker struct {
	initial clockEstimate
	// bound holds at boundAt, and maxBound at all times until then.
	bound, maxBound time.Duration
	boundAt         time.Time
}

func newClockTracker(initial clockEstimate) *clockTracker {
	return &clockTracker{initial, initial.uncertainty, initial.uncertainty, initial.measuredAt}
}

// addMeasurement keeps the previous bound, plus the drift since, if a slow measurement neither improves nor
// contradicts it. One stall of the machine would otherwise widen every operation of the run, and hide violations.
func (t *clockTracker) addMeasurement(current clockEstimate) {
	if current.RunID != t.initial.RunID {
		return
	}
	difference := current.origin.Sub(t.initial.origin).Abs()
	t.advance(current.measuredAt)
	if measured := difference + current.uncertainty; measured < t.bound || difference-current.uncertainty > t.bound {
		t.bound, t.maxBound = measured, max(t.maxBound, measured)
	}
}

// advance returns the bound for all times until now.
func (t *clockTracker) advance(now time.Time) time.Duration {
	t.bound, t.boundAt = t.bound+computeMaxDrift(now.Sub(t.boundAt)), now
	t.maxBound = max(t.maxBound, t.bound)
	return t.maxBound
}
