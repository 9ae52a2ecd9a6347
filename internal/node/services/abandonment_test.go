package services_test

import (
	"testing"

	"sunkv/internal/control/operation"
	"sunkv/internal/testing/virtualtime"
)

func TestNodeKeepsIDThatIsVerifiedDuringRedundancyChecks(t *testing.T) {
	c, returning := startClusterWithReplacedWitnesses(t)
	id, hasSentCheck := returning.ID(), false
	c.SetFilter(func(packet *virtualtime.Packet) bool {
		hasSentCheck = hasSentCheck || packet.From == id && packet.Kind == operation.KindRedundancyCheck
		return true
	})
	c.Boot(returning)
	c.WaitUntil("the returning node is unverifiable", 4*recoveryTimeout, func() bool {
		hasSentCheck = false
		return returning.Detector.IsUnverifiable(returning.Membership.IsReplaced)
	})
	returning.Lifecycle.Redundancy.AbandonUnverifiableID()
	if err := c.acceptLoss(returning, "b1", "c1", "b0"); err != nil {
		t.Fatal(err)
	}
	c.RunFor(2 * recoveryTimeout)
	if returning.ID() != id || !hasSentCheck {
		t.Fatalf("node id = %x and hasSentCheck = %t, expected %x and true", returning.ID(), hasSentCheck, id)
	}
	c.expectAllShardsServe()
}
