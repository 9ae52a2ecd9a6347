package router

import (
	"slices"

	"sunkv/internal/kv"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// Of a region whose reads leave it, the node that would hold the replica subscribes to a leased cache. The other nodes
// find that cache with their regional probes, and send their reads to its node, which forwards the misses.

// cacheStep is a read's progress at this node's cache.
type cacheStep uint8

const (
	cacheUntried cacheStep = iota
	// After cacheMissed, a blocking read fetches its fill without blocking. It then has cacheFilled, and waits at the cache.
	cacheMissed
	cacheFilled
	cacheFailed
)

// sendCacheRead reports whether it has started an attempt at this node's cache.
func (r *Router) sendCacheRead(op *operation) bool {
	if op.isResolve || op.cacheStep != cacheUntried && op.cacheStep != cacheFilled || !r.hasCacheLease(op.state.name) {
		return false
	}
	op.cacheStep++
	r.recordReadTarget(op, r.self)
	sent := &attempt{op: op, path: path{target: r.self, nextHop: r.self}}
	op.current, op.unanswered = sent, append(op.unanswered, sent)
	r.config.Caches.ReadCache(op.request, func(outcome shard.Outcome, result []byte) {
		if outcome == shard.OutcomeRedirect || outcome == shard.OutcomeOverloaded {
			r.continueRead(sent)
		} else {
			r.handleOutcome(sent, outcome, result)
		}
	})
	return true
}

func (r *Router) hasCacheLease(name string) bool {
	return r.config.Caches != nil && r.config.Caches.HasCacheLease(name)
}

// continueRead ends an attempt without a result. Unlike retryRead, it takes that for no failure.
func (r *Router) continueRead(sent *attempt) {
	op := sent.op
	if index := slices.Index(op.unanswered, sent); index >= 0 {
		op.unanswered = slices.Delete(op.unanswered, index, index+1)
		r.forgetAttempt(sent)
	}
	if op.current == sent {
		op.current, op.state.unsentReads = nil, append(op.state.unsentReads, op)
		r.markDirty(op.state)
	}
}

// subscribeCache reports readCount reads that leave the region, if this node holds the region's cache of the shard.
func (r *Router) subscribeCache(name string, route *Route, readCount uint32) (needsFills bool) {
	if r.config.Caches == nil {
		return false
	}
	if r.findRegionalOwner(name) != r.self {
		return r.hasCacheLease(name)
	}
	target := shard.CacheTarget{ID: shard.ID(route.GetShardId()), Name: name, Leader: route.leaderNode(), Term: route.GetTerm(), Members: route.GetMembers()}
	return r.config.Caches.SubscribeCache(target, readCount)
}

// prepareCacheFields completes the message of a forwarded read.
func (r *Router) prepareCacheFields(sent *attempt, read *Read) {
	op, state := sent.op, sent.op.state
	if state.isSystem || op.request.IsBackground || r.isInOwnRegion(sent.target) {
		if sent.target == state.regionalProbe.cacheNode {
			read.CacheShard = []byte(state.name)
		}
		return
	}
	readCount := max(op.request.MergedReadCount, 1)
	if r.config.Demand != nil && op.request.BlockFor == 0 {
		r.config.Demand.ObserveMiss(state.name, readCount)
	}
	readCount += r.forwarder.takeRemoteReadCount(state.name)
	state.regionalProbe.remoteReadCount += readCount
	read.NeedsFill = r.subscribeCache(state.name, state.route, readCount)
	if sent.isFillOnly = read.NeedsFill && read.BlockForMs > 0 && op.cacheStep == cacheMissed; sent.isFillOnly {
		read.BlockForMs, read.WaitId = 0, 0
	}
}

// handleFill installs the fill of reply, if it has one. It reports whether the read continues at the cache.
func (r *Router) handleFill(sent *attempt, reply *Reply) bool {
	op := sent.op
	if reply.FillOrigin != nil && r.config.Caches != nil {
		r.config.Caches.InstallFill(shard.ID(op.state.route.ShardId), reply.FillOrigin, reply.Fill)
	}
	if !sent.isFillOnly || shard.Outcome(reply.Outcome) != shard.OutcomeEmpty {
		return false
	}
	op.cacheStep, op.wasSent = cacheFilled, false
	r.continueRead(sent)
	return true
}

// replyWithFill answers a forwarded read, and adds the records that it accesses unless the link is busy.
func (s *server) replyWithFill(address replyAddress, read *Read, outcome shard.Outcome, result []byte) {
	if outcome != shard.OutcomeDone && outcome != shard.OutcomeEmpty || len(result) >= kv.LargeReadBytes/2 || s.router.isLinkFull(address.to, peer.ClassRead, false) {
		s.sendReply(address, outcome, result)
		return
	}
	requester := address.to
	if address.relayTo != 0 {
		requester = topology.NodeID(address.relayTo)
	}
	s.router.config.Caches.RecordFill(address.shardID, requester, read.Payload, len(result), func(origin *shard.FillOrigin, fill []byte) {
		if s.reserveFillBytes(address.to, len(result), len(fill)) {
			address.fillOrigin, address.fill = origin, fill
		}
		s.sendReply(address, outcome, result)
	})
}

// serveCacheProbe subscribes on behalf of the sender of a regional probe. It returns reply, extended by Route.HasCache.
func (s *server) serveCacheProbe(probe *Probe, reply func([]byte)) func([]byte) {
	name := string(probe.Name)
	if probe.RemoteReadCount > 0 {
		id, _ := s.host.FindShard(name)
		if status, _ := s.host.Status(id); !status.HasLease {
			s.router.subscribeCache(name, probe.Route, probe.RemoteReadCount)
		}
	}
	if !s.router.hasCacheLease(name) {
		return reply
	}
	if state := s.router.ensureShard(name); probe.Route != nil {
		s.router.mergeRoute(state, probe.Route) // It saves the first miss a search.
	}
	return func(route []byte) { reply(peer.AppendMarshal(route, &Route{HasCache: true})) }
}

// executeCacheRead runs the read of another node of this region as one of this node, so that a miss fills the cache.
// It sets isRemote before it calls done.
func (s *server) executeCacheRead(read *Read, isRemote *bool, done func(shard.Outcome, []byte)) {
	r, request := s.router, s.buildRequest(string(read.CacheShard), read)
	if !r.hasCacheLease(request.Shard) {
		done(shard.OutcomeRedirect, nil)
		return
	}
	r.admit(r.ensureShard(request.Shard), &operation{request: request, deadline: request.Deadline, isFromRegion: true, done: func(response kv.Response) {
		*isRemote = response.Cause == kv.CauseRemote
		switch {
		case response.Err != nil:
			done(shard.OutcomeOverloaded, nil)
		case response.Empty:
			done(shard.OutcomeEmpty, response.Result)
		default:
			done(shard.OutcomeDone, response.Result)
		}
	}})
}

// preferRegionalCache returns the way to the cache of another node of this region if op would leave it on chosen, or else chosen.
func (r *Router) preferRegionalCache(op *operation, chosen path) path {
	probe := &op.state.regionalProbe
	if probe.cacheNode == 0 || op.isResolve || op.isFromRegion || op.request.IsBackground {
		return chosen
	}
	if probe.cacheNode == op.failedTarget || r.isKnownSilent(probe.cacheNode) || r.isInOwnRegion(chosen.target) {
		probe.cacheNode = 0
		return chosen
	}
	if op.wasSent || op.state.route == nil {
		return chosen
	}
	return path{target: probe.cacheNode, nextHop: probe.cacheNode}
}
