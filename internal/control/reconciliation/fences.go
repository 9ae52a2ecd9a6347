package reconciliation

import (
	"sunkv/internal/control/catalog"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// FenceReplacedSystemShards fences the replicas that the cluster state supersedes. A notice cannot do that for the
// cluster shard, whose old replicas would be asked for it.
func (s *Service) FenceReplacedSystemShards() {
	for _, current := range s.config.Membership.SystemShards() {
		for _, config := range s.config.Host.ListNamedConfigs(string(current.Name)) {
			if config.Incarnation < current.Incarnation {
				s.config.Host.Fence(config.ShardID())
				s.config.Loop.Defer(func() { s.purgeIfLoading(config.ShardID()) })
			}
		}
	}
}

// purgeIfLoading deletes a replaced system shard's replica that can be no source. If a concurrent recovery has prevailed
// over the one that created it, no notice names it.
func (s *Service) purgeIfLoading(id shard.ID) {
	if s.config.Host.ComputeLoggedSettings(id).GetPhase() == shard.Phase_PHASE_LOADING {
		s.config.Notices.PurgeLocally(id)
	}
}

// maxLateFenceCount is the number of gossip intervals in which a replaced node must read an announced fence.
const maxLateFenceCount = 2

// EnforceLateFence stops the running replicas of a replaced node that cannot read a fence which its successor has
// announced, because any of them may have been recovered. They resume after a restart, once the fence has been read.
func (s *Service) EnforceLateFence() {
	if !s.config.Detector.HasLateFence() {
		s.lateFenceCount = 0
		return
	}
	sequence := s.config.Detector.PeerFenceSequence()
	s.config.Notices.LearnSequence(sequence)
	if s.lateFenceCount++; s.lateFenceCount <= maxLateFenceCount {
		return
	}
	s.config.Host.ScanReplicas(func(config *shard.Config) bool {
		// The fence is read from the cluster shard, unless a recovery has replaced it.
		if string(config.Name) != topology.ClusterShardName || catalog.IsFromLaterEpoch(sequence, config) {
			s.config.Host.Fence(config.ShardID())
		}
		return true
	}, func() {})
}
