package router

import (
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

// minAsyncRouteReadCount is the number of reads that the first asyncRoute of a shard allows.
const minAsyncRouteReadCount = 2

// asyncRoute repeats the event loop's decision for a forwarded read, for a limited time and number of reads. The read after those
// takes the loop's path again, which sends the regional probes and reports the demand to the cache.
type asyncRoute struct {
	target           topology.NodeID
	shardID, version uint64
	channel          peer.Channel
	cacheShard       []byte
	cause            kv.ReadCause
	// timeout is that of an attempt.
	timeout time.Duration
	// window is nil within the region. replyBytes is its estimate for the shard.
	window     *readWindow
	replyBytes int
	// maxCount at most doubles from one route to the next, so the cache learns of a burst as soon as it would act on that.
	maxCount uint32
	epoch    uint64

	// The remaining fields belong to the mutex of the forwarder.
	expiresAt mono.Time
	isRevoked bool
	sentCount uint32
	// unreportedCount counts the reads that prepareCacheFields has not seen.
	unreportedCount uint32
}

// isAsyncRoutable reports whether request is a read whose path does not depend on more than its shard.
func isAsyncRoutable(request *kv.Request) bool {
	return !request.Write && request.BlockFor == 0 && !request.IsBackground
}

// isUsable reports whether route, which may be nil, takes a read at now. The caller holds f.mutex.
func (f *forwarder) isUsable(route *asyncRoute, now mono.Time) bool {
	return route != nil && now < route.expiresAt && !route.isRevoked && route.epoch == f.epoch && route.sentCount < route.maxCount
}

// offerAsyncRoute lets later reads follow sent, which is the first attempt of its operation and has read as its message.
func (r *Router) offerAsyncRoute(sent *attempt, read *Read) {
	op, state, f, now := sent.op, sent.op.state, &r.forwarder, r.loop.Now()
	if !op.isFromClient || !isAsyncRoutable(op.request) || state.isSystem {
		return
	}
	if sent.nextHop != sent.target || read.NeedsFill || r.hasQueuedReads() {
		f.revokeRoute(state.name)
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	previous := f.routes[state.name]
	if f.isUsable(previous, now) && previous.target == sent.target {
		return
	}
	route := &asyncRoute{
		target: sent.target, shardID: state.route.ShardId, version: state.route.computeVersion(), channel: r.config.Network.OpenReadChannel(sent.target),
		cacheShard: read.CacheShard, cause: kv.CauseForwarded, timeout: sent.timeoutAt.Sub(now), window: r.findWindow(sent.target),
		maxCount: minAsyncRouteReadCount, epoch: f.epoch, expiresAt: now.Add(regionalProbeInterval),
	}
	if route.window != nil {
		route.replyBytes = route.window.estimateReplyBytes(state)
	}
	if !r.isInOwnRegion(sent.target) {
		route.cause, route.expiresAt = kv.CauseRemote, state.regionalProbe.nextProbeAt
	}
	if previous != nil && now.Sub(previous.expiresAt) < regionalProbeInterval {
		route.maxCount = max(route.maxCount, 2*previous.sentCount)
	}
	if route.channel != nil {
		f.routes[state.name] = route
	}
}

// hasQueuedReads reports a full window, because of which a read may have gone to a farther lease holder.
func (r *Router) hasQueuedReads() bool {
	for _, window := range r.windows {
		if window.hasQueue {
			return true
		}
	}
	return false
}

// updateRoute calls update if the shard has a route. It runs on the loop.
func (f *forwarder) updateRoute(name string, update func(*asyncRoute)) {
	if route := f.routes[name]; route != nil {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		update(route)
	}
}

// takeRemoteReadCount returns the reads of the shard that have left the region asynchronously since the last call.
func (f *forwarder) takeRemoteReadCount(name string) (readCount uint32) {
	f.updateRoute(name, func(route *asyncRoute) {
		if route.cause == kv.CauseRemote {
			readCount, route.unreportedCount = route.unreportedCount, 0
		}
	})
	return readCount
}

func (f *forwarder) revokeRoute(name string) {
	f.updateRoute(name, func(route *asyncRoute) { route.isRevoked = true })
}

func (f *forwarder) deleteRoute(name string) {
	f.updateRoute(name, func(*asyncRoute) { delete(f.routes, name) })
}

func (f *forwarder) revokeAllRoutes() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.epoch++
}
