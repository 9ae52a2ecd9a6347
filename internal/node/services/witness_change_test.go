package services_test

import (
	"testing"

	"sunkv/internal/storage/memstore"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/topology"
)

func TestWitnessChangeThatReplacedNodesBlockIsReported(t *testing.T) {
	c := newTestCluster(t, 1)
	c.hasPlanner = true
	c.initialize(4, 1)
	var survivors, replaced []*virtualcluster.Node
	for _, node := range c.Nodes {
		if c.findConfig(topology.ClusterShardName).FindNode(node.ID()).IsVoter() && len(survivors) < 2 {
			survivors = append(survivors, node)
		} else {
			replaced = append(replaced, node)
		}
	}
	for _, node := range replaced {
		c.restartOn(node, memstore.New())
	}
	c.RunFor(6 * recoveryTimeout)
	node, id := survivors[0], survivors[0].ID()
	if wait, cause := node.Detector.FindWait(nil), c.checkStop(node); len(wait.SilentNodes) != len(replaced) || cause == "" {
		t.Fatalf("the node waits for %x, and its stop check yields %q, expected both former ids and a refusal", wait.SilentNodes, cause)
	}
	for _, successor := range replaced {
		if err := c.acceptLoss(node, successor.Self.Name); err != nil {
			t.Fatal(err)
		}
	}
	c.RunFor(recoveryTimeout)
	if cause := c.checkStop(node) + node.Detector.DescribeWait(nil); cause != "" {
		t.Fatalf("after the accepted loss, the node still reports %q", cause)
	}
	c.stopCleanly(node)
	c.Boot(node)
	c.WaitUntil("the node is ready", recoveryTimeout, node.IsReady)
	if node.ID() != id {
		t.Error("the restarted node has a new id")
	}
}
