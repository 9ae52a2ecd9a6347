package router

import (
	"cmp"
	"errors"
	"time"
)

const (
	// popWindowBytes limits the expected results of a shard's pops in flight to what a replica's result cache always holds.
	popWindowBytes = 16 << 20
	// nodePopWindowBytes limits those of all shards together, apart from minPopWindowBytes each.
	nodePopWindowBytes, minPopWindowBytes = 32 << 20, 256 << 10
	// initialPopResultBytes is the expected result of a shard's first pop. A result raises the estimate at once, and lowers it with the weight 1/popResultWeight.
	initialPopResultBytes, popResultWeight = 1 << 20, 4
	// resolutionInterval is the step by which the deadline of an unresolved pop grows.
	resolutionInterval = 2 * time.Second
	// maxResultTransferTime is how long a pop waits for the reply to an earlier attempt, while no result that precedes it arrives.
	maxResultTransferTime = time.Minute
)

var (
	errPopWindowFull = errors.New("the replies to earlier pops of this shard are still in transit")
	errCallerGone    = errors.New("its client has closed its connection")
)

// popWindow limits the pops of one shard that this node has sent, by the expected size of their results.
type popWindow struct {
	sentCount int
	// resultBytes follows the recent results, or is 0 before the first result.
	resultBytes int
	// nodeBytes is Router.popBytes.
	nodeBytes *int
}

func (w *popWindow) estimateResultBytes() int {
	if w.resultBytes == 0 {
		return initialPopResultBytes
	}
	return w.resultBytes
}

func (w *popWindow) estimateSentBytes() int { return w.sentCount * w.estimateResultBytes() }

// isFull always admits one large pop or many small ones, so that a shard waits only for its own results.
func (w *popWindow) isFull() bool {
	return w.estimateSentBytes() >= popWindowBytes || w.estimateSentBytes() >= minPopWindowBytes && *w.nodeBytes >= nodePopWindowBytes
}

func (w *popWindow) addSentCount(count int) {
	w.sentCount += count
	*w.nodeBytes += count * w.estimateResultBytes()
}

func (w *popWindow) observeResult(byteCount int) {
	*w.nodeBytes -= w.estimateSentBytes()
	w.resultBytes = max(w.resultBytes+(byteCount-w.resultBytes)/popResultWeight, byteCount, 1)
	*w.nodeBytes += w.estimateSentBytes()
}

// remove takes a write that has finished or must be sent again.
func (w *popWindow) remove(op *operation) {
	if op.isInPopWindow {
		op.isInPopWindow = false
		w.addSentCount(-1)
	}
}

// enterPopWindow reports whether op, the next write of its shard, may be sent now.
func (r *Router) enterPopWindow(op *operation) bool {
	state := op.state
	if !op.request.IsPop {
		return true
	}
	if state.pops.isFull() {
		state.lastError = errPopWindowFull
		return false
	}
	op.isInPopWindow = true
	op.recordHolders()
	state.pops.addSentCount(1)
	return true
}

// leavePopWindow takes an operation that has finished with result, which is nil after a failure.
func (r *Router) leavePopWindow(op *operation, result []byte) {
	if !op.request.IsPop {
		return
	}
	if op.state.pops.remove(op); result != nil {
		op.state.pops.observeResult(len(result))
	}
	r.markDirty(op.state)
}

// mayOutlastYoungerWrites reports whether the deadline of op can be longer than the node's command deadline.
func (op *operation) mayOutlastYoungerWrites() bool {
	return op.request.IsPop || op.request.DeadlineExtension > 0 || op.deadline > op.request.Deadline
}

// choosePayload returns the payload for the next attempt of op, or the cause with which op must fail. A pop that must no longer take effect, but may
// have, continues as a refusal with the same sequence. The shard applies only the first of the two, and answers both with its result.
func (r *Router) choosePayload(op *operation) ([]byte, error) {
	cause := cmp.Or(r.checkCaller(op), op.refusal)
	switch caller := op.request.Caller; {
	case cause == nil:
		return op.request.Payload, nil
	case op.request.IsPop && op.mayHaveApplied() && caller.IsConnected():
		return caller.EncodeRefusal(cause), nil
	}
	return nil, cause
}

// extendDeadline reports whether op, whose deadline has come, is a pop that continues. It remains the same operation, because a
// new one could be applied too, and later writes could overtake one that has left the queue.
func (r *Router) extendDeadline(op *operation) bool {
	now := r.loop.Now()
	if r.awaitsQueuedResult(op) {
		op.deadline = now.Add(attemptTimeout)
		r.releaseLostAttempts(op)
		return true
	}
	if op.deadline >= op.request.ResolveUntil || !op.mayHaveApplied() || op.isInLastExtension {
		return false
	}
	if !op.request.Caller.IsConnected() {
		// A client that has closed only its sending side can still read the reply.
		op.deadline, op.isInLastExtension = now.Add(attemptTimeout), true
		return true
	}
	if op.isApplied && !r.mayReceiveResult(op) {
		return false
	}
	op.deadline = min(now.Add(resolutionInterval), op.request.ResolveUntil)
	if r.releaseLostAttempts(op); op.isApplied {
		op.deadline = min(op.deadline, op.resultWaitEnd)
		r.askHolders(op)
	}
	return true
}
