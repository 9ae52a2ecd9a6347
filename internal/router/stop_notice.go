package router

import (
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

const (
	stopNoticeInterval = time.Second
	// stopNoticeLifetime exceeds stopNoticeInterval plus the time until gossip reports a silent node.
	stopNoticeLifetime = 3 * time.Second
)

// AnnounceStop makes all other nodes treat this one as silent until it has stopped. Call it once this node holds no
// lease. Any node can have a cached route to it, and would otherwise lose an attempt's or a probe's timeout.
func (r *Router) AnnounceStop() {
	for _, node := range r.config.Topology.Nodes() {
		if node.ID != r.self && !r.isKnownSilent(node.ID) {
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
}

func (r *Router) isStopping(node topology.NodeID) bool { return r.stopNoticeTimers[node] != nil }
