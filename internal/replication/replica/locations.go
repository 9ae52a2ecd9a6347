package replica

import "math"

// Two voters in one location are a quorum, but can be destroyed together. A commit therefore also waits for a voter in another
// location, as long as one acknowledges in time (rule 32). Waiting longer would let that voter's failure stop the shard.

// isColocated reports whether the member peer shares this leader's location, in a cluster that has colocated regions.
func (l *leadership) isColocated(peer *peerState) bool {
	locations, config := l.env.Liveness.ReadLocations(), l.state.Config
	return len(locations) > 0 && locations.AreColocated(config.FindReplica(l.id).GetRegion(), config.FindReplica(peer.Replica).GetRegion())
}

// computeLocationLimit returns the index up to which rule 32 lets a quorum of this leader's location commit.
func (l *leadership) computeLocationLimit() uint64 {
	var limit uint64
	isAwaited := false
	for _, peer := range l.peers {
		if l.state.Config.FindReplica(peer.Replica).IsVoter() && !l.isColocated(peer) {
			limit = max(limit, peer.follower.ack.Index)
			isAwaited = isAwaited || l.pollTimelyVoter(peer)
		}
	}
	if !isAwaited {
		return math.MaxUint64
	}
	return limit
}

// pollTimelyVoter reports whether the next acknowledgement of peer can arrive in time, and schedules a wakeup for its deadline.
func (l *leadership) pollTimelyVoter(peer *peerState) bool {
	monitor := l.env.Liveness
	awaitsFirstAck := peer.follower.ack.Index == 0 && monitor.IsResponsive(peer.Node)
	return (awaitsFirstAck || l.isCaughtUp(peer)) && !monitor.IsSlow(peer.Node) && !l.pollAckDeadline(peer)
}
