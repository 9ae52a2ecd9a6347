package router

import (
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

// Heartbeats have their own connection, so they can be timely while the replies to writes wait for seconds.

const (
	// A link counts as slow once a write or a probe has timed out behind slowQueueDelay, and until it has been below clearedQueueDelay
	// for queuedLinkMemory.
	slowQueueDelay, clearedQueueDelay = 750 * time.Millisecond, 250 * time.Millisecond
	queuedLinkMemory                  = 3 * time.Second
)

// isSlow reports whether heartbeats or writes take too long on the link to node.
func (r *Router) isSlow(node topology.NodeID) bool {
	return r.config.Liveness.IsSlow(node) || r.loop.Now() < r.queuedLinks[node]
}

// measureWriteRoundTrip returns the round trip to node on the connection of writes.
func (r *Router) measureWriteRoundTrip(node topology.NodeID) time.Duration {
	monitor := r.config.Liveness
	if _, isQueued := r.queuedLinks[node]; isQueued {
		return max(monitor.RoundTrip(node), monitor.BaseRoundTrip(node)+r.config.MeasureQueueDelay(node))
	}
	return monitor.RoundTrip(node)
}

// recordTimeout marks the link to node if it has a long queue. A queue of this node's own messages would only follow them to a relay.
func (r *Router) recordTimeout(node topology.NodeID) {
	if r.config.Network.QueuedBytes(node, peer.ClassReplication) < minQueuedBytes && r.config.MeasureQueueDelay(node) >= slowQueueDelay {
		r.queuedLinks[node] = r.loop.Now().Add(queuedLinkMemory)
	}
}

// updateQueuedLink renews or removes the mark of the link to node, if it has one.
func (r *Router) updateQueuedLink(node topology.NodeID) {
	switch markedUntil, isQueued := r.queuedLinks[node]; {
	case !isQueued:
	case r.config.MeasureQueueDelay(node) >= clearedQueueDelay:
		r.queuedLinks[node] = r.loop.Now().Add(queuedLinkMemory)
	case r.loop.Now() >= markedUntil:
		delete(r.queuedLinks, node)
		r.dropUnneededRelay(node)
	}
}

func (r *Router) dropUnneededRelay(node topology.NodeID) {
	if r.config.Liveness.IsResponsive(node) && !r.isSlow(node) {
		delete(r.relays, node)
	}
}
