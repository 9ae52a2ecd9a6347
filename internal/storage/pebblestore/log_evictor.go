package pebblestore

import (
	"context"
	"sync/atomic"
)

// logEvictor drops the sealed segments without a live entry from the page cache, because only a restart reads them. The
// log then reuses their memory instead of taking more until the next flush.
type logEvictor struct {
	backgroundTask
	// lastSegment is the segment of the latest commit.
	lastSegment atomic.Uint32
	// cachedSegments holds the segments before nextSegment that are not evicted. Only rounds use both.
	cachedSegments []uint32
	nextSegment    uint32
}

func (v *logEvictor) start(engine *pebbleEngine) {
	v.nextSegment = engine.log.FirstSegment()
	v.runRounds(0, func(context.Context) {
		for _, segment := range v.takeUnusedSegments(&engine.entries) {
			engine.log.EvictSegment(segment)
		}
	})
}

// noteSegment follows each commit to segment.
func (v *logEvictor) noteSegment(segment uint32) {
	if segment > v.lastSegment.Load() {
		v.lastSegment.Store(segment)
		v.scheduleRound()
	}
}

func (v *logEvictor) takeUnusedSegments(index *entryIndex) (unused []uint32) {
	for ; v.nextSegment < v.lastSegment.Load(); v.nextSegment++ {
		v.cachedSegments = append(v.cachedSegments, v.nextSegment)
	}
	isUsed, used := index.findUsedSegments(), v.cachedSegments[:0]
	for _, segment := range v.cachedSegments {
		if isUsed[segment] {
			used = append(used, segment)
		} else {
			unused = append(unused, segment)
		}
	}
	v.cachedSegments = used
	return unused
}
