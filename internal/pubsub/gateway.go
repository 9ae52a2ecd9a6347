package pubsub

import (
	"slices"
	"time"

	"sunkv/internal/topology"
)

// A node can have registrations in every directory of the cluster. To avoid a connection to each, it reaches one of
// another region through that directory's gateway, a node of its own region that forwards without keeping any state.

const (
	// The time between two Updates of an idle session grows by idleIntervalPerNode, up to maxIdleInterval. That is
	// below sessionTimeout, for which a directory that does not know the members yet keeps a session.
	idleIntervalPerNode = 20 * time.Millisecond
	maxIdleInterval     = 8 * time.Second
)

// computeIdleInterval returns the longest time between two Updates to a directory that answers.
func (c *Config) computeIdleInterval() time.Duration {
	return min(max(time.Duration(len(c.Topology.Nodes()))*idleIntervalPerNode, renewalInterval), maxIdleInterval)
}

// findGateway returns the node of this region at the relative position that destination has in its own, or the next
// working one. It returns 0 if this node should use its own path.
func (n *routedNetwork) findGateway(destination topology.NodeID) topology.NodeID {
	self := n.config.Topology.Self()
	target, _ := n.config.Topology.Node(destination)
	if target.Region == self.Region || n.isReportedCut(destination) || n.findNextHop(destination) != destination {
		return 0
	}
	local, remote := n.listRegionNodes(self.Region), n.listRegionNodes(target.Region)
	firstIndex := max(slices.Index(remote, destination), 0) * len(local) / max(len(remote), 1)
	for offset := range local {
		switch gateway := local[(firstIndex+offset)%len(local)]; {
		case gateway == self.ID:
			return 0
		case !n.config.Topology.Health(gateway).IsSilent() && !n.isHeardElsewhere(gateway):
			return gateway
		}
	}
	return 0
}

// useGateway sends the requests of call through gateway, unless that is 0.
func (n *routedNetwork) useGateway(gateway topology.NodeID, call func()) {
	n.gateway = gateway
	call()
	n.gateway = 0
}

// bypassSilentGateway repeats the unanswered Updates on this node's own path, and keeps that for pathLifetime. The
// directory's silence counts from then on, so that a failed gateway does not make subscribers stop waiting for it.
func (d *remoteDirectory) bypassSilentGateway() {
	r := d.registrar
	if d.gateway == 0 || !r.isWorking(d.node) || !d.isSilentFor(r.routes.computeReplyTimeout(d.node)) {
		return
	}
	d.directUntil, d.unansweredSince = r.Loop.Now().Add(pathLifetime), 0
	d.sendUpdate(new(updateBatch))
}
