package bench

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"time"

	"sunkv/internal/admin/api"
)

const (
	clockPath       = "/clock"
	clockProbeCount = 16
	// clockDriftRate bounds the drift of a load machine's monotonic clock while it cannot reach the coordinator.
	clockDriftRate = 100e-6
)

// clockReading is all that the coordinator tells a load process.
type clockReading struct {
	RunID int64 `json:"run_id,string"`
	// Offset is the time since replay_start on the coordinator's monotonic clock. It is negative before.
	Offset time.Duration `json:"offset_ns"`
}

// serveClock answers clock requests on listener until the returned function is called.
func serveClock(listener net.Listener, runID int64, origin time.Time) (stop func()) {
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+clockPath, func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, `{"run_id":"%d","offset_ns":%d}`, runID, time.Since(origin))
	})
	server := &http.Server{Handler: mux, ReadHeaderTimeout: adminTimeout, IdleTimeout: time.Minute}
	go func() { _ = server.Serve(listener) }() // It returns ErrServerClosed.
	return func() { server.Close() }
}

// clockEstimate locates replay_start on the local clock.
type clockEstimate struct {
	runID  int64
	origin time.Time
	// uncertainty is half the round trip of the reading: the coordinator read its clock at some time within it.
	uncertainty time.Duration
}

// measureClock returns the estimate from the fastest of several readings.
func measureClock(ctx context.Context, address string) (clockEstimate, error) {
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	best := clockEstimate{uncertainty: endOfTime}
	for range clockProbeCount {
		var reading clockReading
		sent := time.Now()
		if err := api.NewClient(address).Get(ctx, clockPath, &reading); err != nil {
			return best, fmt.Errorf("read the coordinator's clock: %w", err)
		}
		if halfTrip := time.Since(sent)/2 + 1; halfTrip < best.uncertainty {
			best = clockEstimate{reading.RunID, sent.Add(halfTrip - reading.Offset), halfTrip}
		}
	}
	return best, nil
}

// trackClock repeats the measurement until the returned function is called. That function returns a bound on the
// error of initial at any time in between.
func trackClock(ctx context.Context, address string, initial clockEstimate) (stop func() time.Duration) {
	measuredError, lastMeasured := initial.uncertainty, time.Now()
	var longestGap time.Duration
	stopTicker := startTicker(func() {
		if current, err := measureClock(ctx, address); err == nil && current.runID == initial.runID {
			measuredError = max(measuredError, current.origin.Sub(initial.origin).Abs()+current.uncertainty)
			longestGap, lastMeasured = max(longestGap, time.Since(lastMeasured)), time.Now()
		}
	})
	return func() time.Duration {
		stopTicker()
		return measuredError + time.Duration(clockDriftRate*float64(max(longestGap/2, time.Since(lastMeasured))))
	}
}
