package reconciliation

import (
	"slices"

	"sunkv/internal/control/inventory"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// maxQueriedIssuerCount bounds the queries about one replica after an accepted loss for which most nodes have issued a waiver.
const maxQueriedIssuerCount = 16

// forkEvidence is what the owners of a shard's slot and the issuers of waivers show of groups that omit this node's replica.
type forkEvidence struct {
	// config and replicaID are those of this node's replica.
	config    *shard.Config
	replicaID uint64
	// laterReplica, if set, omits the replica after applying an entry of a later term epoch, and so every committed earlier one.
	laterReplica          *inventory.Answer
	isListedByLeaseHolder bool
	// mayHaveOtherQuorum reports a configuration without the replica, of which a quorum exists or is silent.
	mayHaveOtherQuorum bool
	// laterVoters holds its remaining voters, if it may have had a leader in a term epoch in which the replica has not taken part.
	laterVoters []topology.NodeID
	// silentQuorum is the result of findSilentQuorum.
	silentQuorum []topology.Node
}

// hasRemovedReplica reports whether the history of laterReplica may include config. If not, the two are certain to differ.
func (e forkEvidence) hasRemovedReplica() bool {
	return e.laterReplica != nil && e.laterReplica.Config.HasRemoved(e.replicaID) && e.laterReplica.Config.Generation > e.config.Generation
}

// collectForkEvidence yields the zero value if this node has no member of shard id in service.
func (s *Service) collectForkEvidence(id shard.ID, done func(forkEvidence)) {
	own, _ := s.config.Host.Inspect(id)
	s.config.Inventory.QueryNodes(s.listForkSources(own), &inventory.Query{ShardId: uint64(id)}, func(result inventory.Inventory, _ error) {
		own, _ := s.config.Host.Inspect(id)
		if member := own.Config.FindNode(s.config.Topology.Self().ID); member == nil || own.IsFenced {
			done(forkEvidence{})
		} else {
			done(s.buildForkEvidence(own, member, result))
		}
	})
}

// listForkSources returns the nodes to ask about other groups of the replica own. Such a group began at the issuer of a
// waiver, which need not be an owner of the slot.
func (s *Service) listForkSources(own shard.Inspection) []topology.Node {
	nodes := s.listResponsiveOwners(string(own.Config.GetName()))
	maxCount := len(nodes) + maxQueriedIssuerCount
	for _, id := range s.config.Detector.ListWaiverIssuers(shard.ComputeTermEpoch(own.LastTerm)) {
		if len(nodes) == maxCount {
			break
		}
		if node, _ := s.config.Topology.Node(id); !s.config.Topology.Health(id).IsSilent() && !slices.Contains(nodes, node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func (s *Service) buildForkEvidence(own shard.Inspection, member *shard.Member, result inventory.Inventory) forkEvidence {
	evidence := forkEvidence{config: own.Config, replicaID: member.ReplicaId, silentQuorum: s.findSilentQuorum(string(own.Config.Name), result)}
	mayHaveReplica := func(node topology.NodeID) bool {
		if answer := result.FindReplicaInfo(node); answer != nil {
			return answer.Config != nil && !answer.IsOrphan
		}
		return !s.isExcludedNode(node)
	}
	for _, other := range result.ReplicaInfos {
		switch {
		case other.Config == nil || other.IsOrphan:
		case other.Config.FindNode(member.Node()).GetReplicaId() == member.ReplicaId:
			evidence.isListedByLeaseHolder = evidence.isListedByLeaseHolder || other.HasLease
		case other.ConfigTermEpoch > shard.ComputeTermEpoch(own.LastTerm):
			evidence.laterReplica = &other
		case other.Config.HasQuorum(func(voter *shard.Member) bool { return voter.NodeId != member.NodeId && mayHaveReplica(voter.Node()) }):
			evidence.mayHaveOtherQuorum = true
			if shard.ComputeTermEpoch(other.Term) > shard.ComputeTermEpoch(own.Term) {
				voters := slices.DeleteFunc(other.Config.ListVoterNodes(member.Node()), func(node topology.NodeID) bool { return !mayHaveReplica(node) })
				evidence.laterVoters = append(evidence.laterVoters, voters...)
			}
		}
	}
	return evidence
}

func (s *Service) isExcludedNode(node topology.NodeID) bool {
	return slices.Contains(s.config.Detector.ListWaivedNodes(), uint64(node)) || s.config.Membership.IsRetired(node) || s.config.Membership.IsReplaced(node)
}

// findSilentQuorum returns the other owners of the slot of name that have no answer in result and were not given up, if they suffice for a quorum.
func (s *Service) findSilentQuorum(name string, result inventory.Inventory) []topology.Node {
	silentOwners := slices.DeleteFunc(s.listOwners(name), func(node topology.Node) bool {
		return node.ID == s.config.Topology.Self().ID || result.FindReplicaInfo(node.ID) != nil || s.isExcludedNode(node.ID)
	})
	if inventory.CountRegions(silentOwners) <= shard.VoterCount/2 {
		return nil
	}
	return silentOwners
}

// listOwners returns the current and earlier owners of the slot of name.
func (s *Service) listOwners(name string) (nodes []topology.Node) {
	view, slot := s.config.Topology, topology.ComputeSlot(name)
	for _, region := range view.Regions() {
		for _, id := range append(view.EarlierOwners(region, slot), view.SlotOwner(region, slot)) {
			if node, isKnown := view.Node(id); isKnown {
				nodes = append(nodes, node)
			}
		}
	}
	return nodes
}
