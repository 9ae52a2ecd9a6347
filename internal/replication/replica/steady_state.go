package replica

import "sunkv/internal/platform/mono"

// The Raft library's state of a shard spans a dozen objects, which are rarely in the CPU's cache. The conditions in this file
// spare a shard in a steady state the calls that could cause no output.

// isSettled reports whether peer has acknowledged the whole log, all of which is committed, and needs no announcement of that.
// Raft then gets its acknowledgement from stepWithheldAcks once this no longer holds, and does not get its heartbeat responses.
func (l *leadership) isSettled(peer *peerState) bool {
	f := peer.follower
	return f.isPipelined && f.ack.Index == l.lastIndex && l.commit == l.lastIndex && !l.needsCommitIndex(peer)
}

// reportAppliedIndex tells Raft the applied index. Raft needs it to campaign and to change the members, and the log must reach it.
// On the fast path, syncRaft does that.
func (c *core) reportAppliedIndex() {
	if !c.isOnFastPath() {
		reportApplied(&c.rawNode, &c.state.Index)
	}
}

// maxProcessDelay is the longest wait of a response for which CanDelayProcess is true. A leader that has sent to a follower
// wakes up within that time anyway, unless the round trip is long.
const maxProcessDelay = 2 * resendInterval

// CanDelayProcess reports whether Process can wait until wakeAt, although response, from a follower, has just been stepped. That holds
// for one that only confirms what the other follower has committed, in a shard without readers, waiting requests or changes.
func (r *Replica) CanDelayProcess(response *Message, wakeAt mono.Time) bool {
	l := r.leadership
	if l == nil || !r.isOnFastPath() || r.output != nil || wakeAt == 0 || wakeAt.Sub(r.env.Now) > maxProcessDelay || response.Reject ||
		response.Kind != Kind_KIND_APPEND_RESPONSE && response.Kind != Kind_KIND_HEARTBEAT_RESPONSE {
		return false
	}
	sender := r.findPeer(response.From)
	if sender == nil || !sender.follower.wasCaughtUp || sender.follower.resync.isPaused || sender.follower.ack.Index > r.commit {
		return false
	}
	isCommitProcessed := r.readState.view.visibleLimit == r.commit
	return isCommitProcessed && !r.summary.hasReaders && len(l.subscriptions) == 0 && !r.isChanging() && !l.isSuspended &&
		!r.hasQueuedWrites() && !r.hasWaitingReads() && r.log.SizeBytes() < truncationBytes
}
