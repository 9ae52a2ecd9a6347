package router

import (
	"sunkv/internal/kv"
	"sunkv/internal/topology"
)

// recordReadTarget updates the cause of a read that is sent to target. A read for this node has been refused by TryRead, or
// has waited behind a request of its connection.
func (r *Router) recordReadTarget(op *operation, target topology.NodeID) {
	switch {
	case target == r.self:
		op.cause = max(op.cause, kv.CauseWriteWait)
	case r.isInOwnRegion(target):
		op.cause = max(op.cause, kv.CauseForwarded)
	default:
		op.cause = kv.CauseRemote
	}
}

// chooseCause returns kv.Response.Cause. A read without an attempt has waited for a search or for the catalog.
func (op *operation) chooseCause() kv.ReadCause {
	switch {
	case op.isWrite:
		return max(op.cause, kv.CauseWriteWait)
	case op.cause == kv.CauseLocal:
		return kv.CauseRemote
	}
	return op.cause
}
