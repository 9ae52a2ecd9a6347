package router

import (
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"sunkv/internal/kv"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// A client's read that follows an asyncRoute is sent by its caller, and ended by the goroutine that receives its result. Only the first
// attempt takes this path. On any other event, the event loop adopts the attempt as if it had sent it.

const (
	// asyncIDBit distinguishes the ids of these attempts. Only those of writes must increase.
	asyncIDBit = 1 << 63
	// minAsyncTimeLeft lets the loop adopt an attempt after attemptTimeout, and still meet its deadline.
	minAsyncTimeLeft = attemptTimeout + 100*time.Millisecond
	// An attempt within sharedWriteInterval of the previous one expects others to share its write.
	sharedWriteInterval = 200 * time.Microsecond
	// A reply above maxReplyGrowth times its estimate goes to the loop, which corrects that.
	maxReplyGrowth = 2
)

// asyncAttempt is an unanswered attempt that the event loop has not seen.
type asyncAttempt struct {
	op          *operation
	route       *asyncRoute
	id          uint64
	sentAt      mono.Time
	windowBytes int
}

// forwarder holds the asynchronous routes and attempts of a node.
type forwarder struct {
	timer eventloop.Timer
	// sentCount is a part of Stats.ForwardedReadCount, and answeredCount is Stats.AsyncForwardCount.
	sentCount, answeredCount atomic.Uint64

	mutex sync.Mutex
	// Only the loop changes routes and epoch. The routes of earlier epochs are revoked.
	routes map[string]*asyncRoute
	epoch  uint64
	// attempts has consecutive ids from firstID on. An answered one is nil, and is not the first.
	attempts   []*asyncAttempt
	firstID    uint64
	usage      usage
	lastSentAt mono.Time
	isTimerSet bool
}

// tryForwardRead reports whether it has sent op. It is safe for concurrent use.
func (r *Router) tryForwardRead(op *operation) (isSent bool) {
	request, now := op.request, r.loop.Now()
	if !isAsyncRoutable(request) || op.deadline.Sub(now) < minAsyncTimeLeft {
		return false
	}
	// Once the attempt is sent, it can end, and its done callback can reuse request.
	name, commandCount, readCount := request.Shard, request.CountNewCommands(), max(request.MergedReadCount, 1)
	sent, expectsMore := r.addAsyncAttempt(op, readCount, now)
	if sent == nil {
		return false
	}
	route, read := sent.route, r.buildRead(op)
	read.CacheShard = route.cacheShard
	message := &Attempt{Id: sent.id, ShardId: route.shardID, RouteVersion: route.version, SendTimeMs: encodeSendTime(now), Read: read}
	if !route.channel.Send(kindAttempt, peer.Marshal(message), expectsMore) && r.forwarder.takeAttempt(sent.id, nil) != nil {
		r.releaseAsyncWindow(sent)
		return false
	}
	r.forwarder.sentCount.Add(1)
	if demand := r.config.Demand; demand != nil {
		if commandCount > 0 {
			demand.ObserveRequest(name, commandCount, false, false)
		}
		if route.cause == kv.CauseRemote {
			demand.ObserveMiss(name, readCount)
		}
	}
	return true
}

// addAsyncAttempt returns nil unless op has a usable route, and fits the limits and the window without a wait.
func (r *Router) addAsyncAttempt(op *operation, readCount uint32, now mono.Time) (sent *asyncAttempt, expectsMore bool) {
	f := &r.forwarder
	f.mutex.Lock()
	defer f.mutex.Unlock()
	route := f.routes[op.request.Shard]
	if !f.isUsable(route, now) || !f.usage.isBelow(shardLimit) {
		return nil, false
	}
	f.usage.add(op)
	sent = &asyncAttempt{op: op, route: route, id: f.firstID + uint64(len(f.attempts)), sentAt: now, windowBytes: estimateAttemptBytes(op, route.replyBytes)}
	if route.window != nil && !route.window.tryEnter(sent.windowBytes) {
		f.usage.remove(op)
		return nil, false
	}
	route.sentCount++
	route.unreportedCount += readCount
	op.cause, expectsMore = route.cause, now.Sub(f.lastSentAt) < sharedWriteInterval
	if f.attempts, f.lastSentAt = append(f.attempts, sent), now; !f.isTimerSet {
		f.isTimerSet = true
		r.loop.Post(r.adoptOverdueAttempts)
	}
	return sent, expectsMore
}

// takeAttempt removes and returns the attempt with id, if there is one and accepts, unless it is nil, accepts it.
func (f *forwarder) takeAttempt(id uint64, accepts func(*asyncAttempt) bool) *asyncAttempt {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	index := id - f.firstID
	if index >= uint64(len(f.attempts)) || f.attempts[index] == nil || accepts != nil && !accepts(f.attempts[index]) {
		return nil
	}
	sent := f.attempts[index]
	f.attempts[index] = nil
	f.usage.remove(sent.op)
	for len(f.attempts) > 0 && f.attempts[0] == nil {
		f.attempts, f.firstID = f.attempts[1:], f.firstID+1
	}
	return sent
}

func (f *forwarder) countAttempts() int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.usage.count
}

// isAsyncReply reads the id of an encoded Reply, which spares the loop's replies a second decoding.
func isAsyncReply(payload []byte) bool {
	const idField = 1
	field, _, tagBytes := protowire.ConsumeTag(payload)
	if tagBytes < 0 || field != idField {
		return false
	}
	id, _ := protowire.ConsumeFixed64(payload[tagBytes:])
	return id&asyncIDBit != 0
}

// tryFinishRead precedes receiveReply, on any goroutine.
func (r *Router) tryFinishRead(message peer.Message) (isFinished bool) {
	var reply Reply
	if !isAsyncReply(message.Payload) || reply.UnmarshalVT(message.Payload) != nil {
		return false
	}
	outcome := shard.Outcome(reply.Outcome)
	if outcome != shard.OutcomeDone && outcome != shard.OutcomeEmpty || reply.Route != nil || reply.RelayTo != 0 {
		return false
	}
	sent := r.forwarder.takeAttempt(reply.Id, func(sent *asyncAttempt) bool {
		return sent.route.target == message.From && (sent.route.window == nil || len(message.Payload) <= maxReplyGrowth*sent.windowBytes)
	})
	if sent == nil {
		return false
	}
	r.releaseAsyncWindow(sent)
	r.forwarder.answeredCount.Add(1)
	if reply.IsRemote {
		sent.op.cause = kv.CauseRemote
	}
	sent.op.done(kv.Response{Result: reply.Result, Empty: outcome == shard.OutcomeEmpty, Cause: sent.op.cause})
	return true
}

func (r *Router) releaseAsyncWindow(sent *asyncAttempt) {
	if window := sent.route.window; window != nil && window.addUsedBytes(-sent.windowBytes) {
		r.loop.Post(func() { r.scheduleDrain(window) })
	}
}

// adoptAttempt makes the asynchronous attempt with id, if there is one, the current attempt of an ordinary operation.
func (r *Router) adoptAttempt(id uint64) {
	adopted := r.forwarder.takeAttempt(id, nil)
	if adopted == nil {
		return
	}
	op, route := adopted.op, adopted.route
	state := r.ensureShard(op.request.Shard)
	sent := &attempt{
		op: op, path: path{target: route.target, nextHop: route.target}, id: id, timeoutAt: adopted.sentAt.Add(route.timeout),
		window: route.window, windowBytes: adopted.windowBytes,
	}
	r.stats.AdoptedCount++
	r.forwarder.revokeRoute(state.name)
	if r.admit(state, op); op.state == nil || state.route.GetShardId() != route.shardID {
		r.forgetAttempt(sent) // The operation was refused, or starts again in another shard.
		return
	}
	state.unsentReads = state.unsentReads[:len(state.unsentReads)-1]
	r.trackAttempt(sent)
}

// adoptOverdueAttempts leaves the timeouts and the deadlines of old attempts to checkOperations.
func (r *Router) adoptOverdueAttempts() {
	f, now := &r.forwarder, r.loop.Now()
	for range intakeLimit.count {
		oldest := f.findOldestAttempt()
		if oldest == nil {
			return
		}
		if delay := attemptTimeout - now.Sub(oldest.sentAt); delay > 0 {
			f.timer.Reset(delay)
			return
		}
		r.adoptAttempt(oldest.id)
	}
	f.timer.Reset(0)
}

// findOldestAttempt returns nil if there is none, and the timer then counts as stopped.
func (f *forwarder) findOldestAttempt() *asyncAttempt {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isTimerSet = len(f.attempts) > 0; !f.isTimerSet {
		return nil
	}
	return f.attempts[0]
}

// adoptAttemptsAt lets checkOperations abandon the attempts at a node that has fallen silent.
func (r *Router) adoptAttemptsAt(node topology.NodeID) {
	var ids []uint64
	r.forwarder.mutex.Lock()
	for _, sent := range r.forwarder.attempts {
		if sent != nil && sent.route.target == node {
			ids = append(ids, sent.id)
		}
	}
	r.forwarder.mutex.Unlock()
	for _, id := range ids {
		r.adoptAttempt(id)
	}
}
