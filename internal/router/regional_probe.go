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
	// cacheNode has reported a cache with a lease, or is 0. remoteReadCount is that of the next Probe.
	cacheNode       topology.NodeID
	remoteReadCount uint32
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
	if r.findRegionalOwner(state.name) != r.self {
		probe.remoteReadCount += r.forwarder.takeRemoteReadCount(state.name)
	}
	request := &Probe{Name: []byte(state.name), RemoteReadCount: probe.remoteReadCount}
	if probe.remoteReadCount > 0 {
		request.Route, probe.remoteReadCount = state.route, 0
	}
	for _, node := range r.listRegionalCandidates(state.name) {
		probe.pendingCount++
		r.probes.Call(node, peer.ClassRead, peer.Marshal(request), regionalProbeTimeout, func(reply []byte, err error) {
			route := new(Route)
			if err == nil && route.UnmarshalVT(reply) == nil && route.Leader != 0 {
				r.mergeRoute(state, route)
			}
			if route.HasCache {
				probe.cacheNode = node
			}
			probe.pendingCount--
			r.markDirty(state)
		})
	}
	return probe.pendingCount > 0
}

// findRegionalOwner returns the slot's owner in this region, or its substitute if it is silent.
func (r *Router) findRegionalOwner(name string) topology.NodeID {
	clusterView := r.config.Topology
	region, slot := clusterView.Self().Region, topology.ComputeSlot(name)
	owner := clusterView.SlotOwner(region, slot)
	if owner != 0 && owner != r.self && r.isKnownSilent(owner) {
		return clusterView.SlotSubstitute(region, slot)
	}
	return owner
}

// listRegionalCandidates returns the other nodes of this region that can hold a replica of the shard and are not silent.
func (r *Router) listRegionalCandidates(name string) []topology.NodeID {
	clusterView := r.config.Topology
	region, slot := clusterView.Self().Region, topology.ComputeSlot(name)
	return slices.DeleteFunc(append([]topology.NodeID{r.findRegionalOwner(name)}, clusterView.EarlierOwners(region, slot)...), func(node topology.NodeID) bool {
		return node == 0 || node == r.self || r.isKnownSilent(node)
	})
}
