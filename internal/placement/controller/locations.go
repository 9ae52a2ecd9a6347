package controller

import (
	"cmp"
	"fmt"
	"strings"

	"sunkv/internal/shard"
)

func (s *Service) pollLocations() (isChanged bool) {
	confirmed, provisional := s.config.Topology.Locations()
	isChanged = !confirmed.Equal(s.view.confirmedLocations) || !provisional.Equal(s.view.provisionalLocations)
	s.view.confirmedLocations, s.view.provisionalLocations = confirmed, provisional
	return isChanged
}

// describeLocations lets provisional locations restrict the choice of new voters, but never cause a move.
func (s *Service) describeLocations(current *reconcileState) {
	input := &current.input
	if input.Locations = s.view.provisionalLocations; input.FindColocatedVoters(input.Voters) != 0 {
		input.Locations = s.view.confirmedLocations
	}
}

// describeColocatedVoters returns why the shard has a quorum within one location, or "" if it has none.
func (s *Service) describeColocatedVoters(current *reconcileState) string {
	input := &current.input
	colocated := input.FindColocatedVoters(input.Voters)
	if colocated == 0 {
		return ""
	}
	cause := fmt.Sprintf("its allowed regions that are not lost span fewer than %d locations: add a region, or allow another", shard.VoterCount)
	if input.CanSeparateVoters() {
		cause = cmp.Or(s.findVoterChangeBlocker(current), "one is being replaced")
	}
	return fmt.Sprintf("its voters in %s are in one location; %s", strings.Join(input.ListNames(colocated), ", "), cause)
}
