package liveness

import (
	"testing"
	"time"

	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

type observerFunc func()

func (f observerFunc) OnPeerChange(topology.NodeID) { f() }

// A busy loop can handle a heartbeat before a timer that is due. Replicas that the node lease bound must still be woken.
func TestExpiryFoundByHeartbeatOfLaterBootIsReported(t *testing.T) {
	world := virtualtime.NewWorld(virtualtime.Config{})
	grantorNode, grantor := startMonitor(world, 1, 2)
	startMonitor(world, 2, 1)
	world.RunFor(time.Second)
	issuedLease := grantor.FindIssuedNodeLease(2)
	startMonitor(world, 2, 1)
	world.RunFor(issuedLease.until.Sub(grantorNode.Now()) - time.Millisecond)

	isReported := false
	grantor.Observe(observerFunc(func() { isReported = isReported || issuedLease.HasEnded() }))
	grantor.expiryTimer.Stop()
	if !world.RunUntil(HeartbeatInterval+time.Millisecond, issuedLease.HasEnded) || !isReported {
		t.Errorf("node lease has ended: %v, and was reported: %v; expected both", issuedLease.HasEnded(), isReported)
	}
}
