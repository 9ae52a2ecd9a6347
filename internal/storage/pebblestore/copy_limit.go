package pebblestore

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// copyLimitSublevelCount is one above the depth of level 0 at which its compaction starts.
	copyLimitSublevelCount = 4
	// copyRatePerProcessor, in bytes per second, is what compactions absorb at compactionShare.
	copyRatePerProcessor = 0.5e6
	// The limit ends gradually, because the queued copies would otherwise fill level 0 again before the next sample.
	copyRateDoublingInterval = 2 * time.Second
	maxCopyRateDoublingCount = 5
	// From minLookupRate per second and processor, each sublevel costs about 0.2% of all processors.
	minLookupRate = 1500
	// Compactions that pause for minPauseShare of the time show that requests leave no processor idle.
	minPauseShare     = 0.3
	minSampleDuration = 500 * time.Millisecond
)

// readPressure detects that uncached reads and compactions compete for the processors. A deeper level 0 then slows the
// reads, which leave even less time for the compactions: see journal/bugs/storage/copies_stall_reads_beyond_cache.md.
type readPressure struct {
	// lookupCount counts the reads that reach Pebble, and pauseNanos the pauses of compactions, since sampleStart.
	lookupCount, pauseNanos atomic.Int64

	mutex       sync.Mutex
	sampleStart time.Time
	// detectionTime is the end of the last sample that showed the competition.
	detectionTime time.Time
}

// computeCopyRateLimit is Engine.ComputeCopyRateLimit. It ends the current sample if that has lasted for minSampleDuration.
func (p *readPressure) computeCopyRateLimit(now time.Time, processorCount int, isLevel0Deep bool) float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if elapsed := now.Sub(p.sampleStart); elapsed >= minSampleDuration {
		lookupRate, pauseShare := float64(p.lookupCount.Swap(0))/elapsed.Seconds(), float64(p.pauseNanos.Swap(0))/float64(elapsed)
		if p.sampleStart = now; isLevel0Deep && lookupRate >= minLookupRate*float64(processorCount) && pauseShare >= minPauseShare {
			p.detectionTime = now
		}
	}
	doublingCount := now.Sub(p.detectionTime) / copyRateDoublingInterval
	if doublingCount > maxCopyRateDoublingCount {
		return 0
	}
	return copyRatePerProcessor * float64(processorCount<<doublingCount)
}

func (e *pebbleEngine) ComputeCopyRateLimit() float64 {
	return e.readPressure.computeCopyRateLimit(time.Now(), runtime.GOMAXPROCS(0), e.isCompactingAtDepth(copyLimitSublevelCount))
}
