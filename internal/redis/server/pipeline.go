package server

import (
	"bytes"
	"io"
	"sync"
	"sync/atomic"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/redis/resp"
)

const (
	// maxPendingOperations and maxPendingBytes are the limits at which a connection stops reading commands.
	maxPendingOperations = 4096
	maxPendingBytes      = 16 << 20
	// operationOverheadBytes approximates the memory of an operation beside its payload and replies.
	operationOverheadBytes = 512
)

// operation is a request in a pipeline, or only replies that must wait for earlier ones.
type operation struct {
	// precedingReplies are sent before reply.
	precedingReplies []byte
	request          kv.Request
	// isAlone is set if the connection had no other unanswered command at the receipt of this one. allowsTryAgain implies it.
	isAlone, allowsTryAgain bool
	// isFirst is set if the pipeline was empty when the operation was added.
	isFirst     bool
	reservation reservation
	// sequence increases with each operation of the pipeline.
	sequence uint64
	// onResult, unless it is nil, receives the request's result or error reply, and the client's reply is OK.
	onResult func(result []byte)
	// onWritten, unless it is nil, runs once reply has been written.
	onWritten func()

	isDone, isRepliesOnly bool
	reply                 []byte
	// chargedBytes is what the operation counts against the memory limits.
	chargedBytes int
}

// pipeline holds a connection's unanswered requests. It runs those of different shards independently, and writes their
// replies in the order of the commands. The connection's goroutine calls its methods, and a second goroutine exists
// while there are responses to handle. A permanent one would double the stacks that each garbage collection scans.
type pipeline struct {
	server *Server
	// output never blocks.
	output io.Writer
	// permit belongs to the connection's goroutine.
	permit permit
	// pendingCount is len(pending), stored after replies are written. While it is 0, only the connection's goroutine
	// uses the pipeline.
	pendingCount atomic.Int32
	// hasLaterInput is set when input arrives after the newest request.
	hasLaterInput atomic.Bool

	mutex        sync.Mutex
	progress     sync.Cond
	pending      []*operation
	pendingBytes int
	// pendingTailCount counts the pending operations with an onResult.
	pendingTailCount int
	queues           map[string]*shardQueue
	// changedQueues may have requests to submit.
	changedQueues []*shardQueue
	replyBuffer   []byte
	lastSequence  uint64
	topics        topicQueue

	// completionMutex is separate from mutex because the executor can complete a request within Submit.
	completionMutex sync.Mutex
	// spareCompletions is the buffer that replaces completions while they are handled.
	completions, spareCompletions []completion
	isHandlingCompletions         bool
}

// completion is the response to a submitted request, which answers one or more operations of queue. Without
// a queue, it is an event of topic.
type completion struct {
	queue      *shardQueue
	operations []*operation
	asWrite    bool
	response   reservedResponse
	topic      *topicOperation
	event      topicEvent
}

func newPipeline(server *Server, output io.Writer) *pipeline {
	p := &pipeline{server: server, output: output, permit: permit{permits: server.permits}}
	p.progress.L = &p.mutex
	return p
}

func (p *pipeline) isIdle() bool { return p.pendingCount.Load() == 0 }

func (p *pipeline) noteInput() {
	if !p.isIdle() {
		p.hasLaterInput.Store(true)
	}
}

// hasRequestFor reports whether an earlier request or subscription for shard has no result yet.
func (p *pipeline) hasRequestFor(shard string) bool {
	if p.isIdle() {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.queues[shard] != nil
}

// enqueue adds a copy of precedingReplies and a request, which the next flush submits. On an error it adds neither.
func (p *pipeline) enqueue(precedingReplies []byte, added *operation) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.waitForCapacity()
	if !p.server.memory.admits(len(added.request.Payload)) {
		return errNoMemory
	}
	added.precedingReplies, added.isFirst = bytes.Clone(precedingReplies), len(p.pending) == 0
	p.hasLaterInput.Store(!added.allowsTryAgain)
	p.addOperation(added)
	queue := p.ensureQueue(added.request.Shard)
	queue.addOperation(added)
	p.markChanged(queue)
	return nil
}

func (p *pipeline) ensureQueue(shard string) *shardQueue {
	if p.queues == nil {
		p.queues = make(map[string]*shardQueue)
	}
	queue := p.queues[shard]
	if queue == nil {
		queue = &shardQueue{shard: shard}
		p.queues[shard] = queue
	}
	return queue
}

func (p *pipeline) addOperation(added *operation) {
	p.charge(added, operationOverheadBytes+len(added.precedingReplies)+len(added.request.Payload)+len(added.reply))
	if added.onResult != nil {
		p.pendingTailCount++
	}
	p.lastSequence++
	added.sequence, p.pending = p.lastSequence, append(p.pending, added)
	p.pendingCount.Store(int32(len(p.pending)))
}

func (p *pipeline) charge(charged *operation, byteCount int) {
	charged.chargedBytes += byteCount
	p.pendingBytes += byteCount
	p.server.memory.add(byteCount)
}

// flush submits queued requests, and sends replies after those of every request. It releases reservedBytes, and may
// keep replies if recycleBuffer does not.
func (p *pipeline) flush(replies []byte, reservedBytes int) (err error) {
	defer p.permit.release()
	if !p.isIdle() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.advance()
		p.waitForCapacity()
		if len(p.pending) > 0 && len(replies) > 0 {
			p.addReplies(replies)
			replies = nil
		}
	}
	if len(replies) == 0 {
		p.server.memory.add(-reservedBytes)
		return nil
	}
	p.server.transferReply(reservedBytes, func() { _, err = p.output.Write(replies) })
	return err
}

// addReplies queues replies behind the pending operations.
func (p *pipeline) addReplies(replies []byte) {
	if last := p.pending[len(p.pending)-1]; last.isRepliesOnly && len(last.reply)+len(replies) <= operationOverheadBytes {
		last.reply = append(last.reply, replies...)
		p.charge(last, len(replies))
		return
	}
	if cap(replies) <= retainedBufferBytes {
		replies = bytes.Clone(replies)
	}
	p.addOperation(&operation{reply: replies, isDone: true, isRepliesOnly: true})
}

// waitForCapacity waits until the pipeline is within its limits. While the memory budget is exhausted, it must be empty.
func (p *pipeline) waitForCapacity() {
	p.waitWhile(func() bool {
		// The first reads of tails have their own limit, since all tails of a client can share one connection.
		tailCount := min(p.pendingTailCount, maxTailCount)
		isFull := len(p.pending)-tailCount >= maxPendingOperations || p.pendingBytes-tailCount*(operationOverheadBytes+smallTailBytes) >= maxPendingBytes
		return isFull || p.server.memory.isExhausted()
	})
}

// waitUntilIdle returns once every request is answered.
func (p *pipeline) waitUntilIdle() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.waitWhile(func() bool { return true })
}

// waitWhile waits while condition holds and there are pending operations. The caller holds p.mutex.
func (p *pipeline) waitWhile(condition func() bool) {
	if condition() {
		p.advance()
	}
	for len(p.pending) > 0 && condition() {
		p.permit.release()
		p.progress.Wait()
	}
}

// complete can run on the store's event loop.
func (p *pipeline) complete(completed completion) {
	p.completionMutex.Lock()
	defer p.completionMutex.Unlock()
	p.completions = append(p.completions, completed)
	if !p.isHandlingCompletions {
		p.isHandlingCompletions = true
		go p.handleCompletions()
	}
}

// takeCompletions returns a batch that is valid until the next call. After an empty one, the caller must exit.
func (p *pipeline) takeCompletions() []completion {
	p.completionMutex.Lock()
	defer p.completionMutex.Unlock()
	p.completions, p.spareCompletions = p.spareCompletions[:0], p.completions
	p.isHandlingCompletions = len(p.spareCompletions) > 0
	return p.spareCompletions
}

func (p *pipeline) handleCompletions() {
	for batch := p.takeCompletions(); len(batch) > 0; batch = p.takeCompletions() {
		p.mutex.Lock()
		for index := range batch {
			p.applyCompletion(&batch[index])
		}
		p.advance()
		p.mutex.Unlock()
		clear(batch)
	}
}

// startReadyCommands submits requests and starts topic commands.
func (p *pipeline) startReadyCommands() {
	for _, queue := range p.changedQueues {
		queue.isChanged = false
		p.submitReady(queue)
		queue.dropFinished()
		if len(queue.unfinished)+len(queue.subscriptions) == 0 {
			delete(p.queues, queue.shard)
		}
	}
	clear(p.changedQueues)
	p.changedQueues = p.changedQueues[:0]
	p.startTopicCommands()
}

// advance submits every request that may run, and writes the replies that are next in order.
func (p *pipeline) advance() {
	p.startReadyCommands()
	doneCount := 0
	for doneCount < len(p.pending) && p.pending[doneCount].isDone {
		doneCount++
	}
	for _, done := range p.pending[:doneCount] {
		p.takeReplies(done)
		if done.onWritten != nil {
			p.writeReplies()
			done.onWritten()
		} else if len(p.replyBuffer) >= flushBytes {
			p.writeReplies()
		}
	}
	if doneCount == 0 {
		return
	}
	p.writeReplies()
	p.pending = dropFirst(p.pending, doneCount)
	p.pendingCount.Store(int32(len(p.pending)))
	p.progress.Broadcast()
}

// takeReplies moves the replies of done to replyBuffer, or to the socket if they are large, and ends its charge.
func (p *pipeline) takeReplies(done *operation) {
	p.replyBuffer = append(p.replyBuffer, done.precedingReplies...)
	if p.pendingBytes -= done.chargedBytes; done.onResult != nil {
		p.pendingTailCount--
	}
	p.server.transferReply(done.chargedBytes, func() {
		if len(done.reply) < flushBytes {
			p.replyBuffer = append(p.replyBuffer, done.reply...)
			return
		}
		p.writeReplies()
		_, _ = p.output.Write(done.reply)
	})
	done.reply = nil
}

func (p *pipeline) writeReplies() {
	if len(p.replyBuffer) > 0 {
		// The connection's goroutine notices a broken connection by itself.
		_, _ = p.output.Write(p.replyBuffer)
		p.replyBuffer = recycleBuffer(p.replyBuffer)
	}
}

// dropFirst removes count elements from the front of operations, and keeps the capacity if none remain.
func dropFirst[Operation any](operations []Operation, count int) []Operation {
	clear(operations[:count])
	if count == len(operations) {
		return operations[:0]
	}
	return operations[count:]
}

// dropDone removes the operations before the first that is not done.
func dropDone(operations []*operation) []*operation {
	count := 0
	for count < len(operations) && operations[count].isDone {
		count++
	}
	return dropFirst(operations, count)
}

// finish records the reply of an operation. The caller charges for it.
func (p *pipeline) finish(finished *operation, reply []byte) {
	if finished.onResult != nil {
		finished.onResult(reply)
		reply = resp.AppendOK(nil)
	}
	finished.isDone, finished.reply = true, reply
	histogram := p.server.metrics.readSeconds
	if finished.request.Write {
		histogram = p.server.metrics.writeSeconds
	}
	histogram.Observe(max(p.server.config.Deadline-finished.request.Deadline.Sub(p.server.config.Clock.Now()), 0).Seconds())
}

func (p *pipeline) fail(failed *operation, cause error) {
	code := classifyFailure(cause, failed.request.Write)
	if code == codeUnavailable && failed.allowsTryAgain && !p.hasLaterInput.Load() && p.isAtDeadline(failed) {
		code = codeTryAgain
	}
	p.finish(failed, resp.AppendError(nil, p.server.newFailure(code, cause).Error()))
	p.charge(failed, len(failed.reply))
}

func (p *pipeline) isAtDeadline(checked *operation) bool {
	return p.server.isAtDeadline(checked.request.Deadline)
}

// isAtDeadline allows for an executor that gives up slightly early in order to answer by the deadline.
func (s *Server) isAtDeadline(deadline mono.Time) bool {
	return deadline.Sub(s.config.Clock.Now()) <= s.config.Deadline/10
}
