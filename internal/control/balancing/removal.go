package balancing

import (
	"errors"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"sunkv/internal/control/membership/clusterstate"
	"sunkv/internal/shard"
)

// RemoveNodes starts to drain the nodes with these names, or none of them if the other nodes lack the space for their data,
// or a restricted shard would have too few regions.
// A node leaves once it holds no replica, unless it is declared lost first. A node that is already lost leaves at once.
func (s *Service) RemoveNodes(names []string, done func(error)) {
	submitRemoval := func(moves []move) {
		s.config.Membership.SubmitUpdate(func(e *clusterstate.Editor) error {
			err := e.RemoveNodes(names)
			if err == nil {
				e.MoveSlots(convertMoves(moves))
			}
			return err
		}, done)
	}
	layout := s.config.Membership.Layout()
	shrinking, closing := classifyRegions(layout, names)
	if len(shrinking)+len(closing) == 0 || clusterstate.NewEditor(layout).RemoveNodes(names) != nil {
		submitRemoval(nil)
		return
	}
	var members []*clusterstate.Member
	for _, name := range layout.RegionNames {
		if len(closing) > 0 || slices.Contains(shrinking, name) {
			members = append(members, layout.Regions[name].Working...)
		}
	}
	s.collectReports(members, func(reports reportSet) {
		if err := checkRestrictions(layout, closing, reports); err != nil {
			done(fmt.Errorf("%w: %w", clusterstate.ErrInvalid, err))
			return
		}
		var moves []move
		err := checkOtherRegions(layout, closing, names, reports)
		for _, name := range shrinking {
			model := s.buildModel(layout.Regions[name], reports, names)
			err = errors.Join(err, planRemoval(layout, model, names))
			moves = append(moves, model.moves...)
		}
		if err != nil {
			done(fmt.Errorf("%w: %w: add nodes or disk space first", clusterstate.ErrInvalid, err))
		} else {
			submitRemoval(moves)
		}
	})
}

// CancelRemoval makes the draining nodes with these names active again.
func (s *Service) CancelRemoval(names []string, done func(error)) {
	s.config.Membership.SubmitUpdate(func(e *clusterstate.Editor) error { return e.CancelRemoval(names) }, done)
}

// classifyRegions returns the regions that lose some of their active nodes with leavingNames, and those that lose all.
func classifyRegions(layout *clusterstate.Layout, leavingNames []string) (shrinking, closing []string) {
	for _, name := range layout.RegionNames {
		hasActiveNode := func(isLeaving bool) bool {
			return slices.ContainsFunc(layout.Regions[name].Working, func(member *clusterstate.Member) bool {
				return clusterstate.IsActive(member) && slices.Contains(leavingNames, member.Name) == isLeaving
			})
		}
		if hasActiveNode(true) && hasActiveNode(false) {
			shrinking = append(shrinking, name)
		} else if hasActiveNode(true) {
			closing = append(closing, name)
		}
	}
	return shrinking, closing
}

// planRemoval moves all slots of the nodes in leavingNames, and fails if one fits nowhere.
func planRemoval(layout *clusterstate.Layout, model *regionModel, leavingNames []string) error {
	for _, node := range model.nodes {
		member := layout.State.FindMember(node.id)
		if !slices.Contains(leavingNames, member.Name) {
			continue
		}
		model.freeSpace(node)
		if len(node.slots) > 0 {
			return fmt.Errorf("%s of node %q do not fit on the remaining nodes of region %q that answer", humanize.Bytes(uint64(node.bytes)), member.Name, member.Region)
		}
	}
	return nil
}

// checkRestrictions fails if a shard with a replica in a closing region would keep too few allowed regions for its voters.
// Its voter could then never leave.
func checkRestrictions(layout *clusterstate.Layout, closing []string, reports reportSet) error {
	isUnusable := func(name string) bool {
		region := layout.Regions[name]
		return region == nil || slices.Contains(closing, name) || !slices.ContainsFunc(region.Working, clusterstate.IsActive)
	}
	for _, name := range closing {
		for _, member := range layout.Regions[name].Working {
			for _, restriction := range reports[member.NodeID()].GetRestrictions() {
				remaining := slices.DeleteFunc(slices.Clone(restriction.AllowedRegions), isUnusable)
				if len(remaining) < shard.VoterCount && slices.Contains(restriction.AllowedRegions, name) {
					return fmt.Errorf("shard %.200q has the allowed regions %q, of which only %q would have nodes, and needs %d: "+
						"first allow another region with sunkv shard restrict, for each such shard", restriction.ShardName, restriction.AllowedRegions, remaining, shard.VoterCount)
				}
			}
		}
	}
	return nil
}

// checkOtherRegions fails if the voters of the closing regions cannot fit into the others. A region can take only those
// whose shards have no voter there.
func checkOtherRegions(layout *clusterstate.Layout, closing, leavingNames []string, reports reportSet) error {
	var neededBytes, availableBytes int64
	sharedBytes, freeBytes := make(map[string]int64), make(map[string]int64)
	compressionRatio := reports.computeCompressionRatio()
	for id, report := range reports {
		member := layout.State.FindMember(id)
		if clusterstate.IsActive(member) && !slices.Contains(leavingNames, member.Name) {
			freeBytes[member.Region] += int64(maxFillShare * float64(report.computeCapacityBytes(compressionRatio)))
		}
		for _, usage := range report.Slots {
			freeBytes[member.Region] -= usage.Bytes
		}
		if !slices.Contains(closing, member.Region) {
			continue
		}
		for _, shared := range report.VoterBytes {
			if sharedBytes[shared.Region] += shared.Bytes; shared.Region == member.Region {
				neededBytes += shared.Bytes
			}
		}
	}
	for region, regionBytes := range freeBytes {
		availableBytes += min(max(regionBytes, 0), neededBytes-sharedBytes[region])
	}
	if availableBytes < neededBytes {
		return fmt.Errorf("the voters in %q hold %s, and the nodes of other regions that answer have space for %s of them",
			closing, humanize.Bytes(uint64(neededBytes)), humanize.Bytes(uint64(max(availableBytes, 0))))
	}
	return nil
}
