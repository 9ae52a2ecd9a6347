package services_test

import (
	"testing"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/testing/virtualtime"
)

// Each activity ends the pairing of a node's heartbeats, after which its witnesses must not skip a beacon.
func TestActivityOfIdleNodesCausesNoRelays(t *testing.T) {
	const kindRelayedPosition = peer.KindBaseRollback + 5
	c, relayCount := startCluster(t, 6, 6), 0
	c.RunFor(5 * time.Second)
	c.SetFilter(func(packet *virtualtime.Packet) bool {
		if packet.Kind == kindRelayedPosition {
			relayCount++
		}
		return true
	})
	for range 20 {
		for _, node := range c.Nodes {
			c.After(c.RandomDuration(time.Second), node.Liveness.RecordActivity)
		}
		c.RunFor(5 * time.Second)
	}
	if relayCount > 0 {
		t.Errorf("%d positions were relayed, expected none while every node reaches its witnesses", relayCount)
	}
}
