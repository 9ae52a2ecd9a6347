package clusterstate

import (
	"fmt"
	"slices"

	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// maxRemovalCount limits the names of one removal.
const maxRemovalCount = topology.MaxPositionCount

func validateNameCount(names []string) error {
	if len(names) == 0 || len(names) > maxRemovalCount {
		return fmt.Errorf("%w: %d nodes are named: expected 1 to %d", ErrInvalid, len(names), maxRemovalCount)
	}
	return nil
}

// RemoveNodes starts to drain the nodes with these names, and removes those that are lost at once.
func (e *Editor) RemoveNodes(names []string) error {
	if err := validateNameCount(names); err != nil {
		return err
	}
	// The later version keeps the trial from modifying any member of e.
	trial := &Editor{base: e.base, Next: e.Next.copyShallow()}
	trial.Next.Version++
	for _, editor := range []*Editor{trial, e} {
		for _, name := range names {
			if err := editor.removeNode(name); err != nil {
				return err
			}
		}
	}
	return nil
}

// CancelRemoval makes those of the members with these names active that are draining.
func (e *Editor) CancelRemoval(names []string) error {
	if err := validateNameCount(names); err != nil {
		return err
	}
	findMember := func(name string) *Member { return e.findNameHolder(topology.Node{Name: name}) }
	if index := slices.IndexFunc(names, func(name string) bool { return findMember(name) == nil }); index >= 0 {
		return fmt.Errorf("%w: no member is named %.80q: a node that has left can only join again on an empty data directory", ErrInvalid, names[index])
	}
	for _, name := range names {
		e.ChangeStatus(findMember(name).NodeID(), Status_STATUS_DRAINING, Status_STATUS_ACTIVE)
	}
	return nil
}

func (e *Editor) removeNode(name string) error {
	var target *Member
	var otherRegions []string
	wasRemoved := false
	for _, member := range e.Next.Members {
		switch {
		case member.Name == name && member.IsUnlisted():
			wasRemoved = true
		case member.Name == name:
			target = member
		case IsActive(member) && !slices.Contains(otherRegions, member.Region):
			otherRegions = append(otherRegions, member.Region)
		}
	}
	switch {
	case target == nil && wasRemoved:
		return nil
	case target == nil:
		return fmt.Errorf("%w: no node is named %.80q", ErrInvalid, name)
	case IsActive(target) && len(otherRegions) < shard.VoterCount:
		return fmt.Errorf("%w: removing node %q would leave %d regions, and a shard needs %d", ErrInvalid, name, len(otherRegions), shard.VoterCount)
	case target.Status == Status_STATUS_LOST:
		if err := e.requireRemainingRegions(target); err != nil {
			return err
		}
	}
	e.ChangeStatus(target.NodeID(), Status_STATUS_ACTIVE, Status_STATUS_DRAINING)
	e.ChangeStatus(target.NodeID(), Status_STATUS_LOST, Status_STATUS_REMOVED)
	return nil
}
