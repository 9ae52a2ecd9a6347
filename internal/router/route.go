package router

import (
	"cmp"
	"container/list"
	"slices"
	"strings"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// maxCachedShardCount bounds the shards that are remembered while they have no operations.
const maxCachedShardCount = 1 << 16

// shardState holds the operations of one shard name, and what this node knows of the shard.
type shardState struct {
	name     string
	isSystem bool
	// route is nil until a replica or the catalog has described the shard.
	route *Route
	// leaderSuspectedAt is when route.Leader refused or ignored an attempt, or 0 if it has confirmed its role since.
	leaderSuspectedAt mono.Time

	// writes is in sequence order. The first sentWriteCount of them need no attempt now.
	writes         []*operation
	sentWriteCount int
	congestion     congestion
	pops           popWindow
	// lastLargeWrite is the last sequence for which isLargeWrite held.
	lastLargeWrite uint64
	// writePath is the way that those took.
	writePath            path
	isTokenLookupPending bool
	reads                []*operation
	// unsentReads holds the reads that need an attempt. It can hold finished ones.
	unsentReads []*operation
	// waitingReadCount is the number of its attempts that wait for a readWindow.
	waitingReadCount int
	// replyBytes is a moving average of the replies to its forwarded reads, or 0.
	replyBytes int
	usage      usage
	// No write is sent before writeRetryAt, and no read that has failed is sent before readRetryAt.
	writeRetryAt, readRetryAt mono.Time
	backoff                   time.Duration
	// lastError explains an expiry better than errNoLeader, if it is set.
	lastError     error
	search        search
	regionalProbe regionalProbe

	timer       eventloop.Timer
	checkAt     mono.Time
	isDirty     bool
	activeIndex int
	element     *list.Element
}

func (s *shardState) findWrite(op *operation) int {
	index, _ := slices.BinarySearchFunc(s.writes, op.sequence, func(write *operation, sequence uint64) int {
		return cmp.Compare(write.sequence, sequence)
	})
	return index
}

// rewindWrites makes the writes from index on need a new attempt. Each depends on its predecessor, so they are all
// sent again, in order.
func (s *shardState) rewindWrites(index int) {
	for ; s.sentWriteCount > index; s.sentWriteCount-- {
		op := s.writes[s.sentWriteCount-1]
		op.current = nil
		s.pops.remove(op)
	}
}

func (r *Router) ensureShard(name string) *shardState {
	if state := r.shards[name]; state != nil {
		return state
	}
	for len(r.shards)-len(r.activeShards) >= maxCachedShardCount {
		if oldest := r.recency.Front().Value.(*shardState); oldest.usage.count > 0 {
			r.recency.MoveToBack(oldest.element)
		} else {
			r.recency.Remove(oldest.element)
			delete(r.shards, oldest.name)
		}
	}
	state := &shardState{name: strings.Clone(name), isSystem: topology.IsSystemShard(name), pops: popWindow{nodeBytes: &r.popBytes}}
	state.timer = r.loop.NewTimer(func() { r.checkOperations(state) })
	state.element = r.recency.PushBack(state)
	r.shards[state.name] = state
	return state
}

func (r *Router) activateShard(state *shardState) {
	r.recency.MoveToBack(state.element)
	state.activeIndex = len(r.activeShards)
	r.activeShards = append(r.activeShards, state)
}

func (r *Router) deactivateShard(state *shardState) {
	last := r.activeShards[len(r.activeShards)-1]
	r.activeShards[state.activeIndex], last.activeIndex = last, state.activeIndex
	r.activeShards = slices.Delete(r.activeShards, len(r.activeShards)-1, len(r.activeShards))
	state.lastError = nil
}

func (r *Router) findLocalStatus(state *shardState) (shard.Status, bool) {
	id, hasReplica := r.config.Host.FindShard(state.name)
	if !hasReplica {
		return shard.Status{}, false
	}
	return r.config.Host.Status(id)
}

func (x *Route) leaderNode() topology.NodeID { return topology.NodeID(x.GetLeader()) }

// computeVersion returns a number that grows with every change of the leader, the members or the readers.
func (x *Route) computeVersion() uint64 { return x.Term + x.Generation + x.SettingsVersion }

func computeStatusVersion(status shard.Status) uint64 {
	return status.Term + status.Config.Generation + status.Config.GetSettings().GetVersion()
}

func buildRoute(status shard.Status) *Route {
	config := status.Config
	route := &Route{
		ShardId: config.Id, Incarnation: config.Incarnation, Generation: config.Generation, AppliedIndex: status.AppliedIndex,
		Readers: config.GetSettings().GetReaderNodes(), SettingsVersion: config.GetSettings().GetVersion(),
		DroppedTokenExpiryMs: config.GetSettings().GetDroppedTokenExpiryMs(),
	}
	// The term of a candidate says nothing about who leads.
	if status.Leader != 0 {
		route.Leader, route.Term = uint64(status.Leader), status.Term
	}
	for _, member := range config.Members {
		route.Members = append(route.Members, member.NodeId)
	}
	return route
}

// mergeStatus is mergeRoute for the local replica. It allocates nothing unless the status has news.
func (r *Router) mergeStatus(state *shardState, status shard.Status) {
	route, config := state.route, status.Config
	hasNewLeader := status.Leader != 0 && status.Term > route.GetTerm() || status.IsLeader && status.Term == route.GetTerm() && route.leaderNode() != r.self
	if route == nil || config.Incarnation > route.Incarnation || route.ShardId == config.Id && (hasNewLeader ||
		config.Generation > route.Generation || config.GetSettings().GetVersion() > route.SettingsVersion) {
		r.mergeRoute(state, buildRoute(status))
	} else if route.ShardId == config.Id {
		route.AppliedIndex = max(route.AppliedIndex, status.AppliedIndex)
	}
}

// forgetRoute ends all attempts at a shard that has lost its name. A write that it may have applied must not be
// repeated in its successor.
func (r *Router) forgetRoute(state *shardState) {
	state.rewindWrites(0)
	for _, op := range slices.Concat(state.writes, state.reads) {
		switch {
		case op.isWrite && op.mayHaveApplied():
			r.fail(op, errShardReplaced)
		case !op.isWrite && len(op.unanswered) > 0:
			if op.current != nil {
				state.unsentReads = append(state.unsentReads, op)
			}
			for _, unanswered := range op.unanswered {
				r.forgetAttempt(unanswered)
			}
			op.unanswered, op.current = nil, nil
		}
	}
	state.route, state.leaderSuspectedAt = nil, 0
	state.search.firstConfig, state.search.failedRoundCount, state.search.nextRoundAt = nil, 0, 0
}

// mergeRoute keeps the newer of each part of two routes. A route with another id counts only if its incarnation is
// higher.
func (r *Router) mergeRoute(state *shardState, received *Route) {
	if state.route != nil && received.Incarnation > state.route.Incarnation {
		r.forgetRoute(state)
	}
	if state.route == nil {
		state.route, state.search.isAbsent = &Route{ShardId: received.ShardId, Incarnation: received.Incarnation}, false
		for _, op := range slices.Concat(state.writes, state.reads) {
			if op.isUncounted {
				r.observeDemand(state, op)
			}
		}
	}
	route := state.route
	if route.ShardId != received.ShardId {
		return
	}
	if received.Generation > route.Generation {
		route.Generation, route.Members = received.Generation, received.Members
	}
	if received.SettingsVersion >= route.SettingsVersion {
		route.SettingsVersion, route.Readers = received.SettingsVersion, received.Readers
	}
	route.AppliedIndex = max(route.AppliedIndex, received.AppliedIndex)
	route.DroppedTokenExpiryMs = max(route.DroppedTokenExpiryMs, received.DroppedTokenExpiryMs)
	// Within a term, the later report wins: the candidate of a handoff is named as its leader, and can lose.
	if received.Leader != 0 && (received.Term > route.Term || received.Term == route.Term && received.Leader != route.Leader) {
		route.Leader, route.Term = received.Leader, received.Term
		state.leaderSuspectedAt, state.writeRetryAt, state.readRetryAt = 0, 0, 0
		state.search.failedRoundCount, state.search.firstConfig = 0, nil
	}
	r.markDirty(state)
}

// markLeaderSuspect stops attempts at the known leader until it answers a probe. A probe follows this node's earlier writes
// through the same queue, so a write is never sent again while it is still queued.
func (r *Router) markLeaderSuspect(state *shardState) {
	if state.leaderSuspectedAt == 0 {
		state.leaderSuspectedAt = r.loop.Now()
	}
	r.markDirty(state)
}

// path is the way to a node that executes attempts. Its zero value means that there is none.
type path struct {
	target topology.NodeID
	// nextHop is target, or a relay.
	nextHop topology.NodeID
}

// findLeaderPath returns the way to the leader, if one is known and believed to work.
func (r *Router) findLeaderPath(state *shardState, local shard.Status) path {
	leader := state.route.leaderNode()
	switch {
	case leader == r.self && local.IsLeader:
		return path{target: leader, nextHop: leader}
	case leader == 0 || leader == r.self || state.leaderSuspectedAt != 0:
		return path{}
	}
	r.updateQueuedLink(leader)
	isSilent := r.isSilent(leader)
	if relay := r.relays[leader]; relay != 0 && !r.isSilent(relay) && (isSilent || !r.isSlow(relay)) {
		r.startHeartbeats(leader) // They end the use of the relay.
		if r.isSlow(relay) {
			r.searchBypass(state, leader)
		}
		return path{target: leader, nextHop: relay}
	}
	if isSilent {
		return path{}
	}
	r.searchBypass(state, leader)
	return path{target: leader, nextHop: leader}
}

// findReaderPath returns the way to the node that should hold a lease and answer first.
func (r *Router) findReaderPath(state *shardState, local shard.Status, leader path) path {
	if local.HasLease && local.Config.Id == state.route.GetShardId() {
		return path{target: r.self, nextHop: r.self}
	}
	nearest := leader
	for _, reader := range state.route.GetReaders() {
		node := topology.NodeID(reader)
		if node == r.self || node == state.route.leaderNode() || r.isSilent(node) || !slices.Contains(state.route.Members, reader) {
			continue
		}
		if nearest.target == 0 || nearest.nextHop != nearest.target || r.estimateReadTime(node) < r.estimateReadTime(nearest.target) {
			nearest = path{target: node, nextHop: node}
		}
	}
	return nearest
}
