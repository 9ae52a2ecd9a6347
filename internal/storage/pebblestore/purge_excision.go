package pebblestore

import (
	"cmp"
	"context"

	"github.com/cockroachdb/pebble/v2"
)

// A compaction keeps what any snapshot sees, and a backup or a scan of another shard can keep one open for hours. An
// excision ignores snapshots, but also removes live keys.

// purgeBesideSnapshots is purgeRanges for the ranges of shardIDs that have no live key. No snapshot may read those shards.
func (e *pebbleEngine) purgeBesideSnapshots(ctx context.Context, shardIDs []uint64) error {
	if len(shardIDs) == 0 {
		return nil
	}
	if err := FlushLog(e); err != nil {
		return err
	}
	ranges := listShardRanges(shardIDs)
	stored, err := e.listStoredRanges(ctx, ranges)
	if err != nil || len(stored) == 0 {
		return err
	}
	if err := e.exciseEmptyRanges(ctx, stored); err != nil {
		return err
	}
	virtual, err := e.listVirtualRanges(ctx, ranges)
	if err != nil {
		return err
	}
	return e.rewriteRanges(ctx, virtual)
}

func (e *pebbleEngine) exciseEmptyRanges(ctx context.Context, ranges []keyRange) error {
	e.ingestionMutex.Lock()
	defer e.ingestionMutex.Unlock()
	// A restart must not replay the batch that checks an ingestion into one of ranges.
	err := e.db.Flush()
	for _, keys := range ranges {
		if err = cmp.Or(err, ctx.Err()); err == nil {
			err = e.exciseIfEmpty(keys)
		}
	}
	return err
}

// exciseIfEmpty delays all commits, because a shard can return to this node at any time.
func (e *pebbleEngine) exciseIfEmpty(keys keyRange) error {
	e.lockCommits()
	defer e.commitMutex.Unlock()
	isEmpty := true
	err := e.pebbleReader.Scan(keys.lower, keys.upper, false, func(_, _ []byte) bool {
		isEmpty = false
		return false
	})
	if err != nil || !isEmpty {
		return err
	}
	// An excision bypasses the log, which must already hold the deletions durably.
	if err := e.log.Sync(e.log.End()); err != nil {
		return err
	}
	return classifyError(e.db.Excise(context.Background(), pebble.KeyRange{Start: keys.lower, End: keys.upper}))
}
