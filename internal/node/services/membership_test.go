package services_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/control/membership/clusterstate"
	"sunkv/internal/platform/peer"
	"sunkv/internal/storage/memstore"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

func listOwners(clusterView topology.Topology, region string) []topology.NodeID {
	owners := make([]topology.NodeID, topology.SlotCount)
	for slot := range owners {
		owners[slot] = clusterView.SlotOwner(region, uint16(slot))
	}
	return owners
}

func isServing(observer, node *virtualcluster.Node) bool {
	return slices.ContainsFunc(observer.Topology.ServingRanges(), func(r topology.SlotRange) bool { return r.Node.ID == node.Self.ID })
}

func TestJoinMovesSlotsOnlyToNewNode(t *testing.T) {
	c := startCluster(t, 4, 2)
	clusterView := c.Nodes[0].Topology
	before := listOwners(clusterView, "d")
	added := c.addNode("d2", "c0")
	c.waitForHealth(added.Self.ID, topology.Live, 3*time.Second)
	c.waitForAll("is ready", 3*time.Second, (*virtualcluster.Node).IsReady)
	var movedSlots []uint16
	for slot, owner := range listOwners(clusterView, "d") {
		earlierOwners := clusterView.EarlierOwners("d", uint16(slot))
		if owner == added.Self.ID && slices.Equal(earlierOwners, before[slot:slot+1]) {
			movedSlots = append(movedSlots, uint16(slot))
		} else if owner != before[slot] || len(earlierOwners) > 0 {
			t.Fatalf("slot %d went from %x to %x, with earlier owners %x", slot, before[slot], owner, earlierOwners)
		}
	}
	if difference := len(movedSlots) - topology.SlotCount/3; difference < -2 || difference > 2 {
		t.Errorf("%d slots moved to the third node", len(movedSlots))
	}
	c.waitForAll("forgets the earlier owners, which hold no replica", 10*time.Second, func(node *virtualcluster.Node) bool {
		return len(node.Topology.EarlierOwners("d", movedSlots[0])) == 0
	})
}

func TestNodeIsAdmittedOnlyOnceAMemberCanDialIt(t *testing.T) {
	c := startCluster(t, 3, 2)
	added := c.addNode("a2", "a0", "b0")
	// SetBlocked would also fail the handshakes that added starts.
	c.SetFilter(func(packet *virtualtime.Packet) bool { return packet.To != added.Self.ID })
	if c.RunUntil(20*time.Second, func() bool { return isServing(c.Node("a0"), added) }) {
		t.Fatal("a0 directs clients to a2, which no member can dial")
	}
	if cause, expected := added.UnreadyCause(), "can dial its peer address a2"; !strings.Contains(cause, expected) {
		t.Errorf("a2 waits for %q, expected %q", cause, expected)
	}
	c.SetFilter(nil)
	c.waitForAll("is ready", 10*time.Second, (*virtualcluster.Node).IsReady)
}

func TestNodeJoinsAlthoughTheNearestMembersCannotDialIt(t *testing.T) {
	c := startCluster(t, 4, 2)
	added := c.addNode("a2", "a0", "a1", "d0")
	c.SetFilter(func(packet *virtualtime.Packet) bool {
		return packet.To != added.Self.ID || packet.From != c.Node("a0").ID() && packet.From != c.Node("a1").ID()
	})
	c.WaitUntil("a2 is ready", 10*time.Second, added.IsReady)
}

func TestManyNodesJoinAtOnce(t *testing.T) {
	c := startCluster(t, 3, 1)
	for _, region := range regionNames[3:] {
		c.AddRegion(region)
	}
	for index := 1; index <= 10; index++ {
		for _, region := range regionNames {
			c.addNode(fmt.Sprint(region, index), "a0", "b0", "c0")
		}
	}
	c.waitForAll("is ready and knows all nodes", 10*time.Second, func(node *virtualcluster.Node) bool {
		return node.IsReady() && len(node.Topology.Nodes()) == len(c.Nodes)
	})
}

func TestSilentNodeIsSubstitutedThenLostThenRestored(t *testing.T) {
	c := startCluster(t, 6, 10)
	node, clusterView := c.Node("e4"), c.Nodes[0].Topology
	before := listOwners(clusterView, "e")
	c.CutPower(node)
	c.waitForHealth(node.Self.ID, topology.Suspect, 1500*time.Millisecond)
	c.waitForAll("serves its slots elsewhere", 0, func(observer *virtualcluster.Node) bool { return !isServing(observer, node) })
	if !slices.Equal(listOwners(clusterView, "e"), before) || clusterView.RegionHealth("e") != topology.Live {
		t.Fatal("a suspect node changed the slot map or the region's health")
	}
	if elapsed := c.waitForHealth(node.Self.ID, topology.Lost, 12*time.Second); elapsed < 9*time.Second {
		t.Fatalf("the node was lost after %v", elapsed)
	}
	for slot, owner := range listOwners(clusterView, "e") {
		if wasOnNode := before[slot] == node.Self.ID; wasOnNode == (owner == before[slot]) {
			t.Fatalf("slot %d went from %x to %x", slot, before[slot], owner)
		}
	}
	c.Boot(node)
	c.waitForHealth(node.Self.ID, topology.Live, 5*time.Second)
	if !slices.Equal(listOwners(clusterView, "e"), before) {
		t.Fatal("the node did not get its slots back")
	}
	c.WaitUntil("its substitutes have released them", 6*time.Second, func() bool { return isServing(c.Node("e0"), node) })
}

func TestRegionIsLostOnlyAfterRegionRepairTime(t *testing.T) {
	c := startCluster(t, 6, 3)
	hasHealth := func(expected topology.Health) func(*virtualcluster.Node) bool {
		return func(node *virtualcluster.Node) bool { return node.Topology.RegionHealth("a") == expected }
	}
	c.CutPower(c.listRegion("a")...)
	c.waitForAll("suspects the region", 1500*time.Millisecond, hasHealth(topology.Suspect))
	if elapsed := c.waitForHealth(c.Nodes[1].Self.ID, topology.Lost, 33*time.Second); elapsed < 29*time.Second {
		t.Fatalf("a node of the region was lost after %v", elapsed)
	}
	c.waitForAll("has lost the region", 2*time.Second, hasHealth(topology.Lost))
	if owner := c.Node("f0").Topology.SlotOwner("a", 0); owner != 0 {
		t.Errorf("slot 0 of a lost region belongs to %x", owner)
	}
	c.Restart(c.listRegion("a")...)
	for _, node := range c.listRegion("a") {
		c.waitForHealth(node.Self.ID, topology.Live, 8*time.Second)
	}
	c.waitForAll("has the region back", 0, hasHealth(topology.Live))
}

func TestMinorityCannotDeclareNodesLost(t *testing.T) {
	c := startCluster(t, 6, 1)
	// a0 leads the cluster shard and keeps its quorum, but it and one other region do not hear f0.
	for _, name := range []string{"a0", "b0"} {
		c.SetBlocked(c.Node("f0").Self.ID, c.Node(name).Self.ID, true)
	}
	c.RunFor(45 * time.Second)
	c.waitForAll("has made no change", 0, func(node *virtualcluster.Node) bool { return node.Membership.Version() == 2 })

	c.UnblockAll()
	c.partition(c.Nodes[0])
	c.RunFor(45 * time.Second)
	c.UnblockAll()
	for _, node := range c.Nodes {
		c.waitForHealth(node.Self.ID, topology.Live, 5*time.Second)
	}
	for _, node := range c.Nodes[1:] {
		if version := node.Membership.Version(); version != 4 {
			t.Errorf("%s has version %d, expected only the loss and the return of a0 after version 2", node.Self.Name, version)
		}
	}
}

func TestEmptyDiskReplacesOldIDUntilItsDiskReturns(t *testing.T) {
	c := startCluster(t, 4, 2)
	node := c.Node("d0")
	oldID, oldDisk, before := node.Self.ID, node.Engine, listOwners(node.Topology, "d")
	c.restartOn(node, memstore.New())
	c.waitForHealth(oldID, topology.Lost, 3*time.Second)
	c.waitForHealth(node.Self.ID, topology.Live, time.Second)
	for slot, owner := range listOwners(c.Nodes[0].Topology, "d") {
		if (before[slot] == oldID) != (owner == node.Self.ID) {
			t.Fatalf("slot %d went from %x to %x", slot, before[slot], owner)
		}
	}

	secondID := node.Self.ID
	c.restartOn(node, oldDisk)
	c.waitForHealth(secondID, topology.Lost, 10*time.Second)
	if node.Self.ID != oldID || !slices.Equal(listOwners(c.Nodes[0].Topology, "d"), before) {
		t.Fatal("the intact disk did not get its id and its slots back")
	}
	c.waitForAll("is ready", 3*time.Second, func(node *virtualcluster.Node) bool {
		return node.IsReady() && len(node.Topology.Nodes()) == len(c.Nodes)
	})
}

func TestDuplicateNameDoesNotReplaceRunningNode(t *testing.T) {
	c := startCluster(t, 4, 1)
	original, duplicate := c.Node("d0"), c.addNode("d1", "a0")
	duplicate.Description.Name = "d0"
	c.Restart(duplicate)
	c.RunFor(5 * time.Second)
	if cause := duplicate.UnreadyCause(); !strings.Contains(cause, `the name "d0" belongs to the node at d0`) || c.Nodes[0].Membership.Version() != 2 {
		t.Fatalf("the duplicate waits for %q, and the version is %d", cause, c.Nodes[0].Membership.Version())
	}
	c.CutPower(original)
	c.waitForHealth(original.Self.ID, topology.Lost, 5*time.Second)
	c.Boot(original)
	c.RunFor(10 * time.Second)
	if original.Failure != nil || !strings.Contains(original.UnreadyCause(), `the name "d0" belongs to the node at d1`) || !duplicate.IsReady() {
		t.Fatalf("the replaced node has failure %v and waits for %q, and its successor waits for %q", original.Failure, original.UnreadyCause(), duplicate.UnreadyCause())
	}
	c.CutPower(duplicate)
	c.waitForHealth(original.Self.ID, topology.Live, 5*time.Second)
}

func TestAllNodesRestartAtOtherAddresses(t *testing.T) {
	c := startCluster(t, 3, 2)
	c.CutPower(c.Nodes...)
	var addresses []string
	for _, node := range c.Nodes {
		node.Description.PeerAddress += ":2"
		addresses = append(addresses, node.Description.PeerAddress)
	}
	for _, node := range c.Nodes {
		node.JoinAddresses = addresses
		c.Boot(node)
	}
	c.waitForAll("lists the new addresses", 15*time.Second, func(observer *virtualcluster.Node) bool {
		return observer.IsReady() && slices.EqualFunc(observer.Topology.Nodes(), c.Nodes, func(listed topology.Node, node *virtualcluster.Node) bool { return listed == node.Self })
	})
}

func TestRemoveNodeRefusals(t *testing.T) {
	c := startCluster(t, 3, 1)
	for name, expected := range map[string]string{"x9": `no node is named "x9"`, "c0": "would leave 2 regions"} {
		err := c.await(func(done func(error)) { c.Nodes[0].RemoveNode(name, done) })
		if !errors.Is(err, clusterstate.ErrInvalid) || !strings.Contains(err.Error(), expected) {
			t.Errorf("removing %s returned %v, expected %q", name, err, expected)
		}
	}
}

// measureIdleLoad returns the largest number of peers of a node, and the mean bytes per second that a node sends.
func measureIdleLoad(c *testCluster) (maxPeerCount int, bytesPerSecond float64) {
	sumBytes := func() (total uint64) {
		for _, node := range c.Nodes {
			for _, region := range regionNames {
				for class := range peer.ClassCount {
					sentBytes, _ := node.Traffic(region, class)
					total += sentBytes
				}
			}
		}
		return total
	}
	const duration = 4 * time.Second
	before := sumBytes()
	c.RunFor(duration)
	for _, node := range c.Nodes {
		maxPeerCount = max(maxPeerCount, len(node.Liveness.Peers()))
	}
	return maxPeerCount, float64(sumBytes()-before) / duration.Seconds() / float64(len(c.Nodes))
}

func TestLoadPerNodeIsFlatInClusterSize(t *testing.T) {
	if testing.Short() {
		t.Skip("600 nodes do not run with -short")
	}
	var rates []float64
	for _, nodesPerRegion := range []int{10, 100} {
		c := startCluster(t, 6, nodesPerRegion)
		peerCount, bytesPerSecond := measureIdleLoad(c)
		rates = append(rates, bytesPerSecond)
		if err := c.updateSettings(c.Node("f7"), `{"link_mbit_s": 7}`); err != nil {
			t.Fatal(err)
		}
		settingsDelay := c.waitForAll("has the setting", time.Second, func(node *virtualcluster.Node) bool { return node.Topology.Settings().LinkMbitS == 7 })
		c.CutPower(c.listRegion("d")...)
		regionDelay := c.waitForAll("suspects the region", 2*time.Second, func(node *virtualcluster.Node) bool { return node.Topology.RegionHealth("d") == topology.Suspect })
		t.Logf("%d nodes: at most %d peers, %.0f B/s; a setting spreads in %v, a region failure in %v", len(c.Nodes), peerCount, bytesPerSecond, settingsDelay, regionDelay)
		if peerCount > 20 {
			t.Errorf("one of %d nodes has %d peers", len(c.Nodes), peerCount)
		}
	}
	if rates[1] > 1.25*rates[0] {
		t.Errorf("ten times the nodes send %.0f B/s each instead of %.0f", rates[1], rates[0])
	}
}

// Every node creates a shard through the catalog, and forwards a write to one shard that they all use.
func TestForwardingAddsNoPeers(t *testing.T) {
	c := startCluster(t, 6, 10)
	for index, node := range c.Nodes {
		c.executeWithin(virtualcluster.RequestTimeout, node, fmt.Sprint("s", index), "own")
		c.executeWithin(virtualcluster.RequestTimeout, node, "common", "shared")
	}
	if peerCount, _ := measureIdleLoad(c); peerCount > 20 {
		t.Errorf("one of %d nodes has %d peers", len(c.Nodes), peerCount)
	}
}
