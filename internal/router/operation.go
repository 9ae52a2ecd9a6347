package router

import (
	"errors"
	"fmt"
	"slices"

	"sunkv/internal/kv"
	"sunkv/internal/platform/memorybudget"
	"sunkv/internal/platform/mono"
	"sunkv/internal/topology"
)

// usage measures a set of operations.
type usage struct {
	count, byteCount int
	// waitCount and waitBytes are the part of the reads with a BlockFor.
	waitCount, waitBytes int
}

var (
	shardLimit = usage{count: 1 << 14, byteCount: 32 << 20}
	// From half of the node's limit on, a shard is held to busyShardLimit, which leaves the rest to the other shards.
	busyShardLimit = usage{count: 64, byteCount: 256 << 10}
)

// computeNodeLimit applies separately to the reads with a BlockFor, since the write that ends them must be admitted.
func computeNodeLimit() usage {
	const bytesPerRequest = 2 << 10
	byteCount := memorybudget.RoutedRequests.Bytes()
	return usage{count: byteCount / bytesPerRequest, byteCount: byteCount}
}

var (
	errNodeOverloaded  = fmt.Errorf("%w: too many requests are pending on this node", kv.ErrUnavailable)
	errShardOverloaded = fmt.Errorf("%w: too many requests are pending for this shard", kv.ErrUnavailable)
	errTooManyWaits    = fmt.Errorf("%w: too many blocked reads are pending on this node", kv.ErrUnavailable)
	errLinkOverloaded  = fmt.Errorf("%w: forwarded reads exceed the capacity of the link", kv.ErrUnavailable)

	errNoLeader          = errors.New("the shard had no reachable leader or lease holder before the deadline")
	errLinkFull          = errors.New("the link to the shard's leader is overloaded")
	errNoReply           = errors.New("the shard did not reply before the deadline")
	errReplicaOverloaded = errors.New("the shard's replica is overloaded")
	errShardLoading      = errors.New("the shard is being restored or recovered")
	errShardReplaced     = errors.New("the shard was dropped or replaced")
	errSessionEvicted    = errors.New("the shard no longer remembers this node's earlier writes")
)

func (u *usage) isBelow(limit usage) bool {
	return u.count < limit.count && u.byteCount < limit.byteCount
}

func (u *usage) add(op *operation) {
	op.byteCount = len(op.request.Payload) + 8*len(op.request.Keys.Hashes)
	u.count++
	u.byteCount += op.byteCount
	if op.request.BlockFor > 0 {
		u.waitCount++
		u.waitBytes += op.byteCount
	}
}

func (u *usage) remove(op *operation) {
	u.count--
	u.byteCount -= op.byteCount
	if op.request.BlockFor > 0 {
		u.waitCount--
		u.waitBytes -= op.byteCount
	}
}

func (u *usage) splitWaits() (waits, others usage) {
	return usage{count: u.waitCount, byteCount: u.waitBytes}, usage{count: u.count - u.waitCount, byteCount: u.byteCount - u.waitBytes}
}

// operation is a request from Submit until its done callback.
type operation struct {
	request    *kv.Request
	done       func(kv.Response)
	state      *shardState
	admittedAt mono.Time
	deadline   mono.Time
	byteCount  int
	// sequence orders the operations of this boot. It is also a write's sequence in the session.
	sequence uint64
	// isWrite is also set for a read that only a log entry can answer.
	isWrite    bool
	isResolve  bool
	isFinished bool
	wasSent    bool
	// isUncounted is set while observeDemand waits for a route.
	isUncounted bool
	// isFromClient marks an operation of ClientExecutor.
	isFromClient bool
	links        operationLinks

	// current is the attempt whose refusal or timeout causes the next one, or nil.
	current *attempt
	// unanswered holds current, and the earlier attempts that have not been answered.
	unanswered []*attempt
	// isUncertain records that a write's attempt was answered with neither a result nor a refusal.
	isUncertain bool
	// isApplied records that no further attempt can apply a write, which waits only for its result.
	isApplied bool
	// isInPopWindow records that popWindow.sentCount includes the write.
	isInPopWindow bool
	// isInLastExtension records that extendDeadline has found the caller gone.
	isInLastExtension bool
	// checkedAt precedes the last check of the request's Caller, or is 0.
	checkedAt mono.Time
	// resultWaitEnd limits the wait of a pop with isApplied.
	resultWaitEnd mono.Time
	// A pop does not wait for the attempts that time out by lostUntil. Its holders still answer.
	lostUntil mono.Time
	// lostUntilByNode is lostUntil for the attempts through a node that has been silent.
	lostUntilByNode map[topology.NodeID]mono.Time
	// holders lists the nodes that may have applied a pop, and have not denied that they have its result.
	holders []uint64
	// refusal is the leader's reason not to log a pop, which an earlier attempt may have applied.
	refusal   error
	baseIndex uint64
	// tokenShardID is the shard for whose dropped predecessors the write's token has been looked up, or 0.
	tokenShardID uint64

	// cause is the greatest of a read's attempts.
	cause     kv.ReadCause
	cacheStep cacheStep
	// isFromRegion marks a read that another node of this region has sent to this node's cache.
	isFromRegion bool
	// readIndex is a read's index in shardState.reads.
	readIndex int
	// prefersLeader records that the read's last attempt, at a node other than the leader, failed.
	prefersLeader bool
	// failedTarget is the node of the read's last failed attempt, or 0.
	failedTarget topology.NodeID
	// confirmAfter makes a call of Resolve wait for a round of probes that began then or later.
	confirmAfter mono.Time
	// emptyResponse is the answer of a blocking read of a missing shard, which it returns at its deadline.
	emptyResponse *kv.Response
	// dryRun is nil until the operation has run on an empty shard.
	dryRun *dryRun
}

// mayHaveApplied reports whether any attempt of a write was not definitely refused.
func (op *operation) mayHaveApplied() bool { return op.isUncertain || len(op.unanswered) > 0 }

// admit adds op to its shard, or refuses it.
func (r *Router) admit(state *shardState, op *operation) {
	if err := r.checkLimits(state, op); err != nil {
		r.stats.OverloadCount++
		op.done(kv.Response{Err: err, IsCongested: true})
		return
	}
	if op.deadline <= r.loop.Now() {
		op.done(kv.Response{Err: fmt.Errorf("%w: its deadline passed while it was queued", kv.ErrUnavailable)})
		return
	}
	if state.usage.count == 0 {
		r.activateShard(state)
	}
	r.usage.add(op)
	state.usage.add(op)
	op.state, op.admittedAt = state, r.loop.Now()
	r.enqueue(op)
	r.scheduleCheck(state, op.deadline.Add(-checkGranularity))
}

func (r *Router) checkLimits(state *shardState, op *operation) error {
	waits, nodeUsage := r.usage.splitWaits()
	_, shardUsage := state.usage.splitWaits()
	nodeLimit := computeNodeLimit()
	isNodeBusy := !state.isSystem && !nodeUsage.isBelow(usage{count: nodeLimit.count / 2, byteCount: nodeLimit.byteCount / 2})
	switch {
	case op.request.BlockFor > 0 && !waits.isBelow(nodeLimit):
		return errTooManyWaits
	case op.request.BlockFor > 0:
	case isNodeBusy && !nodeUsage.isBelow(nodeLimit):
		return errNodeOverloaded
	case !shardUsage.isBelow(shardLimit), isNodeBusy && !shardUsage.isBelow(busyShardLimit):
		return errShardOverloaded
	}
	return nil
}

func (r *Router) enqueue(op *operation) {
	state := op.state
	r.lastSequence++
	op.sequence = r.lastSequence
	if op.isWrite {
		if state.writes = append(state.writes, op); r.isLargeWrite(op) {
			state.lastLargeWrite = op.sequence
		}
	} else {
		op.readIndex = len(state.reads)
		state.reads = append(state.reads, op)
		state.unsentReads = append(state.unsentReads, op)
	}
	r.markDirty(state)
}

// dequeue undoes enqueue, and forgets the attempts of op.
func (r *Router) dequeue(op *operation) {
	state := op.state
	for _, unanswered := range op.unanswered {
		r.forgetAttempt(unanswered)
	}
	op.unanswered, op.current = nil, nil
	if !op.isWrite {
		last := state.reads[len(state.reads)-1]
		state.reads[op.readIndex], last.readIndex = last, op.readIndex
		state.reads = slices.Delete(state.reads, len(state.reads)-1, len(state.reads))
		return
	}
	index := state.findWrite(op)
	if index < state.sentWriteCount {
		state.sentWriteCount--
	}
	if len(state.writes) > maxSentWriteCount {
		r.markDirty(state)
	}
	if index == 0 && len(state.writes) > 1 {
		state.writes[0] = nil
		state.writes = state.writes[1:]
	} else {
		state.writes = slices.Delete(state.writes, index, index+1)
	}
}

func (r *Router) finish(op *operation, response kv.Response) {
	state := op.state
	r.dequeue(op)
	op.isFinished = true
	r.leavePopWindow(op, response.Result)
	r.usage.remove(op)
	state.usage.remove(op)
	if state.usage.count == 0 {
		r.deactivateShard(state)
	}
	response.IsCongested, response.Cause = op.isCongested(), op.chooseCause()
	op.done(response)
}

// fail finishes op with the class of error that its attempts justify.
func (r *Router) fail(op *operation, cause error) {
	class := kv.ErrUnavailable
	if op.request.Write && op.mayHaveApplied() {
		class = kv.ErrOutcomeUnknown
	}
	r.finish(op, kv.Response{Err: fmt.Errorf("%w: %w", class, cause)})
}

func (r *Router) expire(op *operation) {
	switch {
	case op.emptyResponse != nil:
		r.finish(op, *op.emptyResponse)
	case op.isApplied:
		r.failWithTimeout(op, kv.ErrResultLost)
	case op.current != nil:
		r.failWithTimeout(op, errNoReply)
	case op.state.lastError != nil:
		r.failWithTimeout(op, op.state.lastError)
	default:
		r.failWithTimeout(op, errNoLeader)
	}
}

// convertToWrite resubmits a read whose status was kv.ReadNeedsWrite.
func (r *Router) convertToWrite(op *operation) {
	r.dequeue(op)
	op.isWrite, op.dryRun = true, nil
	r.enqueue(op)
}
