package checksum

import (
	"cmp"
	"slices"

	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// A copy has matched the record sum of its source. But that source may have applied an entry wrongly, also because the
// entry read a damaged record that a delta did not include. So the copy is unverified, and proves nothing, until it has
// equaled independent voters.

// hasIndependentVoters reports whether the voters that have answered cannot all have copied their records from one.
func (c *Comparison) hasIndependentVoters() bool {
	return c.hasAllVoters() && !c.Config.HasUncomparedFormerVoter() || c.hasMajority((*Digest).isVerified)
}

func (d *Digest) isVerified() bool { return !d.IsUnverified }

// verifyCopiedReplica compares the record sum of an unverified local replica with those of the voters. If too few of
// them answer, it makes the possible sources scan themselves once.
func (s *Service) verifyCopiedReplica(status shard.Status) {
	request := &DigestRequest{ShardId: status.Config.Id}
	s.compare.Call(status.Leader, peer.ClassReplication, peer.Marshal(request), callTimeout, func(reply []byte, _ error) {
		comparison := decodeComparison(reply)
		switch own := comparison.findDigest(status.Config.FindNode(s.config.Topology.Self().ID).GetReplicaId()); {
		case own == nil:
		case !areEqual(comparison.Digests):
			s.schedule.repairs.add(string(status.Config.Name))
		case comparison.hasIndependentVoters() && own.HasRecordSum:
			s.config.Copier.MarkVerified(status.Config.ShardID(), comparison.Index)
		case !s.schedule.scannedShards[status.Config.ShardID()] && !s.areVotersUp(status.Config):
			s.schedule.scannedShards[status.Config.ShardID()] = true
			s.schedule.periodic.add(string(status.Config.Name))
		}
	})
}

// areVotersUp reports whether no node of a voter of config is suspect or lost.
func (s *Service) areVotersUp(config *shard.Config) bool {
	return !slices.ContainsFunc(config.ListVoterNodes(s.config.Topology.Self().ID), s.isNodeDown)
}

func (s *Service) isNodeDown(node topology.NodeID) bool {
	health := s.config.Topology.Health(node)
	return health == topology.Suspect || health == topology.Lost
}

// listUncomparedVoters returns the missing voters that may hold the only intact records.
func (c *Comparison) listUncomparedVoters() (replicaIDs []uint64) {
	if c.hasIndependentVoters() {
		return nil
	}
	for _, member := range c.listMissingMembers() {
		if member.IsVoter() && !c.Config.IsQuarantined(member.ReplicaId) {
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
