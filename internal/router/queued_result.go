package router

import (
	"math"
	"slices"

	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

// A write is repeated while its result is in transit. A copy for each repeat would occupy a slow link for several more transfers.

// outcomeResultQueued is the Reply.Outcome that announces such a result. It does not end its attempt.
const outcomeResultQueued = math.MaxUint8

// awaitsQueuedResult reports whether op is a write with a token whose result is in transit. Any other fails at its deadline, so that its client
// can try another node. For this one, that would only start the same transfer again.
func (r *Router) awaitsQueuedResult(op *operation) bool {
	return op.request.HasToken && op.request.Caller.IsConnected() && slices.ContainsFunc(op.unanswered, func(sent *attempt) bool {
		return sent.resultQueuedAt != 0 && r.loop.Now().Sub(sent.resultQueuedAt) < maxResultTransferTime && !r.isSilent(sent.nextHop)
	})
}

// writeKey identifies a write across its attempts.
type writeKey struct {
	boot     topology.BootID
	sequence uint64
}

// queuedResult is the result of a write, which ends at endOffset of resultQueue.sentBytes.
type queuedResult struct {
	write     writeKey
	endOffset int
}

// resultQueue lists the results above maxInlineQueueBytes that are still in the queue of peer.ClassLargeWrite to one node.
type resultQueue struct {
	results []queuedResult
	// drainedBytes is sentBytes less the bytes in the network's queue, at the last update.
	sentBytes, drainedBytes int
}

// updateResultQueue forgets the results that have left the queue to node, and returns nil if none remains. If other messages
// have outgrown the drain, their position is unknown, so it forgets all: a lost result must be sent again.
func (s *server) updateResultQueue(node topology.NodeID) *resultQueue {
	queue := s.resultQueues[node]
	if queue == nil {
		return nil
	}
	drainedBytes := queue.sentBytes - s.router.config.Network.QueuedBytes(node, peer.ClassLargeWrite)
	queue.results = slices.DeleteFunc(queue.results, func(result queuedResult) bool { return result.endOffset <= drainedBytes })
	if drainedBytes < queue.drainedBytes || len(queue.results) == 0 {
		delete(s.resultQueues, node)
		return nil
	}
	queue.drainedBytes = drainedBytes
	return queue
}

// hasQueuedResult reports whether the result of the write at address is still in transit to its node.
func (s *server) hasQueuedResult(address replyAddress) bool {
	queue := s.updateResultQueue(address.to)
	return queue != nil && slices.ContainsFunc(queue.results, func(result queuedResult) bool { return result.write == address.write })
}

// admitLargeResult reports whether to queue a write's result of byteCount bytes in peer.ClassLargeWrite. The results of pops are always queued,
// and can keep all others late. Each therefore grants an equal credit to late results of writes with a token, which one such result may overdraw.
// Without that limit, the results of abandoned attempts would fill the link.
func (s *server) admitLargeResult(address replyAddress, byteCount int, isTimely bool) bool {
	queuedBytes := s.router.config.Network.QueuedBytes(address.to, peer.ClassLargeWrite)
	if queuedBytes == 0 {
		delete(s.resultCredits, address.to)
	}
	switch credit := s.resultCredits[address.to]; {
	case address.isPop:
		s.resultCredits[address.to] = min(credit, queuedBytes) + byteCount
	case isTimely:
	case address.hasToken && credit > 0 && s.router.estimateTransferTime(queuedBytes+byteCount) < maxResultTransferTime:
		s.resultCredits[address.to] = credit - byteCount
	default:
		return false
	}
	return true
}

// sendLargeResult sends the encoded reply to a write in peer.ClassLargeWrite, or retains that to a pop.
func (s *server) sendLargeResult(address replyAddress, reply []byte) {
	network, queue := s.router.config.Network, s.updateResultQueue(address.to)
	if !network.Send(address.to, peer.ClassLargeWrite, kindReply, reply) {
		if address.isPop {
			s.retainResult(address.to, reply)
		}
		return
	}
	if len(reply) <= maxInlineQueueBytes {
		return
	}
	if queue == nil {
		queue = new(resultQueue)
		s.resultQueues[address.to] = queue
	}
	queue.sentBytes += len(reply)
	queue.drainedBytes = queue.sentBytes - network.QueuedBytes(address.to, peer.ClassLargeWrite)
	queue.results = append(queue.results, queuedResult{write: address.write, endOffset: queue.sentBytes})
}
