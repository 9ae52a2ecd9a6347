package services_test

import (
	"testing"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/storage/memstore"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

func startUninitializedCluster(t *testing.T) *testCluster {
	c := newTestCluster(t, 1)
	for _, name := range []string{"a0", "b0", "c0"} {
		c.addNode(name, "a0", "b0", "c0")
	}
	c.RunFor(time.Second)
	return c
}

func TestInitAfterRestart(t *testing.T) {
	c := startUninitializedCluster(t)
	c.Restart(c.Nodes...)
	c.initialize(0, 0)
	c.executeWithin(recoveryTimeout, c.Nodes[0], testShard, "new")
}

// Two nodes have accepted the init record, and restart before they learn that it was chosen.
func TestInitAfterRestartOfAcceptors(t *testing.T) {
	const kindInit = peer.KindBaseMembership + 2
	c := startUninitializedCluster(t)
	c.SetFilter(func(packet *virtualtime.Packet) bool { return packet.Kind == kindInit })
	c.expectSuccess(func(done func(error)) { c.Nodes[0].Init([]byte(testSettings), done) })
	c.Restart(c.Nodes...)
	c.SetFilter(nil)
	c.initialize(0, 0)
	c.executeWithin(recoveryTimeout, c.Nodes[0], testShard, "new")
}

func TestRestartBeforeJoinBlocksNoRepair(t *testing.T) {
	c := newTestCluster(t, 1)
	c.hasPlanner = true
	c.initialize(3, 1)
	c.executeWithin(virtualcluster.RequestTimeout, c.Nodes[0], testShard, "old")
	node := c.Node("c0")
	node.JoinAddresses = nil
	c.restartOn(node, memstore.New())
	c.RunFor(time.Second)
	node.JoinAddresses = []string{"a0"}
	c.Restart(node)
	node.RestartGate.PollCause()
	c.waitForRestartGate(node)
}

// The restored node's witnesses have never heard it, so their checks pass.
func TestSnapshotFromBeforeJoinIsNotConfirmed(t *testing.T) {
	c := startCluster(t, 4, 1)
	added, silent := c.addNode("d1", "a0"), c.Node("d0")
	id, restoreDisks := added.ID(), snapshotDisks(added)
	c.SetFilter(func(packet *virtualtime.Packet) bool {
		return packet.From != id || packet.Kind >= peer.KindBaseMembership && packet.Kind < peer.KindBaseStaging
	})
	c.WaitUntil("the node is admitted", recoveryTimeout, func() bool { return added.Membership.AdmittedBootID() != 0 })
	c.CutPower(added, silent)
	c.RunFor(time.Second)
	c.SetFilter(nil)
	restoreDisks()
	c.Boot(added)
	c.WaitUntil("the node is ready", 2*recoveryTimeout, added.IsReady)
	if isVerified := added.Detector.IsDiskVerified(c.listIDs(silent)); isVerified || added.ID() != id {
		t.Fatalf("the node has id %x and skips a silent voter (%t), expected id %x and a wait", added.ID(), isVerified, id)
	}
}
