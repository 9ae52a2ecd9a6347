package pipeline

import (
	"fmt"
	"slices"

	"sunkv/internal/kv"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/resp"
)

// A write with an unknown outcome can still take effect, until a later write of this node to its shard has been applied. Until
// then the shard is uncertain for the connection: a read of it is submitted as a write, and a publication follows a fence, which is a
// write that changes nothing.

// ErrUncertainWrite refuses a command that could take effect before an earlier write.
var ErrUncertainWrite = fmt.Errorf("%w: an earlier write of this connection to the shard may still be applied", kv.ErrUnavailable)

// NewFence returns a request without a deadline that changes nothing in shard.
func NewFence(shard string) kv.Request {
	var fence kv.Request
	_ = command.FindSpec([]byte("exists")).Encode(&fence, resp.RESP2, [][]byte{[]byte("exists"), nil}) // The arguments are valid.
	fence.Shard, fence.IsBackground = shard, true
	return fence
}

// IsUncertain reports whether a write to shard that has been answered may still take effect.
func (p *Pipeline) IsUncertain(shard string) bool {
	if !p.state.hasUncertainShard.Load() {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.state.isUncertain(shard)
}

func (s *sequencer) isUncertain(shard string) bool { return s.uncertainWrites[shard] != 0 }

// recordWriteOutcome takes the completion of a request that was submitted as a write.
func (s *sequencer) recordWriteOutcome(completed *completion, isUnknown bool) {
	shard, number := completed.queue.shard, completed.writeNumber
	switch {
	case isUnknown:
		if s.uncertainWrites == nil {
			s.uncertainWrites = make(map[string]uint64)
		}
		s.uncertainWrites[shard] = max(s.uncertainWrites[shard], number)
	case completed.response.Err == nil && s.isUncertain(shard) && s.uncertainWrites[shard] < number && !completed.mayHaveStoredReply():
		delete(s.uncertainWrites, shard)
	default:
		return
	}
	s.hasUncertainShard.Store(len(s.uncertainWrites) > 0)
}

// mayHaveStoredReply reports whether the response can come from a read, as that of a refused block with ONCE does.
func (c *completion) mayHaveStoredReply() bool {
	return len(c.operations) > 0 && command.HasToken(c.operations[0].request.Payload)
}

// awaitFence reports whether next, which is otherwise ready, must wait for a fence, and submits that.
func (s *sequencer) awaitFence(next *TopicOperation) bool {
	for next.command.IsPublication && next.fenceState == fenceIdle && next.fencedShardCount < len(next.command.Shards) {
		shard := next.command.Shards[next.fencedShardCount]
		if next.fencedShardCount++; s.isUncertain(shard) {
			next.fenceState = fenceInFlight
			s.submitFence(next, shard)
		}
	}
	return next.fenceState == fenceInFlight
}

func (s *sequencer) submitFence(topic *TopicOperation, shard string) {
	fence := NewFence(shard)
	fence.Write, fence.Deadline = true, s.Clock.Now().Add(s.Deadline)
	s.writeCount++
	completed := completion{queue: &shardQueue{shard: fence.Shard}, topic: topic, writeNumber: s.writeCount}
	s.Executor.Submit(&fence, func(response kv.Response) {
		completed.response.Err = response.Err
		s.post(completed)
	})
}

// applyFenceCompletion fails all waiting publications of the shard after a failure, so that their fences do not add up.
func (s *sequencer) applyFenceCompletion(completed *completion) {
	s.recordWriteOutcome(completed, false)
	completed.topic.fenceState = fenceIdle
	if completed.response.Err == nil {
		return
	}
	for _, waiting := range s.topics.waiting {
		if waiting.command.IsPublication && slices.Contains(waiting.command.Shards, completed.queue.shard) {
			waiting.fenceState = fenceFailed
		}
	}
}

// fenceState is the progress of a publication's fence.
type fenceState uint8

const (
	fenceIdle fenceState = iota
	fenceInFlight
	fenceFailed
)
