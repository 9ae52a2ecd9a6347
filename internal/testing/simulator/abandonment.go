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
	s.unverifiableIDs = append(s.unverifiableIDs, h.process.Self.ID)
	if h.unwitnessedID == h.process.Self.ID || s.hasFormerID(h) && s.keepsQuorums(h.process) {
		return s.damage.count > 0 || s.plan.RepairAfterSeconds == quickRepairSeconds
	}
	return slices.ContainsFunc(s.loadWitnessSets(h), func(set *rollback.WitnessSet) bool {
		undamaged := slices.DeleteFunc(slices.Clone(set.Nodes), func(node uint64) bool {
			return slices.Contains(slices.Concat(s.damage.hosts, s.damage.orphanedHosts), s.hostsByNode[topology.NodeID(node)])
		})
		return 2*len(undamaged) <= len(set.Nodes)
	})
}

// keepsQuorums reports whether each shard in which node knows a leader has a quorum without unverifiableIDs.
func (s *simulation) keepsQuorums(node *process) bool {
	return !slices.ContainsFunc(node.services.Host.ListShards(), func(id shard.ID) bool {
		status, _ := node.services.Host.Status(id)
		return status.Leader != 0 && !status.Config.HasQuorum(func(member *shard.Member) bool { return !slices.Contains(s.unverifiableIDs, member.Node()) })
	})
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
