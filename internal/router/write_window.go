package router

import (
	"math"
	"time"

	"sunkv/internal/platform/flow"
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
	queuedBytes := r.config.Network.QueuedBytes(node, peer.ClassReplication)
	if limit, isLimited := r.writeQueueLimits[node]; isLimited && queuedBytes >= limit.Limit() || queuedBytes >= r.config.FindQueueLimit(node) {
		return true
	}
	clusterView := r.config.Topology
	member, _ := clusterView.Node(node)
	link := flow.EstimateLink(clusterView, member.Region)
	limitBytes := link.ComputeBytes(link.RoundTrip + forwardedCommitTime)
	return member.Region != clusterView.Self().Region && limitBytes > 0 && float64(usedBytes) > limitBytes && (isQuiet || limitBytes < minQueuedBytes)
}

// isTooLateForQueue reports whether op would miss its deadline behind a measured queue, which the leader's links can have too.
// A write that has waited for admission has only a part of its time left.
func (r *Router) isTooLateForQueue(op *operation, leader path) bool {
	queuedBytes := r.config.Network.QueuedBytes(leader.nextHop, peer.ClassReplication)
	if queuedBytes < 2*minWindowBytes {
		return false
	}
	limitBytes := r.config.FindQueueLimit(leader.nextHop)
	if limitBytes == math.MaxInt {
		return false
	}
	roundTrip := r.config.Liveness.BaseRoundTrip(leader.nextHop)
	// limitBytes understates a link that was not full, so the size of op alone must not hold it back.
	queueTime := (roundTrip + flow.MaxBacklogDelay) * time.Duration(queuedBytes+min(op.byteCount, queuedBytes)) / time.Duration(limitBytes)
	return op.deadline.Sub(r.loop.Now()) < roundTrip+commitAllowance+2*queueTime
}

// writeQueueLimit bounds the queue that forwarded writes may join on a link whose capacity is unknown or configured
// too high. Without it, each write of a flood would arrive after its deadline.
type writeQueueLimit struct {
	flow.Window
	lastRoundTrip time.Duration
}

// writeQueueLaw applies once per heartbeat. A limit that reaches its MaxLimit is removed.
var writeQueueLaw = flow.Law{MinLimit: minQueuedBytes, MaxLimit: maxWindowBytes, Decrease: 0.5, Increase: 1.0625}

// adjustWriteQueueLimit halves the limit while a long round trip rises. A constant one can be that of a longer path.
func (r *Router) adjustWriteQueueLimit(node topology.NodeID, roundTrip time.Duration) {
	// A rise counts from half of the limit's own increase.
	const riseDivisor = 32
	limit, isLimited := r.writeQueueLimits[node]
	if !isLimited {
		limit.Window = flow.NewWindow(writeQueueLaw, writeQueueLaw.MaxLimit)
	}
	isRising := roundTrip > limit.lastRoundTrip+limit.lastRoundTrip/riseDivisor
	if !isRising || roundTrip < max(liveness.SilenceTimeout, 2*r.config.Liveness.BaseRoundTrip(node)) {
		limit.Grow(limit.Limit())
	} else if queuedBytes := r.config.Network.QueuedBytes(node, peer.ClassReplication); queuedBytes >= minQueuedBytes {
		limit.Shrink(queuedBytes)
	}
	if limit.lastRoundTrip = roundTrip; limit.Limit() < limit.MaxLimit {
		r.writeQueueLimits[node] = limit
	} else {
		delete(r.writeQueueLimits, node)
	}
}

// addWriteBytes adds the bytes of sent to Router.writeBytes if sign is 1, and subtracts them if it is -1.
func (r *Router) addWriteBytes(sent *attempt, sign int) {
	if sent.isRemoteWrite {
		r.config.AddForwardedBytes(sign * sent.writeBytes.total)
	}
	sum := r.writeBytes[sent.nextHop]
	sum.total += sign * sent.writeBytes.total
	sum.quiet += sign * sent.writeBytes.quiet
	if r.writeBytes[sent.nextHop] = sum; sum.total == 0 {
		delete(r.writeBytes, sent.nextHop)
	}
}
