package redundancy

import (
	"fmt"
	"maps"
	"slices"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/inventory"
	"sunkv/internal/replication/staging"
	"sunkv/internal/shard"
)

// minFailedCheckCount redundancy checks in a row take longer than a failover.
const minFailedCheckCount = 3

// SummarizeExcludedShards returns the value of adminapi.LifecycleReport.ExcludedShards.
func (c *Checker) SummarizeExcludedShards() adminapi.AffectedShards {
	causes := make(map[string]string)
	for id, failedCount := range c.failedCheckCounts {
		if copied, _ := c.config.Staging.FindCopy(id); !copied.IsExcluded {
			delete(c.failedCheckCounts, id)
		} else if failedCount >= minFailedCheckCount {
			causes[copied.Name] = describeCopyWait(copied.Name)
		}
	}
	for _, archive := range c.config.Staging.ListArchives() {
		if c.config.Notices.IsExcluding(shard.ID(archive.ShardId)) && !c.config.Staging.IsArchiveMovable(archive.Id) {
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
	return fmt.Sprintf("archive %s of shard %q may be the only intact copy, and its move needs a leader with disk space: provide that, or save it with sunkv backup --archive, and run sunkv shard delete-archive",
		inventory.FormatArchiveID(archive.Id), archive.Name)
}

func describeCopyWait(shardName string) string {
	return fmt.Sprintf("no quorum is known to have the data of its retained copy of shard %q: see sunkv shard copies, and bring back the voters or recover the shard", shardName)
}
