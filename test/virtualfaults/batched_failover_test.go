package virtualfaults

import (
	"slices"
	"testing"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/replica"
	"sunkv/internal/testing/bounds"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/version"
)

// startVirginiaShards returns idle shards that virginia leads, with voters in oregon and frankfurt. Each has 400 bit/s of a link.
func startVirginiaShards(t *testing.T, options virtualcluster.Options, shardCount int) *peakLoad {
	t.Parallel()
	options.Seed, options.EnablePlanner = *seed, true
	load := createPeakLoad(t, virtualcluster.Start(t, options), "virginia", shardCount)
	load.RunFor(3 * time.Second)
	capLinks(t, load.Cluster, float64(shardCount)*400/1e6)
	load.RunFor(15 * time.Second)
	return load
}

func TestRegionFailsOverInBatchesToTheNearestRegion(t *testing.T) {
	const shardCount, busyCount, maxBytesPerShard = 1500, 20, 80
	load := startVirginiaShards(t, virtualcluster.Options{}, shardCount)
	oregon, frankfurt := load.Node("oregon"), load.Node("frankfurt")
	// Their last writes are too old to make these shards active, and they were created last.
	busy := load.shards[shardCount-busyCount:]
	for _, shard := range busy {
		load.sendWrite(shard)
	}
	load.RunFor(15 * time.Second)

	sentBytes := 0
	load.SetFilter(func(packet *virtualtime.Packet) bool {
		if packet.From == oregon.ID() && packet.To == frankfurt.ID() {
			sentBytes += len(packet.Payload)
		}
		return true
	})
	load.Kill(load.Node("virginia"))
	load.WaitUntil("oregon leads a third of the shards", bounds.MaxOutage, func() bool { return oregon.Host.Stats().LeaderCount >= shardCount/3 })
	isLeaderless := func(shard *peakShard) bool {
		id, _ := oregon.Host.FindShard(shard.name)
		return load.FindLeader(id) == nil
	}
	if index := slices.IndexFunc(busy, isLeaderless); index >= 0 {
		t.Errorf("shard %s was written last, and has no leader yet", busy[index].name)
	}
	load.WaitUntil("oregon leads all shards", 2*time.Second, func() bool { return oregon.Host.Stats().LeaderCount == shardCount })
	load.RunFor(bounds.MaxOutage)
	bounds.ExpectAtMost(t, "bytes per shard from oregon to frankfurt", sentBytes/shardCount, maxBytesPerShard)
	failoverCount, _ := frankfurt.Host.CountFailovers()
	bounds.ExpectAtMost(t, "elections that frankfurt has won", failoverCount, 0)
}

func TestNoBatchIsCompressedBeforeVersion7(t *testing.T) {
	const shardCount = 600
	load := startVirginiaShards(t, virtualcluster.Options{SupportedVersions: version.Range{Min: version.Min, Max: 6}}, shardCount)
	load.SetFilter(func(packet *virtualtime.Packet) bool {
		if batch := new(replica.Batch); packet.Kind == peer.KindBaseMultiraft && batch.UnmarshalVT(packet.Payload) == nil && len(batch.CompressedMessages) > 0 {
			t.Fatal("a node has sent a compressed batch")
		}
		return true
	})
	load.Kill(load.Node("virginia"))
	load.WaitUntil("all shards have a leader", 2*bounds.MaxOutage, func() bool {
		return load.Node("oregon").Host.Stats().LeaderCount+load.Node("frankfurt").Host.Stats().LeaderCount == shardCount
	})
}
