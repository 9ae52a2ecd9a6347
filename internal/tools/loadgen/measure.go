package loadgen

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

	mutex                   sync.Mutex
	readMicros, writeMicros *hdrhistogram.Histogram
}

// ComputeReadMillis returns a percentile of the reads' latency.
func (r *Result) ComputeReadMillis(percentile float64) float64 {
	return float64(r.readMicros.ValueAtQuantile(percentile)) / 1000
}

// ComputeWriteMillis is ComputeReadMillis for the writes.
func (r *Result) ComputeWriteMillis(percentile float64) float64 {
	return float64(r.writeMicros.ValueAtQuantile(percentile)) / 1000
}

// sharedSchedule gives its connections the times of requests: rate per second from origin on, or the current time if rate is 0.
type sharedSchedule struct {
	origin     time.Time
	rate       float64
	takenCount atomic.Int64
}

func (s *sharedSchedule) takeDueTime() time.Time {
	if s.rate == 0 {
		return time.Now()
	}
	return s.origin.Add(time.Duration(float64(s.takenCount.Add(1)) / s.rate * float64(time.Second)))
}

// Measure counts the requests that are due in the duration from start on. The load begins WarmUp earlier. It sends
// rate requests a second and times them from their schedule, or with a rate of 0 sends as fast as replies come.
func (w *Workload) Measure(ctx context.Context, start time.Time, duration time.Duration, rate float64) (*Result, error) {
	origin, end := start.Add(-WarmUp), start.Add(duration)
	time.Sleep(time.Until(origin))
	newHistogram := func() *hdrhistogram.Histogram { return hdrhistogram.New(1, time.Minute.Microseconds(), 3) }
	total := &Result{readMicros: newHistogram(), writeMicros: newHistogram()}
	reads, writes := &sharedSchedule{origin: origin, rate: rate * (1 - w.config.WriteShare)}, &sharedSchedule{origin: origin, rate: rate * w.config.WriteShare}
	group, ctx := errgroup.WithContext(ctx)
	for index := range w.config.ConnectionCount {
		random, source, writeShare := rand.New(rand.NewPCG(w.random.Uint64(), uint64(index))), reads, w.config.WriteShare
		// Writes take round trips, so they get most connections, and never occupy those of reads.
		if writes.rate > 0 && (reads.rate == 0 || 3*index >= w.config.ConnectionCount) {
			source, writeShare = writes, 1
		} else if rate > 0 {
			writeShare = 0
		}
		group.Go(func() error {
			c, zipf := w.newConnection(index), rand.NewZipf(random, zipfExponent, zipfOffset, uint64(len(w.shards)-1))
			for due := source.takeDueTime(); due.Before(end) && ctx.Err() == nil; due = source.takeDueTime() {
				time.Sleep(time.Until(due))
				lag := time.Since(due)
				kind, err := c.sendRequest(int(zipf.Uint64())*w.config.KeysPerShard+random.IntN(w.config.KeysPerShard), random.Float64() < writeShare)
				if errors.Is(err, errWrongAnswer) {
					return err
				}
				if !due.Before(start) {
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
	micros := min(latency, time.Minute).Microseconds() // It is within the range of the histograms.
	if kind == kindWrite {
		r.WriteCount++
		_ = r.writeMicros.RecordValue(micros)
		return
	}
	r.ReadCount++
	_ = r.readMicros.RecordValue(micros)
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
