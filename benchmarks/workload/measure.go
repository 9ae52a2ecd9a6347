package workload

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"golang.org/x/sync/errgroup"
)

const (
	// WarmUp is how long the load runs before a measurement.
	WarmUp = 3 * time.Second
	// SlowReadLatency is the latency from which Result classifies a read.
	SlowReadLatency = 10 * time.Millisecond
)

// Result describes the requests of a measurement.
type Result struct {
	ReadCount, WriteCount, ErrorCount int64
	// A slow read counts as late if it spent most of its time in the generator, because that was short of CPU or all
	// connections were busy. Otherwise it counts as conflicting if a write to its key was in flight, or else as other.
	LateReadCount, ConflictingReadCount, OtherSlowReadCount int64

	mutex      sync.Mutex
	readMicros *hdrhistogram.Histogram
}

// ComputeReadMillis returns a percentile of the reads' latency.
func (r *Result) ComputeReadMillis(percentile float64) float64 {
	return float64(r.readMicros.ValueAtQuantile(percentile)) / 1000
}

// Measure counts the requests that are due in the duration from start on. The load begins WarmUp earlier. It sends
// rate requests a second and times them from their schedule, or with a rate of 0 sends as fast as replies come.
func (w *Workload) Measure(ctx context.Context, start time.Time, duration time.Duration, rate float64) (*Result, error) {
	origin, end := start.Add(-WarmUp), start.Add(duration)
	time.Sleep(time.Until(origin))
	total := &Result{readMicros: hdrhistogram.New(1, time.Minute.Microseconds(), 3)}
	var scheduledCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for index := range w.config.ConnectionCount {
		random := rand.New(rand.NewPCG(w.random.Uint64(), uint64(index)))
		group.Go(func() error {
			c, zipf := w.newClient(index), rand.NewZipf(random, zipfExponent, zipfOffset, uint64(len(w.shards)-1))
			for due := time.Now(); due.Before(end) && ctx.Err() == nil; due = time.Now() {
				if rate > 0 {
					due = origin.Add(time.Duration(float64(scheduledCount.Add(1)) / rate * float64(time.Second)))
					time.Sleep(time.Until(due))
				}
				lag := time.Since(due)
				kind, err := c.sendRequest(int(zipf.Uint64())*w.config.KeysPerShard+random.IntN(w.config.KeysPerShard), random.Float64() < w.config.WriteShare)
				if errors.Is(err, errWrongAnswer) {
					return err
				}
				if !due.Before(start) && due.Before(end) {
					total.recordRequest(kind, lag, time.Since(due), err)
				}
			}
			return nil
		})
	}
	return total, group.Wait()
}

func (r *Result) recordRequest(kind requestKind, lag, latency time.Duration, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err != nil {
		r.ErrorCount++
		return
	}
	if kind == kindWrite {
		r.WriteCount++
		return
	}
	r.ReadCount++
	_ = r.readMicros.RecordValue(min(latency, time.Minute).Microseconds()) // The value is within the histogram's range.
	switch {
	case latency < SlowReadLatency:
	case lag > latency/2:
		r.LateReadCount++
	case kind == kindConflictingRead:
		r.ConflictingReadCount++
	default:
		r.OtherSlowReadCount++
	}
}
