package lifecycle

import (
	"sunkv/internal/control/catalog"
	"sunkv/internal/topology"
)

// maxLateFenceCount is the number of gossip intervals in which a replaced node must read an announced fence.
const maxLateFenceCount = 2

// enforceLateFence stops the running replicas of a replaced node that cannot read a fence which its successor has
// announced, because any of them may have been recovered. They resume after a restart, once the fence has been read.
func (s *Service) enforceLateFence() {
	if !s.config.Detector.HasLateFence() {
		s.notices.lateFenceCount = 0
		return
	}
	sequence := s.config.Detector.PeerFenceSequence()
	s.learnSequence(sequence)
	if s.notices.lateFenceCount++; s.notices.lateFenceCount <= maxLateFenceCount {
		return
	}
	for _, config := range s.config.Host.ListConfigs() {
		// The fence is read from the cluster shard, unless a recovery has replaced it.
		if string(config.Name) != topology.ClusterShardName || catalog.IsFromLaterEpoch(sequence, config) {
			s.config.Host.Fence(config.ShardID())
		}
	}
}
