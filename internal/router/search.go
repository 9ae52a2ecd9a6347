package router

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	// probeTimeout is how long a probe may take beyond its round trip.
	probeTimeout = maxProbeDelay + 200*time.Millisecond
	// A call of the catalog that times out loses its attempt, so after a failure the timeout outlasts a failover.
	catalogTimeout, catalogRetryTimeout = 2 * time.Second, 5 * time.Second
	// roundInterval is the least time between the starts of two rounds of one shard.
	roundInterval = 50 * time.Millisecond
	// sampledNodeCount is the number of random nodes that a round asks when all likely ones have failed.
	sampledNodeCount = 16
	// roundsPerSample limits how often that happens, because each such node costs a connection.
	roundsPerSample = 8
	// sampleLifetime is how long all shards use the same random nodes.
	sampleLifetime = time.Second
	// roundsPerLookup is the number of failed rounds after which the catalog is asked even though replicas answer.
	roundsPerLookup = 8
)

var errReplicaWaits = errors.New("the shard has no quorum")

// search is the state of finding a shard's leader. It proceeds in rounds of parallel probes, each wider than the
// last: the known members, then the slot's owners, then the first voters in the catalog, then random nodes.
type search struct {
	activeRound *round
	nextRoundAt mono.Time
	// nextVoterProbeAt limits the rate of probeUnreachableVoters.
	nextVoterProbeAt mono.Time
	// confirmedAt is the start of the last round that confirmed the leader.
	confirmedAt      mono.Time
	failedRoundCount int
	// hasReplica is that of the last failed round.
	hasReplica bool
	// firstConfig is the catalog's record, from a lookup until a leader is found.
	firstConfig                        *shard.Config
	isCatalogPending, hasCatalogFailed bool
	// silentNodes holds the candidates that the last round skipped. One that responds again is probed at once, without
	// waiting for that round or for the catalog.
	silentNodes []topology.NodeID
	// isAbsent records that the last lookup found no shard, so that probes would be in vain. It proves nothing.
	isAbsent bool
	// isDryRunCostly records that the last job of runOnEmptyShard took long.
	isDryRunCostly bool
}

type round struct {
	startedAt    mono.Time
	pendingNodes []topology.NodeID
	isWide       bool
	hasReplica   bool
}

func (r *Router) continueSearch(state *shardState) {
	search, now := &state.search, r.loop.Now()
	if state.isSystem && state.route == nil {
		r.consultCatalog(state)
	}
	if search.activeRound != nil && !r.awaitsTimelyReply(search.activeRound) {
		r.finishRound(state, search.activeRound)
	}
	hasReturnedNode := slices.ContainsFunc(search.silentNodes, r.config.Liveness.IsResponsive)
	switch {
	case search.isAbsent:
		r.consultCatalog(state)
	case search.activeRound != nil && hasReturnedNode:
		r.sendProbes(state, search.activeRound, search.silentNodes)
	case search.activeRound != nil, search.isCatalogPending && state.route == nil && !hasReturnedNode:
	case state.route == nil && r.pollRegionalProbe(state):
	case now < search.nextRoundAt:
		r.scheduleCheck(state, search.nextRoundAt)
	default:
		if state.route == nil && !state.isSystem && search.failedRoundCount == 0 {
			r.checkAbsence(state)
		}
		r.startRound(state)
	}
}

// listCandidates returns the nodes that a round asks, unless they are silent.
func (r *Router) listCandidates(state *shardState, isWide bool) []topology.NodeID {
	clusterView := r.config.Topology
	nodes := []topology.NodeID{state.route.leaderNode()}
	for _, member := range state.route.GetMembers() {
		nodes = append(nodes, topology.NodeID(member))
	}
	for _, member := range state.search.firstConfig.GetMembers() {
		nodes = append(nodes, member.Node())
	}
	if isWide {
		slot := topology.ComputeSlot(state.name)
		for _, region := range clusterView.Regions() {
			nodes = append(append(nodes, clusterView.SlotOwner(region, slot)), clusterView.EarlierOwners(region, slot)...)
		}
	}
	// Replicas that answer without a leader are usually about to elect one.
	mayBeElecting := state.search.hasReplica && state.search.failedRoundCount < roundsPerSample
	if state.route != nil && state.search.failedRoundCount%roundsPerSample == 2 && !mayBeElecting {
		nodes = append(nodes, r.sampleNodes()...)
	}
	slices.Sort(nodes)
	return slices.DeleteFunc(slices.Compact(nodes), func(node topology.NodeID) bool { return node == 0 })
}

// nodeSample is a run of sampledNodeCount entries of Topology.Nodes.
type nodeSample struct {
	firstIndex int
	expiresAt  mono.Time
}

func (r *Router) sampleNodes() (nodes []topology.NodeID) {
	members := r.config.Topology.Nodes()
	if now := r.loop.Now(); now >= r.sample.expiresAt && len(members) > 0 {
		r.sample = nodeSample{firstIndex: r.loop.Rand().IntN(len(members)), expiresAt: now.Add(sampleLifetime)}
	}
	for index := range min(sampledNodeCount, len(members)) {
		nodes = append(nodes, members[(r.sample.firstIndex+index)%len(members)].ID)
	}
	return nodes
}

func (r *Router) startRound(state *shardState) {
	search := &state.search
	current := &round{startedAt: r.loop.Now(), isWide: state.route == nil || search.failedRoundCount > 0}
	search.activeRound, search.nextRoundAt = current, current.startedAt.Add(roundInterval)
	r.sendProbes(state, current, r.listCandidates(state, current.isWide))
	r.probeSlowLeader(state)
	if len(current.pendingNodes) == 0 {
		r.finishRound(state, current)
	}
}

// sendProbes adds nodes to the round current, except for the silent ones, which replace search.silentNodes.
func (r *Router) sendProbes(state *shardState, current *round, nodes []topology.NodeID) {
	search := &state.search
	probe := &Probe{Name: []byte(state.name), MinTerm: state.route.GetTerm() + 1}
	if state.route.GetGeneration() == 1 {
		probe.FirstConfig = search.firstConfig
	}
	payload := peer.Marshal(probe)
	search.silentNodes = nil
	for _, node := range nodes {
		if r.isKnownSilent(node) {
			search.silentNodes = append(search.silentNodes, node)
			// The broken path may be that of another node of this region. Only heartbeats overrule its report.
			if slices.Contains(state.route.GetMembers(), uint64(node)) && r.isPathBroken(r.config.Topology.Self().Region, node) {
				r.startHeartbeats(node)
			}
			continue
		}
		current.pendingNodes = append(current.pendingNodes, node)
		roundTrip := r.estimateRoundTrip(node)
		if state.isSystem {
			// A reconciliation of the catalog waits for every node's reads of it, however long that node's round trips are.
			roundTrip = max(roundTrip, r.config.Liveness.RoundTrip(node))
		}
		r.probes.Call(node, peer.ClassReplication, payload, roundTrip+probeTimeout, func(reply []byte, err error) {
			route := &Route{}
			if err != nil && node == state.route.leaderNode() {
				r.startHeartbeats(node)
				r.recordTimeout(node)
			}
			if err == nil && route.UnmarshalVT(reply) == nil && route.ShardId != 0 {
				r.handleProbeReply(state, current, node, route)
			}
			if err == nil && node == state.route.leaderNode() && route.ShardId != state.route.ShardId {
				// The leader has no replica any more. A call of Resolve makes no attempt that would reveal that.
				r.markLeaderSuspect(state)
			}
			current.pendingNodes = slices.DeleteFunc(current.pendingNodes, func(pending topology.NodeID) bool { return pending == node })
			if !r.awaitsTimelyReply(current) {
				r.finishRound(state, current)
			}
		})
	}
}

// awaitsTimelyReply is false once a round waits only for nodes that are silent or impaired. Their late replies still count.
func (r *Router) awaitsTimelyReply(current *round) bool {
	return slices.ContainsFunc(current.pendingNodes, func(node topology.NodeID) bool {
		return node == r.self || !r.isKnownSilent(node) && !r.config.Liveness.IsImpaired(node)
	})
}

func (r *Router) handleProbeReply(state *shardState, current *round, from topology.NodeID, received *Route) {
	r.mergeRoute(state, received)
	route, leader := state.route, state.route.leaderNode()
	if received.ShardId != route.ShardId {
		return
	}
	current.hasReplica = true
	if received.WaitCause != "" {
		state.lastError = fmt.Errorf("%w: %s", errReplicaWaits, received.WaitCause)
	}
	if leader == 0 || received.Leader != route.Leader || received.Term != route.Term || current.startedAt < state.leaderSuspectedAt {
		return
	}
	isUnreachable := !r.config.Liveness.IsResponsive(leader) && (state.leaderSuspectedAt != 0 || r.isSilent(leader)) || r.config.Liveness.IsDegraded(leader)
	switch {
	case from == leader && !r.isSilent(leader):
	case from != leader && from != r.self && received.IsLeaderResponsive && isUnreachable:
		if relay := r.relays[leader]; relay == 0 || state.leaderSuspectedAt != 0 || r.isSilent(relay) {
			r.relays[leader] = from
		}
	default:
		return
	}
	state.leaderSuspectedAt, state.search.confirmedAt = 0, max(state.search.confirmedAt, current.startedAt)
	r.finishRound(state, current)
	r.markDirty(state)
}

func (r *Router) finishRound(state *shardState, finished *round) {
	search := &state.search
	if search.activeRound != finished {
		return
	}
	search.activeRound = nil
	r.markDirty(state)
	local, _ := r.findLocalStatus(state)
	if r.findLeaderPath(state, local).target != 0 || state.usage.count == 0 {
		search.failedRoundCount, search.silentNodes = 0, nil
		return
	}
	search.failedRoundCount++
	search.hasReplica = finished.hasReplica
	r.probeCutMembers(state)
	// A group that never had a leader may lack replicas, if its creator crashed.
	mayBeUnstarted := state.route.GetGeneration() == 1 && state.route.Leader == 0 && search.firstConfig == nil
	// A replica that has missed the drop of its shard still answers, and never names a leader.
	mayBeDropped := search.failedRoundCount%roundsPerLookup == 0
	// The catalog is asked beside the wide round, because a creation after that round would miss its deadline.
	mayBeMissing := !finished.hasReplica && (finished.isWide || !state.isSystem)
	if mayBeUnstarted || mayBeDropped || mayBeMissing {
		r.consultCatalog(state)
	}
}

// consultCatalog looks the shard up, or creates it if a waiting write needs it.
func (r *Router) consultCatalog(state *shardState) {
	if state.isSystem {
		if config := r.catalog.FindSystemShard(state.name); config != nil {
			r.adoptFirstConfig(state, config)
		}
		return
	}
	if state.search.isCatalogPending {
		return
	}
	state.search.isCatalogPending = true
	r.runOnEmptyShard(state, r.planDryRuns(state.writes, 0), func([]*dryRun) { r.callCatalog(state) })
}

func (r *Router) callCatalog(state *shardState) {
	lastSequence, knownRoute := r.lastSequence, state.route
	call := r.catalog.Lookup
	if slices.ContainsFunc(state.writes, (*operation).needsShard) {
		call = r.catalog.Create
	}
	timeout := catalogTimeout
	if state.search.hasCatalogFailed {
		timeout = catalogRetryTimeout
	}
	call(state.name, r.loop.Now().Add(timeout), func(config *shard.Config, err error) {
		r.loop.Defer(func() {
			if isDropped := reportsAbsence(config, err) && knownRoute != nil; isDropped && state.route == knownRoute {
				r.forgetRoute(state)
			}
			r.handleCatalogReply(state, lastSequence, config, err)
		})
	})
}

// reportsAbsence reports whether a reply of the catalog says that the name has no shard.
func reportsAbsence(config *shard.Config, err error) bool {
	return config == nil && (err == nil || errors.Is(err, shard.ErrReserved))
}

// handleCatalogReply handles a call that began after the operations up to lastSequence had arrived.
func (r *Router) handleCatalogReply(state *shardState, lastSequence uint64, config *shard.Config, err error) {
	search := &state.search
	search.isCatalogPending, search.isAbsent, search.hasCatalogFailed = false, false, err != nil
	r.markDirty(state)
	switch {
	case reportsAbsence(config, err) && state.route != nil:
		// The route arrived during the call, so the shard may be newer than the reply and may have executed operations.
	case errors.Is(err, shard.ErrReserved):
		search.isAbsent = true
		for _, op := range slices.Concat(state.writes, state.reads) {
			if op.sequence <= lastSequence {
				r.fail(op, shard.ErrReserved)
			}
		}
	case err != nil && errors.Is(state.lastError, errReplicaWaits):
		// The catalog probably waits for the same node.
	case err != nil:
		// The class of the catalog's error must not become that of a client's request.
		state.lastError = fmt.Errorf("the catalog is unavailable: %s", err.Error())
	case config != nil:
		if !errors.Is(state.lastError, errReplicaWaits) {
			state.lastError = nil
		}
		if state.route == nil || config.Incarnation > state.route.Incarnation {
			search.activeRound = nil // Its probes lack config, so they start no replica. Their replies still count.
		}
		r.adoptFirstConfig(state, config)
	default:
		search.isAbsent, search.failedRoundCount = true, 0
		r.answerMissingShard(state, lastSequence)
	}
}

func (r *Router) adoptFirstConfig(state *shardState, config *shard.Config) {
	if config.Incarnation < state.route.GetIncarnation() {
		return
	}
	if state.route.GetShardId() != config.Id {
		r.forgetRoute(state)
	}
	r.mergeRoute(state, buildRoute(shard.Status{Config: config}))
	state.search.firstConfig = config
}
