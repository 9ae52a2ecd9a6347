package gossip

import (
	"slices"

	"sunkv/internal/topology"
)

// FindCutRegions maps each node that is silent for some nodes, but reachable through others, to the regions of the former.
// Unlike View.BrokenPaths, it includes the nodes that a majority of regions does not hear.
func (s *Service) FindCutRegions() map[topology.NodeID][]string {
	unreachable, monitor, home := s.findUnreachableNodes(), s.config.Liveness, s.config.Self.Region
	cutRegions := make(map[topology.NodeID][]string)
	for node, reports := range s.collectFailureReports(func(reporter topology.NodeID) bool { return !unreachable[reporter] }) {
		switch {
		case unreachable[node]:
		case monitor.IsResponsive(node):
			cutRegions[node] = slices.DeleteFunc(reports.regions, func(region string) bool { return region == home })
		case monitor.SilentFor(node) > 0:
			cutRegions[node] = append(reports.regions, home)
		default:
			cutRegions[node] = reports.regions
		}
	}
	// A peer that is no neighbor is in no report of this node.
	for _, node := range monitor.Peers() {
		if _, isReported := cutRegions[node]; !isReported && !unreachable[node] && monitor.SilentFor(node) > 0 {
			cutRegions[node] = []string{home}
		}
	}
	return cutRegions
}

// findUnreachableNodes returns the reported nodes that neither this node nor a reachable witness hears.
func (s *Service) findUnreachableNodes() map[topology.NodeID]bool {
	unreachable := make(map[topology.NodeID]bool)
	for node := range s.collectFailureReports(func(topology.NodeID) bool { return true }) {
		if !s.config.Liveness.IsResponsive(node) {
			unreachable[node] = true
		}
	}
	for previousCount := 0; previousCount != len(unreachable); {
		previousCount = len(unreachable)
		for node := range unreachable {
			member := s.layout.State.FindMember(node)
			if member.IsWorking() && slices.ContainsFunc(s.layout.ListWitnesses(member), func(witness topology.NodeID) bool {
				return witness != s.config.Self.ID && !unreachable[witness] && !slices.Contains(s.findReport(witness).SilentNodes, uint64(node))
			}) {
				delete(unreachable, node)
			}
		}
	}
	return unreachable
}
