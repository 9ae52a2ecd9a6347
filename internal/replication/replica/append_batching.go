package replica

import (
	"cmp"
	"slices"
	"time"

	"sunkv/internal/replication/lease"
	"sunkv/internal/replication/raftlog"
)

// A commit needs only the nearer of two followers. A busy leader therefore sends the other one a single append per
// appendBatchInterval. If the nearer one stalls, commits take that much longer until it counts as late.
const (
	appendBatchInterval = 100 * time.Millisecond
	// maxMergedEntryCount keeps a merged append within about maxMessageBytes.
	maxMergedEntryCount = maxMessageBytes / maxBatchedPayloadBytes
	// roundTripGranularity keeps jitter from changing which follower is the nearer one.
	roundTripGranularity = 4 * time.Millisecond
)

// mayBatchAppends reports whether no commit and no read waits for the acknowledgements of peer.
func (l *leadership) mayBatchAppends(peer *peerState) bool {
	if l.env.Now >= l.env.BusyUntil || l.handoff != nil || l.changeIndex > peer.follower.commit || l.summary.isJoint ||
		!peer.follower.wasCaughtUp || l.leases.grantor.IsBoundTo(lease.ReadGrant, peer.Replica) || l.isGrantee(peer) {
		return false
	}
	readDistance := func(peer *peerState) time.Duration {
		return l.env.Liveness.BaseRoundTrip(peer.Node) / roundTripGranularity
	}
	return slices.ContainsFunc(l.peers, func(other *peerState) bool {
		return other != peer && other.follower.wasCaughtUp &&
			cmp.Or(cmp.Compare(readDistance(other), readDistance(peer)), cmp.Compare(other.Replica, peer.Replica)) < 0 &&
			l.state.Config.FindReplica(other.Replica).IsVoter()
	})
}

// mergeAppends moves the entries of second to first and recycles second, if they are consecutive and small.
func (l *leadership) mergeAppends(first, second *Message) bool {
	isLarge := func(entry *raftlog.Entry) bool { return len(entry.Data) > maxBatchedPayloadBytes }
	if first.Term != second.Term || first.Index+uint64(len(first.Entries)) != second.Index ||
		len(first.Entries)+len(second.Entries) > maxMergedEntryCount || slices.ContainsFunc(second.Entries, isLarge) {
		return false
	}
	first.Entries = append(first.Entries, second.Entries...)
	second.Entries = recycleList(second.Entries)
	l.env.RecycleMessage(second)
	return true
}
