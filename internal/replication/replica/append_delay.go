package replica

import (
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/lease"
)

// An entry blocks a holder's reads of its keys from its arrival until the holder hears of its commit. The commit waits
// for the farthest holder anyway, so nearer ones get the entry later, and block for only their own round trip (rule 30).

const (
	// ackMargin is how long before the last acknowledgement those of delayed appends should arrive. It absorbs jitter.
	ackMargin = 8 * time.Millisecond
	// A delay below minAppendDelay is not worth a timer. maxAppendDelay keeps a delayed append from seeming lost.
	minAppendDelay, maxAppendDelay = 10 * time.Millisecond, resendInterval - ackMargin
)

type delayedAppend struct {
	message *Message
	// sendAt is 0 for a paced append until that is the first of its queue.
	sendAt  mono.Time
	isPaced bool
}

// computeAppendDelay returns how long the entries of message can wait without delaying their commit.
func (l *leadership) computeAppendDelay(peer *peerState, message *Message) time.Duration {
	if peer.follower.ack.Index == 0 {
		return 0
	}
	return l.computeHolderDelay(peer.Peer, message.Index)
}

// computeHolderDelay is computeAppendDelay for the entries after previousIndex, and for a member or a cache.
func (l *leadership) computeHolderDelay(peer lease.Peer, previousIndex uint64) time.Duration {
	if l.handoff != nil || !l.leases.grantor.HasReader(peer.Replica) {
		return 0
	}
	if l.visibility.lastIndex > previousIndex {
		return 0 // The entry blocks no read before its visibility time.
	}
	times := l.predictCommitTimes()
	ackTime := times.commit
	if l.conditional.requestedIndex > previousIndex {
		ackTime = times.conditionalCommit
	}
	delay := ackTime - l.env.Liveness.BaseRoundTrip(peer.Node) - ackMargin
	if delay < minAppendDelay {
		return 0
	}
	return min(delay, maxAppendDelay)
}

// delayAppend reports whether it has queued message. Raft's limits on appends in flight bound that queue.
func (l *leadership) delayAppend(peer *peerState, message *Message) bool {
	f := peer.follower
	if len(message.Entries) == 0 {
		if len(f.delayed) > 0 {
			// A commit index must not wait. The append that carries it follows the last entry that was sent.
			message.Index, message.LogTerm = f.delayed[0].message.Index, f.delayed[0].message.LogTerm
		}
		return false
	}
	if last := len(f.delayed) - 1; last >= 0 && f.delayed[last].isPaced || l.isBacklog(peer, message) {
		l.queueBacklog(peer, message)
		return true
	}
	if f.appendDelay = l.computeAppendDelay(peer, message); f.appendDelay == 0 && len(f.delayed) == 0 {
		return false
	}
	sendAt := l.env.Now.Add(f.appendDelay)
	for position := len(f.delayed) - 1; position >= 0 && f.delayed[position].sendAt > sendAt; position-- {
		f.delayed[position].sendAt = sendAt
	}
	f.delayed = append(f.delayed, delayedAppend{message: message, sendAt: sendAt})
	l.scheduleWakeup(f.delayed[0].sendAt)
	return true
}

func (l *leadership) sendDelayedAppends(peer *peerState) {
	f := peer.follower
	for len(f.delayed) > 0 && l.pollAppend(peer, &f.delayed[0]) {
		message := f.delayed[0].message
		message.Commit = l.commit
		l.sendToFollower(peer, message)
		if f.delayed = f.delayed[1:]; len(f.delayed) == 0 {
			f.delayed = nil
		}
	}
}

// pollAppend reports whether first is due, and otherwise schedules a wakeup for that time.
func (l *leadership) pollAppend(peer *peerState, first *delayedAppend) bool {
	if first.sendAt == 0 {
		first.sendAt = l.env.Links.ReserveBacklogTime(peer.Node, first.message.SizeVT(), l.isBacklogAwaited(peer))
	}
	return l.handoff != nil && !first.isPaced || l.pollDeadline(first.sendAt)
}
