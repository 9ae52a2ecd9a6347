package server

import (
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"

	"sunkv/internal/platform/mono"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/resp"
)

// With clusterNodeRetryStrategy, an ioredis Cluster replaces a lost connection, and sends the block of an earlier WATCH on the new one.

// These limit openWatchTracker.buckets and openWatchBucket.unmarkedShards.
const (
	shardBucketCount      = 1 << 12
	maxUnmarkedShardCount = 1 << 6
)

// openWatch is a WATCH of such a client without its block. Its sequence starts at 1.
type openWatch struct{ shardHash, sequence uint64 }

// openWatchTracker holds a node's openWatch values by shardHash.
type openWatchTracker struct {
	lastSequence atomic.Uint64
	buckets      [shardBucketCount]openWatchBucket
}

type openWatchBucket struct {
	mutex   sync.Mutex
	watches map[openWatch]struct{}
	// reconnectEnd is command.WatchMarkLifetime after the last close of a connection with one of watches, or 0.
	reconnectEnd mono.Time
	// unmarkedShards holds the hashes of shards that had no mark after the node's start, and so no WATCH at its previous process.
	unmarkedShards []uint64
}

func (t *openWatchTracker) lockBucket(shardHash uint64) *openWatchBucket {
	bucket := &t.buckets[shardHash%shardBucketCount]
	bucket.mutex.Lock()
	return bucket
}

// followsServerStart reports whether the connection can replace one to the node's previous process.
func (c *connection) followsServerStart() bool {
	return c.library.randomRouting.acceptTime.Sub(c.server.startTime) < lostWatchWindow
}

// hasClusterHandshake is false for the connections that only their timing distinguishes from a standalone client's.
func (c *connection) hasClusterHandshake() bool {
	// A Cluster can reconnect to a restarted node before any client has fetched the map there.
	return c.isRouted() || c.protocol == resp.RESP3 && (c.mayBeUnannouncedMaster() || c.followsServerStart() && c.mayHaveRole())
}

func (c *connection) trackOpenWatch(shard string) {
	watch, shardHash := &c.transaction.trackedWatch, maphash.String(nameSeed, shard)
	if watch.sequence != 0 && watch.shardHash == shardHash || !c.hasClusterHandshake() {
		return
	}
	c.untrackOpenWatch()
	*watch = openWatch{shardHash, c.server.openWatches.lastSequence.Add(1)}
	bucket := c.server.openWatches.lockBucket(shardHash)
	defer bucket.mutex.Unlock()
	if bucket.watches == nil {
		bucket.watches = make(map[openWatch]struct{})
	}
	bucket.watches[*watch] = struct{}{}
}

func (c *connection) untrackOpenWatch() {
	if watch := &c.transaction.trackedWatch; watch.sequence != 0 {
		bucket := c.server.openWatches.lockBucket(watch.shardHash)
		defer bucket.mutex.Unlock()
		delete(bucket.watches, *watch)
		*watch = openWatch{}
	}
}

// recordClosedWatch precedes the untrackOpenWatch of a connection that closes.
func (c *connection) recordClosedWatch() {
	if watch := c.transaction.trackedWatch; watch.sequence != 0 {
		bucket := c.server.openWatches.lockBucket(watch.shardHash)
		defer bucket.mutex.Unlock()
		bucket.reconnectEnd = c.server.config.Clock.Now().Add(command.WatchMarkLifetime)
	}
}

// startReconnectChecks precedes the connection's first request.
func (c *connection) startReconnectChecks() {
	if !c.hasClusterHandshake() {
		return
	}
	state := &c.library.randomRouting
	state.reconnectCheckEnd, state.blockShards = c.receiptTime.Add(lostWatchWindow), make(shardSet)
}

// probeEarlierMark precedes a mark of shard, which would otherwise refuse the first blocks of connections that follow the node's start.
func (c *connection) probeEarlierMark(shard string) error {
	isChecked := c.followsServerStart() && c.receiptTime < c.library.randomRouting.reconnectCheckEnd
	if !isChecked && c.receiptTime.Sub(c.server.startTime) >= 2*lostWatchWindow {
		return nil
	}
	result, err := c.submitMarkRequest(command.NewWatchMarkProbe(shard))
	if string(result) != command.UnmarkedProbeResult {
		return err
	}
	shardHash := maphash.String(nameSeed, shard)
	bucket := c.server.openWatches.lockBucket(shardHash)
	defer bucket.mutex.Unlock()
	if len(bucket.unmarkedShards) < maxUnmarkedShardCount && !slices.Contains(bucket.unmarkedShards, shardHash) {
		bucket.unmarkedShards = append(bucket.unmarkedShards, shardHash)
	}
	return nil
}

// mayReplaceWatcher reports whether a block is the first for shard on a connection that can replace one with a WATCH there.
// That WATCH is still open if only the client has seen its connection end.
func (c *connection) mayReplaceWatcher(shard string) bool {
	state, shardHash := &c.library.randomRouting, maphash.String(nameSeed, shard)
	if c.receiptTime >= state.reconnectCheckEnd.Add(command.WatchMarkLifetime) {
		state.blockShards = nil
	}
	if state.blockShards == nil || !state.blockShards.add(shardHash) {
		return false
	}
	bucket := c.server.openWatches.lockBucket(shardHash)
	defer bucket.mutex.Unlock()
	for watch := range bucket.watches {
		if watch.shardHash == shardHash && watch.sequence <= state.acceptWatchSequence {
			return true
		}
	}
	return state.acceptTime < bucket.reconnectEnd || c.followsServerStart() && c.receiptTime < state.reconnectCheckEnd && !slices.Contains(bucket.unmarkedShards, shardHash)
}
