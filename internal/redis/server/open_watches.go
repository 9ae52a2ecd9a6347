package server

import (
	"sync/atomic"

	"sunkv/internal/platform/mono"
	"sunkv/internal/redis/resp"
)

// With clusterNodeRetryStrategy, an ioredis Cluster replaces a lost connection, and sends the block of an earlier WATCH on the new one.

// openWatchTracker counts the connections of such clients that have a WATCH without its block.
type openWatchTracker struct {
	connectionCount atomic.Int64
	// lastCloseTime is the mono.Time at which the last of them closed, or 0.
	lastCloseTime atomic.Int64
}

// hasClusterHandshake is false for the connections that only their timing distinguishes from a standalone client's.
func (c *connection) hasClusterHandshake() bool {
	// A Cluster can reconnect to a restarted node before any client has fetched the map there.
	followsStart := c.library.randomRouting.acceptTime.Sub(c.server.startTime) < lostWatchWindow
	return c.isRouted() || c.protocol == resp.RESP3 && (c.mayBeUnannouncedMaster() || followsStart && c.mayHaveRole())
}

func (c *connection) trackOpenWatch() {
	if !c.transaction.isWatchTracked && c.hasClusterHandshake() {
		c.transaction.isWatchTracked = true
		c.server.openWatches.connectionCount.Add(1)
	}
}

func (c *connection) untrackOpenWatch() {
	if c.transaction.isWatchTracked {
		c.transaction.isWatchTracked = false
		c.server.openWatches.connectionCount.Add(-1)
	}
}

// recordClosedWatch precedes the untrackOpenWatch of a connection that closes.
func (c *connection) recordClosedWatch() {
	if c.transaction.isWatchTracked {
		c.server.openWatches.lastCloseTime.Store(int64(c.server.config.Clock.Now()))
	}
}

// mayHaveLostConnection reports whether a connection that starts at now can replace one with a WATCH. That one still counts as
// open if only its client has seen it end. Those of the node's previous process count as closed at startTime.
func (t *openWatchTracker) mayHaveLostConnection(now, startTime mono.Time) bool {
	return t.connectionCount.Load() > 0 || now.Sub(max(mono.Time(t.lastCloseTime.Load()), startTime)) < lostWatchWindow
}
