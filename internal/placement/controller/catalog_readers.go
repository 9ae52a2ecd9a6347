package controller

import (
	"slices"

	"sunkv/internal/replication/staging"
	"sunkv/internal/topology"
)

// planCatalogReaders gives each record shard of the catalog a reader in every region, so that the proof that a shard
// does not exist crosses no link. A creation waits for the farthest region instead.
func (s *Service) planCatalogReaders(current *reconcileState) {
	if !current.led.isSystem() || current.led.name == topology.ClusterShardName {
		return
	}
	input, plan := &current.input, &current.plan
	plan.Readers = input.Available.Without(plan.Leader)
	for region := range (input.Eligible &^ input.Voters &^ plan.Voters).All() {
		target := current.regions[region].target
		isPlanned := slices.ContainsFunc(slices.Concat(current.replacements, current.learners), func(added replacement) bool { return added.node == target })
		if !isPlanned && (input.Available.Has(region) || current.status.Config.FindNode(target) != nil) {
			current.learners = append(current.learners, replacement{node: target, priority: staging.PriorityDemand, deadline: input.Now})
		}
	}
	s.limitLearners(current)
}
