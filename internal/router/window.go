package router

import (
	"cmp"
	"sync"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/flow"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

const (
	minWindowBytes = 32 << 10
	maxWindowBytes = 64 << 20
	// A burst of burstReadCount reads may always wait for a window. A queue that lasts for maxBurstDuration is an
	// overload, in which waiting adds latency and no throughput. A failover or a return ends sooner.
	burstReadCount   = 512
	maxBurstDuration = 5 * time.Second
	// Below minWindowRoundTrip, the time that a read spends in the two nodes dominates.
	minWindowRoundTrip = 20 * time.Millisecond
	// readLinkShare is the share of a link's bandwidth-delay product that forwarded reads may occupy.
	readLinkShare = 0.75
	// congestionDelay is the rise of a heartbeat's round trip that shows a queue on the link.
	congestionDelay = 60 * time.Millisecond
	// attemptOverheadBytes approximates what an attempt adds to its payload on the wire.
	attemptOverheadBytes = 48
	// A high first estimate limits the burst that is sent before many replies have been seen.
	firstReplyBytes = 2048
	// A quiet shard may use a link until its queue is quietLinkFactor times as long as a busy one may make it.
	quietLinkFactor = 4
)

// quietShardUsage bounds the pending operations of a shard whose writes may still use a full link.
var quietShardUsage = usage{count: 32, byteCount: 16 << 10}

// quietReadUsage bounds the waiting reads of a shard that do not queue behind other shards' further ones.
var quietReadUsage = usage{count: 32, byteCount: 32 << 10}

func (s *shardState) isQuiet() bool { return s.usage.isBelow(quietShardUsage) }

// readLaw applies once per heartbeat. observeRoundTrip lowers its bounds to what the link carries.
var readLaw = flow.Law{MinLimit: minWindowBytes, MaxLimit: maxWindowBytes, Decrease: 0.75, Increase: 1.25}

// readWindow bounds the bytes that forwarded reads and their expected results have in flight to one region.
type readWindow struct {
	// mutex guards Used, and the changes of the limit and of hasQueue. Other goroutines than the loop's access no other field.
	mutex sync.Mutex
	flow.Window
	// hasQueue is set from when a read finds the window full until none waits.
	hasQueue bool
	// replyBytes is a moving average of the size of a reply. quietReplyBytes leaves out the shards with a backlog,
	// and is the estimate for a shard that has had no reply yet.
	replyBytes, quietReplyBytes int
	// quiet and busy hold the attempts that do not fit, by the load of their shard. They get equal bytes.
	quiet, busy readQueue
	// quietBytes is what quiet has sent since the last attempt of busy.
	quietBytes int
	isDraining bool
	// No excess read is relayed through the region before relayRetryAt.
	relayRetryAt mono.Time
	// largeRepliesUntil is largeReplyMemory after the last reply above unmeasuredRelayBytes.
	largeRepliesUntil mono.Time
}

type readQueue struct {
	// attempts has the oldest first.
	attempts []*attempt
	// waitingSince is when attempts was last empty.
	waitingSince mono.Time
}

func (w *readWindow) countWaiting() int { return len(w.quiet.attempts) + len(w.busy.attempts) }

func (w *readWindow) countUsedBytes() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.Used
}

// addUsedBytes is safe for concurrent use.
func (w *readWindow) addUsedBytes(byteCount int) (hasQueue bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.Used += byteCount
	return w.hasQueue
}

// tryEnter charges byteCount unless the read would have to wait. It is safe for concurrent use.
func (w *readWindow) tryEnter(byteCount int) (hasEntered bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if hasEntered = !w.hasQueue && !w.IsFull(); hasEntered {
		w.Used += byteCount
	}
	return hasEntered
}

// mayTakeWaiting reports whether a read waits and fits, and updates hasQueue.
func (w *readWindow) mayTakeWaiting() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.hasQueue = w.countWaiting() > 0 && (w.hasQueue || w.IsFull())
	return w.countWaiting() > 0 && !w.IsFull()
}

// takeWaiting removes the next attempt. One must be waiting.
func (w *readWindow) takeWaiting() *attempt {
	queue := &w.quiet
	if len(w.quiet.attempts) == 0 || len(w.busy.attempts) > 0 && w.quietBytes >= w.estimateBytes(w.busy.attempts[0].op) {
		queue, w.quietBytes = &w.busy, 0
	} else {
		w.quietBytes += w.estimateBytes(w.quiet.attempts[0].op)
	}
	return queue.takeOldest()
}

func (q *readQueue) takeOldest() *attempt {
	next := q.attempts[0]
	q.attempts[0], q.attempts = nil, q.attempts[1:]
	next.op.state.waitingReadCount--
	return next
}

func (w *readWindow) observeReply(state *shardState, byteCount int, now mono.Time) {
	if byteCount > unmeasuredRelayBytes {
		w.largeRepliesUntil = now.Add(largeReplyMemory)
	}
	w.replyBytes += (byteCount - w.replyBytes) / 8
	if state.isQuiet() && state.waitingReadCount == 0 {
		w.quietReplyBytes += (byteCount - w.quietReplyBytes) / 8
	}
	state.replyBytes = cmp.Or(state.replyBytes, (byteCount+w.quietReplyBytes)/2)
	state.replyBytes += (byteCount - state.replyBytes) / 8
}

func (w *readWindow) estimateReplyBytes(state *shardState) int {
	return cmp.Or(state.replyBytes, w.quietReplyBytes)
}

func (w *readWindow) estimateBytes(op *operation) int {
	return estimateAttemptBytes(op, w.estimateReplyBytes(op.state))
}

// estimateAttemptBytes returns the larger of a read's request and reply, because each direction has its own capacity.
func estimateAttemptBytes(op *operation, replyBytes int) int {
	return max(op.byteCount+attemptOverheadBytes, replyBytes)
}

// computeMaxWindowBytes returns what the configured capacity of the link to region allows.
func (r *Router) computeMaxWindowBytes(region string) int {
	link := flow.EstimateLink(r.config.Topology, region)
	if !link.IsKnown() {
		return maxWindowBytes
	}
	return int(min(max((readLinkShare*link.Rate).ComputeBytes(max(link.RoundTrip, minWindowRoundTrip)), minWindowBytes), maxWindowBytes))
}

// computeInitialWindowBytes returns this node's share of the link to region. All nodes of a region that has lost its
// leases start to forward at once.
func (r *Router) computeInitialWindowBytes(region string) int {
	return max(r.computeMaxWindowBytes(region)/flow.CountLinkUsers(r.config.Topology), r.computeMinWindowBytes())
}

func (r *Router) computeMinWindowBytes() int {
	return flow.LimitToLinkShare(r.config.Topology, minWindowBytes, congestionDelay)
}

const minQueuedBytes = flow.MinBacklogBytes

// isLinkFull reports whether so much of class is queued for a node of another region that more would only wait.
func (r *Router) isLinkFull(node topology.NodeID, class peer.Class, isQuiet bool) bool {
	return r.isQueueFull(node, r.config.Network.QueuedBytes(node, class), isQuiet)
}

// isQueueFull is isLinkFull for a class with queuedBytes. It is safe for concurrent use.
func (r *Router) isQueueFull(node topology.NodeID, queuedBytes int, isQuiet bool) bool {
	// Beyond maxQueuedBytes, encoding a backlog would occupy the loop for longer than a heartbeat interval.
	const maxQueuedBytes = 12 << 20
	if isQuiet {
		queuedBytes /= quietLinkFactor
	}
	if queuedBytes < minQueuedBytes {
		return false
	}
	clusterView := r.config.Topology
	member, _ := clusterView.Node(node)
	return member.Region != clusterView.Self().Region && queuedBytes > min(2*r.computeMaxWindowBytes(member.Region), maxQueuedBytes)
}

// findWindow returns the window of the link to node, or nil if no link between regions is involved.
func (r *Router) findWindow(node topology.NodeID) *readWindow {
	member, isKnown := r.config.Topology.Node(node)
	if !isKnown || member.Region == r.config.Topology.Self().Region {
		return nil
	}
	window := r.windows[member.Region]
	if window == nil {
		window = &readWindow{Window: flow.NewWindow(readLaw, r.computeInitialWindowBytes(member.Region)), replyBytes: firstReplyBytes, quietReplyBytes: firstReplyBytes}
		r.windows[member.Region] = window
	}
	return window
}

// estimateReadTime returns how long a read at node would take, including its wait for the window.
func (r *Router) estimateReadTime(node topology.NodeID) time.Duration {
	// Most nodes of a large region exchange no heartbeats, so their round trip is unknown.
	if r.isInOwnRegion(node) && r.config.Liveness.RoundTrip(node) <= 0 {
		return 0
	}
	roundTrip := r.estimateRoundTrip(node)
	if window := r.findWindow(node); window != nil {
		return roundTrip + roundTrip*time.Duration(window.countWaiting()*window.replyBytes)/time.Duration(window.Limit())
	}
	return roundTrip
}

// observeRoundTrip shrinks a window while its link has a queue, and restores it afterwards. That covers a capacity
// that is unknown or wrong, and the other nodes that share the link.
func (r *Router) observeRoundTrip(node topology.NodeID, roundTrip time.Duration) {
	window := r.findWindow(node)
	if window == nil {
		return
	}
	r.adjustWriteQueueLimit(node, roundTrip)
	member, _ := r.config.Topology.Node(node)
	window.mutex.Lock()
	defer window.mutex.Unlock()
	window.MinLimit, window.MaxLimit = r.computeMinWindowBytes(), r.computeMaxWindowBytes(member.Region)
	switch limitBytes := window.Limit(); {
	case roundTrip <= flow.EstimateLink(r.config.Topology, member.Region).RoundTrip+congestionDelay:
		window.Grow(limitBytes)
		if window.Used < limitBytes/2 {
			// An unused window says nothing about the link, so it returns to this node's share.
			window.SetLimit(min(window.Limit(), max(limitBytes*7/8, r.computeInitialWindowBytes(member.Region))))
		}
	case window.Used >= window.MinLimit:
		window.Shrink(window.Used)
	default:
		return // A window that is nearly unused did not cause the queue.
	}
	r.scheduleDrain(window)
}

// enterWindow forwards a read when the window has free capacity for it, or refuses it if too many are waiting.
func (r *Router) enterWindow(window *readWindow, sent *attempt) {
	now, queue := r.loop.Now(), &window.busy
	waitingCount := sent.op.state.waitingReadCount
	if own := (usage{count: waitingCount, byteCount: waitingCount * window.estimateBytes(sent.op)}); own.isBelow(quietReadUsage) {
		queue = &window.quiet
	}
	if len(queue.attempts) == 0 {
		queue.waitingSince = now
	}
	waitingBytes := len(queue.attempts) * window.estimateBytes(sent.op)
	isFull := len(queue.attempts) >= burstReadCount && waitingBytes >= 2*window.Limit()
	isFull = isFull || now.Sub(queue.waitingSince) >= maxBurstDuration && waitingBytes >= window.Limit()/2
	if isFull && (queue == &window.busy || !r.relayOldestRead(window, true)) {
		r.stats.OverloadCount++
		r.finish(sent.op, kv.Response{Err: errLinkOverloaded})
		return
	}
	queue.attempts = append(queue.attempts, sent)
	sent.op.state.waitingReadCount++
	r.scheduleDrain(window)
}

func (r *Router) releaseWindow(window *readWindow, byteCount int) {
	window.addUsedBytes(-byteCount)
	r.scheduleDrain(window)
}

func (r *Router) scheduleDrain(window *readWindow) {
	if !window.isDraining && (window.countWaiting() > 0 || window.hasQueue) {
		window.isDraining = true
		r.loop.Defer(func() { r.drainWindow(window) })
	}
}

func (r *Router) drainWindow(window *readWindow) {
	window.isDraining = false
	for window.mayTakeWaiting() {
		sent := window.takeWaiting()
		r.sendWaitingRead(sent, window, window.estimateBytes(sent.op))
	}
	for r.relayOldestRead(window, false) {
	}
}

// estimateReplyTime returns how long the reply to sent would take, if it is the last of inFlightBytes on the link.
func (r *Router) estimateReplyTime(sent *attempt, inFlightBytes int) time.Duration {
	return r.estimatePathRoundTrip(sent.path) + max(flow.ReadLinkRate(r.config.Topology).ComputeTransferTime(inFlightBytes), congestionDelay)
}

// sendWaitingRead charges byteCount to window if the read is still to be forwarded.
func (r *Router) sendWaitingRead(sent *attempt, window *readWindow, byteCount int) {
	op := sent.op
	switch local, _ := r.findLocalStatus(op.state); {
	case op.isFinished || op.isWrite:
	case !op.wasSent && local.HasLease && local.Config.Id == op.state.route.GetShardId():
		// The lease has arrived while the read was waiting.
		r.sendRead(op, path{target: r.self, nextHop: r.self})
	case window.countWaiting() > 0 && r.loop.Now().Add(r.estimateReplyTime(sent, window.countUsedBytes()+byteCount)) > op.deadline:
		// Its deadline would free its part of the window while its reply still occupies the link.
		r.stats.OverloadCount++
		r.finish(op, kv.Response{Err: errLinkOverloaded})
	case op.state.route != nil && r.config.Liveness.SilentFor(sent.nextHop) == 0 && r.forwardRead(sent):
		sent.window, sent.windowBytes = window, byteCount
		window.addUsedBytes(byteCount)
	default:
		op.wasSent, op.current = true, sent
		r.retryRead(op)
	}
}
