package checksum

import (
	"slices"

	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// verifyCopiedVoter compares the record sum of a local voter that has installed a copy with those of all voters. The
// copy has matched the sum of its source, but that source may have applied an entry wrongly.
func (s *Service) verifyCopiedVoter(status shard.Status) {
	request := &DigestRequest{ShardId: status.Config.Id}
	s.compare.Call(status.Leader, peer.ClassReplication, peer.Marshal(request), callTimeout, func(reply []byte, _ error) {
		comparison := decodeComparison(reply)
		switch own := comparison.findDigest(status.Config.FindNode(s.config.Topology.Self().ID).GetReplicaId()); {
		case own == nil:
		case !areEqual(comparison.Digests):
			s.schedule.repairs.add(string(status.Config.Name))
		case comparison.hasAllVoters() && own.HasRecordSum:
			s.config.Copier.MarkVerified(status.Config.ShardID(), comparison.Index)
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
