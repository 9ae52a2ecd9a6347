package controller

import (
	"maps"
	"time"

	"sunkv/internal/placement/planner"
	"sunkv/internal/platform/diskspace"
	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/staging"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	// diskPollInterval is the time between two checks of the disks on which plans depend.
	diskPollInterval = 5 * time.Second
	// fullTargetDelay is how long a repair waits for balancing to give its slot to a node with space.
	fullTargetDelay = time.Minute
)

// fullTarget is a node that has lacked the space to replace a voter of its region, at firstTime and at lastTime.
type fullTarget struct {
	node                topology.NodeID
	firstTime, lastTime mono.Time
}

func (s *Service) isFullTarget(led *ledShard, node topology.NodeID) bool {
	return led.fullTarget.node == node && s.config.Loop.Now().Sub(led.fullTarget.lastTime) < staging.RequestLifetime
}

func (s *Service) recordFullTarget(led *ledShard, node topology.NodeID) {
	if !s.isFullTarget(led, node) {
		led.fullTarget = fullTarget{node: node, firstTime: s.config.Loop.Now()}
	}
	led.fullTarget.lastTime = s.config.Loop.Now()
}

// leaveFullRegions lets another region replace a lost or draining voter whose own region has had no space for fullTargetDelay.
func (s *Service) leaveFullRegions(current *reconcileState) {
	input, led := &current.input, current.led
	for region := range (input.Voters & input.Eligible).All() {
		members := current.regions[region]
		if members.voter.Node() == members.target || !mustDrain(s.config.Topology.Health(members.voter.Node())) {
			continue
		}
		if !s.acceptsReplica(current.status.Config, members.target) {
			s.recordFullTarget(led, members.target)
			s.pollDeadline(led, led.fullTarget.firstTime.Add(fullTargetDelay))
		}
		if !s.isFullTarget(led, members.target) || led.fullTarget.lastTime.Sub(led.fullTarget.firstTime) < fullTargetDelay || members.isLeaving(current.status.Config) {
			continue
		}
		if input.Available&^input.Voters&^s.findRegionsWithoutSpace(current) != 0 {
			input.Eligible, input.Available = input.Eligible.Without(region), input.Available.Without(region)
		}
	}
}

// findRegionsWithoutSpace returns the available regions that have no part of the shard, and a disk that is too small for it.
func (s *Service) findRegionsWithoutSpace(current *reconcileState) (regions planner.RegionSet) {
	input := &current.input
	for region := range (input.Available &^ (input.Members() | input.Staging)).All() {
		if s.config.ComputeDiskHeadroom(current.regions[region].target, diskspace.RepairFactor) < int64(input.SizeBytes) {
			regions = regions.With(region)
		}
	}
	return regions
}

// acceptsReplica reports whether node has a voter of config, or is above its disk reserve. A member below it makes a user
// shard refuse writes in all regions, so a learner there is given up.
func (s *Service) acceptsReplica(config *shard.Config, node topology.NodeID) bool {
	member := config.FindNode(node)
	if member.IsVoter() || member != nil && topology.IsSystemShard(string(config.Name)) {
		return true
	}
	isFull := s.isDiskFull(node)
	if !isFull && member == nil {
		return true
	}
	if len(s.fullNodes) == 0 {
		s.fullNodes = make(map[topology.NodeID]bool)
		s.config.Loop.NewTimer(s.pollFullNodes).Reset(diskPollInterval)
	}
	if wasFull, isPolled := s.fullNodes[node]; isPolled && wasFull != isFull {
		s.requestReview()
	}
	s.fullNodes[node] = isFull
	return !isFull
}

func (s *Service) isDiskFull(node topology.NodeID) bool {
	return s.config.ComputeDiskHeadroom(node, diskspace.GrowthFactor) < 0
}

func (s *Service) pollFullNodes() {
	previousCount := len(s.fullNodes)
	maps.DeleteFunc(s.fullNodes, func(node topology.NodeID, wasFull bool) bool { return s.isDiskFull(node) != wasFull })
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
	s.leaveFullRegions(current)
	input := &current.input
	if (input.Voters & input.Eligible).Len() >= shard.VoterCount {
		return
	}
	if withoutSpace := s.findRegionsWithoutSpace(current); input.Available&^input.Voters != withoutSpace {
		input.Available &^= withoutSpace
	}
}
