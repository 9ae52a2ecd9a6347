package pebblestore

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"sunkv/internal/platform/yield"
)

// These are the shares of all processors that background work keeps while requests could use them all.
const (
	compactionShare       = 0.05
	urgentCompactionShare = 0.1
	flushShare            = 0.08
)

// compactionPacer makes one compaction yield to requests.
type compactionPacer struct {
	onDone func()
	// isUrgent reports that compactions lag.
	isUrgent func() bool
	pacer    yield.Pacer
	// pauseNanos sums the pauses of all compactions.
	pauseNanos *atomic.Int64
}

func (*compactionPacer) Started()                                          {}
func (*compactionPacer) CumulativeStats(pebble.CompactionGrantHandleStats) {}
func (p *compactionPacer) Done()                                           { p.onDone() }

// MeasureCPU is called by the compaction after every few keys.
func (p *compactionPacer) MeasureCPU(kind pebble.CompactionGoroutineKind) {
	if kind != pebble.CompactionGoroutinePrimary || !p.pacer.IsSliceOver() {
		return
	}
	if p.pacer.MinShare = compactionShare; p.isUrgent() {
		p.pacer.MinShare = urgentCompactionShare
	}
	p.pauseNanos.Add(int64(p.pacer.Yield()))
}
