package router

import (
	"time"

	"sunkv/internal/cluster"
	"sunkv/internal/kv"
	"sunkv/internal/mono"
	"sunkv/internal/peer"
)

const (
	minWindowBytes = 32 << 10
	maxWindowBytes = 64 << 20
	// A burst of burstReadCount reads may always wait for a window. A queue that lasts for maxBurstDuration is an
	// overload, in which waiting adds latency and no throughput.
	burstReadCount   = 512
	maxBurstDuration = time.Second
	// readLinkShare is the share of a link's bandwidth-delay product that forwarded reads may occupy.
	readLinkShare = 0.75
	// congestionDelay is the rise of a heartbeat's round trip that shows a queue on the link.
	congestionDelay = 60 * time.Millisecond
	// attemptOverheadBytes approximates what an attempt adds to its payload on the wire.
	attemptOverheadBytes = 48
)

// readWindow bounds the bytes that forwarded reads and their expected results have in flight to one region.
type readWindow struct {
	limitBytes    int
	inFlightBytes int
	// replyBytes is a moving average of the size of a reply.
	replyBytes int
	// waiting holds the attempts that do not fit, oldest first.
	waiting []*attempt
	// waitingSince is when waiting was last empty.
	waitingSince mono.Time
	isDraining   bool
}

func (w *readWindow) observeReply(byteCount int) { w.replyBytes += (byteCount - w.replyBytes) / 8 }

// estimateBytes returns the larger of a read's request and reply, because each direction has its own capacity.
func (w *readWindow) estimateBytes(op *operation) int {
	return max(op.byteCount+attemptOverheadBytes, w.replyBytes)
}

// computeMaxWindowBytes returns what the configured capacity of the link to region allows.
func (r *Router) computeMaxWindowBytes(region string) int {
	// Below minRoundTrip, the time that a read spends in the two nodes dominates.
	const minRoundTrip = 20 * time.Millisecond
	topology := r.config.Topology
	mbitS := topology.Settings().LinkMbitS
	if mbitS <= 0 {
		return maxWindowBytes
	}
	roundTrip := max(topology.RoundTrip(topology.Self().Region, region), minRoundTrip)
	return int(min(max(readLinkShare*mbitS*1e6/8*roundTrip.Seconds(), minWindowBytes), maxWindowBytes))
}

// isLinkFull reports whether so much of class is queued for a node of another region that more would only wait.
func (r *Router) isLinkFull(node cluster.NodeID, class peer.Class) bool {
	const minQueuedBytes = 256 << 10
	queuedBytes := r.config.Network.QueuedBytes(node, class)
	if queuedBytes < minQueuedBytes {
		return false
	}
	topology := r.config.Topology
	member, _ := topology.Node(node)
	return member.Region != topology.Self().Region && queuedBytes > 2*r.computeMaxWindowBytes(member.Region)
}

// findWindow returns the window of the link to node, or nil if no link between regions is involved.
func (r *Router) findWindow(node cluster.NodeID) *readWindow {
	// A high first estimate limits the burst that is sent before any reply has been seen.
	const firstReplyBytes = 2048
	member, isKnown := r.config.Topology.Node(node)
	if !isKnown || member.Region == r.config.Topology.Self().Region {
		return nil
	}
	window := r.windows[member.Region]
	if window == nil {
		window = &readWindow{limitBytes: r.computeMaxWindowBytes(member.Region), replyBytes: firstReplyBytes}
		r.windows[member.Region] = window
	}
	return window
}

// estimateReadTime returns how long a read at node would take, including its wait for the window.
func (r *Router) estimateReadTime(node cluster.NodeID) time.Duration {
	roundTrip := r.estimateRoundTrip(node)
	if window := r.findWindow(node); window != nil {
		return roundTrip + roundTrip*time.Duration(len(window.waiting)*window.replyBytes)/time.Duration(window.limitBytes)
	}
	return roundTrip
}

// observeRoundTrip shrinks a window while its link has a queue, and restores it afterwards. That covers a capacity
// that is unknown or wrong, and the other nodes that share the link.
func (r *Router) observeRoundTrip(node cluster.NodeID, roundTrip time.Duration) {
	window := r.findWindow(node)
	if window == nil {
		return
	}
	topology := r.config.Topology
	member, _ := topology.Node(node)
	limitBytes := window.limitBytes * 5 / 4
	if roundTrip > topology.RoundTrip(topology.Self().Region, member.Region)+congestionDelay {
		// A window that is nearly unused did not cause the queue.
		if window.inFlightBytes < minWindowBytes {
			return
		}
		limitBytes = min(window.limitBytes, window.inFlightBytes) * 3 / 4
	}
	window.limitBytes = min(max(limitBytes, minWindowBytes), r.computeMaxWindowBytes(member.Region))
	r.scheduleDrain(window)
}

// enterWindow forwards a read when the window has room for it, or refuses it if too many are waiting.
func (r *Router) enterWindow(window *readWindow, sent *attempt) {
	now := r.loop.Now()
	if len(window.waiting) == 0 {
		window.waitingSince = now
	}
	waitingBytes := len(window.waiting) * window.estimateBytes(sent.op)
	isFull := len(window.waiting) >= burstReadCount && waitingBytes >= 2*window.limitBytes
	if isFull || now.Sub(window.waitingSince) >= maxBurstDuration && waitingBytes >= window.limitBytes/2 {
		r.stats.OverloadCount++
		r.finish(sent.op, kv.Response{Err: errLinkOverloaded})
		return
	}
	window.waiting = append(window.waiting, sent)
	r.scheduleDrain(window)
}

func (r *Router) releaseWindow(window *readWindow, byteCount int) {
	window.inFlightBytes -= byteCount
	r.scheduleDrain(window)
}

func (r *Router) scheduleDrain(window *readWindow) {
	if !window.isDraining && len(window.waiting) > 0 && window.inFlightBytes < window.limitBytes {
		window.isDraining = true
		r.loop.Defer(func() { r.drainWindow(window) })
	}
}

func (r *Router) drainWindow(window *readWindow) {
	window.isDraining = false
	for len(window.waiting) > 0 && window.inFlightBytes < window.limitBytes {
		sent := window.waiting[0]
		window.waiting[0] = nil
		window.waiting = window.waiting[1:]
		op := sent.op
		switch {
		case op.isFinished || op.isWrite:
		case op.state.route != nil && r.config.Liveness.SilentFor(sent.nextHop) == 0 && r.forwardRead(sent):
			sent.window, sent.windowBytes = window, window.estimateBytes(op)
			window.inFlightBytes += sent.windowBytes
		default:
			op.wasSent, op.current = true, sent
			r.retryRead(op)
		}
	}
}
