package client

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
)

// readiness is a redis.Hook that tracks the field "ready" in a node's replies to HELLO. Probes and new connections send that
// command, and it needs no permission. A node without the field counts as ready.
type readiness struct {
	// unreadySince is nil while the node is ready. readySince is when it last became ready, or nil if it always was.
	unreadySince, readySince atomic.Pointer[time.Time]
}

func (r *readiness) isReady() bool { return r.unreadySince.Load() == nil }

// hasStartedWith reports whether this node has become ready while owner was not. It then has no lease for the slots of
// owner, as in a region that returns from an outage, and would forward their reads.
func (r *readiness) hasStartedWith(owner *readiness) bool {
	readySince, ownerUnreadySince := r.readySince.Load(), owner.unreadySince.Load()
	return readySince != nil && ownerUnreadySince != nil && readySince.After(*ownerUnreadySince)
}

func (r *readiness) recordHello(fields map[string]any) {
	if fields["ready"] == int64(0) {
		r.unreadySince.CompareAndSwap(nil, new(time.Now()))
	} else if !r.isReady() {
		r.readySince.Store(new(time.Now()))
		r.unreadySince.Store(nil)
	}
}

func (r *readiness) ProcessHook(next redis.ProcessHook) redis.ProcessHook {
	return func(ctx context.Context, command redis.Cmder) error {
		err := next(ctx, command)
		if hello, isMap := command.(*redis.MapStringInterfaceCmd); isMap && err == nil && hello.Name() == "hello" {
			r.recordHello(hello.Val())
		}
		return err
	}
}

func (*readiness) DialHook(next redis.DialHook) redis.DialHook { return next }

func (*readiness) ProcessPipelineHook(next redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	return next
}
