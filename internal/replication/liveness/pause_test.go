package liveness

import (
	"testing"
	"time"

	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

func startMonitor(world *virtualtime.World, id, watched topology.NodeID) (*virtualtime.Node, *Monitor) {
	node := world.StartNode(topology.Node{ID: id})
	monitor := NewMonitor(Config{Loop: node, Network: node, Self: node.Self, BootID: node.Boot, FindRegion: func(topology.NodeID) string { return "" }})
	monitor.Watch(watched)
	return node, monitor
}

func TestNodeLeaseOutlastsPauseOfBothNodes(t *testing.T) {
	world := virtualtime.NewWorld(virtualtime.Config{})
	grantorNode, grantor := startMonitor(world, 1, 2)
	holderNode, holder := startMonitor(world, 2, 1)
	world.RunFor(time.Second)
	issuedLease := grantor.FindIssuedNodeLease(2)
	held := holder.FindHeldNodeLease(1, issuedLease.Epoch)
	for range 2 {
		grantorNode.Pause()
		holderNode.Pause()
		world.RunFor(time.Minute)
		if held.IsValid(holderNode.Now()) {
			t.Fatal("the holder trusts the node lease after a pause of a minute")
		}
		grantorNode.Resume()
		world.RunFor(SilenceTimeout)
		holderNode.Resume()
		world.RunFor(2 * NodeLeaseDuration)
		if issuedLease.HasEnded() || !held.IsValid(holderNode.Now()) {
			t.Fatalf("node lease has ended: %v, held lease is valid: %v; expected the same epoch to continue", issuedLease.HasEnded(), held.IsValid(holderNode.Now()))
		}
	}
}

func TestRepeatedPausesDoNotKeepNodeLeaseToCrashedNode(t *testing.T) {
	world := virtualtime.NewWorld(virtualtime.Config{})
	grantorNode, grantor := startMonitor(world, 1, 2)
	holderNode, _ := startMonitor(world, 2, 1)
	world.RunFor(time.Second)
	issuedLease := grantor.FindIssuedNodeLease(2)
	holderNode.Crash()
	for range 3 {
		grantorNode.Pause()
		world.RunFor(time.Second)
		grantorNode.Resume()
		world.RunFor(time.Millisecond)
	}
	if !issuedLease.HasEnded() {
		t.Error("the node lease is in force 3 s after its holder crashed")
	}
}

func TestPauseIsNoApplyStall(t *testing.T) {
	world := virtualtime.NewWorld(virtualtime.Config{})
	node, monitor := startMonitor(world, 1, 2)
	world.RunFor(time.Second)
	monitor.RecordApplyProgress()
	node.Pause()
	world.RunFor(time.Minute)
	if monitor.IsApplyStalled() {
		t.Error("a pause of the process counts as a stall of its apply worker")
	}
	node.Resume()
	world.RunFor(SilenceTimeout)
	if !monitor.IsApplyStalled() {
		t.Errorf("a job without progress for %v after the pause is no stall", SilenceTimeout)
	}
}

func TestOvertakenResponseDoesNotReviveCrashedPeer(t *testing.T) {
	world := virtualtime.NewWorld(virtualtime.Config{})
	_, monitor := startMonitor(world, 1, 2)
	peerNode, _ := startMonitor(world, 2, 1)
	var firstResponse *virtualtime.Packet
	world.SetFilter(func(packet *virtualtime.Packet) bool {
		if firstResponse == nil && packet.From == 2 && packet.Kind == kindHeartbeatResponse {
			firstResponse = packet
		}
		return true
	})
	world.RunFor(time.Second)
	peerNode.Crash()
	world.RunFor(time.Second)
	world.Deliver(firstResponse)
	world.RunFor(time.Millisecond)
	if monitor.IsResponsive(2) {
		t.Error("a response that later ones had overtaken made the crashed peer responsive")
	}
}
