package catalog

import (
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

const startNoticeInterval, startNoticeLifetime = 250 * time.Millisecond, 400 * time.Millisecond

// MarkStarting keeps this node from making node the first leader of a shard, for startNoticeLifetime. A node that has just joined
// cannot announce that itself, and its first campaigns are lost until its peers have opened contact with it.
func (c *Catalog) MarkStarting(node topology.NodeID) {
	c.startNoticeExpiries[node] = c.store.Loop.Now().Add(startNoticeLifetime)
}

// AnnounceStart keeps the nodes of this region from making this one the first leader of a shard, until hasStarted is true.
// A node that restarts answers heartbeats before its disk is verified, and can start no replica meanwhile.
func (c *Catalog) AnnounceStart(network peer.Network, hasStarted func() bool) {
	loop := c.store.Loop
	c.startNoticeExpiries = make(map[topology.NodeID]mono.Time)
	network.Handle(kindStartNotice, func(message peer.Message) { c.MarkStarting(message.From) })
	var sendNotices func()
	sendNotices = func() {
		if hasStarted() {
			return
		}
		for _, node := range topology.ListRegionNodes(c.cluster, c.cluster.Self().Region) {
			if node.ID != c.cluster.Self().ID {
				network.Send(node.ID, peer.ClassLiveness, kindStartNotice, nil)
			}
		}
		loop.NewTimer(sendNotices).Reset(startNoticeInterval)
	}
	loop.Defer(sendNotices)
}
