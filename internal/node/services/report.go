package services

import (
	"sunkv/internal/adminapi"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// BuildReport returns the part of the node's report that does not depend on its process. The planner must be enabled.
func (s *Services) BuildReport() adminapi.NodeReport {
	backlog := s.Staging.Backlog()
	blocked, blockedCopies := s.Placement.SummarizeBlocked()
	return adminapi.NodeReport{
		Versions: s.config.Versions.Info(), Incompatibility: s.describeIncompatibility(), BoundedClock: s.DescribeBoundedClock(),
		NotReadyReason: s.UnreadyCause(), Stats: s.Stats(false), Lifecycle: s.Lifecycle.BuildReport(), Slots: s.Balancing.DescribeSlots(),
		Staging: adminapi.Backlog{
			ShardCount: backlog.ShardCount + blockedCopies.Count, RemainingBytes: backlog.RemainingBytes + blockedCopies.Bytes,
			BlockedShardCount: blockedCopies.Count, LateShardCount: backlog.LateShardCount, FirstLateSeconds: backlog.FirstLateSeconds,
			BytesPerSecond: backlog.BytesPerSecond, EstimatedSeconds: backlog.EstimatedSeconds,
		},
		Blocked: blocked, UnreachableShards: s.Catalog.DescribeUnreachableShards(), ReservedNameCount: s.Catalog.CountReservedNames(s.Host),
		OversizedCopyCount: s.Staging.CountOversizedCopies(), JoiningNodes: s.Membership.ListJoiningNodes(), Timeouts: s.Router.DescribeTimeouts(),
		LacksClusterTime: !s.Liveness.IsClusterTimeAgreed(), HearsOverdueQuorums: s.hearsOverdueQuorums(),
	}
}

func (s *Services) hearsOverdueQuorums() bool {
	silentCount := s.Host.CountOverdueVoterNodes(func(node topology.NodeID) bool { return s.Topology.Health(node).IsSilent() })
	return s.Host.Stats().OverdueLeaderCount > 0 && silentCount <= shard.VoterCount/2
}

// BuildActivity returns the node's activity, except for its request rates. The planner must be enabled.
func (s *Services) BuildActivity() adminapi.Activity {
	activity := adminapi.Activity{Demand: s.Demand.BuildSeries(), BusiestShards: s.Demand.ListBusiestShards()}
	s.Placement.SummarizeHandoffs(&activity)
	for _, due := range s.Staging.ListDueCopies() {
		activity.DueCopies = append(activity.DueCopies, adminapi.DueCopies(due))
	}
	_, blockedCopies := s.Placement.SummarizeBlocked()
	activity.DueCopies[0] = activity.DueCopies[0].Add(blockedCopies)
	return activity
}
