package replica

import (
	"math"
	"time"
)

// commitTimes predicts the course of an entry from the round trips to the leader, without disks and queues.
type commitTimes struct {
	// farthest is the member with a read grant that has the longest round trip, or nil.
	farthest *peerState
	// farthestRoundTrip is its round trip, and otherRoundTrip the longest one of any other holder.
	farthestRoundTrip, otherRoundTrip time.Duration
	// commit is the time from the proposal to the commit, and conditionalCommit that to the conditional commit for farthest.
	commit, conditionalCommit time.Duration
}

func (l *leadership) predictCommitTimes() (times commitTimes) {
	times.otherRoundTrip = l.findCacheRoundTrip()
	for _, peer := range l.peers {
		if !l.leases.grantor.HasReader(peer.Replica) {
			continue
		}
		roundTrip := l.env.Liveness.BaseRoundTrip(peer.Node)
		times.otherRoundTrip = max(times.otherRoundTrip, min(roundTrip, times.farthestRoundTrip))
		if roundTrip > times.farthestRoundTrip {
			times.farthest, times.farthestRoundTrip = peer, roundTrip
		}
	}
	times.commit = max(times.farthestRoundTrip, times.otherRoundTrip, l.findQuorumRoundTrip(nil))
	times.conditionalCommit = min(max(times.otherRoundTrip, l.findQuorumRoundTrip(times.farthest)), times.commit)
	return times
}

// findQuorumRoundTrip returns the round trip to the nearest voter other than excluded.
func (l *leadership) findQuorumRoundTrip(excluded *peerState) time.Duration {
	nearest := time.Duration(math.MaxInt64)
	for _, peer := range l.peers {
		if peer != excluded && l.state.Config.FindReplica(peer.Replica).IsVoter() {
			nearest = min(nearest, l.env.Liveness.BaseRoundTrip(peer.Node))
		}
	}
	return nearest
}

// computeSaving returns how much earlier a conditional commit lets the farthest holder apply an entry.
func (t *commitTimes) computeSaving() time.Duration { return t.commit - t.conditionalCommit }

// computeLastNotice returns the time from the proposal until every holder may apply the entry.
func (t *commitTimes) computeLastNotice() time.Duration {
	return max(t.commit+t.otherRoundTrip/2, t.conditionalCommit+t.farthestRoundTrip/2)
}
