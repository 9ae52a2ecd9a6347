package pebblestore

import (
	"context"
	"errors"
	"sync/atomic"
	"time"
)

const (
	// defaultReclaimDelay lets one round serve many deletions. It exceeds FlushDelayDeleteRange, after which Pebble drops
	// the tables inside a deleted range without reading them.
	defaultReclaimDelay = 15 * time.Second
)

// reclaimer runs the compactions that Pebble would start only after further writes: those that purge a shard, free
// disk space, remove deleted keys from the path of scans, or recompress tables. It has no timer while the store is idle.
type reclaimer struct {
	engine *pebbleEngine
	backgroundTask

	// unflushedDeletedBytes is the size of the values that were deleted since a flush last began.
	unflushedDeletedBytes atomic.Uint64
	purges                purgeRequests
	slowScans             slowScans
	recompression         recompressionState
}

func newReclaimer() *reclaimer {
	return &reclaimer{backgroundTask: newBackgroundTask(), purges: purgeRequests{postponed: make(map[string]*postponedPurge)}}
}

// start runs a round at delay after each call of scheduleRound. A round that fails is reported to onError, and repeated.
func (r *reclaimer) start(engine *pebbleEngine, delay time.Duration, onError func(error)) {
	r.engine = engine
	r.runRounds(delay, func(ctx context.Context) {
		if err := errors.Join(r.purgeShards(ctx), r.compactSlowScans(ctx), r.freeSpace(ctx), engine.advanceManifestRotation(ctx), r.recompressTables(ctx)); err != nil && ctx.Err() == nil {
			onError(err)
			r.scheduleRound()
		} else if engine.manifests.isStale() {
			r.scheduleRound()
		}
	})
}
