package lifecycle

import (
	"sunkv/internal/adminapi"
	"sunkv/internal/topology"
)

// BuildReport returns the conditions on this node that need an operator.
func (s *Service) BuildReport() adminapi.LifecycleReport {
	report := adminapi.LifecycleReport{AwaitedNodes: s.Reconciliation.ListAwaitedNodes(), ForkCheckNodes: s.Reconciliation.ListForkCheckNodes(), ExcludedShards: s.Redundancy.SummarizeExcludedShards()}
	if s.config.Topology.Health(s.config.Topology.Self().ID) == topology.Draining {
		report.RemovalWait = s.Redundancy.DescribeRemovalWait()
	}
	for _, config := range s.config.Host.ListFencedConfigs() {
		if !s.notices.IsPurging(config.ShardID()) {
			report.FencedShards.Count, report.FencedShards.Name = report.FencedShards.Count+1, string(config.Name)
		}
	}
	return report
}
