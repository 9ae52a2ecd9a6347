package flow

import (
	"time"

	"sunkv/internal/platform/mono"
)

const (
	minNodeWriteBytes, initialNodeWriteBytes = 1 << 20, 8 << 20
	// MaxNodeWriteBytes is the highest limit of a WriteWindow.
	MaxNodeWriteBytes = 256 << 20
	// ShardWindowCount is how many windows of one shard all shards of a node may fill together, since they use several links.
	ShardWindowCount = 2
	// maxWriteDelay is the time beyond the round trip from which a write shows a queue.
	maxWriteDelay = 300 * time.Millisecond
	// maxLinkDelay replaces it on a link that is slower than any disk. A creation crosses that queue four times.
	maxLinkDelay = 150 * time.Millisecond
	// Beside any amount of forwarded writes, the leaders keep one in leaderShareDivisor of the bytes that fill a slow link.
	leaderShareDivisor = 4
)

// WriteWindow bounds the writes in flight of all leaders of a node by the delay that they cause. That covers a disk or
// a processor that cannot keep up, and a link whose capacity is unknown or wrong.
type WriteWindow struct {
	FairQueue
	// ActiveShardCount is the number of shards with writes in flight, which they maintain.
	ActiveShardCount int
	// ForwardedBytes is the size of the node's unanswered writes to leaders in other regions, which the router maintains.
	ForwardedBytes int
}

// NewWriteWindow returns an unused WriteWindow. onGrant is FairQueue.OnGrant.
func NewWriteWindow(onGrant func(shardID uint64)) *WriteWindow {
	law := Law{MaxLimit: MaxNodeWriteBytes, Decrease: 2.0 / 3, Increase: 1.25}
	return &WriteWindow{FairQueue: FairQueue{Window: NewWindow(law, initialNodeWriteBytes), OnGrant: onGrant}}
}

// IsSlowLinkWindow reports whether a link that shardWindowBytes fill is slower than any disk.
func IsSlowLinkWindow(shardWindowBytes int) bool {
	return ShardWindowCount*shardWindowBytes < minNodeWriteBytes
}

// RecordWrite adapts the limit to the duration of a write of byteCount. At the lowest limit, both classes together still
// have shardWindowBytes, which fills a link. On a slow link that includes ForwardedBytes, or the two would keep a queue.
func (w *WriteWindow) RecordWrite(byteCount, shardWindowBytes int, proposedAt, now mono.Time, roundTrip time.Duration) {
	effectiveBytes := min(w.limit, ShardWindowCount*shardWindowBytes)
	if w.Used < effectiveBytes/2 {
		return
	}
	maxDelay, minBytes := maxWriteDelay, shardWindowBytes
	if IsSlowLinkWindow(shardWindowBytes) {
		maxDelay, minBytes = maxLinkDelay, max(shardWindowBytes-w.ForwardedBytes, shardWindowBytes/leaderShareDivisor)
	}
	if now.Sub(proposedAt) < roundTrip+maxDelay {
		w.Grow(byteCount)
	} else if w.ShrinkOnce(effectiveBytes, proposedAt, now) {
		w.SetLimit(max(w.limit, min(minNodeWriteBytes, minBytes/2)))
	}
}
