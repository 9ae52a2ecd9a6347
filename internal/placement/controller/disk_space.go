package controller

import (
	"maps"
	"time"

	"sunkv/internal/placement/planner"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// diskPollInterval is the time between two checks of the disks that plans have avoided.
const diskPollInterval = 5 * time.Second

// acceptsReplica reports whether node has a replica of config, or is above its disk reserve. A new member below it would
// make the shard refuse writes in all regions.
func (s *Service) acceptsReplica(config *shard.Config, node topology.NodeID) bool {
	if config.FindNode(node) != nil || s.config.ComputeDiskHeadroom(node, 1) >= 0 {
		return true
	}
	if len(s.fullNodes) == 0 {
		s.fullNodes = make(map[topology.NodeID]bool)
		s.config.Loop.NewTimer(s.pollFullNodes).Reset(diskPollInterval)
	}
	s.fullNodes[node] = true
	return false
}

func (s *Service) pollFullNodes() {
	previousCount := len(s.fullNodes)
	maps.DeleteFunc(s.fullNodes, func(node topology.NodeID, _ bool) bool { return s.config.ComputeDiskHeadroom(node, 1) >= 0 })
	if len(s.fullNodes) < previousCount {
		s.requestReview()
	}
	if len(s.fullNodes) > 0 {
		s.config.Loop.NewTimer(s.pollFullNodes).Reset(diskPollInterval)
	}
}

// preferRegionsWithSpace keeps a shard that needs another voter from waiting for a disk that is too small for it. If no
// disk has space for all its user data, each target decides, since it may have a part of the copy.
func (s *Service) preferRegionsWithSpace(current *reconcileState) {
	input := &current.input
	if (input.Voters & input.Eligible).Len() >= shard.VoterCount {
		return
	}
	var withoutSpace planner.RegionSet
	for region := range (input.Available &^ (input.Members() | input.Staging)).All() {
		if s.config.ComputeDiskHeadroom(current.regions[region].target, 1) < int64(input.SizeBytes) {
			withoutSpace = withoutSpace.With(region)
		}
	}
	if input.Available&^input.Voters != withoutSpace {
		input.Available &^= withoutSpace
	}
}
