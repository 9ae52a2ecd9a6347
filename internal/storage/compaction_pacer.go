package storage

import (
	"runtime/metrics"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// While every processor is busy, a compaction pauses after each compactionSlice, in steps of compactionPauseStep
	// until no goroutine waits. maxPauseStepCount leaves it about a ninth of a core.
	compactionSlice     = 500 * time.Microsecond
	compactionPauseStep = 250 * time.Microsecond
	maxPauseStepCount   = 16
)

// processorLoad is a reading of Go's scheduler.
type processorLoad struct{ hasIdleProcessor, hasWaitingGoroutine bool }

func readProcessorLoad() processorLoad {
	samples := []metrics.Sample{
		{Name: "/sched/gomaxprocs:threads"}, {Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"},
	}
	metrics.Read(samples)
	return processorLoad{hasIdleProcessor: samples[1].Value.Uint64() < samples[0].Value.Uint64(), hasWaitingGoroutine: samples[2].Value.Uint64() > 0}
}

// compactionPacer makes one compaction yield to requests. Go has no priorities: it runs a goroutine for 10 ms, and
// polls the network only on a processor that has nothing to run.
type compactionPacer struct {
	pebble.CompactionGrantHandle
	// isUrgent reports that compactions lag too far to pause.
	isUrgent   func() bool
	readLoad   func() processorLoad
	sleep      func(time.Duration)
	sliceStart time.Time
}

// MeasureCPU is called by the compaction after every few keys.
func (p *compactionPacer) MeasureCPU(kind pebble.CompactionGoroutineKind) {
	if kind != pebble.CompactionGoroutinePrimary || time.Since(p.sliceStart) < compactionSlice {
		return
	}
	if load := p.readLoad(); (!load.hasIdleProcessor || load.hasWaitingGoroutine) && !p.isUrgent() {
		for stepCount := 0; stepCount == 0 || stepCount < maxPauseStepCount && p.readLoad().hasWaitingGoroutine; stepCount++ {
			p.sleep(compactionPauseStep)
		}
	}
	p.sliceStart = time.Now()
}
