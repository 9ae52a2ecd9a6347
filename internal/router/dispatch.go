package router

import (
	"slices"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/shard"
)

const (
	// checkGranularity is the least time between two scans of a shard's operations. An operation expires up to twice
	// this long before its deadline.
	checkGranularity = 5 * time.Millisecond
	// maxSentWriteCount keeps one node's pipeline within what a replica admits. A refusal would repeat all later writes.
	maxSentWriteCount = 4096
	minBackoff        = 10 * time.Millisecond
	maxBackoff        = 200 * time.Millisecond
)

// markDirty makes advance run for state at the end of this iteration of the loop.
func (r *Router) markDirty(state *shardState) {
	if state.isDirty || state.usage.count == 0 {
		return
	}
	if len(r.dirtyShards) == 0 {
		r.loop.Defer(r.advanceDirtyShards)
	}
	state.isDirty = true
	r.dirtyShards = append(r.dirtyShards, state)
}

func (r *Router) advanceDirtyShards() {
	for index := 0; index < len(r.dirtyShards); index++ {
		state := r.dirtyShards[index]
		state.isDirty = false
		r.advance(state)
	}
	clear(r.dirtyShards)
	r.dirtyShards = r.dirtyShards[:0]
}

// advance sends the attempts that are due, and searches for a leader if any operation needs one.
func (r *Router) advance(state *shardState) {
	local, hasReplica := r.findLocalStatus(state)
	if hasReplica {
		r.mergeStatus(state, local)
	}
	leader := r.findLeaderPath(state, local)
	if leader.target != 0 {
		r.sendWrites(state, leader)
	}
	needsProbe := len(state.unsentReads) > 0 && r.sendReads(state, leader, r.findReaderPath(state, local, leader))
	// An impaired leader is about to be replaced, and the other members report that long before an attempt times out.
	expectsSuccessor := leader.target != r.self && state.usage.count > 0 && r.config.Liveness.IsImpaired(leader.target)
	if needsProbe || expectsSuccessor || leader.target == 0 && len(state.writes) > 0 {
		r.continueSearch(state)
	}
	if hasReplica && !local.HasLease && state.usage.count > 0 && (leader.target == 0 || leader.target == r.self) {
		r.probeUnreachableVoters(state, local.Config)
	}
}

func (r *Router) sendWrites(state *shardState, leader path) {
	if state.writePath != leader {
		state.writePath = leader
		state.rewindWrites(0)
	}
	if r.loop.Now() < state.writeRetryAt {
		r.scheduleCheck(state, state.writeRetryAt)
		return
	}
	r.updateIsolation()
	r.shedWrites(state, leader)
	r.refuseLateWrites(state, leader)
	for state.sentWriteCount < min(len(state.writes), maxSentWriteCount) {
		op := state.writes[state.sentWriteCount]
		if op.isApplied {
			state.sentWriteCount++
			continue
		}
		if r.holdsWrite(op) || r.awaitsTokenLookup(op) {
			return
		}
		payload, err := r.choosePayload(op)
		if err != nil {
			r.fail(op, err)
			continue
		}
		if !r.enterPopWindow(op) {
			return
		}
		if !op.mayHaveApplied() {
			op.baseIndex = state.route.AppliedIndex
		}
		write := &shard.Write{
			Sequence: op.sequence, BaseIndex: op.baseIndex,
			KeyHashes: op.request.Keys.Hashes, AllKeys: op.request.Keys.All, Payload: payload,
		}
		if state.sentWriteCount > 0 {
			write.PreviousSequence = state.writes[state.sentWriteCount-1].sequence
		}
		if !r.sendWrite(op, leader, write) {
			state.pops.remove(op)
			r.backOff(state, &state.writeRetryAt)
			return
		}
		state.sentWriteCount++
	}
}

// sendReads reports whether any read waits for a leader to be found or confirmed.
func (r *Router) sendReads(state *shardState, leader, reader path) (needsProbe bool) {
	now := r.loop.Now()
	state.unsentReads = slices.DeleteFunc(state.unsentReads, func(op *operation) bool {
		chosen := reader
		if op.isResolve || op.prefersLeader && (reader.target == op.failedTarget || !r.isInOwnRegion(reader.target)) {
			chosen = leader
		}
		if chosen.nextHop != chosen.target && r.config.Liveness.IsResponsive(chosen.target) && r.config.Liveness.IsDegraded(chosen.target) {
			chosen.nextHop = chosen.target // A relay takes the delay of a degraded leader for congestion, and refuses reads.
		}
		switch chosen = r.preferRegionalCache(op, chosen); {
		case op.isFinished || op.isWrite || op.emptyResponse != nil:
		case chosen.target != r.self && r.sendCacheRead(op):
		case !op.isResolve && !r.isInOwnRegion(chosen.target) && r.pollRegionalProbe(state):
			return false
		case chosen.target == 0, chosen.target != r.self && state.search.confirmedAt < op.confirmAfter:
			needsProbe = true
			return false
		case op.isResolve:
			r.finish(op, kv.Response{})
		case op.wasSent && !op.prefersLeader && now < state.readRetryAt:
			r.scheduleCheck(state, state.readRetryAt)
			return false
		case !r.sendRead(op, chosen):
			r.backOff(state, &state.readRetryAt)
			return false
		}
		return true
	})
	return needsProbe
}

// retryRead abandons the current attempt of a read. Attempts alternate between the nearest reader and the leader.
func (r *Router) retryRead(op *operation) {
	if op.isLongBlock() {
		r.fail(op, errBlockInterrupted)
		return
	}
	state := op.state
	op.failedTarget, op.prefersLeader = op.current.target, op.current.target != state.route.leaderNode()
	op.current = nil
	if !op.prefersLeader {
		r.backOff(state, &state.readRetryAt)
	}
	state.unsentReads = append(state.unsentReads, op)
	r.markDirty(state)
}

// backOff sets retryAt, unless it is still ahead. The delay doubles until an operation of the shard succeeds.
func (r *Router) backOff(state *shardState, retryAt *mono.Time) {
	if now := r.loop.Now(); *retryAt <= now {
		state.backoff = min(max(2*state.backoff, minBackoff), maxBackoff)
		*retryAt = now.Add(state.backoff)
	}
	r.scheduleCheck(state, *retryAt)
}

// scheduleCheck makes checkOperations run for state no later than at. One timer serves all of a shard's operations,
// and finishing one does not touch it.
func (r *Router) scheduleCheck(state *shardState, at mono.Time) {
	if state.checkAt == 0 || at < state.checkAt {
		state.checkAt = at
		state.timer.Reset(at.Sub(r.loop.Now()))
	}
}

// checkOperations handles the deadlines, timeouts and silent targets of a shard's operations.
func (r *Router) checkOperations(state *shardState) {
	state.checkAt = 0
	now := r.loop.Now()
	var next mono.Time
	for _, op := range slices.Concat(state.writes, state.reads) {
		if op.deadline <= now.Add(2*checkGranularity) && !r.extendDeadline(op) {
			r.expire(op)
			continue
		}
		due := op.deadline.Add(-checkGranularity)
		if current := op.current; current != nil && current.target != r.self {
			if current.timeoutAt <= now || !op.isWrite && r.config.Liveness.SilentFor(current.nextHop) > 0 {
				r.abandonAttempt(op)
			} else {
				due = min(due, current.timeoutAt)
			}
		}
		if next == 0 || due < next {
			next = due
		}
	}
	if next != 0 {
		r.scheduleCheck(state, max(next, now.Add(checkGranularity)))
		r.markDirty(state)
	}
}

func (r *Router) abandonAttempt(op *operation) {
	state := op.state
	r.startHeartbeats(op.current.target)
	r.startHeartbeats(op.current.nextHop)
	if op.current.target == state.route.leaderNode() {
		r.markLeaderSuspect(state)
	}
	if op.isWrite {
		r.recordTimeout(op.current.nextHop)
		state.rewindWrites(state.findWrite(op))
	} else {
		r.retryRead(op)
	}
}
