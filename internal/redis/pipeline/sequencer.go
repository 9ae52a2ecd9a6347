package pipeline

import (
	"bytes"
	"fmt"
	"io"
	"sync/atomic"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/redis/budget"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/failure"
	"sunkv/internal/redis/resp"
)

const (
	// maxPendingOperations and maxPendingBytes are the limits at which a connection stops reading commands.
	maxPendingOperations = 4096
	maxPendingBytes      = 16 << 20
	// MaxExemptCount requests with an OnResult and ExemptPayloadBytes each do not count against them, since all tails of a
	// client can share one connection.
	MaxExemptCount, ExemptPayloadBytes = 50_000, 256
	// maxBytesBehindPop replaces maxPendingBytes while memory is scarce and a pop has no result, which can last for a whole outage.
	maxBytesBehindPop = 64 << 10
)

var (
	errReplyDropped  = fmt.Errorf("%w: the node's client buffers have no capacity for its reply", kv.ErrOutcomeUnknown)
	errQueuedTooLong = fmt.Errorf("%w: the deadline passed behind earlier commands of this connection", kv.ErrUnavailable)
)

// Request is a command that a shard runs.
type Request struct {
	kv.Request
	// IsAlone is set if the connection had no other unanswered command at the receipt of this one. AllowsTryAgain implies it.
	IsAlone, AllowsTryAgain bool
	// IsShed marks a block with ONCE that was not admitted, and can only get its stored reply.
	IsShed bool
	// Reservation is released when the request ends.
	Reservation budget.Reservation
	// OnResult, unless it is nil, receives the request's result or error reply, and the client's reply is OK.
	OnResult func(result []byte)
	// FilterReply, unless it is nil, converts the request's result or error reply to the client's reply.
	FilterReply func(result []byte) (reply []byte)
}

// operation is a request in a pipeline, or only replies that must wait for earlier ones.
type operation struct {
	// precedingReplies are sent before reply.
	precedingReplies []byte
	request          Request
	// isFirst is set if the pipeline was empty when the operation was added.
	isFirst bool
	// sequence increases with each operation of the pipeline.
	sequence uint64
	// onWritten, unless it is nil, runs once reply has been written.
	onWritten func()

	isDone, isRepliesOnly bool
	reply                 []byte
	// chargedBytes is what the operation counts against the memory limits.
	chargedBytes int
}

// sequencer is the state machine of a Pipeline, and has no lock, goroutine or timer. Its inputs are addRequest, addTopicCommand,
// addReplies and applyCompletion. advance then produces its outputs: submitted requests, started topic commands and replies.
type sequencer struct {
	*Environment
	// output never blocks.
	output io.Writer
	// post takes the arguments of later calls of applyCompletion, from any goroutine.
	post func(completion)
	// pendingCount is len(pending), stored after replies are written. While it is 0, the sequencer writes nothing.
	pendingCount atomic.Int32
	// hasLaterInput is set when input arrives after the newest request.
	hasLaterInput atomic.Bool

	pending      []*operation
	pendingBytes int
	// exemptCount counts the pending operations with an OnResult.
	exemptCount int
	// popCount counts the pops without a result.
	popCount int
	queues   map[string]*shardQueue
	// changedQueues may have requests to submit.
	changedQueues []*shardQueue
	replyBuffer   []byte
	lastSequence  uint64
	topics        topicQueue

	// writeCount counts the requests that were submitted as writes. uncertainWrites holds, by shard, the number of the last
	// one that may still take effect after its reply.
	writeCount        uint64
	uncertainWrites   map[string]uint64
	hasUncertainShard atomic.Bool
}

// completion is the response to a submitted request, which answers one or more operations of queue. Without
// a queue, it is an event of topic. With both, it is the response to the fence of topic.
type completion struct {
	queue      *shardQueue
	operations []*operation
	// writeNumber is 0 for a read, and otherwise sequencer.writeCount at the submission.
	writeNumber uint64
	response    budget.Response
	topic       *TopicOperation
	event       topicEvent
}

// isFull reports whether a limit is reached. While the memory budget is exhausted, only an empty sequencer takes a command.
func (s *sequencer) isFull() bool {
	exemptCount := min(s.exemptCount, MaxExemptCount)
	return len(s.pending)-exemptCount >= maxPendingOperations || s.Memory.IsExhausted() || s.isFullBehindPop() ||
		s.pendingBytes-exemptCount*(budget.ItemOverheadBytes+ExemptPayloadBytes) >= maxPendingBytes
}

func (s *sequencer) isFullBehindPop() bool {
	return s.popCount > 0 && s.pendingBytes >= maxBytesBehindPop && s.Memory.IsScarce()
}

func (s *sequencer) addRequest(precedingReplies []byte, request *Request) {
	added := &operation{precedingReplies: bytes.Clone(precedingReplies), request: *request, isFirst: len(s.pending) == 0}
	s.hasLaterInput.Store(!request.AllowsTryAgain)
	s.addOperation(added)
	queue := s.ensureQueue(request.Shard)
	queue.addOperation(added)
	s.markChanged(queue)
}

func (s *sequencer) ensureQueue(shard string) *shardQueue {
	if s.queues == nil {
		s.queues = make(map[string]*shardQueue)
	}
	queue := s.queues[shard]
	if queue == nil {
		queue = &shardQueue{shard: shard}
		s.queues[shard] = queue
	}
	return queue
}

func (s *sequencer) addOperation(added *operation) {
	s.charge(added, budget.ItemOverheadBytes+len(added.precedingReplies)+len(added.request.Payload)+len(added.reply))
	if added.request.OnResult != nil {
		s.exemptCount++
	}
	if added.request.IsPop {
		s.popCount++
	}
	s.lastSequence++
	added.sequence, s.pending = s.lastSequence, append(s.pending, added)
	s.pendingCount.Store(int32(len(s.pending)))
}

func (s *sequencer) charge(charged *operation, byteCount int) {
	charged.chargedBytes += byteCount
	s.pendingBytes += byteCount
	s.Memory.Add(byteCount)
}

// addReplies queues replies behind the pending operations.
func (s *sequencer) addReplies(replies []byte) {
	if last := s.pending[len(s.pending)-1]; last.isRepliesOnly && len(last.reply)+len(replies) <= budget.ItemOverheadBytes {
		last.reply = append(last.reply, replies...)
		s.charge(last, len(replies))
		return
	}
	if cap(replies) <= budget.RetainedBufferBytes {
		replies = bytes.Clone(replies)
	}
	s.addOperation(&operation{reply: replies, isDone: true, isRepliesOnly: true})
}

// startReadyCommands submits requests and starts topic commands.
func (s *sequencer) startReadyCommands() {
	for _, queue := range s.changedQueues {
		queue.isChanged = false
		s.submitReady(queue)
		queue.dropFinished()
		if len(queue.unfinished)+len(queue.subscriptions) == 0 {
			delete(s.queues, queue.shard)
		}
	}
	clear(s.changedQueues)
	s.changedQueues = s.changedQueues[:0]
	s.startTopicCommands()
}

// advance submits every request that may run, and writes the replies that are next in order.
func (s *sequencer) advance() {
	s.startReadyCommands()
	doneCount := 0
	for doneCount < len(s.pending) && s.pending[doneCount].isDone {
		doneCount++
	}
	for _, done := range s.pending[:doneCount] {
		s.takeReplies(done)
		if done.onWritten != nil {
			s.writeReplies()
			done.onWritten()
		} else if len(s.replyBuffer) >= budget.FlushBytes {
			s.writeReplies()
		}
	}
	if doneCount == 0 {
		return
	}
	s.writeReplies()
	s.pending = dropFirst(s.pending, doneCount)
	s.pendingCount.Store(int32(len(s.pending)))
}

// takeReplies moves the replies of done to replyBuffer, or to the socket if they are large, and ends its charge.
func (s *sequencer) takeReplies(done *operation) {
	s.replyBuffer = append(s.replyBuffer, done.precedingReplies...)
	s.pendingBytes -= done.chargedBytes
	if done.request.OnResult != nil {
		s.exemptCount--
	}
	s.Memory.TransferReply(done.chargedBytes, func() {
		if len(done.reply) < budget.FlushBytes {
			s.replyBuffer = append(s.replyBuffer, done.reply...)
			return
		}
		s.writeReplies()
		_, _ = s.output.Write(done.reply)
	})
	done.reply = nil
}

func (s *sequencer) writeReplies() {
	if len(s.replyBuffer) > 0 {
		// The connection's goroutine notices a broken connection by itself.
		_, _ = s.output.Write(s.replyBuffer)
		s.replyBuffer = budget.RecycleBuffer(s.replyBuffer)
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
func (s *sequencer) finish(finished *operation, reply []byte) {
	if finished.request.OnResult != nil {
		finished.request.OnResult(reply)
		reply = resp.AppendOK(nil)
	}
	if finished.request.FilterReply != nil {
		reply = finished.request.FilterReply(reply)
	}
	if finished.request.IsPop {
		s.popCount--
	}
	finished.isDone, finished.reply = true, reply
	histogram, now := s.readSeconds, s.Clock.Now()
	latency := max(now.Sub(s.findStartTime(finished)), 0)
	if finished.request.Write {
		histogram = s.writeSeconds
		s.SlowLog.RecordWrite(now, &finished.request.Request, latency)
	}
	histogram.Observe(latency.Seconds())
}

func (s *sequencer) findStartTime(started *operation) mono.Time {
	return started.request.Deadline.Add(-s.Deadline - started.request.DeadlineExtension)
}

// observeRead records the end of ended in the read histogram, unless it is a write.
func (s *sequencer) observeRead(ended *operation, cause kv.ReadCause, err error) {
	if !ended.request.Write {
		s.ObserveRead(&ended.request.Request, cause, s.findStartTime(ended), err)
	}
}

func (s *sequencer) fail(failed *operation, cause error) {
	code := failure.Classify(cause, failed.request.Write)
	if code == failure.Unavailable && failed.request.AllowsTryAgain && !s.hasLaterInput.Load() && s.IsAtDeadline(failed.request.Deadline) {
		code = failure.TryAgain
	}
	reply := s.Failures.Record(code, cause)
	if command.HasToken(failed.request.Payload) {
		reply = failure.QualifyRefusal(reply)
	}
	s.finish(failed, resp.AppendError(nil, reply.Error()))
	s.charge(failed, len(failed.reply))
}
