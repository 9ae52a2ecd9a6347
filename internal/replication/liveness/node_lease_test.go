package liveness

import (
	"testing"
	"time"

	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

type observerFunc func()

func (f observerFunc) OnPeerChange(topology.NodeID) { f() }

// A busy loop can handle a heartbeat before a timer that is due. Replicas that the promise bound must still be woken.
func TestExpiryFoundByHeartbeatOfLaterBootIsReported(t *testing.T) {
	world := virtualtime.NewWorld(virtualtime.Config{})
	grantorNode, grantor := startMonitor(world, 1, 2)
	startMonitor(world, 2, 1)
	world.RunFor(time.Second)
	promise := grantor.FindIssuedNodeLease(2)
	startMonitor(world, 2, 1)
	world.RunFor(promise.until.Sub(grantorNode.Now()) - time.Millisecond)

	isReported := false
	grantor.Observe(observerFunc(func() { isReported = isReported || promise.HasEnded() }))
	grantor.expiryTimer.Stop()
	if !world.RunUntil(HeartbeatInterval+time.Millisecond, promise.HasEnded) || !isReported {
		t.Errorf("promise has ended: %v, and was reported: %v; expected both", promise.HasEnded(), isReported)
	}
}
