package replica

import (
	"slices"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// After a catch-up or an election, Raft sends a follower up to maxInflightBytes of committed entries at once. No write
// window counts those, and they would block all shards' messages to its node, so they are paced.

const (
	// These are shares of the configured capacity of a link. There is no maximum, because that may be too low.
	initialBacklogShare, minBacklogShare = 0.5, 0.125
	// The share shrinks if the echo of an append takes maxBacklogDelay more than a round trip, and grows otherwise.
	backlogShareIncrease, backlogShareDecrease = 1.125, 0.75
	maxBacklogDelay                            = 100 * time.Millisecond
	// While commits wait for a backlog, the share starts at 1 and doubles, until the first echo is maxSlowStartDelay late.
	maxSlowStartDelay = maxBacklogDelay / 2
	// backlogAppendBytes bounds the time for which one append delays other messages.
	backlogAppendBytes = 32 << 10
	// backlogPacerLifetime is how long an unused pacer keeps its share.
	backlogPacerLifetime = 5 * time.Second
)

// backlogPacer spaces the backlog that all shards of this node send to one other node.
type backlogPacer struct {
	share        float64
	nextSendTime mono.Time
	// The append sent at sampleTime should be echoed by sampleDeadline, which is 0 between samples.
	sampleTime, sampleDeadline mono.Time
	// doublingTime is when a doubling of share took effect, or 0 once a sample has tested it.
	doublingTime mono.Time
	hasLateEcho  bool
}

// isBacklog reports whether message starts more than a write window of committed entries.
func (l *leadership) isBacklog(peer *peerState, message *Message) bool {
	if message.Index >= l.commit || peer.follower.resync.isPaused || l.env.ReadLinkMbitS() <= 0 {
		return false
	}
	windowBytes := l.computeWriteWindow()
	return windowBytes < maxInflightBytes && l.log.SizeBytesAfter(message.Index)-l.log.SizeBytesAfter(l.commit) > windowBytes
}

// isBacklogAwaited reports whether the shard commits nothing before peer has its backlog.
func (l *leadership) isBacklogAwaited(peer *peerState) bool {
	return l.state.Config.FindReplica(peer.Replica).IsVoter() && !l.state.Config.HasQuorum(func(member *shard.Member) bool {
		other := l.findPeer(member.ReplicaId)
		return member.ReplicaId == l.id || other != nil && other.follower.ack.Index >= l.commit && l.env.Liveness.IsResponsive(other.Node)
	})
}

// reserveBacklogTime returns when byteCount bytes of a backlog may be sent to node.
func (e *Environment) reserveBacklogTime(node topology.NodeID, byteCount int, isAwaited bool) mono.Time {
	bytesPerNanosecond := e.ReadLinkMbitS() / 8e3
	if bytesPerNanosecond <= 0 {
		return e.Now
	}
	if e.backlogPacers == nil {
		e.backlogPacers = make(map[topology.NodeID]*backlogPacer)
	}
	pacer := e.backlogPacers[node]
	if pacer == nil || e.Now.Sub(pacer.nextSendTime) > backlogPacerLifetime {
		pacer = &backlogPacer{share: initialBacklogShare}
		e.backlogPacers[node] = pacer
	}
	if isAwaited && !pacer.hasLateEcho {
		pacer.share = max(pacer.share, 1)
	}
	sendTime, isBusy := max(e.Now, pacer.nextSendTime), pacer.nextSendTime > e.Now
	pacer.nextSendTime = sendTime.Add(time.Duration(float64(byteCount) / (pacer.share * bytesPerNanosecond)))
	if pacer.sampleDeadline != 0 && e.Now >= pacer.sampleDeadline {
		pacer.adjustShare(e.Host.IsDelivered(node, pacer.sampleTime), isBusy, isAwaited)
	}
	if pacer.sampleDeadline == 0 {
		pacer.startSample(sendTime, e.Liveness.BaseRoundTrip(node))
	}
	return sendTime
}

// adjustShare ends the current sample.
func (p *backlogPacer) adjustShare(isDelivered, isBusy, isAwaited bool) {
	wasDoubled := p.doublingTime != 0
	p.sampleDeadline, p.doublingTime, p.hasLateEcho = 0, 0, p.hasLateEcho || !isDelivered
	switch {
	case !isDelivered && wasDoubled:
		p.share /= 2
	case !isDelivered:
		p.share = max(p.share*backlogShareDecrease, minBacklogShare)
	case isBusy && isAwaited && !p.hasLateEcho:
		p.share, p.doublingTime = 2*p.share, p.nextSendTime
	case isBusy:
		p.share *= backlogShareIncrease
	}
}

// startSample samples the append sent at sendTime, unless that follows a doubling too closely to show its effect.
func (p *backlogPacer) startSample(sendTime mono.Time, roundTrip time.Duration) {
	if p.doublingTime == 0 {
		p.sampleTime, p.sampleDeadline = sendTime, p.nextSendTime.Add(roundTrip+maxBacklogDelay)
	} else if sendTime.Sub(p.doublingTime) >= maxBacklogDelay {
		p.sampleTime, p.sampleDeadline = sendTime, p.nextSendTime.Add(roundTrip+maxSlowStartDelay)
	}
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
