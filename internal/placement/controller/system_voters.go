package controller

import "sunkv/internal/shard"

// describeVoterCount gives a system shard shard.SystemVoterCount voters if each can have its own location. It must follow describeLocations.
func (s *Service) describeVoterCount(current *reconcileState) {
	switch input := &current.input; {
	case !current.led.isSystem() || input.Locations.Count(input.ListNames(input.Eligible)) < shard.SystemVoterCount:
	case input.Voters.Len() <= shard.VoterCount && s.lacksRoundTrips():
		s.schedule.Add(current.led.id, busyRetryDelay)
	case input.Voters.Len() <= shard.VoterCount && s.view.provisionalLocations.Count(input.ListNames(input.Eligible)) < shard.SystemVoterCount:
	default:
		input.ExtraVoterCount = shard.SystemVoterCount - shard.VoterCount
	}
}

// countMissingVoters is negative if the shard has more voters than it should.
func (current *reconcileState) countMissingVoters() int {
	return current.input.VoterCount() - len(current.status.Config.ListVoterNodes(0))
}

// chooseDemotion returns a swap without an incoming voter, if the shard has too many and the plan adds none.
func (s *Service) chooseDemotion(current *reconcileState) step {
	if !current.led.isSystem() || current.countMissingVoters() >= 0 || len(current.plan.Additions) > 0 {
		return step{}
	}
	for _, outgoing := range s.listRemovableVoters(current, current.input.Leader) {
		if outgoing != s.self.ID {
			return step{kind: stepSwap, outgoing: outgoing}
		}
	}
	return step{}
}

// lacksRoundTrips reports whether the Topology is still measuring the round trips, from which the locations follow.
func (s *Service) lacksRoundTrips() bool {
	measuring, ok := s.config.Topology.(interface{ HasRoundTrips() bool })
	return ok && !measuring.HasRoundTrips()
}
