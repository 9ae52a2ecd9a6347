package balancing_test

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/tools/netemu"
	"sunkv/internal/topology"
)

var repairNodeCount = flag.Int("repair-node-count", 24, "nodes of each region in BenchmarkRepair")

// The repair tests scale every rate by rateScale, and the data by more, which shortens the time in proportion.
const (
	rateScale           = 1e-3
	productionNodeBytes = 2.4e12
	productionLinkMbitS = 10_000
	// These are the lowest and highest measured rates at which one node sends cold copies.
	slowSourceBytesPerSecond, fastSourceBytesPerSecond = 270e6, 708e6
)

// limitSourceRate holds the copies that each node sends to bytesPerSecond. It returns their bytes by sender.
func (f *fixture) limitSourceRate(bytesPerSecond float64) map[topology.NodeID]int {
	sentBytes, busyUntil := make(map[topology.NodeID]int), make(map[topology.NodeID]time.Duration)
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		if packet.Class.GetMeteredClass() != peer.ClassBulk {
			return true
		}
		from, _ := f.findAdmin().Topology.Node(packet.From)
		to, _ := f.findAdmin().Topology.Node(packet.To)
		sentBytes[from.ID] += len(packet.Payload)
		// A withheld packet still occupies its link.
		busyUntil[from.ID] = max(busyUntil[from.ID], f.Now()+f.LinkBacklog(from.Region, to.Region)) + time.Duration(float64(len(packet.Payload))/bytesPerSecond*float64(time.Second))
		f.After(busyUntil[from.ID]-f.Now()+virtualcluster.FindDefaultRoundTrip(from.Region, to.Region)/2, func() { f.Deliver(packet) })
		return false
	})
	return sentBytes
}

// measureRepair fails a node of singapore whose shards all have their other voters in tokyo and mumbai. It returns the time
// from its loss until they have three voters again, scaled to a production node, and the largest share that one node sent.
func measureRepair(t testing.TB, nodeCount, shardCount, valueCount int, sourceBytesPerSecond float64) (duration time.Duration, largestShare float64) {
	f := startFixture(t, options{nodeCounts: []int{nodeCount, nodeCount, nodeCount}, linkMbitS: productionLinkMbitS * rateScale, diskBytes: 1 << 40, policy: "static"})
	// The other nodes lack their own data, so balancing would spread that of the failed one in advance.
	f.updateSettings(`{"pause_balancing": true}`)
	failed := f.Node("singapore-7")
	for _, region := range netemu.DefaultRegions[:3] {
		for names := range slices.Chunk(f.chooseShardNames(shardCount/3, failed), 8) {
			f.createShards(region, names, returnCount(valueCount))
		}
	}
	f.RunFor(10 * time.Second)
	failedBytes, sentBytes := float64(failed.Host.ReplicaBytes()), f.limitSourceRate(sourceBytesPerSecond*rateScale)
	f.CutPower(failed)
	f.waitUntilLost(failed)
	lossTime := f.Now()
	f.pollUntil("all shards are repaired", time.Hour, f.isSettled)
	return time.Duration(float64(f.Now()-lossTime) * productionNodeBytes * rateScale / failedBytes), float64(slices.Max(slices.Collect(maps.Values(sentBytes)))) / failedBytes
}

func TestRepairHasEnoughSourcesToFillTwoLinks(t *testing.T) {
	t.Parallel()
	maxShare := (25 * time.Minute).Seconds() * slowSourceBytesPerSecond / productionNodeBytes
	if _, largestShare := measureRepair(t, 16, 240, 2, slowSourceBytesPerSecond); largestShare > 1.2*maxShare {
		t.Errorf("one node has sent %.2f of the data, and can send %.2f in 25 minutes", largestShare, maxShare)
	}
}

// BenchmarkRepair has a target of 25 minutes.
func BenchmarkRepair(b *testing.B) {
	for _, bytesPerSecond := range []float64{slowSourceBytesPerSecond, fastSourceBytesPerSecond} {
		b.Run(fmt.Sprintf("source=%.0fMB", bytesPerSecond/1e6), func(b *testing.B) {
			duration, largestShare := measureRepair(b, *repairNodeCount, 480, 32, bytesPerSecond)
			b.ReportMetric(duration.Minutes(), "production-minutes")
			b.ReportMetric(100*largestShare, "largest-source-%")
		})
	}
}

// In three regions, nothing can replace the voters of a lost one.
func TestAddedNodeGetsReplicasWhileARegionIsLost(t *testing.T) {
	t.Parallel()
	f := startFixture(t, options{nodeCounts: []int{1, 1, 1}, diskBytes: 1 << 40})
	f.updateSettings(`{"region_repair_after_seconds": 10}`)
	f.createShards("tokyo", f.chooseShardNames(24, nil), returnCount(4))
	lost := f.Node("singapore")
	f.Kill(lost)
	f.RunFor(40 * time.Second)
	l, added := f.startLoad("tokyo", "mumbai"), f.addNode("tokyo")
	f.RunFor(time.Minute)
	if replicaCount, slots := len(added.Host.ListShards()), added.Balancing.DescribeSlots(); replicaCount == 0 || slots.IncomingCount > 0 {
		t.Fatalf("the added node has %d replicas and the slots %+v, expected some replicas and no incoming slot", replicaCount, slots)
	}
	if counts := l.checkHistory(); counts.failureCount > 0 {
		t.Errorf("%d requests failed, expected none", counts.failureCount)
	}
	f.Boot(lost)
	f.waitUntilSettled()
}
