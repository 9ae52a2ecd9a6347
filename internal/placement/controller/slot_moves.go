package controller

import (
	"reflect"

	"sunkv/internal/topology"
)

// pollAllSettings reports whether any setting has changed since the last call.
func (s *Service) pollAllSettings() bool {
	previous := s.view.settings
	s.view.settings = s.config.Topology.Settings()
	return !reflect.DeepEqual(previous, s.view.settings)
}

// replanMovedShards plans the shards whose slot has a new owner, which in a large cluster is none for most moves. Any move
// can change the substitutes, and with them the second holders.
func (s *Service) replanMovedShards() {
	s.visitLedShards(func(led *ledShard) {
		previousSum := led.ownerSum
		led.ownerSum = 0
		for _, region := range s.view.regions {
			led.ownerSum += s.config.Topology.SlotOwner(region, led.slot)
		}
		if led.ownerSum != previousSum || s.view.settings.SecondHolderShare > 0 {
			s.schedule.Add(led.id, 0)
		}
	})
}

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
