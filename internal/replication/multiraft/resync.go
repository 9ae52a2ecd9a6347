package multiraft

import (
	"cmp"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/flow"
	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	// targetResyncDelay is the queueing delay that a round may cause. Heartbeats share that queue, and a peer counts as
	// silent once the delay rises by 350 ms.
	targetResyncDelay = 120 * time.Millisecond
	// Followers that nobody waits for are not served until none has been waited for within resyncYieldDuration, so that the
	// link carries forwarded reads instead. They yield for at most maxResyncYieldDuration.
	resyncYieldDuration, maxResyncYieldDuration = 250 * time.Millisecond, 10 * time.Second
	// A node of a large region shares its shards with usualRegionPeerCount nodes of each other one, whose rounds use one link.
	usualRegionPeerCount = 4
)

var resyncLaw = flow.Law{MinLimit: 16 << 10, MaxLimit: 64 << 20, Decrease: 0.5, Increase: 1.5}

// resyncQueue paces what leaders send to the followers on a node that was interrupted. It works in rounds, each of
// which ends when the peer has echoed its last batch. The delay of that echo sizes the next round, so the pace follows
// the link, the other nodes that share it, and the event loops at both ends. While commits wait, rounds overlap,
// because one round per round trip leaves most of a long link idle.
type resyncQueue struct {
	waiting [replica.ResyncPriorityCount][]shard.ID
	timer   eventloop.Timer
	// The current round has sent the used bytes of window, from startedAt to sentAt.
	window            flow.Window
	startedAt, sentAt mono.Time
	// isRoundFull stays set if the limit rises. The echo of a later addition would measure only a part of the round.
	isRoundFull bool
	// needsMarker reports that a round which the next may overlap is yet to be followed by an empty batch at sentAt. Batches
	// of one millisecond share their echo, so only that of a later one shows that the whole round has arrived.
	needsMarker bool
	// earlierRounds precede the current one, and have no echo yet.
	earlierRounds []resyncRound
	// The last round with an echo sent echoedBytes, and caused echoedDelay.
	echoedBytes float64
	echoedDelay time.Duration
	// minRoundTrip is the shortest round trip of a heartbeat at the end of a round. Liveness.BaseRoundTrip follows a longer path
	// only over minutes, during which every round would seem to have caused a queue.
	minRoundTrip time.Duration
	// Followers of replica.ResyncBackground wait until yieldEnd, which never exceeds maxYieldEnd.
	yieldEnd, maxYieldEnd mono.Time
}

// findNext returns the most urgent list that is not empty and does not yield, or nil.
func (q *resyncQueue) findNext(now mono.Time) *[]shard.ID {
	for priority := range replica.ResyncPriorityCount {
		if priority == replica.ResyncBackground && now < q.yieldEnd {
			break
		}
		if len(q.waiting[priority]) > 0 {
			return &q.waiting[priority]
		}
		q.waiting[priority] = nil
	}
	return nil
}

// resyncRound is a round that had byteCount in flight at sentAt.
type resyncRound struct {
	byteCount float64
	sentAt    mono.Time
}

// closeRound moves the current round to earlierRounds. The next round may leave at once, so of a round that was spread
// over time only the bytes in flight together count.
func (q *resyncQueue) closeRound(now mono.Time) {
	inFlightShare := min(float64(now.Sub(q.sentAt)+targetResyncDelay)/float64(max(now.Sub(q.startedAt), 1)), 1)
	q.earlierRounds = append(q.earlierRounds, resyncRound{byteCount: inFlightShare * float64(q.window.Used), sentAt: q.sentAt})
	q.window.Used, q.isRoundFull = 0, false
}

// finishOldestRound sizes the current round from what the oldest one sent, since an unused budget says nothing about the capacity.
func (q *resyncQueue) finishOldestRound(now mono.Time, heartbeatRoundTrip time.Duration) {
	oldest, usedBytes := q.earlierRounds[0], q.window.Used
	q.minRoundTrip = min(cmp.Or(q.minRoundTrip, heartbeatRoundTrip), heartbeatRoundTrip)
	q.earlierRounds, q.echoedBytes, q.echoedDelay = q.earlierRounds[1:], oldest.byteCount, now.Sub(oldest.sentAt)-q.minRoundTrip
	q.window.FinishRound(q.echoedBytes, q.echoedDelay, targetResyncDelay)
	q.window.Used = usedBytes
}

// computeOverlapDelay returns the time until the current round has left the link at the last measured rate, after which
// the next may start without its echo. mayOverlap is false unless commits wait, and no echo is late.
func (q *resyncQueue) computeOverlapDelay(now mono.Time) (delay time.Duration, mayOverlap bool) {
	isEchoLate := len(q.earlierRounds) > 0 && now.Sub(q.earlierRounds[0].sentAt) > q.minRoundTrip+targetResyncDelay
	if !q.isRoundFull || len(q.waiting[replica.ResyncBlocksCommits]) == 0 || q.echoedBytes < float64(q.window.MinLimit) || isEchoLate {
		return 0, false
	}
	transferTime := time.Duration(float64(q.echoedDelay) * float64(q.window.Used) / q.echoedBytes)
	return q.sentAt.Add(max(transferTime, targetResyncDelay)).Sub(now), true
}

// QueueResync implements replica.Host.
func (h *Host) QueueResync(id shard.ID, node topology.NodeID, priority replica.ResyncPriority) {
	l := h.ensureLink(node)
	if l.resync == nil {
		law := resyncLaw
		law.MinLimit = flow.LimitToLinkShare(h.config.Topology, law.MinLimit, targetResyncDelay/usualRegionPeerCount)
		l.resync = &resyncQueue{window: flow.NewWindow(law, law.MinLimit), timer: h.config.Loop.NewTimer(func() { h.continueResync(l) })}
		l.resync.maxYieldEnd = h.env.Now.Add(maxResyncYieldDuration)
	}
	q := l.resync
	if q.findNext(h.env.Now) == nil {
		q.timer.Reset(0)
	}
	if priority <= replica.ResyncRemoteReads {
		q.yieldEnd = min(h.env.Now.Add(resyncYieldDuration), q.maxYieldEnd)
	}
	q.waiting[priority] = append(q.waiting[priority], id)
}

// RaiseResyncBudget implements replica.Host.
func (h *Host) RaiseResyncBudget(node topology.NodeID, budgetBytes int) {
	if q := h.ensureLink(node).resync; q != nil && budgetBytes > q.window.Limit() {
		q.window.SetLimit(budgetBytes)
		q.timer.Reset(0)
	}
}

// continueResync calls Resync for waiting followers, within the budget of the current round.
func (h *Host) continueResync(l *link) {
	h.readClock()
	q := l.resync
	if q.needsMarker && h.env.Now >= q.sentAt {
		q.needsMarker, l.needsEcho = false, true
		h.markPending(l)
	}
	if delay, mayOverlap := q.computeOverlapDelay(h.env.Now); mayOverlap && delay <= 0 || q.window.Used > 0 && h.IsDelivered(l.node, q.sentAt) {
		q.closeRound(h.env.Now)
	}
	for len(q.earlierRounds) > 0 && h.IsDelivered(l.node, q.earlierRounds[0].sentAt) {
		q.finishOldestRound(h.env.Now, h.config.Liveness.RoundTrip(l.node))
	}
	if q.window.Used == 0 {
		q.startedAt = h.env.Now
	}
	for range backgroundBatchCount {
		list := q.findNext(h.env.Now)
		if list == nil || q.isRoundFull {
			break
		}
		if g := h.groups[(*list)[0]]; g != nil {
			q.window.Used, q.sentAt = q.window.Used+g.Resync(l.node, q.window.CountFree()), h.env.Now
			if q.isRoundFull = q.window.IsFull(); q.isRoundFull && list == &q.waiting[replica.ResyncBlocksCommits] {
				q.needsMarker, q.sentAt = true, q.sentAt.Add(time.Millisecond)
			}
			l.needsEcho = true
			h.markPending(l)
			h.markDirty(g)
		}
		*list = (*list)[1:]
	}
	h.scheduleFlush()
	switch overlapDelay, mayOverlap := q.computeOverlapDelay(h.env.Now); {
	case q.needsMarker:
		q.timer.Reset(q.sentAt.Sub(h.env.Now))
	case q.findNext(h.env.Now) == nil:
		if len(q.waiting[replica.ResyncBackground]) > 0 {
			q.timer.Reset(q.yieldEnd.Sub(h.env.Now))
		}
	case mayOverlap:
		q.timer.Reset(min(overlapDelay, probeInterval))
	case q.isRoundFull:
		q.timer.Reset(probeInterval)
	default:
		q.timer.Reset(backgroundInterval)
	}
}

// observeResyncEcho ends the rounds of l that have been echoed.
func (h *Host) observeResyncEcho(l *link) {
	isEchoed := func(sentAt mono.Time) bool { return l.echoedTime >= h.encodeTime(sentAt) }
	if q := l.resync; q != nil && (q.window.Used > 0 && isEchoed(q.sentAt) || len(q.earlierRounds) > 0 && isEchoed(q.earlierRounds[0].sentAt)) {
		h.continueResync(l)
	}
}

// cancelResync empties the queue of node. Its replicas ask again when they hear of the liveness event.
func (h *Host) cancelResync(node topology.NodeID) {
	if l := h.links.byNode[node]; l != nil && l.resync != nil {
		l.resync.timer.Stop()
		l.resync = nil
	}
}
