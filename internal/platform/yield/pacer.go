// Package yield lets long computations pause for requests. Go has no priorities: it runs a goroutine for 10 to 20 ms,
// and meanwhile polls the network only on a processor that has nothing to run. See journal/read-latency.md.
package yield

import (
	"runtime"
	"runtime/metrics"
	"sync"
	"time"
)

const (
	// A computation runs for a slice between two pauses. The runtime preempts it after maxSlice anyway.
	minSlice, maxSlice = 300 * time.Microsecond, 10 * time.Millisecond
	// maxPause matters after a slice in which the goroutine was blocked.
	maxPause = 50 * time.Millisecond
	// maxBacklog is the waiting work at which a pause may end. It exceeds minSlice, so two Pacers do not hold up each other.
	maxBacklog = 500 * time.Microsecond
)

// Pacer divides the computation of one goroutine into slices.
type Pacer struct {
	// MinShare is the share of all processors that the computation keeps however busy they are. It never pauses if
	// that is a whole processor.
	MinShare float64

	sliceStart time.Time
	// extension is by how much the current slice exceeds minSlice, to make up for a pause that exceeded its timeout.
	extension time.Duration
}

// StartSlice must be called after the goroutine has blocked.
func (p *Pacer) StartSlice() { p.sliceStart, p.extension = time.Now(), 0 }

// IsSliceOver reports whether Yield would consider a pause.
func (p *Pacer) IsSliceOver() bool { return time.Since(p.sliceStart) >= minSlice+p.extension }

// Yield pauses until the waiting requests are served, if the slice is over and no processor is idle. The caller must hold
// no lock that a read needs.
func (p *Pacer) Yield() (pause time.Duration) {
	if !p.IsSliceOver() {
		return 0
	}
	slice := time.Since(p.sliceStart) - p.extension
	p.StartSlice()
	processorCount, hasIdleProcessor := readProcessorLoad()
	share := p.MinShare * float64(processorCount)
	if hasIdleProcessor || share >= 1 {
		return 0
	}
	pauseRatio := (1 - share) / share
	timeout := time.Duration(min(float64(slice)*pauseRatio, float64(maxPause)))
	waitForBacklog(p.sliceStart.Add(timeout))
	pause = time.Since(p.sliceStart)
	p.sliceStart, p.extension = p.sliceStart.Add(pause), min(time.Duration(float64(max(pause-timeout, 0))/pauseRatio), maxSlice)
	return pause
}

// waitForBacklog lets all ready goroutines and connections run, until that takes at most maxBacklog or deadline passes.
func waitForBacklog(deadline time.Time) {
	for start := time.Now(); start.Before(deadline); start = time.Now() {
		waitForPoll(deadline)
		if runtime.Gosched(); time.Since(start) <= maxBacklog {
			return
		}
	}
}

var samplePool = sync.Pool{New: func() any {
	return &[...]metrics.Sample{
		{Name: "/sched/gomaxprocs:threads"}, {Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"},
	}
}}

func readProcessorLoad() (processorCount uint64, hasIdleProcessor bool) {
	samples := samplePool.Get().(*[3]metrics.Sample)
	defer samplePool.Put(samples)
	metrics.Read(samples[:])
	processorCount = samples[0].Value.Uint64()
	return processorCount, samples[1].Value.Uint64()+samples[2].Value.Uint64() < processorCount
}
