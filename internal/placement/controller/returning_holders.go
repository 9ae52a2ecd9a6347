package controller

import (
	"slices"
	"time"

	"sunkv/internal/placement/planner"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// A returning holder is a member that has lost its lease with its node's outage: the voter of State.FailbackRegion, or a
// reader. The replica learns of it during the outage, and grants as soon as it has caught up, without a plan or a step.

// returnWindow is how long after an outage its region's users may still come back. It covers a load balancer's health
// checks and the lifetime of a DNS record. Each shard adds up to returnWindowSpread, so that the revocations cause no queue.
const returnWindow, returnWindowSpread = 2 * time.Minute, 30 * time.Second

// updateReturningHolders tells the replica of the shard's returning holders.
func (s *Service) updateReturningHolders(current *reconcileState) {
	led := current.led
	var formerReaders, nodes []topology.NodeID
	for _, member := range current.status.Config.Members {
		isFormerReader := s.isFormerReader(current, member)
		if isFormerReader {
			formerReaders = append(formerReaders, member.Node())
		}
		if (isFormerReader || member.IsVoter() && member.Region == led.state.FailbackRegion) && s.mayRegainLease(current, member) {
			nodes = append(nodes, member.Node())
		}
	}
	if led.formerReaders = formerReaders; !slices.Equal(nodes, led.returningNodes) {
		led.returningNodes = nodes
		s.config.Host.SetReturningHolders(led.id, nodes)
	}
}

// isFormerReader reports whether member was a reader when its node fell silent, and whether the plan may still list it again.
func (s *Service) isFormerReader(current *reconcileState, member *shard.Member) bool {
	node, region := member.Node(), s.view.findRegion(member.Region)
	if current.status.Config.IsReader(node) {
		return s.readHealth(node).IsSilent()
	}
	isUndecided := current.input.IsHeld || !current.input.Available.Has(region)
	return slices.Contains(current.led.formerReaders, node) && (isUndecided || current.plan.Readers.With(current.plan.Leader).Has(region))
}

// mayRegainLease has all conditions under which a member that has lost its lease gets a new one without a step.
func (s *Service) mayRegainLease(current *reconcileState, member *shard.Member) bool {
	input, node, region := &current.input, member.Node(), s.view.findRegion(member.Region)
	switch {
	case !input.Eligible.Has(region), s.IsShuttingDown(node), mustDrain(s.readHealth(node)):
		return false
	case input.Pin != nil && !input.Pin.Readers.With(input.Pin.Leader).Has(region):
		return false
	case input.Pin == nil && input.Policy == planner.Static && region != input.Home:
		return false
	}
	return s.pollReturnWindow(current.led, node)
}

// pollReturnWindow reports whether node is silent, or has been within returnWindow. If that ends, led is planned again.
// From its third outage in a row a node has no such window, because each further one would stop the writes of all its shards.
func (s *Service) pollReturnWindow(led *ledShard, node topology.NodeID) bool {
	latest := s.findOutage(node)
	window := returnWindow + time.Duration(uint64(led.id)%uint64(returnWindowSpread))
	return latest.startedAt != 0 && latest.earlierCount < 2 && (latest.endedAt == 0 || !s.pollDeadline(led, latest.endedAt.Add(window)))
}
