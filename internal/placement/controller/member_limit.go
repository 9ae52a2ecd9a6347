package controller

import (
	"slices"

	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// limitLearners omits the planned learners that do not fit in shard.MaxMemberCount beside the voters and their
// replacements. It prefers those that are members already.
func (s *Service) limitLearners(current *reconcileState) {
	config := current.status.Config
	if len(config.Members)+len(current.replacements)+len(current.learners) <= shard.MaxMemberCount {
		return
	}
	kept := config.ListVoterNodes(0)
	// A learner stays until its successor in the same region has caught up.
	listKeptWith := func(added replacement) []topology.NodeID {
		node, _ := s.config.Topology.Node(added.node)
		nodes := append(slices.Clone(kept), added.node)
		for _, member := range config.Members {
			if member.Region == node.Region {
				nodes = append(nodes, member.Node())
			}
		}
		slices.Sort(nodes)
		return slices.Compact(nodes)
	}
	for _, added := range current.replacements {
		kept = listKeptWith(added)
	}
	for _, isMember := range []bool{true, false} {
		current.learners = slices.DeleteFunc(current.learners, func(added replacement) bool {
			if (config.FindNode(added.node) != nil) != isMember {
				return false
			}
			nodes := listKeptWith(added)
			if len(nodes) <= shard.MaxMemberCount {
				kept = nodes
			}
			return len(nodes) > shard.MaxMemberCount
		})
	}
	s.omitReadersWithoutReplica(current)
}

// omitReadersWithoutReplica must follow a removal from current.learners.
func (s *Service) omitReadersWithoutReplica(current *reconcileState) {
	regions := current.input.Voters | current.plan.Voters
	for _, learner := range current.learners {
		node, _ := s.config.Topology.Node(learner.node)
		regions = regions.With(s.view.findRegion(node.Region))
	}
	current.plan.Readers &= regions
}
