package router

import (
	"slices"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

const (
	stopNoticeInterval = time.Second
	// stopNoticeLifetime exceeds stopNoticeInterval plus the time until gossip reports a silent node.
	stopNoticeLifetime = 3 * time.Second
)

// AnnounceStop makes the nodes that may route to this one treat it as silent until it has stopped: its callers, its peers
// and those of its region. They would otherwise lose an attempt's or a probe's timeout. Call it once this node holds no lease.
func (r *Router) AnnounceStop() {
	region, peers := r.config.Topology.Self().Region, r.config.Liveness.Peers()
	for _, node := range r.config.Topology.Nodes() {
		mayRouteHere := r.server.callers[node.ID] || node.Region == region || slices.Contains(peers, node.ID)
		if mayRouteHere && node.ID != r.self && !r.isKnownSilent(node.ID) {
			r.config.Network.Send(node.ID, peer.ClassReplication, kindStopNotice, nil)
		}
	}
	r.loop.NewTimer(r.AnnounceStop).Reset(stopNoticeInterval)
}

func (r *Router) receiveStopNotice(message peer.Message) {
	node := message.From
	if r.stopNoticeTimers[node] == nil {
		r.stopNoticeTimers[node] = r.loop.NewTimer(func() { delete(r.stopNoticeTimers, node) })
	}
	r.stopNoticeTimers[node].Reset(stopNoticeLifetime)
	r.forwarder.revokeAllRoutes()
}

func (r *Router) isStopping(node topology.NodeID) bool { return r.stopNoticeTimers[node] != nil }
