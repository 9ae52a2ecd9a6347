package router

import (
	"slices"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// A leader that has received its shard as a copy, or has restarted, lacks the results of earlier pops. Any node that has applied such a pop answers
// its repeat, whether or not it is still a member.

// lossySilence is the silence of a node from which its connections have been aborted, with the replies in them.
const lossySilence = 2 * time.Second

// keptAttemptCount is the number of a pop's oldest attempts that only a lossySilence makes the router forget. One result can need any time of a slow link.
const keptAttemptCount = 8

// resultArrival describes the last large result from a node. Those of later attempts follow it on the link.
type resultArrival struct {
	attemptID uint64
	time      mono.Time
}

// recordHolders adds the present members of the shard to op.holders, before an attempt of the pop op.
func (op *operation) recordHolders() {
	members := op.state.route.Members
	if op.holders == nil {
		op.holders = slices.Clip(members)
		return
	}
	for _, member := range members {
		if !slices.Contains(op.holders, member) {
			op.holders = append(op.holders, member)
		}
	}
}

// stopAttempts takes a write that no further attempt can apply. Its result can still arrive from an earlier attempt or a holder.
func (r *Router) stopAttempts(op *operation) {
	if op.isApplied {
		return
	}
	now := r.loop.Now()
	op.isUncertain, op.isApplied, op.resultWaitEnd, op.current = true, true, now.Add(maxResultTransferTime), nil
	op.deadline = min(op.deadline, now.Add(attemptTimeout))
	r.scheduleCheck(op.state, op.deadline.Add(-checkGranularity))
	r.askHolders(op)
}

// askHolders repeats op at each node that may have its result. The repeat is its own predecessor, so no leader can apply it.
func (r *Router) askHolders(op *operation) {
	if len(op.holders) == 0 || op.request.Caller == nil {
		op.holders = nil
		return
	}
	payload := op.request.Caller.EncodeRefusal(kv.ErrResultLost)
	op.checkedAt = r.loop.Now()
	for _, holder := range op.holders {
		node := topology.NodeID(holder)
		r.startHeartbeats(node)
		r.sendWrite(op, path{target: node, nextHop: node}, &shard.Write{Sequence: op.sequence, PreviousSequence: op.sequence, BaseIndex: op.baseIndex, Payload: payload})
	}
	op.current = nil
}

// removeHolder records that the target of sent lacks the result of its operation.
func (op *operation) removeHolder(sent *attempt) {
	op.holders = slices.DeleteFunc(slices.Clone(op.holders), func(holder uint64) bool { return holder == uint64(sent.target) })
}

// mayReceiveResult reports whether the result of an applied write can still be in transit, or at a holder that answers.
func (r *Router) mayReceiveResult(op *operation) bool {
	mayBeAnswered := func(sent *attempt) bool {
		return (sent.id == 0 || sent.timeoutAt > max(op.lostUntil, op.lostUntilByNode[sent.nextHop])) && !r.isSilent(sent.nextHop)
	}
	mayAnswer := func(holder uint64) bool {
		_, isMember := r.config.Topology.Node(topology.NodeID(holder))
		return isMember && !r.isSilent(topology.NodeID(holder))
	}
	return r.loop.Now().Add(2*checkGranularity) < op.resultWaitEnd && (slices.ContainsFunc(op.unanswered, mayBeAnswered) || slices.ContainsFunc(op.holders, mayAnswer))
}

// releaseLostAttempts frees the link's window of the attempts of a pop that have timed out, and forgets those whose reply can no longer arrive.
func (r *Router) releaseLostAttempts(op *operation) {
	now, intactCount := r.loop.Now(), 0
	op.unanswered = slices.DeleteFunc(op.unanswered, func(sent *attempt) bool {
		if r.config.Liveness.SilentFor(sent.nextHop) >= lossySilence {
			// The silence can last until the next call.
			if op.lostUntilByNode == nil {
				op.lostUntilByNode = make(map[topology.NodeID]mono.Time)
			}
			op.lostUntilByNode[sent.nextHop] = now.Add(resolutionInterval + attemptTimeout + r.estimatePathRoundTrip(sent.path))
		}
		if last := r.lastLargeResults[sent.nextHop]; last.attemptID != 0 && last.attemptID < sent.id {
			sent.progressAt = last.time
			op.resultWaitEnd = max(op.resultWaitEnd, last.time.Add(maxResultTransferTime))
		}
		isIntact := sent.timeoutAt > op.lostUntilByNode[sent.nextHop]
		if isIntact {
			intactCount++
		}
		switch {
		case sent.id == 0 || now < sent.timeoutAt:
		case isIntact && intactCount <= keptAttemptCount:
			r.releaseWriteBytes(sent)
		case sent != op.current && !op.isApplied && now >= max(sent.timeoutAt, sent.progressAt).Add(maxResultTransferTime):
			op.isUncertain = true
			r.forgetAttempt(sent)
			return true
		default:
			r.releaseWriteBytes(sent)
		}
		return false
	})
}
