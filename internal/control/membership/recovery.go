package membership

import (
	"sunkv/internal/control/membership/clusterstate"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// EncodeState returns what a node with baseVersion lacks of the State, or nil. It is safe for concurrent use.
func (s *Service) EncodeState(baseVersion uint64) []byte {
	return peer.Marshal(s.gossip.View().State.Subtract(baseVersion))
}

// AdoptState takes the result of EncodeState, if it is newer. A node without a cluster takes only a State that lists it.
func (s *Service) AdoptState(encoded []byte) {
	state := &clusterstate.State{}
	if state.UnmarshalVT(encoded) == nil && (s.layout.State.Version > 0 || state.FindMember(s.config.Self.ID) != nil) {
		s.mergeState(state)
	}
}

// StoredVersion returns the version of the State that is durable on this node.
func (s *Service) StoredVersion() uint64 { return s.storedVersion }

// ReplaceClusterShard adopts a State in which successor is the cluster shard, without any agreement. Its version is
// the incarnation of successor, so it prevails over whatever the lost replicas have committed. It admits the nodes in
// joining that can be admitted, which must include those among the voters of successor.
func (s *Service) ReplaceClusterShard(successor *shard.Config, joining []topology.Node, isAlive func(topology.NodeID) bool) error {
	e := clusterstate.NewEditor(s.layout)
	e.Next.Version = successor.Incarnation
	for _, node := range joining {
		if err := e.AdmitBoot(node, s.bootstrap.FindCandidateBootID(node.ID), isAlive); err != nil && successor.FindNode(node.ID) != nil {
			return err
		}
	}
	e.ReplaceSystemShard(successor)
	next, err := e.BuildState()
	if err == nil {
		s.mergeState(next)
	}
	return err
}

// ReplaceRecordShards commits the successors of record shards.
func (s *Service) ReplaceRecordShards(successors []*shard.Config, done func(error)) {
	s.submitUpdate(func(e *clusterstate.Editor) error {
		for _, successor := range successors {
			e.ReplaceSystemShard(successor)
		}
		return nil
	}, done)
}

// ListUnlistedCandidates is bootstrap.Service.ListUnlistedCandidates.
func (s *Service) ListUnlistedCandidates() []*clusterstate.Member {
	return s.bootstrap.ListUnlistedCandidates()
}

// versionGap exceeds the number of versions of the State that an accepted loss can discard.
const versionGap = 1 << 20

// SkipVersions commits this node's State under a version that prevails over those which only silent nodes know, and
// which every node takes whole. After an accepted loss, two different States could otherwise have one version.
func (s *Service) SkipVersions(done func(error)) {
	s.submitUpdate(func(e *clusterstate.Editor) error {
		e.Next.Version += versionGap
		e.Next.RecoveryVersion = e.Next.Version
		return nil
	}, done)
}

// FindMemberVersion returns the version of the State in which the entry of id last changed, or 0 if it has none.
func (s *Service) FindMemberVersion(id topology.NodeID) uint64 {
	return s.layout.State.FindMember(id).GetVersion()
}
