package replica

import (
	"slices"
	"time"

	"sunkv/internal/platform/mono"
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
	// backlogAppendBytes bounds the time for which one append delays other messages.
	backlogAppendBytes = 32 << 10
	// backlogPacerLifetime is how long an unused pacer keeps its share.
	backlogPacerLifetime = 5 * time.Second
)

// backlogPacer spaces the backlog that all shards of this node send to one other node.
type backlogPacer struct {
	share        float64
	nextSendTime mono.Time
	// The append sent at sampleTime should be echoed by sampleDeadline.
	sampleTime, sampleDeadline mono.Time
}

// isBacklog reports whether message starts more than a write window of committed entries.
func (l *leadership) isBacklog(peer *peerState, message *Message) bool {
	if message.Index >= l.commit || peer.follower.resync.isPaused || l.env.ReadLinkMbitS() <= 0 {
		return false
	}
	windowBytes := l.computeWriteWindow()
	return windowBytes < maxInflightBytes && l.log.SizeBytesAfter(message.Index)-l.log.SizeBytesAfter(l.commit) > windowBytes
}

// reserveBacklogTime returns when byteCount bytes of a backlog may be sent to node.
func (e *Environment) reserveBacklogTime(node topology.NodeID, byteCount int) mono.Time {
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
	sendTime, isBusy := max(e.Now, pacer.nextSendTime), pacer.nextSendTime > e.Now
	pacer.nextSendTime = sendTime.Add(time.Duration(float64(byteCount) / (pacer.share * bytesPerNanosecond)))
	if e.Now >= pacer.sampleDeadline {
		if !e.Host.IsDelivered(node, pacer.sampleTime) {
			pacer.share = max(pacer.share*backlogShareDecrease, minBacklogShare)
		} else if isBusy {
			pacer.share *= backlogShareIncrease
		}
		pacer.sampleTime, pacer.sampleDeadline = sendTime, pacer.nextSendTime.Add(e.Liveness.BaseRoundTrip(node)+maxBacklogDelay)
	}
	return sendTime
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
