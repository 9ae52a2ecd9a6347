package membership

import (
	"slices"

	"sunkv/internal/control/membership/clusterstate"
	"sunkv/internal/version"
)

// IsVersionSupported reports whether the binary that each working member last reported supports number. Until the cluster
// version reaches number, the result can become false again. It is safe for concurrent use.
func (s *Service) IsVersionSupported(number version.Number) bool {
	state := s.gossip.View().State
	return len(state.Members) > 0 && !slices.ContainsFunc(state.Members, func(member *clusterstate.Member) bool {
		return member.IsWorking() && state.FindMaxVersion(member) < number
	})
}
