package replica

import (
	"slices"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
)

// maxUnackedBytes bounds the updates that a cache has not acknowledged. No write window counts them.
const maxUnackedBytes = 1 << 20

// updateStream is the progress of a subscription. No update is repeated: after a loss, the cache subscribes again.
type updateStream struct {
	// noticedIndex is the last entry whose notice was sent, and ackedIndex the last whose notice was acknowledged.
	noticedIndex, ackedIndex uint64
	// delayed holds the last indexes of the notices that wait because of rule 30, in order.
	delayed []delayedNotices
	// effects holds those that a resuming subscription has collected.
	effects [][]byte
	unacked []sentUpdate
	// unackedBytes counts unacked and effects.
	unackedBytes int
}

type delayedNotices struct {
	lastIndex uint64
	sendAt    mono.Time
}

type sentUpdate struct {
	noticedIndex, appliedIndex uint64
	sizeBytes                  int
	sentAt                     mono.Time
}

func (s *updateStream) recordAck(ack *Message) {
	s.ackedIndex = max(s.ackedIndex, ack.Index)
	for len(s.unacked) > 0 && s.unacked[0].noticedIndex <= ack.Index && s.unacked[0].appliedIndex <= ack.Commit {
		s.unackedBytes, s.unacked = s.unackedBytes-s.unacked[0].sizeBytes, s.unacked[1:]
	}
}

// findCacheAcked is rule L3: a cache has acknowledged nothing to a leader with which it has no subscription.
func (l *leadership) findCacheAcked(id uint64) uint64 {
	if s := l.findSubscription(id); s != nil {
		return s.ackedIndex
	}
	return 0
}

// findCacheRoundTrip returns the longest round trip to a cache that commits wait for, or 0.
func (l *leadership) findCacheRoundTrip() (longest time.Duration) {
	for _, s := range l.subscriptions {
		if s.phase == subscriptionOpen && s.isGranted {
			longest = max(longest, l.env.Liveness.BaseRoundTrip(s.Node))
		}
	}
	return longest
}

// pollUpdateDeadline is pollAckDeadline for a cache.
func (l *leadership) pollUpdateDeadline(s *subscription) (isLate bool) {
	return len(s.unacked) > 0 && l.pollDeadline(l.skipPause(s.unacked[0].sentAt).Add(ackTimeout+l.env.Liveness.BaseRoundTrip(s.Node)))
}

// sendDueUpdate sends the notices of new entries, once rule 30 no longer delays them.
func (l *leadership) sendDueUpdate(s *subscription) {
	if last := len(s.delayed) - 1; l.lastIndex > s.noticedIndex && (last < 0 || l.lastIndex > s.delayed[last].lastIndex) {
		s.delayed = append(s.delayed, delayedNotices{lastIndex: l.lastIndex, sendAt: l.env.Now.Add(l.computeHolderDelay(s.Peer, l.lastIndex-1))})
	}
	dueIndex := s.noticedIndex
	for _, notices := range s.delayed {
		if l.pollDeadline(notices.sendAt) {
			dueIndex = max(dueIndex, notices.lastIndex)
		}
	}
	s.delayed = slices.DeleteFunc(s.delayed, func(notices delayedNotices) bool { return notices.lastIndex <= dueIndex })
	if dueIndex > s.noticedIndex {
		l.sendUpdate(s, &Message{Kind: Kind_KIND_UPDATE}, dueIndex, l.state.Index)
	}
}

// sendUpdate adds the notices up to lastIndex to message, whose effects lead to appliedIndex, and sends it.
func (l *leadership) sendUpdate(s *subscription, message *Message, lastIndex, appliedIndex uint64) {
	message.Term, message.Index, message.Commit = l.term, s.noticedIndex, appliedIndex
	tester, _ := l.env.SelectMachine(string(l.state.Config.Name)).(kv.ConflictTester)
	sizeBytes := message.SizeVT()
	for ; s.noticedIndex < lastIndex && s.unackedBytes+sizeBytes <= maxUnackedBytes; s.noticedIndex++ {
		notice := l.findUnapplied(s.noticedIndex + 1).buildNotice(tester)
		message.Entries = append(message.Entries, l.env.spareEntries.take().Encode(notice))
		sizeBytes += len(notice.Data) + entryOverheadBytes
	}
	if s.unackedBytes += sizeBytes; s.unackedBytes > maxUnackedBytes {
		l.penalizeSubscription(s)
		return
	}
	s.unacked = append(s.unacked, sentUpdate{noticedIndex: s.noticedIndex, appliedIndex: appliedIndex, sizeBytes: sizeBytes, sentAt: l.env.Now})
	l.send(s.Peer, message)
}

func (s *subscription) needsEffects() bool {
	return s.phase == subscriptionResuming || s.phase == subscriptionOpen
}

// newEffectCapture returns nil unless a subscription needs the effects of the next ApplyTask. l may be nil.
func (l *leadership) newEffectCapture() *effectCapture {
	if l == nil || !slices.ContainsFunc(l.subscriptions, (*subscription).needsEffects) {
		return nil
	}
	return &effectCapture{}
}

// publishEffects passes the effects of a finished task to the subscriptions, while its entries are still in l.unapplied.
func (l *leadership) publishEffects(task *ApplyTask) {
	for _, s := range l.subscriptions {
		switch {
		case !s.needsEffects():
		case task.isDamaged, s.unackedBytes+task.effects.sizeBytes > maxUnackedBytes:
			l.penalizeSubscription(s)
		case s.phase == subscriptionResuming:
			s.effects, s.unackedBytes = append(s.effects, task.effects.finished...), s.unackedBytes+task.effects.sizeBytes
		default:
			if effects, canSend := l.limitEffects(s, task); canSend {
				l.sendUpdate(s, &Message{Kind: Kind_KIND_UPDATE, Subscription: &SubscriptionData{Effects: effects}}, task.state.Index, task.state.Index)
			} else {
				l.penalizeSubscription(s)
			}
		}
	}
}
