package router

import (
	"errors"
	"slices"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/topology"
)

// maxUnwatchedBlock is the longest BlockFor for which a read may wait at a replica that has failed or is cut off. A
// longer wait ends with an error at the first sign of that, and its caller repeats it.
const maxUnwatchedBlock = 2 * time.Second

var (
	errBlockInterrupted = errors.New("a replica of the shard failed or changed while the read was blocked")
	errReadCanceled     = errors.New("the read was canceled")
)

var _ kv.ReadCanceler = (*Router)(nil)

// CancelRead implements kv.ReadCanceler. The replica keeps the read until its BlockFor ends.
func (r *Router) CancelRead(request *kv.Request) {
	r.loop.Post(func() {
		if state := r.shards[request.Shard]; state != nil {
			if index := slices.IndexFunc(state.reads, func(op *operation) bool { return op.request == request }); index >= 0 {
				r.fail(state.reads[index], errReadCanceled)
			}
		}
	})
}

func (op *operation) isLongBlock() bool { return op.request.BlockFor > maxUnwatchedBlock }

// limitUnwatchedBlock shortens the wait of a read at a node whose failure this one would not notice.
func (r *Router) limitUnwatchedBlock(op *operation, target topology.NodeID) {
	if op.isLongBlock() && !r.config.Liveness.IsResponsive(target) {
		op.deadline, op.request.BlockFor = op.deadline.Add(maxUnwatchedBlock-op.request.BlockFor), maxUnwatchedBlock
	}
}

// interruptLongBlocks ends the long waits in the shards that have a replica on node.
func (r *Router) interruptLongBlocks(node topology.NodeID) {
	var interrupted []*operation
	for _, state := range r.activeShards {
		for _, op := range state.reads {
			if op.isLongBlock() && slices.Contains(state.route.GetMembers(), uint64(node)) {
				interrupted = append(interrupted, op)
			}
		}
	}
	for _, op := range interrupted {
		r.fail(op, errBlockInterrupted)
	}
}
