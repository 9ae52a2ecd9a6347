package lifecycle

import (
	"fmt"
	"maps"
	"slices"

	"sunkv/internal/adminapi"
	"sunkv/internal/replication/staging"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// minFailedCheckCount redundancy checks in a row take longer than a failover.
const minFailedCheckCount = 3

// BuildReport returns the conditions on this node that need an operator.
func (s *Service) BuildReport() adminapi.LifecycleReport {
	report := adminapi.LifecycleReport{AwaitedNodes: s.listReconciliationWaits(), ForkCheckNodes: s.forks.listAwaitedNames(), ExcludedShards: s.summarizeExcludedShards()}
	if s.config.Topology.Health(s.config.Topology.Self().ID) == topology.Draining {
		report.RemovalWait = s.describeRemovalWait()
	}
	for _, config := range s.config.Host.ListFencedConfigs() {
		if !s.deletions[config.ShardID()].GetPurges() {
			report.FencedShards.Count, report.FencedShards.Name = report.FencedShards.Count+1, string(config.Name)
		}
	}
	return report
}

// ListUnreconciledShards returns the system shards that this node leads, and has not finished reconciling.
func (s *Service) ListUnreconciledShards() []*shard.Config {
	return slices.DeleteFunc(slices.Clone(s.config.Membership.SystemShards()), func(first *shard.Config) bool {
		r := s.reconciliations[first.ShardID()]
		return r == nil || r.isComplete
	})
}

// summarizeExcludedShards returns the value of adminapi.LifecycleReport.ExcludedShards.
func (s *Service) summarizeExcludedShards() adminapi.AffectedShards {
	causes := make(map[string]string)
	for id, failedCount := range s.redundancy.failedCheckCounts {
		if copied, _ := s.config.Staging.FindCopy(id); !copied.IsExcluded {
			delete(s.redundancy.failedCheckCounts, id)
		} else if failedCount >= minFailedCheckCount {
			causes[copied.Name] = describeCopyWait(copied.Name)
		}
	}
	for _, archive := range s.config.Staging.ListArchives() {
		if notice := s.deletions[shard.ID(archive.ShardId)]; notice != nil && !notice.Purges && s.excludesNode(notice) {
			causes[string(archive.Name)] = describeArchiveWait(archive)
		}
	}
	if len(causes) == 0 {
		return adminapi.AffectedShards{}
	}
	name := slices.Min(slices.Collect(maps.Keys(causes)))
	return adminapi.AffectedShards{Count: len(causes), Name: name, Cause: causes[name]}
}

func describeArchiveWait(archive *staging.Archive) string {
	return fmt.Sprintf("archive %s of shard %q may be the only intact copy: save it with sunkv backup --archive, and run sunkv shard delete-archive",
		formatArchiveID(archive.Id), archive.Name)
}

func describeCopyWait(shardName string) string {
	return fmt.Sprintf("no quorum is known to have the data of its retained copy of shard %q: see sunkv shard copies, and bring back the voters or recover the shard", shardName)
}
