package controller

import "sunkv/internal/topology"

// keepLeaseDuringMove gives the region of a leader whose slot has moved a read lease. A leader cannot replace itself, so
// another region leads until its successor votes.
func (s *Service) keepLeaseDuringMove(current *reconcileState) {
	region, plan := current.input.Leader, &current.plan
	if members := &current.regions[region]; plan.Leader != region && members.isLeaving(current.status.Config) && s.readHealth(members.target) == topology.Live {
		plan.Readers = plan.Readers.With(region)
	}
}

// canServe reports whether voter may keep its region's lease. A draining one does so until its successor in the region has it.
func (s *Service) canServe(voter topology.NodeID, members *regionMembers) bool {
	health := s.readHealth(voter)
	return health == topology.Live || health == topology.Draining && members.isTargetLive && !s.IsShuttingDown(voter)
}
