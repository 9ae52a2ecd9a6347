package balancing_test

import (
	"flag"
	"math"
	"slices"
	"testing"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/tools/netemu"
)

var largeNodeCount = flag.Int("large-node-count", 167, "nodes of each region in BenchmarkLargeCluster")

// measureTraffic logs the messages that each node sends while run runs, and the peers afterwards.
func (f *fixture) measureTraffic(phase string, run func()) {
	var messageCount, byteCount, reportBytes, stateBytes float64
	startTime, startVersion := f.Now(), f.findAdmin().Membership.Version()
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		messageCount, byteCount = messageCount+1, byteCount+float64(len(packet.Payload))
		if base := packet.Kind &^ (peer.KindsPerService - 1); base == peer.KindBaseBalancing {
			reportBytes += float64(len(packet.Payload))
		} else if base == peer.KindBaseMembership {
			stateBytes += float64(len(packet.Payload))
		}
		return true
	})
	run()
	peerCount, maxPeerCount, nodeSeconds := 0, 0, float64(len(f.Nodes))*(f.Now()-startTime).Seconds()
	for _, n := range f.Nodes {
		peerCount, maxPeerCount = peerCount+n.Liveness.PeerCount(), max(maxPeerCount, n.Liveness.PeerCount())
	}
	f.t.Logf("%s, %v, %d versions: per node and second %.0f messages, %.0f bytes, of which reports %.0f and membership %.0f; %.1f peers (at most %d)",
		phase, f.Now()-startTime, f.findAdmin().Membership.Version()-startVersion, messageCount/nodeSeconds, byteCount/nodeSeconds, reportBytes/nodeSeconds,
		stateBytes/nodeSeconds, float64(peerCount)/float64(len(f.Nodes)), maxPeerCount)
}

// BenchmarkLargeCluster balances six regions at once, while the first coordinator of tokyo is down.
func BenchmarkLargeCluster(b *testing.B) {
	f := startFixture(b, options{nodeCounts: slices.Repeat([]int{*largeNodeCount}, 6), zoneCount: 3, diskBytes: 1 << 20, valueBytes: 256, policy: "static"})
	f.updateSettings(`{"pause_balancing": true}`)
	for _, region := range netemu.DefaultRegions {
		f.createShards(region, f.chooseShardNames(20**largeNodeCount, nil), func() int { return 1 + int(min(math.Exp(f.Rand().NormFloat64()), 8)) })
	}
	f.RunFor(10 * time.Second)
	f.measureTraffic("idle", func() { f.RunFor(2 * time.Second) })
	measureDeviation := func() (deviation float64) {
		for _, region := range netemu.DefaultRegions {
			deviation = max(deviation, f.measureDeviation(region))
		}
		return deviation
	}
	b.ReportMetric(100*measureDeviation(), "initial-deviation-%")
	f.updateSettings(`{"pause_balancing": false}`)
	f.CutPower(f.Node("tokyo-1"))
	f.measureTraffic("repair and balancing", func() {
		f.pollUntil("all regions are in balance", settleTimeout, func() bool { return measureDeviation() <= 0.15 })
	})
}
