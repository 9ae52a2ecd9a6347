package lifecycle

import (
	"cmp"

	"sunkv/internal/adminapi"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/topology"
)

// BuildReport returns the conditions on this node that need an operator.
func (s *Service) BuildReport() adminapi.LifecycleReport {
	report := adminapi.LifecycleReport{AwaitedNodes: s.Reconciliation.ListAwaitedNodes(), ForkCheckNodes: s.Reconciliation.ListForkCheckNodes(), ExcludedShards: s.Redundancy.SummarizeExcludedShards()}
	if s.config.Topology.Health(s.config.Topology.Self().ID) == topology.Draining {
		report.RemovalWait = cmp.Or(s.Redundancy.DescribeRemovalWait(), s.config.Membership.DescribeWitnessWait())
	}
	// Only one batch is tested for a pending purge, so a larger count can include replicas that are about to be deleted.
	ids := s.config.Host.ListFencedIDs()
	count := max(len(ids)-eventloop.VisitBatchCount, 0)
	for _, id := range ids[count:] {
		if !s.notices.IsPurging(id) {
			count++
			replica, _ := s.config.Host.Inspect(id)
			report.FencedShards.Count, report.FencedShards.Name = count, string(replica.Config.GetName())
		}
	}
	return report
}
