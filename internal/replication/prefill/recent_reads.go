package prefill

import (
	"sync"
	"sync/atomic"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
)

const (
	// A replica keeps one sample per shardBytesPerSample, which is 0.02% of its shard's size, and at most maxSampleCount.
	shardBytesPerSample = 32 << 10
	maxSampleCount      = 64 << 10
	// That is too few to rank the keys of a small shard, which keeps one per smallShardBytesPerSample, up to smallShardSampleCount.
	smallShardBytesPerSample, smallShardSampleCount = 1 << 10, 2 << 10
	// A shard with fewer than minSampleCount needs none, because a few messages carry all its keys.
	minSampleCount = 64
	// After every burstSampleCount samples, a replica takes none until burstInterval after the first. Most reads of a busy shard
	// thus write to no shared memory.
	burstSampleCount = 64
	burstInterval    = 64 * time.Millisecond
)

// RecentReads holds a sample of the record keys that one replica has recently read. It is safe for concurrent use. The zero
// value is ready, and its memory grows with the reads.
type RecentReads struct {
	pausedUntil, maxCount atomic.Int64
	mutex                 sync.Mutex
	burstStart            mono.Time
	// samples is a ring whose oldest sample is at oldestIndex. totalCount includes those that it has dropped.
	samples     []kv.KeyPrefix
	oldestIndex int
	totalCount  uint64
}

// SetShardBytes sets the size of the shard, which bounds the samples.
func (r *RecentReads) SetShardBytes(shardBytes uint64) {
	maxCount := int64(max(min(shardBytes/shardBytesPerSample, maxSampleCount), min(shardBytes/smallShardBytesPerSample, smallShardSampleCount)))
	if maxCount != r.maxCount.Load() {
		r.maxCount.Store(maxCount)
	}
}

// RecordRead samples a read at now. first and last are the keys of its first and last lookup, which
// are a user's key and possibly one of its elements.
func (r *RecentReads) RecordRead(now mono.Time, first, last kv.KeyPrefix) {
	maxCount := int(r.maxCount.Load())
	if maxCount < minSampleCount || int64(now) < r.pausedUntil.Load() || !r.mutex.TryLock() {
		return
	}
	defer r.mutex.Unlock()
	r.addSample(now, maxCount, first)
	if last != first {
		r.addSample(now, maxCount, last)
	}
}

func (r *RecentReads) addSample(now mono.Time, maxCount int, prefix kv.KeyPrefix) {
	if len(r.samples) < maxCount && r.oldestIndex == 0 {
		r.samples = append(r.samples, prefix)
	} else {
		r.samples[r.oldestIndex], r.oldestIndex = prefix, (r.oldestIndex+1)%len(r.samples)
	}
	switch r.totalCount++; r.totalCount % burstSampleCount {
	case 1:
		r.burstStart = now
	case 0:
		r.pausedUntil.Store(int64(r.burstStart.Add(burstInterval)))
	}
}

// scanBelow visits the samples whose number is below limit, newest first, until visit returns false. It returns the limit of the
// remaining ones, or 0 if there is none.
func (r *RecentReads) scanBelow(limit uint64, visit func(prefix kv.KeyPrefix) bool) (nextLimit uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	droppedCount := r.totalCount - uint64(len(r.samples))
	for limit = min(limit, r.totalCount); limit > droppedCount; {
		if limit--; !visit(r.samples[(r.oldestIndex+int(limit-droppedCount))%len(r.samples)]) {
			return limit
		}
	}
	return 0
}
