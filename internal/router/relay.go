package router

import (
	"time"

	"sunkv/internal/platform/flow"
	"sunkv/internal/topology"
)

// A region without leases can ask for more than the links from its lease holders carry, while its other links are idle.
// The excess reads are therefore relayed through the slot's owner in a third region.

// unmeasuredRelayBytes replaces the window of a relay's link if its capacity is unknown. That window starts at maxWindowBytes,
// and would not bound the queue between the relay and the holder.
const unmeasuredRelayBytes = minWindowBytes / 4

// For largeReplyMemory after a larger reply, estimates cannot keep that bound, so such links get no relayed read.
const largeReplyMemory = time.Minute

// relayOldestRead reports whether it has taken a read from the quiet queue of direct. A busy shard's flood thus stays on
// one link. Unless the queue isFull, the read must have waited for as long as the relay adds.
func (r *Router) relayOldestRead(direct *readWindow, isFull bool) bool {
	if len(direct.quiet.attempts) == 0 {
		return false
	}
	oldest, now := direct.quiet.attempts[0], r.loop.Now()
	if now < direct.largeRepliesUntil && !flow.ReadLinkRate(r.config.Topology).IsKnown() {
		return false
	}
	maxAddedDelay := now.Sub(oldest.op.admittedAt)
	if isFull {
		maxAddedDelay = attemptTimeout
	}
	if maxAddedDelay < congestionDelay {
		return false
	}
	relay, firstHopShare := r.findRelay(oldest, r.estimateRoundTrip(oldest.nextHop)+maxAddedDelay)
	if relay == 0 {
		return false
	}
	window := r.findWindow(relay)
	if window.countUsedBytes() < window.Limit()/2 {
		// A queue beside spare capacity is no overload.
		direct.quiet.waitingSince = now
	}
	direct.quiet.takeOldest().nextHop = relay
	r.startHeartbeats(relay)
	r.sendWaitingRead(oldest, window, int(firstHopShare*float64(direct.estimateBytes(oldest.op))))
	return true
}

// findRelay returns the relay with the shortest path below maxRoundTrip whose window has free capacity, or 0. A read occupies the
// link to it for firstHopShare of its round trip.
func (r *Router) findRelay(read *attempt, maxRoundTrip time.Duration) (relay topology.NodeID, firstHopShare float64) {
	clusterView := r.config.Topology
	holder, _ := clusterView.Node(read.target)
	ownRegion, slot := clusterView.Self().Region, topology.ComputeSlot(read.op.state.name)
	for _, region := range clusterView.Regions() {
		firstHop := max(clusterView.RoundTrip(ownRegion, region), minWindowRoundTrip)
		roundTrip := firstHop + clusterView.RoundTrip(region, holder.Region)
		if region == holder.Region || roundTrip >= maxRoundTrip {
			continue
		}
		owner := clusterView.SlotOwner(region, slot)
		if window := r.findWindow(owner); window != nil && r.hasRelayCapacity(window, read.op) && !r.isKnownSilent(owner) {
			relay, firstHopShare, maxRoundTrip = owner, float64(firstHop)/float64(roundTrip), roundTrip
		}
	}
	return relay, firstHopShare
}

// hasRelayCapacity reports whether w admits op as a relayed read.
func (r *Router) hasRelayCapacity(w *readWindow, op *operation) bool {
	usedBytes := w.countUsedBytes()
	isBounded := flow.ReadLinkRate(r.config.Topology).IsKnown() || usedBytes+w.estimateBytes(op) <= unmeasuredRelayBytes && r.loop.Now() >= w.largeRepliesUntil
	return isBounded && usedBytes < w.Limit() && w.countWaiting() == 0 && r.loop.Now() >= w.relayRetryAt
}

// isRelayCongested reports whether the link from holder has no capacity for the reply to a relayed read.
func (r *Router) isRelayCongested(holder topology.NodeID) bool {
	// A peer counts as silent once the delay rises by 350 ms.
	const maxQueueDelay = 3 * congestionDelay
	r.startHeartbeats(holder)
	monitor := r.config.Liveness
	return monitor.IsResponsive(holder) && monitor.RoundTrip(holder) > monitor.BaseRoundTrip(holder)+maxQueueDelay
}
