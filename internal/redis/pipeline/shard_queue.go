package pipeline

import (
	"fmt"
	"slices"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/redis/budget"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/failure"
)

const (
	// maxMergedReadBytes limits the payloads that share one read request.
	maxMergedReadBytes = 64 << 10
	// maxMergedReadTime limits the growth of their results, which delay other shards' reads on the same link.
	maxMergedReadTime = 600 * time.Millisecond
)

// shardQueue orders a connection's requests for one shard. The executor orders writes, so any number of them can be in
// flight. It does not order reads, so a read is in flight alone. Two rules keep that from costing a round trip per
// command: consecutive reads share one request, and a read that a write already follows is submitted as a write.
// A request also waits for the registration of the earlier subscriptions in its shard.
type shardQueue struct {
	shard string
	// waiting holds the operations that are not submitted yet.
	waiting           []*operation
	waitingWriteCount int
	writesInFlight    int
	isReadInFlight    bool
	isChanged         bool
	// readTime is when the last read was submitted. resultBytes is the argument of command.MergeReads for the next.
	readTime    mono.Time
	resultBytes int
	// firstUnsubmittedSequence exceeds the sequence of every operation that was submitted.
	firstUnsubmittedSequence uint64
	// unfinished holds the requests from the first that is not done.
	unfinished []*operation
	// subscriptions holds the subscribe commands from the first that is neither done nor passed.
	subscriptions []*TopicOperation
}

func (q *shardQueue) hasRequestBefore(sequence uint64) bool {
	return len(q.unfinished) > 0 && q.unfinished[0].sequence < sequence
}

// passSubscriptions makes the registered subscriptions before sequence collect their messages, and reports whether that is all of them.
func (q *shardQueue) passSubscriptions(sequence uint64) bool {
	for ; len(q.subscriptions) > 0 && q.subscriptions[0].operation.sequence < sequence; q.subscriptions = dropFirst(q.subscriptions, 1) {
		if !q.subscriptions[0].isRegistered {
			return false
		}
		q.subscriptions[0].startCollecting()
	}
	return true
}

func (q *shardQueue) dropFinished() {
	q.unfinished = dropDone(q.unfinished)
	for len(q.subscriptions) > 0 && q.subscriptions[0].operation.isDone {
		q.subscriptions = dropFirst(q.subscriptions, 1)
	}
}

func (q *shardQueue) addOperation(added *operation) {
	q.waiting, q.unfinished = append(q.waiting, added), append(q.unfinished, added)
	if added.request.Write {
		q.waitingWriteCount++
	}
}

func (q *shardQueue) takeOperations(count int) []*operation {
	taken := slices.Clone(q.waiting[:count])
	q.waiting = dropFirst(q.waiting, count)
	if taken[0].request.Write {
		q.waitingWriteCount--
	}
	return taken
}

// countMergeableReads returns how many of the waiting operations, which are all reads, fit into one request.
func (q *shardQueue) countMergeableReads() int {
	byteCount := 0
	for index, read := range q.waiting {
		byteCount += len(read.request.Payload)
		if byteCount > maxMergedReadBytes || read.request.IsBackground != q.waiting[0].request.IsBackground || !q.passSubscriptions(read.sequence) {
			return max(index, 1)
		}
	}
	return len(q.waiting)
}

func (s *sequencer) markChanged(queue *shardQueue) {
	if !queue.isChanged {
		queue.isChanged = true
		s.changedQueues = append(s.changedQueues, queue)
	}
}

func (s *sequencer) submitReady(queue *shardQueue) {
	now := s.Clock.Now()
	for len(queue.waiting) > 0 && !queue.isReadInFlight {
		switch next := queue.waiting[0]; {
		case next.request.Deadline <= now:
			s.refuseNext(queue, errQueuedTooLong)
		case queue.waitingWriteCount == 0 && queue.writesInFlight > 0, !queue.passSubscriptions(next.sequence):
			return
		case queue.waitingWriteCount > 0 || s.isUncertain(queue.shard):
			if caller := next.request.Caller; caller != nil {
				if err := caller.CheckStart(); err != nil {
					s.refuseNext(queue, fmt.Errorf("%w: %w", kv.ErrUnavailable, err))
					continue
				}
			}
			queue.writesInFlight++
			s.submit(queue, queue.takeOperations(1), true)
		case s.isFullBehindPop() && next != s.pending[0]:
			s.refuseNext(queue, budget.ErrNoMemory)
		default:
			queue.isReadInFlight, queue.readTime = true, now
			s.submit(queue, queue.takeOperations(queue.countMergeableReads()), false)
		}
	}
}

// refuseNext fails the first waiting operation of queue.
func (s *sequencer) refuseNext(queue *shardQueue, err error) {
	refused := queue.takeOperations(1)[0]
	s.Admission.Release(refused.request.Reservation, kv.Response{Err: err})
	s.observeRead(refused, kv.CauseWriteWait, err)
	s.fail(refused, err)
}

func (s *sequencer) submit(queue *shardQueue, operations []*operation, asWrite bool) {
	var request *kv.Request
	if len(operations) == 1 {
		request = new(operations[0].request.Request)
	} else {
		reads := make([]*kv.Request, len(operations))
		for index, read := range operations {
			reads[index] = &read.request.Request
		}
		request = command.MergeReads(reads, queue.resultBytes)
		request.MergedReadCount, request.IsBackground = uint32(len(reads)), reads[0].IsBackground
	}
	for _, submitted := range operations {
		if submitted.sequence < queue.firstUnsubmittedSequence {
			request.RepeatedReadCount++
		} else {
			queue.firstUnsubmittedSequence = submitted.sequence + 1
		}
	}
	var writeNumber uint64
	request.IsOrderedRead = asWrite && !request.Write
	if request.Write = asWrite; asWrite {
		s.writeCount++
		writeNumber = s.writeCount
	}
	if request.IsPop {
		s.StartPop()
	}
	submit := s.SubmitCommand
	if operations[0].request.IsShed {
		submit = s.SubmitShedBlock
	}
	submit(request, func(response kv.Response) {
		s.post(completion{queue: queue, operations: operations, writeNumber: writeNumber, response: s.reserveResult(operations, response)})
	})
}

// reserveResult counts a result against the memory budget on the event loop, so that none waits for applyCompletion uncounted.
func (s *sequencer) reserveResult(operations []*operation, response kv.Response) budget.Response {
	first, resultBytes := operations[0], len(response.Result)
	if first.request.IsPop {
		// The result may be the only copy of its elements. Request.Caller has admitted the pop.
		s.Memory.Add(resultBytes)
		return budget.Response{Response: response, ReservedBytes: resultBytes}
	}
	policy := budget.ReplyPolicy{
		ExemptBytes:     budget.ItemOverheadBytes,
		IsPipelinedRead: !first.request.Write && !first.request.IsAlone && resultBytes > budget.SmallItemBytes,
	}
	if first.isFirst {
		policy.ExemptBytes = budget.SmallItemBytes
	}
	if policy.IsPipelinedRead && len(operations) > 1 {
		policy.IsPipelinedRead = slices.ContainsFunc(command.SplitResults(response.Result), func(reply []byte) bool { return len(reply) > budget.SmallItemBytes })
	}
	reserved := s.Memory.ReserveResponse(response, resultBytes, policy)
	if reserved.RefusedBytes > 0 && first.request.Write {
		reserved.Err = errReplyDropped
	}
	return reserved
}

// chargeResult counts the result of response until the reply of last, which keeps all of it in memory, is written.
func (s *sequencer) chargeResult(last *operation, response budget.Response) {
	last.chargedBytes += response.ReservedBytes
	s.pendingBytes += response.ReservedBytes
	s.charge(last, len(response.Result)-response.ReservedBytes)
}

func (s *sequencer) applyCompletion(completed *completion) {
	queue, operations, response := completed.queue, completed.operations, completed.response
	if queue == nil {
		s.applyTopicEvent(completed.topic, completed.event, response.Result)
		return
	}
	if completed.topic != nil {
		s.applyFenceCompletion(completed)
		return
	}
	if completed.writeNumber != 0 {
		if queue.writesInFlight--; operations[0].request.IsPop {
			s.EndPop()
		}
		s.recordWriteOutcome(completed, response.Err != nil && response.RefusedBytes == 0 && failure.Classify(response.Err, operations[0].request.Write) == failure.Unknown)
		s.Admission.Release(operations[0].request.Reservation, response.Response)
	} else {
		queue.isReadInFlight, queue.resultBytes = false, 0
	}
	s.markChanged(queue)
	switch {
	case response.Err != nil:
		// A merged request has the deadline of its first read. If it timed out, later reads still have time.
		timedOut := s.IsAtDeadline(operations[0].request.Deadline)
		for len(operations) > 0 && (!timedOut || s.IsAtDeadline(operations[0].request.Deadline)) {
			s.observeRead(operations[0], response.Cause, response.Err)
			s.fail(operations[0], response.Err)
			operations = operations[1:]
		}
	case len(operations) == 1:
		s.observeRead(operations[0], response.Cause, nil)
		s.finish(operations[0], response.Result)
		s.chargeResult(operations[0], response)
		return
	default:
		replies := command.SplitResults(response.Result)
		s.chargeResult(operations[max(min(len(replies), len(operations)), 1)-1], response)
		if count := len(replies); count > 0 && count < len(operations) {
			now, remainingCount := s.Clock.Now(), len(operations)-count+len(queue.waiting)
			queue.resultBytes = chooseResultBytes(len(response.Result), float64(remainingCount)/float64(count), now.Sub(queue.readTime), operations[count].request.Deadline.Sub(now))
		}
		for ; len(replies) > 0 && len(operations) > 0; replies, operations = replies[1:], operations[1:] {
			s.observeRead(operations[0], response.Cause, nil)
			s.finish(operations[0], replies[0])
		}
	}
	queue.waiting = slices.Insert(queue.waiting, 0, operations...)
}

// chooseResultBytes returns the size of the merged read after one that took elapsed for lastBytes, and left remainingRatio times
// as much. It grows only to finish in half of timeLeft, and takes at most maxMergedReadTime even if all of elapsed was transfer.
func chooseResultBytes(lastBytes int, remainingRatio float64, elapsed, timeLeft time.Duration) int {
	if elapsed <= 0 || timeLeft <= 0 {
		return 0
	}
	neededGrowth := remainingRatio * elapsed.Seconds() / (timeLeft.Seconds() / 2)
	return int(float64(lastBytes) * min(neededGrowth, min(maxMergedReadTime, timeLeft).Seconds()/elapsed.Seconds()))
}
