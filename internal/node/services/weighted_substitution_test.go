package services_test

import (
	"testing"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/storage/memstore"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

// replaceWeightedWitness replaces the disk of d1 while a1 reaches neither b1 nor c1. Those three have six of the nine votes
// of a1's witnesses. It returns the replaced machine, and a function that restores the earlier disk of a1.
func (c *testCluster) replaceWeightedWitness() (replaced virtualcluster.Node, restoreDisk func()) {
	node, successor := c.Node("a1"), c.Node("d1")
	for _, witness := range c.listIDs(c.Node("b1"), c.Node("c1")) {
		c.SetBlocked(node.ID(), witness, true)
		c.SetBlocked(witness, node.ID(), true)
	}
	const kindRelayedPosition = peer.KindBaseRollback + 5
	c.SetFilter(func(packet *virtualtime.Packet) bool { return packet.Kind != kindRelayedPosition })
	c.Kill(successor)
	c.RunFor(3 * time.Second)
	replaced, restoreDisk = *successor, snapshotDisks(node)
	c.restartOn(successor, memstore.New())
	c.WaitUntil("contact with the successor is open", 3*recoveryTimeout, func() bool { return node.Detector.MaySend(successor.ID()) })
	return replaced, restoreDisk
}

// The three witnesses that have not stored the opening confirm the old disk, with one vote more than a majority.
func TestWeightedWitnessClearsNoSuccessorThatHadItsVotes(t *testing.T) {
	c := startCluster(t, 4, 2)
	replaced, restoreDisk := c.replaceWeightedWitness()
	node, machine := c.Node("a1"), c.Node("d1")
	successorIDs := c.listIDs(machine)
	c.CutPower(node, machine, c.Node("a0"), c.Node("b0"), c.Node("c0"), c.Node("d0"))
	c.RunFor(time.Second)
	c.UnblockAll()
	// With the new cluster state, the node would also need a majority of its new witnesses.
	c.SetFilter(func(packet *virtualtime.Packet) bool {
		return packet.Kind < peer.KindBaseMembership || packet.Kind >= peer.KindBaseStaging
	})
	restoreDisk()
	*machine = replaced
	c.bootNodes(machine, node)
	c.RunFor(recoveryTimeout)
	if !node.Detector.IsDiskVerified(nil) {
		t.Fatalf("three counterparts have not verified the boot: %s", node.Detector.DescribeWait(nil))
	}
	if node.Detector.IsDiskVerified(successorIDs) {
		t.Fatal("the old disk skips the silent successor, with which it had opened contact")
	}
}
