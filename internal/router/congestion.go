package router

import (
	"cmp"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/topology"
)

const (
	// minCongestedTimeLeft is the time to its deadline that a congested write needs for another attempt. It covers the
	// leader's queue and a commit across the farthest regions.
	minCongestedTimeLeft = 1250 * time.Millisecond
	// leaderQueueAllowance is its part for the leader's queue. A longer round trip than the rest raises it.
	leaderQueueAllowance = 650 * time.Millisecond
	// minBurstTimeLeft replaces it for the first attempt of a write with few younger writes to free capacity for.
	minBurstTimeLeft = minCongestedTimeLeft / 2
	// Under a steady load, over one in burstDivisor of a shard's pending writes have minCongestedTimeLeft.
	burstDivisor = 4
)

// congestion is the last time that a write of a shard found a full queue.
type congestion struct {
	// lastSequence is that of the newest operation at that time.
	lastSequence uint64
	cause        error
}

func (op *operation) isCongested() bool { return op.sequence <= op.state.congestion.lastSequence }

// recordCongestion records that a full queue holds up the pending operations of state.
func (r *Router) recordCongestion(state *shardState, cause error) {
	state.congestion, state.lastError = congestion{lastSequence: r.lastSequence, cause: cause}, cause
}

// shedWrites fails the oldest unsent writes while they are congested and near their deadline. They would otherwise
// take the capacity of younger writes, and end with an unknown outcome.
func (r *Router) shedWrites(state *shardState, leader path) {
	for index := state.sentWriteCount; index < len(state.writes); {
		switch op := state.writes[index]; {
		case !op.isCongested():
			return
		case op.hasTimeForAttempt(r.loop.Now(), r.estimateCongestedWriteTime(state, leader)):
			if !op.mayOutlastYoungerWrites() {
				return
			}
			index++
		case op.mayHaveApplied():
			index++
		default:
			r.stats.OverloadCount++
			r.fail(op, state.congestion.cause)
		}
	}
}

// estimateCongestedWriteTime returns minCongestedTimeLeft, or more if leader or this node's quorum is unusually far away.
func (r *Router) estimateCongestedWriteTime(state *shardState, leader path) time.Duration {
	roundTrip := r.estimatePathRoundTrip(leader)
	if leader.target == r.self {
		for _, member := range state.route.Members {
			if node := topology.NodeID(member); node != r.self && !r.isSilent(node) {
				roundTrip = min(cmp.Or(roundTrip, r.estimateRoundTrip(node)), r.estimateRoundTrip(node))
			}
		}
	}
	return max(minCongestedTimeLeft, leaderQueueAllowance+roundTrip)
}

func (op *operation) hasTimeForAttempt(now mono.Time, neededTime time.Duration) bool {
	writes := op.state.writes
	if isBurst := writes[len(writes)-1-len(writes)/burstDivisor].deadline.Sub(now) < minCongestedTimeLeft; isBurst && !op.wasSent {
		return op.deadline.Sub(now) >= minBurstTimeLeft
	}
	return op.deadline.Sub(now) >= neededTime
}
