package router

import (
	"fmt"
	"time"

	"sunkv/internal/platform/flow"
	"sunkv/internal/platform/peer"
)

const (
	// A write is large if it occupies a link for largeWriteTime.
	largeWriteTime = 100 * time.Millisecond
	// A write's result above maxInlineResultBytes uses peer.ClassReplication only while that holds at most maxInlineQueueBytes.
	maxInlineResultBytes, maxInlineQueueBytes = 256, 64 << 10
)

// estimateTransferTime returns how long byteCount bytes occupy a link between regions, or 0 if its capacity is unknown.
func (r *Router) estimateTransferTime(byteCount int) time.Duration {
	return flow.ReadLinkRate(r.config.Topology).ComputeTransferTime(byteCount)
}

// estimateWriteTransferTime returns the time that op spends on links, on the way to leader and from there to a voter.
func (r *Router) estimateWriteTransferTime(op *operation, leader path) time.Duration {
	linkCount, clusterView := 1, r.config.Topology
	nextHop, _ := clusterView.Node(leader.nextHop)
	target, _ := clusterView.Node(leader.target)
	if nextHop.Region != clusterView.Self().Region {
		linkCount++
	}
	if target.Region != nextHop.Region {
		linkCount++
	}
	return r.estimateTransferTime(linkCount * op.byteCount)
}

func (r *Router) isLargeWrite(op *operation) bool {
	return op.byteCount > maxSmallResultBytes && !op.state.isSystem && r.estimateTransferTime(op.byteCount) >= largeWriteTime
}

// refuseOversizedWrites fails the unsent large writes that cannot cross their links by their deadline. They would delay all
// shards, and end with an unknown outcome.
func (r *Router) refuseOversizedWrites(state *shardState, leader path) {
	for index := state.sentWriteCount; index < len(state.writes) && state.writes[index].sequence <= state.lastLargeWrite; {
		op := state.writes[index]
		if r.isLargeWrite(op) && !op.mayHaveApplied() {
			neededTime := r.estimateWriteTransferTime(op, leader) + r.estimateRoundTrip(leader.nextHop)
			timeLeft := op.deadline.Sub(r.loop.Now())
			// The extension of a deadline covers a failover, and no transfer: the leader would refuse the attempt as expired.
			if transitTime := r.computeTransitTime(op); leader.target != r.self && !r.isInOwnRegion(leader.nextHop) && r.estimateTransferTime(op.byteCount) > transitTime {
				timeLeft = transitTime
			}
			if neededTime > timeLeft {
				r.stats.OverloadCount++
				r.fail(op, fmt.Errorf("its %d bytes need %v at link_mbit_s %v, and its deadline is in %v", op.byteCount,
					neededTime.Round(time.Millisecond), r.config.Topology.Settings().LinkMbitS, timeLeft.Round(time.Millisecond)))
				continue
			}
		}
		index++
	}
}

// chooseResultClass returns the class of a reply with a write's result of byteCount bytes. isTimely is false if that cannot
// arrive by the write's deadline.
func (s *server) chooseResultClass(address replyAddress, byteCount int) (class peer.Class, isTimely bool) {
	r := s.router
	if byteCount <= maxInlineResultBytes || byteCount+r.config.Network.QueuedBytes(address.to, peer.ClassReplication) <= maxInlineQueueBytes {
		return peer.ClassReplication, true
	}
	// The queued bytes include those that have arrived within the last round trip.
	queueTime := r.estimateTransferTime(r.config.Network.QueuedBytes(address.to, peer.ClassLargeWrite)) - r.estimateRoundTrip(address.to)/2
	return peer.ClassLargeWrite, queueTime <= 0 || r.loop.Now().Add(queueTime) < address.deadline || r.findWindow(address.to) == nil
}
