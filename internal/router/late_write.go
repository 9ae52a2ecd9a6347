package router

import (
	"cmp"
	"time"
)

// commitAllowance exceeds a commit between a region and its nearest neighbor.
const commitAllowance = 150 * time.Millisecond

// refuseLateWrites fails the oldest unsent writes that have waited for over half of their timeout, and whose reply
// from leader would miss their deadline. A refusal is safe to retry, whereas an unknown outcome is not.
func (r *Router) refuseLateWrites(state *shardState, leader path) {
	r.refuseOversizedWrites(state, leader)
	now := r.loop.Now()
	for index := state.sentWriteCount; index < len(state.writes); {
		op := state.writes[index]
		switch timeLeft := op.deadline.Sub(now); {
		case op.mayHaveApplied():
			index++
		case timeLeft >= now.Sub(op.admittedAt) || timeLeft >= r.estimatePathRoundTrip(leader)+commitAllowance:
			if !op.mayOutlastYoungerWrites() {
				return
			}
			index++
		default:
			r.failWithTimeout(op, cmp.Or(state.lastError, errNoLeader))
		}
	}
}
