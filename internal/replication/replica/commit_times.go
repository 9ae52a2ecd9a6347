package replica

import (
	"math"
	"time"
)

// commitTimes predicts the course of an entry from the round trips to the leader, without disks and queues.
type commitTimes struct {
	// farthest is the member with a read grant that has the longest round trip, or nil.
	farthest *peerState
	// farthestRoundTrip is its round trip, and otherRoundTrip the longest one of any other such member.
	farthestRoundTrip, otherRoundTrip time.Duration
	// commit is the time from the proposal to the commit, and conditionalCommit that to the conditional commit for farthest.
	commit, conditionalCommit time.Duration
}

// predictCommitTimes returns the zero value if no other node holds a read grant.
func (l *leadership) predictCommitTimes() (times commitTimes) {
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
	cacheRoundTrip := l.findCacheRoundTrip()
	if times.farthest == nil && cacheRoundTrip == 0 {
		return times
	}
	times.commit = max(times.farthestRoundTrip, cacheRoundTrip, l.findQuorumRoundTrip(nil))
	times.conditionalCommit = min(max(times.otherRoundTrip, cacheRoundTrip, l.findQuorumRoundTrip(times.farthest)), times.commit)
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

// computeLastNotice returns the time from the proposal until every member with a lease may apply the entry. A cache
// waits for the effects of the leader, so a later time would not help it.
func (t *commitTimes) computeLastNotice() time.Duration {
	return max(t.commit+t.otherRoundTrip/2, t.conditionalCommit+t.farthestRoundTrip/2)
}
