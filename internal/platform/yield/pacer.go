// Package yield lets long computations pause for requests. Go has no priorities: it runs a goroutine for 10 to 20 ms,
// and meanwhile polls the network only on a processor that has nothing to run. See journal/read-latency.md.
package yield

import (
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A computation runs for a slice between two pauses. The runtime preempts it after maxSlice anyway.
	minSlice, maxSlice = 300 * time.Microsecond, 10 * time.Millisecond
	// maxCountedSlice excludes the time for which a goroutine was blocked or queued from its share.
	maxCountedSlice = time.Millisecond
	// maxBacklog is the waiting work at which a pause may end. It exceeds minSlice, so two Pacers do not hold up each other.
	maxBacklog = 500 * time.Microsecond
	// A foreground computation lags if it pauses after it has had work for minLag. Other pauses then outlast its own by lagDelay.
	minLag, lagDelay = 10 * time.Millisecond, 2 * time.Millisecond
	// maxBackgroundPause covers a garbage collection and the queue that it leaves.
	maxForegroundPause, maxBackgroundPause = 10 * time.Millisecond, 500 * time.Millisecond
)

var (
	processStart = time.Now()
	// lagEnd is the time since processStart until which a foreground computation counts as lagging.
	lagEnd atomic.Int64
)

// Pacer divides the computation of one goroutine into slices.
type Pacer struct {
	// MinShare is the mean share of all processors that the computation keeps however busy they are. It never pauses if
	// that is a whole processor.
	MinShare float64
	// IsForeground gives the computation priority over those of other Pacers, and shorter pauses.
	IsForeground bool

	runStart, sliceStart time.Time
	// pauseBudget is how long the computation can pause without falling below MinShare. It accumulates, so that a
	// burst of requests gets all processors, and is negative after a pause that exceeded it.
	pauseBudget time.Duration
}

// StartSlice must be called after the goroutine has waited for work.
func (p *Pacer) StartSlice() {
	p.runStart = time.Now()
	p.sliceStart = p.runStart
}

// IsSliceOver reports whether Yield would consider a pause.
func (p *Pacer) IsSliceOver() bool { return time.Since(p.sliceStart) >= minSlice }

// Yield pauses until the waiting requests are served, if the slice is over and no processor is idle. The caller must hold
// no lock that a read needs.
func (p *Pacer) Yield() (pause time.Duration) {
	if !p.IsSliceOver() {
		return 0
	}
	slice := min(time.Since(p.sliceStart), maxCountedSlice)
	p.sliceStart = time.Now()
	processorCount, goroutineCount := readProcessorLoad()
	share := p.MinShare * float64(processorCount)
	if share >= 1 {
		return 0
	}
	pauseRatio, maxPause := (1-share)/share, maxBackgroundPause
	if p.IsForeground {
		maxPause = maxForegroundPause
	}
	p.pauseBudget = min(p.pauseBudget+time.Duration(float64(slice)*pauseRatio), maxPause)
	if goroutineCount < processorCount || p.pauseBudget <= 0 {
		return 0
	}
	p.waitForBacklog(p.sliceStart.Add(p.pauseBudget))
	pause = time.Since(p.sliceStart)
	p.sliceStart, p.pauseBudget = p.sliceStart.Add(pause), max(p.pauseBudget-pause, -time.Duration(float64(maxSlice)*pauseRatio))
	return pause
}

// waitForBacklog lets all ready goroutines and connections run, until that takes at most maxBacklog or deadline passes.
func (p *Pacer) waitForBacklog(deadline time.Time) {
	if p.IsForeground && time.Since(p.runStart) >= minLag {
		lagEnd.Store(int64(deadline.Sub(processStart) + lagDelay))
		defer func() { lagEnd.Store(int64(time.Since(processStart) + lagDelay)) }()
	}
	for start := time.Now(); start.Before(deadline); start = time.Now() {
		if !p.IsForeground && int64(start.Sub(processStart)) < lagEnd.Load() {
			time.Sleep(lagDelay)
			continue
		}
		waitForPoll(deadline)
		runtime.Gosched()
		if time.Since(start) <= maxBacklog {
			return
		}
	}
}

// HasQueuedGoroutines reports whether a goroutine waits for a processor.
func HasQueuedGoroutines() bool {
	processorCount, goroutineCount := readProcessorLoad()
	return goroutineCount > processorCount
}

var samplePool = sync.Pool{New: func() any {
	return &[...]metrics.Sample{
		{Name: "/sched/gomaxprocs:threads"}, {Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"},
	}
}}

// readProcessorLoad counts the processors, and the goroutines that are running or runnable.
func readProcessorLoad() (processorCount, goroutineCount uint64) {
	samples := samplePool.Get().(*[3]metrics.Sample)
	defer samplePool.Put(samples)
	metrics.Read(samples[:])
	processorCount = samples[0].Value.Uint64()
	return processorCount, samples[1].Value.Uint64() + samples[2].Value.Uint64()
}
