package readiness

import (
	"slices"

	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// Cluster is what a Gate needs of membership.Service, besides topology.Topology.
type Cluster interface {
	// ListLostNodes includes the node ids that were replaced or retired.
	ListLostNodes() []topology.Node
	SystemShards() []*shard.Config
	ListHeldSlots() []topology.SlotRange
}

// mayMissShards reports whether all voters of a shard can be on node ids that are lost, replaced or silent.
func (g *Gate) mayMissShards() bool {
	regions := make(map[string]bool)
	for _, node := range g.config.Cluster.ListLostNodes() {
		regions[node.Region] = true
	}
	for id := range g.failedNodes {
		node, _ := g.config.Topology.Node(id)
		regions[node.Region] = true
	}
	return len(regions) >= shard.VoterCount
}

// checkAudits returns "" if the complete scans cover all record shards. Otherwise it makes the pass ask each node again.
func (g *Gate) checkAudits() (cause string) {
	isAudited := make(map[uint32]bool)
	for _, scan := range g.pass.scans {
		if scan.Version == g.config.ReadVersion() {
			for _, position := range scan.AuditedShards {
				isAudited[position] = true
			}
		}
	}
	if !slices.ContainsFunc(g.pass.recordShards, func(position uint32) bool { return !isAudited[position] }) {
		return ""
	}
	cause = "nodes of three regions were lost, replaced or silent, and the catalog has not found a voter of every shard since: " +
		"keep their data directories, and see `sunkv status`"
	for _, scan := range g.pass.scans {
		scan.Cause = cause
	}
	return cause
}
