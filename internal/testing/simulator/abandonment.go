package simulator

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"sunkv/internal/control/redundancy"
	"sunkv/internal/replication/rollback"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
)

// mayAbandonIntactVolume reports whether the events of this run justify the cause with which the undamaged h gives up its node id.
func (s *simulation) mayAbandonIntactVolume(h *host, cause error) bool {
	switch {
	case errors.Is(cause, rollback.ErrVoidedWrites):
		return s.damage.hasRollback && s.coverage["accepted_loss"] > 0 && slices.ContainsFunc(s.damage.hosts, func(issuer *host) bool {
			return strings.Contains(cause.Error(), fmt.Sprintf(": node %s %v", issuer, rollback.ErrVoidedWrites))
		})
	case !errors.Is(cause, redundancy.ErrUnverifiableID):
		return false
	}
	if h.unwitnessedID == h.process.Self.ID || s.hasFormerID(h) {
		return s.damage.count > 0 || s.plan.RepairAfterSeconds == quickRepairSeconds
	}
	return slices.ContainsFunc(s.loadWitnessSets(h), func(set *rollback.WitnessSet) bool {
		undamaged := slices.DeleteFunc(slices.Clone(set.Nodes), func(node uint64) bool {
			return slices.Contains(slices.Concat(s.damage.hosts, s.damage.orphanedHosts), s.hostsByNode[topology.NodeID(node)])
		})
		return 2*len(undamaged) <= len(set.Nodes)
	})
}

// checkQuorumsWithout requires of a node that gives up an unverifiable id, on any volume, that each shard in which it votes
// has a quorum of other voters that are neither lost nor in unverifiableIDs.
func (s *simulation) checkQuorumsWithout(node *process) {
	s.unverifiableIDs = append(s.unverifiableIDs, node.Self.ID)
	needsNode := func(config *shard.Config) bool {
		return config.FindNode(node.Self.ID).IsVoter() && !config.HasQuorum(func(member *shard.Member) bool {
			return !slices.Contains(s.unverifiableIDs, member.Node()) && !s.isLostMember(member)
		})
	}
	newestConfigs := s.findNewestConfigs()
	for _, status := range node.listStatuses() {
		if status.Config.FindNode(node.Self.ID).IsVoter() {
			s.coverage["abandoned_voter"]++
		}
		// A node that does not know yet that it has left the voters, or joined them, is excused.
		if needsNode(status.Config) && needsNode(newestConfigs[status.Config.ShardID()]) {
			s.failf("needed voter: %s gave up its id, without which shard %q has no quorum", node, status.Config.Name)
		}
	}
}

func (s *simulation) hasFormerID(h *host) bool {
	for id, other := range s.hostsByNode {
		if other == h && id != h.process.Self.ID {
			return true
		}
	}
	return false
}

func (s *simulation) loadWitnessSets(h *host) []*rollback.WitnessSet {
	stored := &rollback.Witnesses{}
	s.require(storage.LoadMessage(h.engine, string(storage.PrefixNode)+"guard/witnesses", stored))
	return stored.Sets
}
