package replica

import "math"

// ResyncPriority orders the followers that wait for their link after an interruption, lowest value first.
type ResyncPriority uint8

const (
	// ResyncBlocksCommits is a voter that lacks entries, and without which its shard commits nothing.
	ResyncBlocksCommits ResyncPriority = iota
	// resyncAwaited is any other follower that a write or a handoff waits for.
	resyncAwaited
	// The granteePriorityCount priorities from resyncGrantee on are those of followers that get a read lease once they have caught up.
	resyncGrantee
	// resyncRemoteReads lacks entries of a shard whose reads are forwarded, perhaps from the follower's region.
	resyncRemoteReads ResyncPriority = iota - 1 + granteePriorityCount
	// resyncContact needs only a heartbeat for now, without which it would campaign.
	resyncContact
	// resyncBackground lacks entries that nobody waits for.
	resyncBackground
	// ResyncPriorityCount is the number of priorities.
	ResyncPriorityCount
)

const (
	// A grantee with maxReadsPerByte hourly reads for each byte of its catch-up has the priority resyncGrantee. Each halving adds 1.
	granteePriorityCount, maxReadsPerByte = 24, 1 << 13
	// grantBytes is about the size of the messages that precede a lease.
	grantBytes = 256
	// Without a forecast, each missed entry stands for readsPerMissedEntry hourly reads, and a waiting read for readsPerWaitingRead.
	readsPerMissedEntry, readsPerWaitingRead = 512, 1 << 14
)

func (l *leadership) rankResync(peer *peerState) ResyncPriority {
	state := &peer.follower.resync
	switch state.hasRemoteReads = state.isPaused && (state.hasRemoteReads || l.driver.hasWaitingReads()); {
	case l.IsActive() && l.isBlockingCommits(peer):
		return ResyncBlocksCommits
	case l.isHandoffTarget(peer), l.IsActive() && !l.hasQuorumWithout(peer):
		return resyncAwaited
	case l.isGrantee(peer):
		return l.rankGrantee(peer)
	case state.hasRemoteReads:
		return resyncRemoteReads
	case !state.isPaused || !state.hasAnswered:
		return resyncContact
	}
	return resyncBackground
}

// rankGrantee orders grantees by the reads that each byte makes local. A catch-up that has begun moves ahead, because only its
// end has a use: in turns with all others, that of a busy shard would never overtake its writes.
func (l *leadership) rankGrantee(peer *peerState) ResyncPriority {
	state := &peer.follower.resync
	missedCount := float64(l.lastIndex - max(peer.follower.ack.Index, l.firstIndex))
	missedBytes := missedCount * float64(l.log.SizeBytes()) / float64(max(l.lastIndex-l.log.StartIndex(), 1))
	readsPerHour := float64(state.readsPerHour)
	if readsPerHour == 0 {
		readsPerHour = missedCount * readsPerMissedEntry
	}
	if state.hasRemoteReads {
		readsPerHour += readsPerWaitingRead
	}
	if state.hasAnswered || state.sentIndex != 0 {
		readsPerHour *= 4
	}
	halvingCount := math.Log2(maxReadsPerByte * (missedBytes + grantBytes) / max(readsPerHour, 1))
	return resyncGrantee + ResyncPriority(min(max(halvingCount, 0), granteePriorityCount-1))
}
