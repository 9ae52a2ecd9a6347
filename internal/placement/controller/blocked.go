package controller

import (
	"fmt"
	"slices"
	"strings"

	"sunkv/internal/adminapi"
	"sunkv/internal/placement/planner"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// minBlockedRepeatCount is the number of repetitions from which a step counts as blocked.
const minBlockedRepeatCount = 4

// blockedShard describes the operations of one shard that cannot finish in the current state of the cluster.
type blockedShard struct {
	name       string
	operations []adminapi.BlockedOperation
	// copyCount copies of sizeBytes each are needed by the pin, and have no node to go to.
	copyCount int
	sizeBytes uint64
}

func (s *Service) recordBlocked(current *reconcileState) {
	if blocked := s.findBlocked(current); len(blocked.operations) > 0 {
		s.blocked[current.led.id] = blocked
	} else {
		delete(s.blocked, current.led.id)
	}
}

func (s *Service) findBlocked(current *reconcileState) blockedShard {
	config := current.status.Config
	blocked := blockedShard{name: current.led.name, sizeBytes: current.status.UserBytes}
	addOperation := func(operation adminapi.Operation, cause string) {
		if added := (adminapi.BlockedOperation{Operation: operation, Cause: cause}); cause != "" && !slices.Contains(blocked.operations, added) {
			blocked.operations = append(blocked.operations, added)
		}
	}
	if config.Phase() == shard.Phase_PHASE_LOADING {
		addOperation(adminapi.OperationRestore, "waiting for sunkv restore or sunkv shard recover to complete it")
	}
	if unserved := s.listUnservedPinRegions(current); len(unserved) > 0 {
		failed := slices.DeleteFunc(unserved, func(name string) bool { return s.hasLiveTarget(current, name) })
		if len(failed) > 0 {
			addOperation(adminapi.OperationPin, describeRegionWait(failed))
		} else if current.avoidsBrokenPath {
			addOperation(adminapi.OperationPin, "waiting for a cut link, across which its pinned leader would not reach every region")
		} else {
			addOperation(adminapi.OperationPin, s.findVoterChangeBlocker(current))
		}
		for _, name := range failed {
			if !current.input.Voters.Has(s.view.findRegion(name)) {
				blocked.copyCount++
			}
		}
	}
	for _, member := range config.Members {
		switch health := s.config.Topology.Health(member.Node()); {
		case !member.IsVoter():
		case !config.AllowsRegion(member.Region):
			addOperation(adminapi.OperationRestriction, s.findVoterChangeBlocker(current))
		case health == topology.Lost:
			addOperation(adminapi.OperationRepair, s.findVoterChangeBlocker(current))
		case health == topology.Draining:
			addOperation(adminapi.OperationDrain, s.findVoterChangeBlocker(current))
		}
	}
	addOperation(adminapi.OperationSeparation, s.describeColocatedVoters(current))
	return blocked
}

// listUnservedPinRegions returns the regions of the pin to which the plan cannot give their lease yet.
func (s *Service) listUnservedPinRegions(current *reconcileState) (names []string) {
	pin, plan := current.led.state.Pin, &current.plan
	if pin != nil && s.view.findRegion(pin.LeaderRegion) != plan.Leader {
		names = append(names, pin.LeaderRegion)
	}
	for _, name := range pin.GetReaderRegions() {
		if !plan.Readers.With(plan.Leader).Has(s.view.findRegion(name)) {
			names = append(names, name)
		}
	}
	return names
}

func (s *Service) hasLiveTarget(current *reconcileState, regionName string) bool {
	region := s.view.findRegion(regionName)
	return region != planner.NoRegion && current.regions[region].isTargetLive
}

func describeRegionWait(names []string) string {
	return "waiting for " + strings.Join(names, ", ") + ", where no node can take its replica"
}

// findVoterChangeBlocker returns why a shard that needs another voter cannot get one, or "" if it can.
func (s *Service) findVoterChangeBlocker(current *reconcileState) string {
	led, config := current.led, current.status.Config
	if led.repeatCount >= minBlockedRepeatCount {
		return fmt.Sprintf("the step %q has failed %d times: see the log of node %s", led.lastStep.kind, led.repeatCount, s.self.Name)
	}
	for _, added := range current.replacements {
		if since, isLagging := led.laggingSince[added.node]; isLagging && s.config.Loop.Now().Sub(since) > learnerTimeout/4 {
			node, _ := s.config.Topology.Node(added.node)
			return "waiting for its new replica on node " + node.Name + ", which does not catch up"
		}
	}
	if len(current.replacements) > 0 {
		return ""
	}
	allowed := config.GetSettings().GetAllowedRegions()
	if len(allowed) == 0 {
		allowed = s.view.regions
	}
	if failed := slices.DeleteFunc(slices.Clone(allowed), func(name string) bool { return s.hasLiveTarget(current, name) }); len(failed) > 0 {
		return describeRegionWait(failed)
	}
	if len(allowed) < shard.VoterCount {
		return fmt.Sprintf("waiting for a node in another region, because it needs %d", shard.VoterCount)
	}
	return ""
}

// SummarizeBlocked returns the shards led here by their blocked operation, and the copies that those cannot start.
func (s *Service) SummarizeBlocked() (byOperation map[adminapi.Operation]adminapi.AffectedShards, copies adminapi.DueCopies) {
	byOperation = make(map[adminapi.Operation]adminapi.AffectedShards)
	for _, blocked := range s.blocked {
		copies.Count += blocked.copyCount
		copies.Bytes += uint64(blocked.copyCount) * blocked.sizeBytes
		for _, operation := range blocked.operations {
			affected := byOperation[operation.Operation]
			if affected.Count++; affected.Count == 1 || blocked.name < affected.Name {
				affected.Name, affected.Cause = blocked.name, operation.Cause
			}
			byOperation[operation.Operation] = affected
		}
	}
	copies.LateCount, copies.LateBytes = copies.Count, copies.Bytes
	return byOperation, copies
}
