package liveness

import (
	"testing"
	"time"

	"sunkv/internal/cluster"
	"sunkv/internal/virtual"
)

type observerFunc func()

func (f observerFunc) OnPeerChange(cluster.NodeID) { f() }

// A busy loop can handle a heartbeat before a timer that is due. Replicas that the promise bound must still be woken.
func TestExpiryFoundByHeartbeatOfLaterBootIsReported(t *testing.T) {
	world := virtual.NewWorld(virtual.Config{})
	startMonitor := func(id, watched cluster.NodeID) (*virtual.Node, *Monitor) {
		node := world.StartNode(cluster.Node{ID: id})
		monitor := NewMonitor(Config{Loop: node, Network: node, Self: node.Self, BootID: node.Boot, FindRegion: func(cluster.NodeID) string { return "" }})
		monitor.Watch(watched)
		return node, monitor
	}
	grantorNode, grantor := startMonitor(1, 2)
	startMonitor(2, 1)
	world.RunFor(time.Second)
	promise := grantor.FindPromise(2)
	startMonitor(2, 1)
	world.RunFor(promise.until.Sub(grantorNode.Now()) - time.Millisecond)

	isReported := false
	grantor.Observe(observerFunc(func() { isReported = isReported || promise.HasEnded() }))
	grantor.expiryTimer.Stop()
	if !world.RunUntil(HeartbeatInterval+time.Millisecond, promise.HasEnded) || !isReported {
		t.Errorf("promise has ended: %v, and was reported: %v; expected both", promise.HasEnded(), isReported)
	}
}
