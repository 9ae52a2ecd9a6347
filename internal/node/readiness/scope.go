package readiness

import (
	"slices"

	"sunkv/internal/control/catalog"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// scope is the part of the cluster that concerns this node, so that a failure elsewhere delays nothing.
type scope struct {
	nodeName string
	// nodes holds the sorted ids of those that share a slot or a shard with this one.
	nodes []uint64
	// recordShards holds the sorted positions in Cluster.SystemShards of those with the records of this node's slots.
	recordShards []uint32
}

func (g *Gate) computeScope() (result scope) {
	result.nodeName = g.config.Topology.Self().Name
	cluster, systemShards := g.config.Cluster, g.config.Cluster.SystemShards()
	nodes := append([]topology.NodeID{g.config.Topology.Self().ID}, g.surveyor.coVoters...)
	for _, held := range cluster.ListHeldSlots() {
		nodes = append(nodes, cluster.ListSlotHolders(held.First, held.Last)...)
		for index := catalog.FindSlotIndex(systemShards, held.First); index <= catalog.FindSlotIndex(systemShards, held.Last); index++ {
			slot := topology.ComputeSlot(string(systemShards[index].Name))
			nodes, result.recordShards = append(nodes, cluster.ListSlotHolders(slot, slot)...), append(result.recordShards, uint32(index))
		}
	}
	slices.Sort(nodes)
	for _, node := range slices.Compact(nodes) {
		result.nodes = append(result.nodes, uint64(node))
	}
	slices.Sort(result.recordShards)
	result.recordShards = slices.Compact(result.recordShards)
	return result
}

// updateScope returns the members in the scope, and starts the pass again if that has changed.
func (g *Gate) updateScope() (nodes []topology.Node) {
	current := g.computeScope()
	if !slices.Equal(current.nodes, g.pass.scope.nodes) {
		g.pass.restart()
	}
	g.pass.scope = current
	return slices.DeleteFunc(slices.Clone(g.config.Topology.Nodes()), func(node topology.Node) bool {
		_, isInScope := slices.BinarySearch(current.nodes, uint64(node.ID))
		return !isInScope
	})
}

// concernsShard reports whether the stopping node of scan is a voter in config. Without one, it reports whether the
// starting node is a voter under any of its ids, or all voters that are not lost are in its scope.
func (g *Gate) concernsShard(scan *Scan, config *shard.Config) bool {
	if scan.StoppingNode != 0 {
		return config.FindNode(topology.NodeID(scan.StoppingNode)).IsVoter()
	}
	isWithinScope := true
	for _, voter := range config.ListVoterNodes(0) {
		if node, _ := g.config.Topology.Node(voter); node.Name == scan.StartingName {
			return true
		}
		isWithinScope = isWithinScope && (slices.Contains(scan.ScopeNodes, uint64(voter)) || g.config.Topology.Health(voter) == topology.Lost)
	}
	return isWithinScope
}
