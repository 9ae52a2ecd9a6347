package router

import (
	"cmp"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/topology"
)

// forwardedCommitTime is how long a forwarded write may take at its leader without limiting the use of the link.
const forwardedCommitTime = 200 * time.Millisecond

// writeBytes measures forwarded writes that are unanswered. quiet is the part of total from quiet shards.
type writeBytes struct{ total, quiet int }

// isWriteWindowFull reports whether forwarded writes fill the link to node. Quiet shards count only their own, so they
// pass a queue of busy shards, but build none. Busy shards need this only where minQueuedBytes is too long a queue.
func (r *Router) isWriteWindowFull(node topology.NodeID, isQuiet bool) bool {
	usedBytes := r.writeBytes[node].total
	if isQuiet {
		usedBytes = r.writeBytes[node].quiet
	}
	if usedBytes < 2*minWindowBytes {
		return false
	}
	if limitBytes := r.writeQueueLimits[node].byteCount; limitBytes > 0 && r.config.Network.QueuedBytes(node, peer.ClassReplication) >= limitBytes {
		return true
	}
	clusterView := r.config.Topology
	member, _ := clusterView.Node(node)
	ownRegion := clusterView.Self().Region
	limitBytes := clusterView.Settings().LinkMbitS * 1e6 / 8 * (clusterView.RoundTrip(ownRegion, member.Region) + forwardedCommitTime).Seconds()
	return member.Region != ownRegion && limitBytes > 0 && float64(usedBytes) > limitBytes && (isQuiet || limitBytes < minQueuedBytes)
}

// writeQueueLimit bounds the queue that forwarded writes may join on a link whose capacity is unknown or configured
// too high. Without it, each write of a flood would arrive after its deadline.
type writeQueueLimit struct {
	byteCount     int
	lastRoundTrip time.Duration
}

// adjustWriteQueueLimit halves the limit while a long round trip rises. A constant one can be that of a longer path.
func (r *Router) adjustWriteQueueLimit(node topology.NodeID, roundTrip time.Duration) {
	const growthDivisor = 16
	limit := r.writeQueueLimits[node]
	isRising := roundTrip > limit.lastRoundTrip+limit.lastRoundTrip/(2*growthDivisor)
	if !isRising || roundTrip < max(liveness.SilenceTimeout, 2*r.config.Liveness.BaseRoundTrip(node)) {
		limit.byteCount += limit.byteCount / growthDivisor
	} else if queuedBytes := r.config.Network.QueuedBytes(node, peer.ClassReplication); queuedBytes >= minQueuedBytes {
		limit.byteCount = max(min(cmp.Or(limit.byteCount, queuedBytes), queuedBytes)/2, minQueuedBytes)
	}
	if limit.lastRoundTrip = roundTrip; limit.byteCount > 0 && limit.byteCount < maxWindowBytes {
		r.writeQueueLimits[node] = limit
	} else {
		delete(r.writeQueueLimits, node)
	}
}

// addWriteBytes adds the bytes of sent to Router.writeBytes if sign is 1, and subtracts them if it is -1.
func (r *Router) addWriteBytes(sent *attempt, sign int) {
	sum := r.writeBytes[sent.nextHop]
	sum.total += sign * sent.writeBytes.total
	sum.quiet += sign * sent.writeBytes.quiet
	if r.writeBytes[sent.nextHop] = sum; sum.total == 0 {
		delete(r.writeBytes, sent.nextHop)
	}
}
