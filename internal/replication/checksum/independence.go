package checksum

import (
	"slices"

	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// An unverified replica has copied records, with any damage of their sources, so its agreement with another proves
// nothing. It is verified once it equals all voters, or a majority of verified ones.

// isOutvotedIndependently reports whether the case against member needs no unverified voter. reference has a majority.
func (t *tally) isOutvotedIndependently(member, reference *memberSum) bool {
	if t.hasExpectedSize(reference) && !t.hasExpectedSize(member) {
		return true
	}
	verifiedCount := 0
	for _, equal := range t.listEqual(reference) {
		if equal.isVoter && !equal.isQuarantined && member.isQuarantined {
			return true // An earlier check has decided.
		}
		if equal.isVoter && !equal.isUnverified {
			verifiedCount++
		}
	}
	return 2*verifiedCount > len(t.listMembers(func(other *memberSum) bool { return other.isVoter }))
}

// verifyEqualMembers follows a pass without a difference.
func (c *check) verifyEqualMembers() {
	if slices.ContainsFunc(c.tally.members, func(member *memberSum) bool { return member.isVoter && !member.isComplete }) {
		return
	}
	for _, member := range c.tally.members {
		if member.isComplete && member.isUnverified {
			c.service.sendVerified(topology.NodeID(member.node), c.id, c.tally.firstIndex)
		}
	}
}

// hasIndependentVoters reports whether all voters of config have answered, or a quorum of verified ones.
func (c *Comparison) hasIndependentVoters(config *shard.Config, hasAnswered func(*shard.Member) bool) bool {
	return !slices.ContainsFunc(config.Members, func(member *shard.Member) bool { return member.IsVoter() && !hasAnswered(member) }) ||
		config.HasQuorum(func(member *shard.Member) bool {
			return hasAnswered(member) && !c.findDigest(&memberSum{replicaID: member.ReplicaId}).IsUnverified
		})
}

// sendVerified does not retry, because a voter that stays unverified starts another check.
func (s *Service) sendVerified(node topology.NodeID, id shard.ID, firstIndex uint64) {
	s.verified.Call(node, peer.ClassReplication, peer.Marshal(&Verified{ShardId: uint64(id), FirstIndex: firstIndex}), callTimeout, func([]byte, error) {})
}

func (s *Service) serveVerified(message peer.Message, reply func([]byte)) {
	if request := (&Verified{}); request.UnmarshalVT(message.Payload) == nil {
		s.config.Copier.MarkVerified(shard.ID(request.ShardId), request.FirstIndex)
		reply(nil)
	}
}

// needsVerification reports whether the local replica of id is an unverified voter, and the nodes of the others are up.
func (s *Service) needsVerification(id shard.ID) bool {
	if !s.config.Copier.IsUnverified(id) {
		return false
	}
	status, _ := s.config.Host.Status(id)
	self := s.config.Topology.Self().ID
	return status.Config.FindNode(self).IsVoter() && !slices.ContainsFunc(status.Config.ListVoterNodes(self), s.isNodeDown)
}

func (s *Service) isNodeDown(node topology.NodeID) bool {
	health := s.config.Topology.Health(node)
	return health == topology.Suspect || health == topology.Lost
}
