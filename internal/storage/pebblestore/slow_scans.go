package pebblestore

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"sunkv/internal/storage"
)

const (
	// A scan is slow if it skips minSkippedCount deleted or overwritten keys more than skippedCountFactor times the keys
	// that it visits.
	minSkippedCount    = 1024
	skippedCountFactor = 4
	// minCompactedSkipCount is the number of keys that the slow scans of a shard skip before their range is compacted.
	minCompactedSkipCount = 100_000
	// From minUrgentSkipCount on, a single scan that skips minCompactedSkipCount keys starts that compaction at once.
	minUrgentSkipCount = 10 * minCompactedSkipCount
	// maxSlowShardCount bounds the shards whose slow scans are counted.
	maxSlowShardCount = 1024
	// After a compaction for slow scans, the next waits slowScanPauseFactor times as long as it took.
	slowScanPauseFactor = 10
	// maxSlowScanRoundDuration is the time after which a round starts no further compaction for slow scans.
	maxSlowScanRoundDuration = time.Second
)

// slowRange covers the slow scans of one shard.
type slowRange struct {
	keyRange
	skippedCount uint64
}

// slowScans counts the work that scans waste. It is safe for concurrent use.
type slowScans struct {
	mutex sync.Mutex
	// ranges has the prefix and the shard id as its key.
	ranges map[string]slowRange
	// resumeTime is written only by the reclaimer's goroutine.
	resumeTime time.Time
}

// add reports whether the shard of keys is due for a compaction.
func (s *slowScans) add(keys keyRange, skippedCount uint64) (isDue bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ranges == nil || len(s.ranges) > maxSlowShardCount {
		s.ranges = make(map[string]slowRange)
	}
	shardKey := findShardKey(keys)
	merged, exists := s.ranges[shardKey]
	if !exists || bytes.Compare(keys.lower, merged.lower) < 0 {
		merged.lower = bytes.Clone(keys.lower)
	}
	if bytes.Compare(keys.upper, merged.upper) > 0 {
		merged.upper = bytes.Clone(keys.upper)
	}
	merged.skippedCount += skippedCount
	s.ranges[shardKey] = merged
	return merged.skippedCount >= minCompactedSkipCount
}

func findShardKey(keys keyRange) string {
	return string(keys.lower[:min(len(keys.lower), storage.ShardPrefixBytes)])
}

// isUrgent reports whether the compaction for the shard of keys should not wait for the delay of a round.
func (s *slowScans) isUrgent(keys keyRange) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.ranges[findShardKey(keys)].skippedCount >= minUrgentSkipCount && time.Now().After(s.resumeTime)
}

// findSlowest returns the range that has wasted most, if it is due for a compaction.
func (s *slowScans) findSlowest() (shardKey string, slowest slowRange, isDue bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for key, candidate := range s.ranges {
		if candidate.skippedCount > slowest.skippedCount {
			shardKey, slowest = key, candidate
		}
	}
	return shardKey, slowest, slowest.skippedCount >= minCompactedSkipCount
}

func (s *slowScans) remove(shardKey string, resumeTime time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.ranges, shardKey)
	s.resumeTime = resumeTime
}

// compactSlowScans removes the deleted keys from the ranges in which scans have skipped most of them.
func (r *reclaimer) compactSlowScans(ctx context.Context) error {
	for spent := time.Duration(0); ; {
		shardKey, slowest, isDue := r.slowScans.findSlowest()
		if !isDue {
			return nil
		}
		startTime := time.Now()
		if spent > maxSlowScanRoundDuration || spent == 0 && startTime.Before(r.slowScans.resumeTime) {
			r.scheduleRound()
			return nil
		}
		if err := r.engine.removeSkippedKeys(ctx, slowest.keyRange); err != nil {
			return err
		}
		spent += time.Since(startTime)
		r.slowScans.remove(shardKey, time.Now().Add(slowScanPauseFactor*spent))
	}
}

// removeSkippedKeys rewrites the tables within keys, unless a flush removes what scans have skipped.
func (e *pebbleEngine) removeSkippedKeys(ctx context.Context, keys keyRange) error {
	if err := e.db.Flush(); err != nil {
		return err
	}
	iterator, err := e.db.NewIter(&pebble.IterOptions{LowerBound: keys.lower, UpperBound: keys.upper})
	if err != nil {
		return err
	}
	var visitedCount uint64
	isSlow := func() bool { return iterator.Stats().InternalStats.PointCount > minSkippedCount+visitedCount }
	for iterator.First(); iterator.Valid() && !isSlow() && ctx.Err() == nil; iterator.Next() {
		visitedCount++
	}
	needsRewrite := isSlow()
	if err := iterator.Close(); err != nil || !needsRewrite {
		return err
	}
	return e.rewriteRanges(ctx, []keyRange{keys})
}
