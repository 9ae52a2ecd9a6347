package router

import (
	"slices"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// If the link to a member is cut or slow, it is probed through the slot's owners in other regions, which need no replica.
// The first of them to return the leader's reply becomes its relay.

// bypassSearchInterval separates the searches for a relay to a slow node, which may be in vain if all links are congested.
const bypassSearchInterval = time.Second

// voterProbeInterval separates the probes of probeUnreachableVoters for one shard.
const voterProbeInterval = 500 * time.Millisecond

func (r *Router) isPathBroken(region string, node topology.NodeID) bool {
	return slices.Contains(r.config.Topology.BrokenPaths(), topology.BrokenPath{FromRegion: region, To: node})
}

// probeCutMembers follows a failed round, and probes the members that only other regions hear. Without a route, any candidate may be a member.
func (r *Router) probeCutMembers(state *shardState) {
	for _, node := range state.search.silentNodes {
		isMember := state.route == nil || node == state.route.leaderNode() || slices.Contains(state.route.GetMembers(), uint64(node))
		if isMember && r.isPathBroken(r.config.Topology.Self().Region, node) {
			r.sendRelayedProbes(state, node)
		}
	}
}

// probeUnreachableVoters looks for a new leader through relays if all other voters of config are silent or slow for this
// node. The local replica, which may still lead without a lease, and the rounds would learn of it only over a slow link.
func (r *Router) probeUnreachableVoters(state *shardState, config *shard.Config) {
	monitor, search := r.config.Liveness, &state.search
	var targets []topology.NodeID
	for _, member := range config.Members {
		switch node := member.Node(); {
		case node == r.self || !member.IsVoter():
		case !monitor.IsUnhealthyFor(r.self, node):
			return
		case monitor.IsImpaired(node):
		case monitor.IsResponsive(node) || r.isPathBroken(r.config.Topology.Self().Region, node):
			targets = append(targets, node)
		}
	}
	if now := r.loop.Now(); now >= search.nextVoterProbeAt {
		search.nextVoterProbeAt = now.Add(voterProbeInterval)
		for _, target := range targets {
			r.sendRelayedProbes(state, target)
		}
	}
	r.scheduleCheck(state, search.nextVoterProbeAt)
}

// searchBypass looks for a relay to leader if that or its present relay is slow. Attempts use the slow path meanwhile.
func (r *Router) searchBypass(state *shardState, leader topology.NodeID) {
	if (r.isSlow(leader) || r.isSlow(r.relays[leader])) && r.loop.Now() >= r.bypassSearchTimes[leader] {
		r.bypassSearchTimes[leader] = r.loop.Now().Add(bypassSearchInterval)
		r.sendRelayedProbes(state, leader)
	}
}

// probeSlowLeader accompanies each round, whose direct probe may never return in time. An impaired leader is slow for relays too.
func (r *Router) probeSlowLeader(state *shardState) {
	if leader := state.route.leaderNode(); r.isSlow(leader) && !r.config.Liveness.IsImpaired(leader) {
		r.sendRelayedProbes(state, leader)
	}
}

func (r *Router) canRelay(node topology.NodeID) bool {
	return node != 0 && node != r.self && !r.isKnownSilent(node) && !r.isSlow(node)
}

func (r *Router) listRelayCandidates(state *shardState, target topology.NodeID) (relays []topology.NodeID) {
	for _, region := range r.config.Topology.Regions() {
		if owner := r.config.Topology.SlotOwner(region, topology.ComputeSlot(state.name)); owner != target && r.canRelay(owner) && !r.isPathBroken(region, target) {
			relays = append(relays, owner)
		}
	}
	return relays
}

func (r *Router) sendRelayedProbes(state *shardState, target topology.NodeID) {
	payload, startedAt, monitor := peer.Marshal(&Probe{Name: []byte(state.name), RelayTo: uint64(target)}), r.loop.Now(), r.config.Liveness
	for _, relay := range r.listRelayCandidates(state, target) {
		timeout := r.estimatePathRoundTrip(path{target: target, nextHop: relay}) + probeTimeout
		r.probes.Call(relay, peer.ClassReplication, payload, timeout, func(reply []byte, err error) {
			received := &Route{}
			if err != nil || received.UnmarshalVT(reply) != nil || received.ShardId == 0 || state.route != nil && received.ShardId != state.route.ShardId {
				return
			}
			r.mergeRoute(state, received)
			isLeader := received.leaderNode() == target && state.route.leaderNode() == target && received.Term == state.route.Term
			isFaster := !monitor.IsResponsive(target) || r.isSlow(target) && r.loop.Now().Sub(startedAt) < r.measureWriteRoundTrip(target)*2/3
			if !isLeader || !isFaster || startedAt < state.leaderSuspectedAt {
				return
			}
			if !r.canRelay(r.relays[target]) || state.leaderSuspectedAt != 0 {
				r.relays[target] = relay
			}
			state.leaderSuspectedAt, state.search.confirmedAt = 0, max(state.search.confirmedAt, startedAt)
		})
	}
}

func (s *server) relayProbe(probe *Probe, reply func([]byte)) {
	r, target := s.router, topology.NodeID(probe.RelayTo)
	if r.isSilent(target) || r.config.Liveness.IsSlow(target) {
		reply(nil)
		return
	}
	probe.RelayTo = 0
	r.probes.Call(target, peer.ClassReplication, peer.Marshal(probe), r.estimateRoundTrip(target)+probeTimeout, func(route []byte, _ error) { reply(route) })
}
