package replica

import (
	"slices"

	"sunkv/internal/shard"
)

// After a catch-up or an election, Raft sends a follower up to maxInflightBytes of committed entries at once. No write
// window counts those, and they would block all shards' messages to its node, so they are paced.

// backlogAppendBytes bounds the time for which one append delays other messages.
const backlogAppendBytes = 32 << 10

// isBacklog reports whether message starts more than a write window of committed entries.
func (l *leadership) isBacklog(peer *peerState, message *Message) bool {
	if message.Index >= l.commit || peer.follower.resync.isPaused || !l.env.Links.ReadLinkRate().IsKnown() {
		return false
	}
	windowBytes := l.computeWriteWindow(l.findCommitRoundTrip())
	return windowBytes < maxInflightBytes && l.log.SizeBytesAfter(message.Index)-l.log.SizeBytesAfter(l.commit) > windowBytes
}

// isBacklogAwaited reports whether the shard commits nothing before peer has its backlog.
func (l *leadership) isBacklogAwaited(peer *peerState) bool {
	return l.state.Config.FindReplica(peer.Replica).IsVoter() && !l.state.Config.HasQuorum(func(member *shard.Member) bool {
		other := l.findPeer(member.ReplicaId)
		return member.ReplicaId == l.id || other != nil && other.follower.ack.Index >= l.commit && l.env.Liveness.IsResponsive(other.Node)
	})
}

// queueBacklog queues the entries of message as paced appends of about backlogAppendBytes.
func (l *leadership) queueBacklog(peer *peerState, message *Message) {
	f := peer.follower
	if last := len(f.delayed) - 1; last >= 0 && f.delayed[last].message.Index >= message.Index { // Raft has gone back after a loss.
		f.delayed = slices.DeleteFunc(f.delayed, func(queued delayedAppend) bool { return queued.message.Index >= message.Index })
	}
	previous, byteCount := message.EntryID(), backlogAppendBytes
	var part *Message
	for _, entry := range message.Entries {
		if byteCount >= backlogAppendBytes {
			part, byteCount = &Message{Kind: Kind_KIND_APPEND, Term: message.Term, Index: previous.Index, LogTerm: previous.Term}, 0
			f.delayed = append(f.delayed, delayedAppend{message: part, isPaced: true})
		}
		part.Entries, byteCount = append(part.Entries, entry), byteCount+len(entry.Data)+entryOverheadBytes
		previous = EntryID{Term: entry.Term, Index: previous.Index + 1}
	}
	l.sendDelayedAppends(peer)
}
