package peerlink

import (
	"cmp"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/flow"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/batching"
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	// targetResyncDelay is the queueing delay that a round may cause. Heartbeats share that queue, and a peer counts as
	// silent once the delay rises by 350 ms.
	targetResyncDelay = 120 * time.Millisecond
	// On a link of known capacity, the first round has up to maxInitialResyncBytes.
	maxInitialResyncBytes = 1 << 20
	// Under any delay, the rounds to a region keep minResyncTrafficShare of this node's traffic to it.
	minResyncTrafficShare = 0.25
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
	// trafficBytes is the result of countTrafficBytes at trafficSampledAt.
	trafficBytes     uint64
	trafficSampledAt mono.Time
}

// findNext returns the most urgent list that is not empty, or nil.
func (q *resyncQueue) findNext() *[]shard.ID {
	for priority := range replica.ResyncPriorityCount {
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

// QueueResync implements replica.Links.
func (s *Set) QueueResync(id shard.ID, node topology.NodeID, priority replica.ResyncPriority) {
	l := s.ensureLink(node)
	if l.resync == nil {
		law, shareDuration := resyncLaw, targetResyncDelay/usualRegionPeerCount
		law.MinLimit = flow.LimitToLinkShare(s.config.Topology, law.MinLimit, shareDuration)
		initialBytes := min(int(flow.ReadLinkShare(s.config.Topology).ComputeBytes(shareDuration)), maxInitialResyncBytes)
		l.resync = &resyncQueue{
			window: flow.NewWindow(law, max(law.MinLimit, initialBytes)), timer: s.config.Loop.NewTimer(func() { s.continueResync(l) }),
			trafficBytes: s.countTrafficBytes(node), trafficSampledAt: s.clock.Now,
		}
	}
	q := l.resync
	if q.findNext() == nil {
		q.timer.Reset(0)
	}
	q.waiting[priority] = append(q.waiting[priority], id)
}

// countTrafficBytes returns the bytes of replication and of forwarded reads that this node has sent to the region of node.
func (s *Set) countTrafficBytes(node topology.NodeID) uint64 {
	member, _ := s.config.Topology.Node(node)
	replicationBytes, _ := s.config.Network.Traffic(member.Region, peer.ClassReplication)
	readBytes, _ := s.config.Network.Traffic(member.Region, peer.ClassRead)
	return replicationBytes + readBytes
}

// keepTrafficShare raises the limit of the current round to its part of minResyncTrafficShare. Forwarded reads can saturate an
// event loop, and so delay every echo. Smaller rounds would not shorten that delay, and would fall behind the writes for good.
func (s *Set) keepTrafficShare(l *link) {
	q, trafficBytes := l.resync, s.countTrafficBytes(l.node)
	roundDuration := q.minRoundTrip + targetResyncDelay
	roundBytes := float64(trafficBytes-min(q.trafficBytes, trafficBytes)) * float64(roundDuration) / float64(max(s.clock.Now.Sub(q.trafficSampledAt), roundDuration))
	peerCount := min(flow.CountLinkUsers(s.config.Topology), usualRegionPeerCount)
	q.window.SetLimit(max(q.window.Limit(), int(minResyncTrafficShare*roundBytes)/peerCount))
	q.trafficBytes, q.trafficSampledAt = trafficBytes, s.clock.Now
}

// RaiseResyncBudget implements replica.Links.
func (s *Set) RaiseResyncBudget(node topology.NodeID, budgetBytes int) {
	if q := s.ensureLink(node).resync; q != nil && budgetBytes > q.window.Limit() {
		q.window.SetLimit(budgetBytes)
		q.timer.Reset(0)
	}
}

// continueResync calls Resync for waiting followers, within the budget of the current round.
func (s *Set) continueResync(l *link) {
	s.clock.ReadClock()
	q := l.resync
	if q.needsMarker && s.clock.Now >= q.sentAt {
		q.needsMarker, l.needsEcho = false, true
		s.markPending(l)
	}
	if delay, mayOverlap := q.computeOverlapDelay(s.clock.Now); mayOverlap && delay <= 0 || q.window.Used > 0 && s.IsDelivered(l.node, q.sentAt) {
		q.closeRound(s.clock.Now)
	}
	for len(q.earlierRounds) > 0 && s.IsDelivered(l.node, q.earlierRounds[0].sentAt) {
		q.finishOldestRound(s.clock.Now, s.config.Liveness.RoundTrip(l.node))
		s.keepTrafficShare(l)
	}
	if q.window.Used == 0 {
		q.startedAt = s.clock.Now
	}
	for range batching.BackgroundCount {
		list := q.findNext()
		if list == nil || q.isRoundFull {
			break
		}
		if sentBytes, isPresent := s.config.Resync((*list)[0], l.node, q.window.CountFree()); isPresent {
			q.window.Used, q.sentAt = q.window.Used+sentBytes, s.clock.Now
			if q.isRoundFull = q.window.IsFull(); q.isRoundFull && list == &q.waiting[replica.ResyncBlocksCommits] {
				q.needsMarker, q.sentAt = true, q.sentAt.Add(time.Millisecond)
			}
			l.needsEcho = true
			s.markPending(l)
		}
		*list = (*list)[1:]
	}
	s.config.ScheduleFlush()
	switch overlapDelay, mayOverlap := q.computeOverlapDelay(s.clock.Now); {
	case q.needsMarker:
		q.timer.Reset(q.sentAt.Sub(s.clock.Now))
	case q.findNext() == nil:
	case mayOverlap:
		q.timer.Reset(min(overlapDelay, probeInterval))
	case q.isRoundFull:
		q.timer.Reset(probeInterval)
	default:
		q.timer.Reset(batching.BackgroundInterval)
	}
}

// observeResyncEcho ends the rounds of l that have been echoed.
func (s *Set) observeResyncEcho(l *link) {
	isEchoed := func(sentAt mono.Time) bool { return l.echoedTime >= s.encodeTime(sentAt) }
	if q := l.resync; q != nil && (q.window.Used > 0 && isEchoed(q.sentAt) || len(q.earlierRounds) > 0 && isEchoed(q.earlierRounds[0].sentAt)) {
		s.continueResync(l)
	}
}

// cancelResync empties the queue of node. Its replicas ask again when they hear of the liveness event.
func (s *Set) cancelResync(node topology.NodeID) {
	if l := s.byNode[node]; l != nil && l.resync != nil {
		l.resync.timer.Stop()
		l.resync = nil
	}
}
