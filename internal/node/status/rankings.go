package status

import (
	"cmp"
	"slices"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// sizeCacheTimePerReplica keeps the scans for the largest shards below about 1% of the event loop's time.
const sizeCacheTimePerReplica = time.Millisecond

// scanLargestShards visits this node's replicas in batches.
func (s *Service) scanLargestShards(done func([]adminapi.RankedShard)) {
	host := s.config.Host
	if host == nil {
		done(nil)
		return
	}
	var largest []adminapi.RankedShard
	host.ScanReplicas(func(config *shard.Config) bool {
		replica, _ := host.Status(config.ShardID())
		isRanked := len(largest) < adminapi.MaxListedShardCount || replica.UserBytes > largest[len(largest)-1].Value
		if isRanked && replica.UserBytes > 0 && !topology.IsSystemShard(string(config.Name)) {
			largest = adminapi.RankShards(append(largest, adminapi.RankedShard{Shard: string(config.Name), Value: replica.UserBytes}))
		}
		return true
	}, func() { done(largest) })
}

func sumRankings(activities []adminapi.Activity) adminapi.Rankings {
	var all adminapi.Rankings
	for _, activity := range activities {
		all.SlowReads = append(all.SlowReads, activity.Rankings.SlowReads...)
		all.Writes = append(all.Writes, activity.Rankings.Writes...)
		all.Sizes = append(all.Sizes, activity.Rankings.Sizes...)
	}
	addCounts := func(a, b uint64) uint64 { return a + b }
	return adminapi.Rankings{
		SlowReads: mergeEntries(all.SlowReads, addCounts), Writes: mergeEntries(all.Writes, addCounts),
		Sizes: mergeEntries(all.Sizes, func(a, b uint64) uint64 { return max(a, b) }),
	}
}

// mergeEntries combines the values of entries with the same shard and cause, and ranks the results.
func mergeEntries(entries []adminapi.RankedShard, combineValues func(a, b uint64) uint64) []adminapi.RankedShard {
	var merged []adminapi.RankedShard
	indexes := make(map[[2]string]int)
	for _, entry := range entries {
		key := [2]string{entry.Shard, entry.Cause}
		if index, ok := indexes[key]; ok {
			merged[index].Value = combineValues(merged[index].Value, entry.Value)
		} else {
			indexes[key] = len(merged)
			merged = append(merged, entry)
		}
	}
	return adminapi.RankShards(merged)
}

func listFullestNodes(members []adminapi.NodeStatus) []adminapi.NodeDisk {
	var disks []adminapi.NodeDisk
	for _, member := range members {
		if member.Report != nil && member.Report.Stats.Resources.DiskSizeBytes > 0 {
			resources := member.Report.Stats.Resources
			usedShare := 1 - float64(resources.DiskAvailableBytes)/float64(resources.DiskSizeBytes)
			disks = append(disks, adminapi.NodeDisk{Node: member.Name, UsedShare: usedShare, AvailableBytes: resources.DiskAvailableBytes})
		}
	}
	slices.SortStableFunc(disks, func(a, b adminapi.NodeDisk) int { return cmp.Compare(b.UsedShare, a.UsedShare) })
	return keepFirst(disks, adminapi.MaxListedShardCount)
}
