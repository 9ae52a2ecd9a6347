package rollback

import (
	"testing"

	"sunkv/internal/shard"
)

// A waiver can follow the end of any pass over the held replicas, and must list every peer that one of them awaits.
func TestWaitResetHidesNoAwaitedPeerAtEndOfPass(t *testing.T) {
	for _, isPassRunning := range []bool{false, true} {
		gate, passCount := new(shard.Gate), 0
		d := &Detector{config: Config{Gate: gate}, tickCount: 1, waitResetTick: 1, contactOrder: []*contact{newContact(1), newContact(2)}}
		awaitPeers := func() {
			for _, c := range d.contactOrder {
				c.hasSuccessor, c.needsClearance = true, true
			}
		}
		// The first batch of a pass has a replica that awaits both peers.
		gate.OnRelease(func() {
			if !gate.IsRechecking() {
				passCount++
				awaitPeers()
				gate.SetRechecking(true)
			}
		})
		awaitPeers()
		gate.SetRechecking(isPassRunning)
		for ; d.tickCount <= 2; d.tickCount++ {
			d.resetWaitsForAbandonedIDs()
			gate.SetRechecking(false)
			if nodes := d.ListAwaitedNodes(); len(nodes) != 2 {
				t.Fatalf("with isPassRunning=%t, the nodes %v are awaited after the pass, expected both", isPassRunning, nodes)
			}
		}
		if passCount != 1 {
			t.Errorf("with isPassRunning=%t, the reset has started %d passes, expected 1", isPassRunning, passCount)
		}
	}
}
