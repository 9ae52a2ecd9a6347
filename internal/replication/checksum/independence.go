package checksum

import (
	"cmp"
	"slices"

	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// An unverified replica has copied records, with any damage of their sources, so its agreement with another proves
// nothing. It is verified once it equals a majority of verified voters, or all voters. After an uncompared voter was
// replaced, all voters may have one source, and suffice only with CheckRequest.KeepNode.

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

// lacksIndependentVoters reports whether all voters may have one source, and the request confirms none of them.
func (c *check) lacksIndependentVoters() bool {
	voters := c.tally.listMembers(func(member *memberSum) bool { return member.isVoter })
	verified := c.tally.listMembers(func(member *memberSum) bool { return member.isVoter && !member.isUnverified })
	return c.tally.hasUncomparedFormerVoter && 2*len(verified) <= len(voters) && c.findRequestedMember() == nil
}

// verifyEqualMembers follows a pass without a difference.
func (c *check) verifyEqualMembers() {
	if slices.ContainsFunc(c.tally.members, func(member *memberSum) bool { return member.isVoter && !member.isComplete }) || c.lacksIndependentVoters() {
		return
	}
	for _, member := range c.tally.members {
		if member.isComplete && member.isUnverified {
			c.service.sendVerified(topology.NodeID(member.node), c.id, c.tally.firstIndex)
		}
	}
}

// hasIndependentVoters reports whether the voters of config that have answered can verify a replica.
func (c *Comparison) hasIndependentVoters(config *shard.Config, hasAnswered func(*shard.Member) bool) bool {
	return len(listMissingVoters(config, hasAnswered)) == 0 && !config.HasUncomparedFormerVoter() ||
		config.HasQuorum(func(member *shard.Member) bool {
			return hasAnswered(member) && !c.findDigest(&memberSum{replicaID: member.ReplicaId}).IsUnverified
		})
}

func listMissingVoters(config *shard.Config, hasAnswered func(*shard.Member) bool) (replicaIDs []uint64) {
	for _, member := range config.Members {
		if member.IsVoter() && !hasAnswered(member) {
			replicaIDs = append(replicaIDs, member.ReplicaId)
		}
	}
	return replicaIDs
}

// storeUncomparedVoters reports whether config marks exactly current.uncomparedIDs among its voters as uncompared.
// Otherwise it proposes those settings. Former voters keep their marks, because they can return at any time.
func (s *Service) storeUncomparedVoters(config *shard.Config, current *verification) bool {
	stored := config.GetSettings().GetUncomparedReplicas()
	replicaIDs := slices.DeleteFunc(slices.Clone(stored), func(replicaID uint64) bool { return config.FindReplica(replicaID).IsVoter() })
	replicaIDs = append(replicaIDs, current.uncomparedIDs...)
	slices.Sort(replicaIDs)
	if replicaIDs = slices.Compact(replicaIDs); slices.Equal(replicaIDs, stored) {
		return true
	}
	settings := cmp.Or(config.Settings.CloneVT(), &shard.Settings{})
	settings.UncomparedReplicas = replicaIDs
	// If the leader is busy, the call that follows onComplete tries again.
	_ = s.config.Host.UpdateSettings(current.id, settings)
	s.runAfter(retryInterval, current.onComplete)
	return false
}

// sendVerified makes up to maxAttemptCount attempts. A voter that stays unverified starts another check.
func (s *Service) sendVerified(node topology.NodeID, id shard.ID, firstIndex uint64) {
	var sendRequest func(attempt int)
	sendRequest = func(attempt int) {
		s.verified.Call(node, peer.ClassReplication, peer.Marshal(&Verified{ShardId: uint64(id), FirstIndex: firstIndex}), retryInterval, func(_ []byte, err error) {
			if err != nil && attempt < maxAttemptCount {
				s.runAfter(retryInterval, func() { sendRequest(attempt + 1) })
			}
		})
	}
	sendRequest(1)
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
		delete(s.unverifiableShards, id)
		return false
	}
	status, _ := s.config.Host.Status(id)
	self := s.config.Topology.Self().ID
	return status.Config.FindNode(self).IsVoter() && !s.unverifiableShards[id] && !slices.ContainsFunc(status.Config.ListVoterNodes(self), s.isNodeDown)
}

func (s *Service) isNodeDown(node topology.NodeID) bool {
	health := s.config.Topology.Health(node)
	return health == topology.Suspect || health == topology.Lost
}
