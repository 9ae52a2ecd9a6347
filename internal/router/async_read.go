package router

import (
	"sunkv/internal/kv"
	"sunkv/internal/shard"
)

// startAsyncRead reports whether a lease holder of this node has taken op, which then reaches the event loop only if that
// holder fails to serve it. It is safe for concurrent use.
func (r *Router) startAsyncRead(op *operation) (isStarted bool) {
	request := op.request
	return !request.Write && r.config.Host.StartRead(0, request, func(report shard.ReadReport) {
		if report.HasResult() {
			r.asyncReadCount.Add(1)
			r.observeSubmittedRead(request, report.Holder != shard.HolderCache, report.Holder == shard.HolderFollower)
			op.done(kv.Response{Result: report.Result, Empty: report.Outcome == shard.OutcomeEmpty, Cause: kv.CauseWriteWait})
			return
		}
		if report.Outcome == shard.OutcomeRedirect && report.Holder == shard.HolderCache {
			op.cacheStep = cacheMissed
		} else if report.Outcome == shard.OutcomeRedirect {
			op.wasSent, op.prefersLeader, op.failedTarget = true, true, r.self
		}
		r.asyncFallbackCount.Add(1)
		r.submitOperation(op)
	})
}

// observeSubmittedRead counts a read that TryRead has not served. isLocal is that of DemandObserver.ObserveRequest, and
// hasFollowerLease reports that this node's replica has a lease and does not lead.
func (r *Router) observeSubmittedRead(request *kv.Request, isLocal, hasFollowerLease bool) {
	commandCount := request.CountNewCommands()
	if r.config.Demand == nil || commandCount == 0 {
		return
	}
	r.config.Demand.ObserveRequest(request.Shard, commandCount, false, isLocal)
	if hasFollowerLease && request.BlockFor == 0 {
		r.config.Demand.ObserveWait(request.Shard, commandCount)
	}
}
