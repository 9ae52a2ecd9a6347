// Package cluster presents a region's nodes to clients as a Redis Cluster: it announces slot maps, and decides on redirects.
package cluster

import (
	"hash/crc32"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"sunkv/internal/redis/failure"
	"sunkv/internal/redis/spec"
	"sunkv/internal/topology"
)

// Config holds a View's dependencies.
type Config struct {
	Topology topology.Topology
	// HasNoResponsivePeer, unless it is nil, reports that this node is cut from all others. It is called concurrently.
	HasNoResponsivePeer func() bool
	Failures            *failure.Counter
	Logger              *slog.Logger
}

// View derives the slot maps that a node announces. It is safe for concurrent use.
type View struct {
	config          Config
	slotMapObserver slotMapObserver
	slotMapWarning  rate.Sometimes
}

// NewView returns a View.
func NewView(config Config) *View {
	return &View{config: config, slotMapWarning: rate.Sometimes{Interval: time.Minute}}
}

// Refresh records the current slot map. Call it periodically, so that a node that becomes isolated knows the previous one.
func (v *View) Refresh() { v.observeSlotMap() }

// listServingRanges returns the region's slot map. Until there is one, this node takes every slot, since it can forward.
func (v *View) listServingRanges() []topology.SlotRange {
	clusterView := v.config.Topology
	if ranges := clusterView.ServingRanges(); len(ranges) > 0 {
		return ranges
	}
	return []topology.SlotRange{{Last: topology.SlotCount - 1, Node: clusterView.Self()}}
}

// listServingNodes returns the distinct nodes of ranges, in order.
func listServingNodes(ranges []topology.SlotRange) (nodes []topology.Node) {
	for _, slotRange := range ranges {
		if !slices.Contains(nodes, slotRange.Node) {
			nodes = append(nodes, slotRange.Node)
		}
	}
	return nodes
}

// announcedSlotMap is the cluster as a client sees it. selfID is the node to which it is connected.
type announcedSlotMap struct {
	ranges []topology.SlotRange
	selfID topology.NodeID
}

// chooseSlotMap returns the constant map if sharingLibrary is set, and otherwise the exact one.
func (v *View) chooseSlotMap(sharingLibrary string) (announcedSlotMap, error) {
	if sharingLibrary == "" {
		return announcedSlotMap{ranges: v.listExactRanges(), selfID: v.config.Topology.Self().ID}, nil
	}
	node, err := v.findRegionalNode(sharingLibrary)
	return announcedSlotMap{ranges: []topology.SlotRange{{Last: topology.SlotCount - 1, Node: node}}, selfID: node.ID}, err
}

// findRegionalNode returns the only node of the constant slot map, which a shared connection gets. It is equal at all
// nodes of the region.
func (v *View) findRegionalNode(sharingLibrary string) (topology.Node, error) {
	clusterView := v.config.Topology
	self := clusterView.Self()
	address := clusterView.Settings().RegionalAddresses[self.Region]
	if address == "" {
		if nodeCount := len(topology.ListRegionNodes(clusterView, self.Region)); nodeCount > 1 {
			err := spec.Errorf("ERR the cluster client of %s needs one address for the %d nodes of the region %q: use its standalone client, "+
				"or name a TCP load balancer with `sunkv settings --regional-address REGION=HOST:PORT`", sharingLibrary, nodeCount, self.Region)
			// ioredis retries forever, and omits this text from its own error's message.
			v.slotMapWarning.Do(func() { v.config.Logger.Warn("refused a client's request for the slot map", "error", err) })
			return topology.Node{}, err
		}
		address = self.ClientAddress
	}
	return topology.Node{ID: topology.NodeID(crc32.ChecksumIEEE([]byte(address))), ClientAddress: address}, nil
}
