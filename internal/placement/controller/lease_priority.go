package controller

import (
	"maps"
	"slices"

	"sunkv/internal/placement/warmup"
	"sunkv/internal/platform/flow"
	"sunkv/internal/platform/mono"
	"sunkv/internal/topology"
)

// After a node's return, its leases end most forwarded reads for the fewest bytes. While they keep arriving, the
// subscriptions to that node and the optional steps of its shards therefore wait.

// leaseReturn counts the returning holders on one node that have no grant.
type leaseReturn struct {
	pendingCount int
	lastGrantAt  mono.Time
	// hasDeferred reports that work waits for the next review.
	hasDeferred bool
}

// setPendingHolders records the nodes of the shard's returning holders that have no grant.
func (s *Service) setPendingHolders(led *ledShard, nodes []topology.NodeID) {
	for _, node := range nodes {
		if s.leaseReturns[node] == nil {
			s.leaseReturns[node] = &leaseReturn{}
		}
		s.leaseReturns[node].pendingCount++
	}
	for _, node := range led.pendingNodes {
		state := s.leaseReturns[node]
		if state.pendingCount--; !slices.Contains(nodes, node) {
			state.lastGrantAt = s.config.Loop.Now()
		}
	}
	led.pendingNodes = nodes
}

func (s *Service) isRegainingLeases(node topology.NodeID, state *leaseReturn) bool {
	endedAt := s.findOutage(node).endedAt
	// On a link that carries a step for each of those shards without a queue, the wait would only delay the busiest shards' failbacks.
	isLinkScarce := float64(state.pendingCount*stepBytes) > flow.ReadLinkShare(s.config.Topology).ComputeBytes(flow.MaxQueueDelay)
	return isLinkScarce && endedAt != 0 && s.config.Loop.Now().Sub(max(endedAt, state.lastGrantAt)) < warmup.StallTimeout
}

// pollLeaseReturn reports whether work that concerns node waits for its leases. If so, a review follows that wait.
func (s *Service) pollLeaseReturn(node topology.NodeID) bool {
	state := s.leaseReturns[node]
	if state == nil || !s.isRegainingLeases(node, state) {
		return false
	}
	state.hasDeferred = true
	return true
}

// defersStep reports whether the next step of a shard waits for the leases of its returning holders' nodes. Repairs do not, nor does
// a leader that must leave.
func (s *Service) defersStep(current *reconcileState) bool {
	return len(current.replacements) == 0 && current.input.Available.Has(current.input.Leader) && !current.avoidsBrokenPath && !current.led.isSystem() &&
		slices.ContainsFunc(current.led.returningNodes, s.pollLeaseReturn)
}

// finishLeaseReturns reports whether any wait for leases has ended.
func (s *Service) finishLeaseReturns() (hasEnded bool) {
	maps.DeleteFunc(s.leaseReturns, func(node topology.NodeID, state *leaseReturn) bool {
		if state.hasDeferred && !s.isRegainingLeases(node, state) {
			state.hasDeferred, hasEnded = false, true
		}
		return state.pendingCount == 0
	})
	return hasEnded
}
