package largecluster_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/catalog"
	"sunkv/internal/control/inventory"
	"sunkv/internal/control/lifecycle"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

// runner advances virtual time while an Operator waits.
type runner struct {
	*node
	cluster *cluster
}

func (r runner) Wait(ready <-chan struct{}) error {
	r.cluster.WaitUntil("a step of an operation has finished", time.Minute, func() bool {
		select {
		case <-ready:
			return true
		default:
			return false
		}
	})
	return nil
}

func (c *cluster) newOperator() *lifecycle.Operator {
	return c.observer.Lifecycle.NewOperator(runner{node: c.observer, cluster: c})
}

// listRelatedNodes returns the nodes with a slot whose records share a record shard with those of a slot of n.
func listRelatedNodes(n *node) (related []topology.NodeID) {
	systemShards := n.Membership.SystemShards()
	for _, held := range n.Membership.ListHeldSlots() {
		for index := catalog.FindSlotIndex(systemShards, held.First); index <= catalog.FindSlotIndex(systemShards, held.Last); index++ {
			related = append(related, n.Catalog.ListRecordHolders(index)...)
		}
	}
	return related
}

func (c *cluster) findUnrelatedNode(n *node, region string) *node {
	nodes, related := c.listRegionNodes(region), listRelatedNodes(n)
	return nodes[slices.IndexFunc(nodes, func(other *node) bool { return !slices.Contains(related, other.ID()) })]
}

func (c *cluster) waitForGate(n *node) time.Duration {
	return c.pollUntil("the restart gate is open", 20*time.Second, func() bool { return n.RestartGate.PollCause() == "" })
}

func TestRestartGateWaitsForShardsOfAnUnrelatedFailedNode(t *testing.T) {
	c := startCluster(t)
	restarted := c.findOwner("mumbai", topology.SlotCount/2)
	failed := c.findUnrelatedNode(restarted, "tokyo")
	shardName := "s"
	for index := 0; c.findOwner("tokyo", topology.ComputeSlot(shardName)) != failed; index++ {
		shardName = fmt.Sprint("s", index)
	}
	c.CreateShard(failed, shardName)
	c.Kill(failed)
	c.RunFor(5 * time.Second)
	c.Kill(restarted)
	c.Boot(restarted)
	for range 10 {
		c.RunFor(time.Second)
		if restarted.RestartGate.PollCause() == "" {
			t.Fatalf("the gate is open, although shard %q lacks its voter on node %s", shardName, failed.Self.Name)
		}
	}
	c.Boot(failed)
	c.waitForGate(restarted)
}

func TestRoutineOperationsIgnoreUnrelatedFailures(t *testing.T) {
	c := startCluster(t)
	restarted := c.findOwner("mumbai", topology.SlotCount/2)
	c.CutPower(c.findUnrelatedNode(restarted, "tokyo"))
	c.RunFor(5 * time.Second)

	c.resetTraffic()
	var stopCause *string
	restarted.RestartGate.CheckStop(func(cause string) { stopCause = &cause })
	c.pollUntil("the stop check ends", 10*time.Second, func() bool { return stopCause != nil })
	if *stopCause != "" {
		t.Errorf("the stop check returned %q, expected no cause", *stopCause)
	}
	pairs, related := c.sumTraffic(peer.KindBaseReadiness).pairs, listRelatedNodes(restarted)
	t.Logf("the stop check asked %d nodes", len(pairs)/2)
	for pair := range pairs {
		if !slices.Contains(related, pair.to) {
			t.Errorf("the stop check asked the unrelated node %s", c.findNode(pair.to).Self.Name)
		}
	}

	start := c.Now()
	plan, err := c.newOperator().PlanClusterRecovery()
	c.requireSuccess(err)
	t.Logf("the plan of a recovery took %v", c.Now()-start)
	if maxDuration := 6*time.Second + time.Duration(len(c.Nodes))*10*time.Millisecond; len(plan.Catalog.Shards) > 0 || c.Now()-start > maxDuration+inventory.QueryTimeout {
		t.Errorf("the plan has the catalog shards %v, expected none within %v", plan.Catalog.Shards, maxDuration+inventory.QueryTimeout)
	}

	start = c.Now()
	copies, err := c.newOperator().Drop(adminapi.Drop{Name: c.shardNames[0]})
	c.requireSuccess(err)
	t.Logf("the drop took %v", c.Now()-start)
	if c.Now()-start > 3*time.Second || len(copies.SilentNodes) != 1 {
		t.Errorf("the drop reports the silent nodes %v, expected one within 3s", copies.SilentNodes)
	}
}

func TestAuditCoversOnlyTheSlotsOfTheFailedNode(t *testing.T) {
	c := startCluster(t)
	for index, region := range regions[:3] {
		replaced := c.findOwner(region, uint16(3000+3000*index))
		c.CutPower(replaced)
		c.Boot(c.AddNode(replaced.Self.Name, region, c.joinAddresses...))
		c.RunFor(3 * time.Second)
		c.pollUntil("all shards are repaired", time.Minute, c.isRepaired)
	}
	c.RunFor(15 * time.Second)
	failed := c.findOwner("virginia", 15000)
	related := listRelatedNodes(failed)
	c.resetTraffic()
	c.CutPower(failed)
	c.RunFor(15 * time.Second)
	c.Boot(failed)
	elapsed := c.waitForGate(failed)
	const kindFind = peer.KindBaseCatalog + 1
	queries := c.trafficByKind[kindFind]
	if queries == nil {
		t.Fatal("the failure caused no audit")
	}
	t.Logf("the audits sent %d bytes between %d pairs of nodes, and the gate opened after %v", queries.byteCount, len(queries.pairs), elapsed)
	for pair := range queries.pairs {
		if !slices.Contains(related, pair.to) {
			t.Fatalf("an audit involved the unrelated node %s", c.findNode(pair.to).Self.Name)
		}
	}
}
