package router

import (
	"cmp"
	"math"
	"slices"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// attemptTimeout is how long an attempt may take beyond its round trip and its BlockFor. It exceeds a commit across
// the farthest regions, and leaves time for a probe and a second attempt within a client's deadline.
const attemptTimeout = 800 * time.Millisecond

// maxCommitSyncCount allows for the three syncs of a commit, each of which can wait for another.
const maxCommitSyncCount = 6

// attempt is one execution of an operation at one node.
type attempt struct {
	path
	op *operation
	// id and timeoutAt are 0 for an attempt at this node.
	id        uint64
	timeoutAt mono.Time
	// progressAt is when a large result last arrived behind which that of this attempt can be queued.
	progressAt mono.Time
	// resultQueuedAt is when outcomeResultQueued arrived, or 0.
	resultQueuedAt mono.Time
	// window holds windowBytes for the attempt, if it is set.
	window      *readWindow
	windowBytes int
	// writeBytes is the attempt's part of Router.writeBytes.
	writeBytes writeBytes
	// isRemoteWrite reports that writeBytes went to another region.
	isRemoteWrite bool
	// isFillOnly reports that a blocking read was sent without its BlockFor, in order to wait at this node's cache.
	isFillOnly bool
}

func (r *Router) recordAttempt(sent *attempt) {
	op := sent.op
	if op.wasSent {
		r.stats.RetryCount++
	}
	op.wasSent, op.current, op.unanswered = true, sent, append(op.unanswered, sent)
}

func (r *Router) forgetAttempt(sent *attempt) {
	if sent.id != 0 {
		delete(r.attempts, sent.id)
	}
	r.releaseWriteBytes(sent)
	if sent.window != nil {
		r.releaseWindow(sent.window, sent.windowBytes)
	}
}

func (r *Router) releaseWriteBytes(sent *attempt) {
	if sent.writeBytes.total > 0 {
		r.addWriteBytes(sent, -1)
		sent.writeBytes = writeBytes{}
	}
}

func (r *Router) startLocalAttempt(op *operation) func(shard.Outcome, []byte) {
	sent := &attempt{op: op, path: path{target: r.self, nextHop: r.self}}
	r.recordAttempt(sent)
	return func(outcome shard.Outcome, result []byte) { r.handleOutcome(sent, outcome, result) }
}

// sendWrite returns false if the attempt did not leave this node.
func (r *Router) sendWrite(op *operation, leader path, write *shard.Write) bool {
	if leader.target == r.self {
		write.Session = uint64(r.config.BootID)
		r.config.Host.Propose(shard.ID(op.state.route.ShardId), write, r.startLocalAttempt(op))
		return true
	}
	isQuiet := op.state.isQuiet()
	if !op.state.isSystem && (r.isLinkFull(leader.nextHop, peer.ClassReplication, isQuiet) || r.isWriteWindowFull(leader.nextHop, isQuiet) || r.isTooLateForQueue(op, leader)) {
		r.recordCongestion(op.state, errLinkFull)
		return false
	}
	r.stats.ForwardedWriteCount++
	sent := &attempt{op: op, path: leader}
	isSent := r.forward(sent, peer.ClassReplication, &Attempt{
		Write: write, WriteTimeoutMs: uint32(r.computeTransitTime(op).Milliseconds()), IsPop: op.request.IsPop, HasToken: op.request.HasToken,
	})
	if isSent {
		if sent.writeBytes.total = len(write.Payload) + attemptOverheadBytes; isQuiet {
			sent.writeBytes.quiet = sent.writeBytes.total
		}
		sent.isRemoteWrite = !r.isInOwnRegion(leader.nextHop)
		r.addWriteBytes(sent, 1)
	}
	return isSent
}

func (r *Router) computeTimeoutMs(op *operation) uint32 {
	return uint32(max(op.deadline.Sub(r.loop.Now()).Milliseconds(), 0))
}

// sendRead returns false if the read still needs an attempt.
func (r *Router) sendRead(op *operation, holder path) bool {
	r.recordReadTarget(op, holder.target)
	if holder.target == r.self {
		r.config.Host.Read(shard.ID(op.state.route.ShardId), op.request, r.startLocalAttempt(op))
		return true
	}
	r.limitUnwatchedBlock(op, holder.target)
	if op.isLongBlock() {
		r.scheduleBlockCheck()
	}
	sent := &attempt{op: op, path: holder}
	// A blocking read is mostly not on the link, and the catalog must stay reachable through an overload.
	if op.request.BlockFor == 0 && !op.state.isSystem {
		if window := r.findWindow(holder.nextHop); window != nil {
			r.enterWindow(window, sent)
			return true
		}
	}
	return r.forwardRead(sent)
}

func (r *Router) forwardRead(sent *attempt) bool {
	request := sent.op.request
	r.stats.ForwardedReadCount++
	read := &Read{
		KeyHashes: request.Keys.Hashes, AllKeys: request.Keys.All, Payload: request.Payload, WaitId: request.WaitID,
		TimeoutMs: r.computeTimeoutMs(sent.op), BlockForMs: uint32(request.BlockFor.Milliseconds()),
	}
	r.prepareCacheFields(sent, read)
	return r.forward(sent, peer.ClassRead, &Attempt{Read: read})
}

func (r *Router) forward(sent *attempt, class peer.Class, message *Attempt) bool {
	op := sent.op
	r.lastAttemptID += attemptIDStep
	message.Id, message.ShardId, message.RouteVersion = r.lastAttemptID, op.state.route.ShardId, op.state.route.computeVersion()
	// A pause since the check of the caller counts as time in transit.
	message.SendTimeMs = uint64(time.Duration(cmp.Or(op.checkedAt, r.loop.Now())).Milliseconds())
	if message.Write != nil {
		message.ClusterOffsetMs = r.computeClusterOffsetMs()
	}
	if sent.nextHop != sent.target {
		r.stats.RelayCount++
		message.RelayTo = uint64(sent.target)
	}
	if !r.config.Network.Send(sent.nextHop, class, kindAttempt, peer.Marshal(message)) {
		op.state.lastError = peer.ErrNotSent
		return false
	}
	sent.id, sent.timeoutAt = message.Id, r.loop.Now().Add(r.estimatePathRoundTrip(sent.path)+attemptTimeout+op.request.BlockFor)
	if op.isWrite {
		sent.timeoutAt = sent.timeoutAt.Add(r.computeSlowSyncDelay(sent.target))
	}
	if op.isWrite && r.isLargeWrite(op) {
		sent.timeoutAt = sent.timeoutAt.Add(r.estimateWriteTransferTime(op, sent.path))
	}
	r.attempts[sent.id] = sent
	r.recordAttempt(sent)
	r.scheduleCheck(op.state, sent.timeoutAt)
	return true
}

// computeSlowSyncDelay returns how much longer than attemptTimeout the syncs of a commit can take at leader. A repeated write
// is logged again, and its syncs would delay the first attempt.
func (r *Router) computeSlowSyncDelay(leader topology.NodeID) time.Duration {
	return max(maxCommitSyncCount*r.config.Liveness.FindSyncLatency(leader, r.loop.Now())-attemptTimeout, 0)
}

func (r *Router) estimatePathRoundTrip(via path) time.Duration {
	if via.nextHop == via.target {
		return r.estimateRoundTrip(via.target)
	}
	return r.estimateRoundTrip(via.nextHop) + r.estimateRoundTrip(via.target)
}

func (r *Router) receiveReply(message peer.Message) {
	var reply Reply
	if reply.UnmarshalVT(message.Payload) != nil {
		return
	}
	if reply.RelayTo != 0 {
		r.server.relayReply(&reply, message.Class)
		return
	}
	if message.Class == peer.ClassLargeWrite {
		r.lastLargeResults[message.From] = resultArrival{attemptID: reply.Id, time: r.loop.Now()}
	}
	sent := r.attempts[reply.Id]
	if sent != nil && reply.Outcome == outcomeResultQueued {
		sent.resultQueuedAt = r.loop.Now()
	}
	if sent == nil || sent.nextHop != message.From || reply.Outcome > uint32(shard.OutcomeShardFull) {
		return
	}
	state, outcome := sent.op.state, shard.Outcome(reply.Outcome)
	if reply.IsRemote {
		sent.op.cause = kv.CauseRemote
	}
	if sent.window != nil && outcome == shard.OutcomeDone {
		sent.window.observeReply(state, len(message.Payload)-countExcessBytes(len(reply.Result), len(reply.Fill)), r.loop.Now())
	}
	if sent.window != nil && sent.nextHop != sent.target && outcome == shard.OutcomeOverloaded {
		sent.window.relayRetryAt = r.loop.Now().Add(liveness.HeartbeatInterval)
	}
	state.route.AppliedIndex = max(state.route.AppliedIndex, reply.AppliedIndex)
	if reply.Route != nil {
		r.mergeRoute(state, reply.Route)
	}
	namesLeader := outcome == shard.OutcomeRedirect || outcome == shard.OutcomeOverloaded && reply.Route != nil
	if leader := state.route.leaderNode(); namesLeader && sent.target == leader && reply.Route.leaderNode() != leader {
		r.markLeaderSuspect(state)
		if reply.Route == nil && sent.nextHop == r.relays[leader] {
			delete(r.relays, leader)
		}
	}
	if !r.handleFill(sent, &reply) {
		r.handleOutcome(sent, outcome, reply.Result)
	}
}

func (r *Router) handleOutcome(sent *attempt, outcome shard.Outcome, result []byte) {
	op := sent.op
	index := slices.Index(op.unanswered, sent)
	if index < 0 {
		return
	}
	op.unanswered = slices.Delete(op.unanswered, index, index+1)
	r.forgetAttempt(sent)
	// A pipeline gets through the work window in several round trips, so its rest is shed only near the deadline.
	isTooLate := outcome == shard.OutcomeWorkExceeded && op.deadline.Sub(r.loop.Now()) < minBurstTimeLeft
	if outcome == shard.OutcomeOverloaded && op.isWrite || isTooLate {
		r.recordCongestion(op.state, errReplicaOverloaded)
	} else if outcome == shard.OutcomeOverloaded || outcome == shard.OutcomeWorkExceeded {
		op.state.lastError = errReplicaOverloaded
	}
	switch {
	case outcome == shard.OutcomeDone || outcome == shard.OutcomeEmpty:
		op.state.backoff = 0
		r.finish(op, kv.Response{Result: result, Empty: outcome == shard.OutcomeEmpty})
	case outcome == shard.OutcomeLoading && sent == op.current && sent.target == op.state.route.leaderNode():
		r.fail(op, errShardLoading)
	case outcome == shard.OutcomeDiskFull && sent == op.current:
		r.handleLackOfSpace(sent, outcome, r.explainFullDisk(result))
	case outcome == shard.OutcomeShardFull && sent == op.current:
		r.handleLackOfSpace(sent, outcome, explainFullShard(result))
	case op.isWrite:
		r.handleWriteFailure(sent, outcome)
	case outcome == shard.OutcomeNeedsWrite:
		r.convertToWrite(op)
	case sent == op.current:
		r.retryRead(op)
	}
}

// handleLackOfSpace fails the write of sent, unless an earlier attempt can still bring its result. A pop then continues as a refusal, which needs no space.
func (r *Router) handleLackOfSpace(sent *attempt, outcome shard.Outcome, cause error) {
	op := sent.op
	if op.request.IsPop && op.request.Caller != nil && op.mayHaveApplied() {
		op.refusal = cause
	} else if len(op.unanswered) == 0 {
		r.fail(op, cause)
		return
	}
	r.handleWriteFailure(sent, outcome)
}

func (r *Router) handleWriteFailure(sent *attempt, outcome shard.Outcome) {
	op, state := sent.op, sent.op.state
	switch outcome {
	case shard.OutcomeUnknown:
		op.isUncertain = true
	case shard.OutcomeResultLost:
		// A later write passes this one only after this one has finished here, so it was applied.
		op.removeHolder(sent)
		r.stopAttempts(op)
	case shard.OutcomeStaleBase:
		if op.request.IsPop && sent == op.current && op.mayHaveApplied() {
			op.removeHolder(sent)
			op.lostUntil = math.MaxInt64 // Later writes wait for a pop that may not have been applied.
			r.stopAttempts(op)
		}
	}
	if op.isApplied && outcome != shard.OutcomeOverloaded {
		op.removeHolder(sent)
	}
	switch {
	case op.isApplied && len(op.unanswered)+len(op.holders) == 0:
		r.fail(op, kv.ErrResultLost)
	case sent != op.current:
	case outcome == shard.OutcomeStaleBase && op.isUncertain:
		r.fail(op, errSessionEvicted)
	default:
		state.rewindWrites(state.findWrite(op))
		// The first retry is immediate, unless the replica asked for less load.
		if state.backoff == 0 && outcome != shard.OutcomeOverloaded {
			state.backoff = minBackoff / 2
		} else {
			r.backOff(state, &state.writeRetryAt)
		}
		r.markDirty(state)
	}
}
