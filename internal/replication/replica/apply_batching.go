package replica

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3"
)

// Each apply task rewrites the shard's state, and inserts its records at uncached positions of the memtable. On a busy node, a
// follower that serves no reads therefore collects up to maxBatchedEntryCount committed entries, for up to maxApplyDelay.
const (
	maxBatchedEntryCount = 28
	maxApplyDelay        = 500 * time.Millisecond
	// maxBatchedPayloadBytes bounds the memory of those entries.
	maxBatchedPayloadBytes = 4 << 10
)

// mayBeBatched reports whether nothing but a read waits for the application of the entry.
func (e *entry) mayBeBatched() bool {
	return e.command.Write != nil && len(e.write.Payload) <= maxBatchedPayloadBytes
}

// deferApply reports whether applicableCount entries wait for more. The last entry of a log never does.
func (r *Replica) deferApply(applicableCount int) bool {
	isDeferred := r.env.Now < r.env.BusyUntil && r.role == raft.StateFollower && r.requests == nil &&
		applicableCount < maxBatchedEntryCount && r.commit < r.lastIndex && r.io.unbatchedIndex <= r.state.Index &&
		(!r.summary.hasReaders || !r.state.Config.IsReader(r.env.Node))
	if r.io.applyDeadline = cmp.Or(r.io.applyDeadline, r.env.Now.Add(maxApplyDelay)); isDeferred && !r.pollDeadline(r.io.applyDeadline) {
		return true
	}
	r.io.applyDeadline = 0
	return false
}
