package router

import (
	"slices"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

const (
	// regionalProbeTimeout bounds the delay of a request whose slot's owner has failed unnoticed.
	regionalProbeTimeout = 50 * time.Millisecond
	// regionalProbeInterval is the least time between the starts of two regional probes of one shard.
	regionalProbeInterval = 500 * time.Millisecond
)

// regionalProbe is the state of asking the slot's nodes in this region for their route. No message tells a node without
// a replica that its region has gained a lease, so it asks before a read or a search leaves the region.
type regionalProbe struct {
	pendingCount int
	nextProbeAt  mono.Time
}

func (r *Router) isInOwnRegion(id topology.NodeID) bool {
	node, isKnown := r.config.Topology.Node(id)
	return id == r.self || isKnown && node.Region == r.config.Topology.Self().Region
}

// pollRegionalProbe starts a regional probe if one is due, and reports whether one is pending. Its end marks state dirty.
func (r *Router) pollRegionalProbe(state *shardState) (isPending bool) {
	probe, now := &state.regionalProbe, r.loop.Now()
	if probe.pendingCount > 0 || now < probe.nextProbeAt || state.isSystem || state.search.isAbsent {
		return probe.pendingCount > 0
	}
	probe.nextProbeAt = now.Add(regionalProbeInterval)
	for _, node := range r.listRegionalCandidates(state.name) {
		probe.pendingCount++
		r.probes.Call(node, peer.ClassRead, peer.Marshal(&Probe{Name: []byte(state.name)}), regionalProbeTimeout, func(reply []byte, err error) {
			if route := new(Route); err == nil && route.UnmarshalVT(reply) == nil && route.Leader != 0 {
				r.mergeRoute(state, route)
			}
			probe.pendingCount--
			r.markDirty(state)
		})
	}
	return probe.pendingCount > 0
}

// listRegionalCandidates returns the other nodes of this region that can hold a replica of the shard and are not silent.
func (r *Router) listRegionalCandidates(name string) []topology.NodeID {
	clusterView := r.config.Topology
	region, slot := clusterView.Self().Region, topology.ComputeSlot(name)
	owner := clusterView.SlotOwner(region, slot)
	if owner != 0 && owner != r.self && r.isKnownSilent(owner) {
		owner = clusterView.SlotSubstitute(region, slot)
	}
	return slices.DeleteFunc(append([]topology.NodeID{owner}, clusterView.EarlierOwners(region, slot)...), func(node topology.NodeID) bool {
		return node == 0 || node == r.self || r.isKnownSilent(node)
	})
}
