package services

import "sunkv/internal/shard"

func (s *Services) placeLifecycleHolds() {
	s.Gate.Hold(shard.HoldMissedFence, func(request shard.GateRequest) bool {
		return request.Config != nil && s.Lifecycle.HasMissedFence(request.Config)
	})
	s.Gate.Hold(shard.HoldDropCheck, func(request shard.GateRequest) bool {
		return !s.Lifecycle.MayJoinElection(request.ID, request.Candidate, request.NamedVoters)
	})
	s.Gate.Hold(shard.HoldUnreadNotices, func(request shard.GateRequest) bool {
		return s.Lifecycle.MayHaveLostDrop(request.ID, append(request.Config.ListVoterNodes(0), request.NamedVoters...))
	})
}
