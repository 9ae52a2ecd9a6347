package protocol

import (
	"fmt"
	"testing"
	"time"

	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/topology"
)

// startCutLinkCluster returns three regions of nodesPerRegion nodes, and a shard name whose slot belongs to tokyo-1.
func startCutLinkCluster(t *testing.T, nodesPerRegion int) (cluster *virtualcluster.Cluster, shardName string) {
	cluster = virtualcluster.Start(t, virtualcluster.Options{Regions: []string{"tokyo", "singapore", "mumbai"}, NodesPerRegion: nodesPerRegion, RoundTrip: 60 * time.Millisecond})
	owner := cluster.Node("tokyo-1")
	for index := 0; ; index++ {
		if shardName = fmt.Sprint("acme", index); owner.Topology.SlotOwner("tokyo", topology.ComputeSlot(shardName)) == owner.ID() {
			return cluster, shardName
		}
	}
}

func cutNodeLinks(cluster *virtualcluster.Cluster, node *virtualcluster.Node, peers ...topology.NodeID) {
	for _, peer := range peers {
		cluster.SetBlocked(node.ID(), peer, true)
		cluster.SetBlocked(peer, node.ID(), true)
	}
}

func TestRegionOfIsolatedLeaderFindsItsSuccessor(t *testing.T) {
	t.Parallel()
	for _, nodesPerRegion := range []int{2, 5} {
		for _, commandName := range []string{"GET", "INCR"} {
			t.Run(fmt.Sprint(commandName, " with ", nodesPerRegion, " nodes per region"), func(t *testing.T) {
				cluster, shardName := startCutLinkCluster(t, nodesPerRegion)
				leader, client := cluster.Node("tokyo-1"), cluster.Node(fmt.Sprint("tokyo-", nodesPerRegion/2+1))
				cluster.CreateShard(leader, shardName)
				cluster.MustRun(client, commandName, "{"+shardName+"}key")
				cluster.RunFor(35 * time.Second) // The heartbeats of the initialization end.
				for _, node := range cluster.Nodes {
					if node.Description.Region != "tokyo" {
						cutNodeLinks(cluster, leader, node.ID())
					}
				}
				cutTime := cluster.Now()
				cluster.RunFor(2 * time.Second)
				if _, err := cluster.Run(client, commandName, "{"+shardName+"}key"); err != nil {
					t.Errorf("%s failed %v after the cut: %v", commandName, cluster.Now()-cutTime, err)
				}
			})
		}
	}
}

func TestNodeThatIsCutFromTwoSlotOwnersCreatesShard(t *testing.T) {
	t.Parallel()
	cluster, shardName := startCutLinkCluster(t, 2)
	client := cluster.Node("mumbai-2")
	cutNodeLinks(cluster, client, cluster.Node("tokyo-1").ID(), cluster.Node("singapore-1").ID())
	cluster.RunFor(6 * time.Second)
	cluster.MustRun(client, "SET", "{"+shardName+"}key", "value")
}
