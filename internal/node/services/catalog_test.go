package services_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"sunkv/internal/control/catalog"
	"sunkv/internal/control/membership"
	"sunkv/internal/control/membership/clusterstate"
	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/shard"
	"sunkv/internal/storage/memstore"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/topology"
)

func computeDeadline(node *virtualcluster.Node) mono.Time {
	return node.Now().Add(virtualcluster.RequestTimeout)
}

// callCatalog runs Lookup or Create.
func (c *testCluster) callCatalog(node *virtualcluster.Node, method func(string, mono.Time, func(*shard.Config, error)), name string) (config *shard.Config) {
	c.t.Helper()
	c.expectSuccess(func(done func(error)) {
		method(name, computeDeadline(node), func(result *shard.Config, err error) {
			config = result
			done(err)
		})
	})
	return config
}

func joinRegions(config *shard.Config) (regions string) {
	for _, member := range config.GetMembers() {
		regions += member.Region
	}
	return regions
}

func TestCreateChoosesNearestLiveOwners(t *testing.T) {
	c := startCluster(t, 6, 2)
	node := c.Node("f1")
	config := c.callCatalog(node, node.Catalog.Create, "first")
	for _, member := range config.Members {
		if member.Node() != node.Topology.SlotOwner(member.Region, topology.ComputeSlot("first")) {
			t.Errorf("the voter in %s does not own the slot", member.Region)
		}
	}
	c.CutPower(c.listRegion("e")...)
	c.RunFor(2 * time.Second)
	if first, second := joinRegions(config), joinRegions(c.callCatalog(node, node.Catalog.Create, "second")); first != "fed" || second != "fdc" {
		t.Errorf("voters are in %s, and in %s without region e", first, second)
	}
}

func TestShardIsCreatedInThreeRegionsWhileOneIsDown(t *testing.T) {
	c := startCluster(t, 3, 1)
	c.CutPower(c.Nodes[0])
	c.RunFor(4 * time.Second)
	c.executeWithin(virtualcluster.RequestTimeout, c.Nodes[2], "s", "value")
	if regions := joinRegions(c.findConfig("s")); regions != "cba" {
		t.Errorf("voters are in %s", regions)
	}
}

func TestConcurrentCreationsAgreeAndAreListed(t *testing.T) {
	const shardCount = 1000
	c := startCluster(t, 6, 1)
	start, pendingCount := c.Now(), 0
	for index := range shardCount {
		for _, node := range []*virtualcluster.Node{c.Nodes[index%6], c.Nodes[index/6%6]} {
			pendingCount++
			submitRequest(node, fmt.Sprint("s", index), "value", func(response kv.Response) {
				if pendingCount--; response.Err != nil {
					t.Fatalf("first write to shard %d at %s: %v", index, node.Self.Name, response.Err)
				}
			})
		}
	}
	if !c.RunUntil(2*virtualcluster.RequestTimeout, func() bool { return pendingCount == 0 }) {
		t.Fatalf("%d writes have no result", pendingCount)
	}
	t.Logf("the last first write took %v", c.Now()-start)
	listed, node := make(map[string]shard.ID), c.Nodes[5]
	for cursor := (&catalog.Cursor{}); cursor != nil; {
		c.expectSuccess(func(done func(error)) {
			node.Catalog.List(*cursor, 128, computeDeadline(node), func(page []*shard.Config, next *catalog.Cursor, err error) {
				for _, config := range page {
					if listed[string(config.Name)] != 0 || len(page) > 128 {
						t.Errorf("shard %s is listed twice, or in a page of %d", config.Name, len(page))
					}
					listed[string(config.Name)] = config.ShardID()
				}
				cursor = next
				done(err)
			})
		})
	}
	replicaCount := 0
	for _, node := range c.Nodes {
		for name, expected := range listed {
			if id, ok := node.Host.FindShard(name); ok && id == expected {
				replicaCount++
			}
		}
		replicaCount -= node.Stats(false).ReplicaCount
	}
	if len(listed) != shardCount || replicaCount != 0 {
		t.Errorf("%d shards are listed, and %d replicas belong to none of them", len(listed), -replicaCount)
	}
}

func TestDroppedNameGetsNewID(t *testing.T) {
	c := startCluster(t, 3, 1)
	node := c.Nodes[1]
	drop := func(id shard.ID) *shard.Config {
		c.expectSuccess(func(done func(error)) { node.Catalog.Drop(shard.NewConfig(id, "s", nil), computeDeadline(node), done) })
		return c.callCatalog(node, node.Catalog.Lookup, "s")
	}
	first := c.callCatalog(node, node.Catalog.Create, "s")
	if config := drop(first.ShardID()); config != nil {
		t.Fatalf("the record survived its drop: %v", config)
	}
	second := c.callCatalog(node, node.Catalog.Create, "s")
	if second.Id == first.Id || drop(first.ShardID()).GetId() != second.Id {
		t.Fatal("the second shard has the id of the first, or a repeated drop of the first erased it")
	}
}

func TestShardsServeAndNodesRestartWithoutCatalog(t *testing.T) {
	c := startCluster(t, 6, 1)
	home := c.Node("f0")
	c.executeWithin(virtualcluster.RequestTimeout, home, "s", "first")
	c.CutPower(c.Node("a0"), c.Node("b0"))
	c.RunFor(3 * time.Second)
	c.Restart(c.Node("c0"), home)
	c.waitForAll("is ready", 3*time.Second, (*virtualcluster.Node).IsReady)
	c.executeWithin(5*time.Second, c.Node("c0"), "s", "second")
	c.expectValue(time.Second, home, "s", "second")
	if _, err := c.execute(home, "other", "value"); !errors.Is(err, kv.ErrUnavailable) {
		t.Errorf("creating a shard returned %v, expected ErrUnavailable", err)
	}
	if err := c.updateSettings(home, `{"link_mbit_s": 1}`); err == nil || errors.Is(err, clusterstate.ErrInvalid) {
		t.Errorf("changing a setting returned %v, expected a retryable error", err)
	}
}

const repairedShardCount = 24

// startLoadedCluster returns a cluster with the planner, and shards whose value is their name.
func startLoadedCluster(t *testing.T, regionCount, nodesPerRegion int) *testCluster {
	c := newTestCluster(t, 1)
	c.hasPlanner = true
	c.initialize(regionCount, nodesPerRegion)
	for index := range repairedShardCount {
		name := fmt.Sprint("s", index)
		c.executeWithin(virtualcluster.RequestTimeout, c.Nodes[index%len(c.Nodes)], name, name)
	}
	return c
}

// waitForRepair waits until each shard, the catalog's too, has all members on live slot owners. Only the
// catalog's readers may be other than its three voters.
func (c *testCluster) waitForRepair(timeout time.Duration) {
	c.t.Helper()
	observer := c.Nodes[slices.IndexFunc(c.Nodes, func(node *virtualcluster.Node) bool { return node.IsRunning() })]
	names := catalog.ListSystemShardNames(len(observer.Membership.SystemShards()) - 1)
	for index := range repairedShardCount {
		names = append(names, fmt.Sprint("s", index))
	}
	start := c.Now()
	for _, name := range names {
		isMisplaced := func(member *shard.Member) bool {
			isCatalogReader := topology.IsSystemShard(name) && member.Role == shard.Role_ROLE_LEARNER && c.findConfig(name).IsReader(member.Node())
			return member.Role != shard.Role_ROLE_VOTER && !isCatalogReader || observer.Topology.Health(member.Node()) != topology.Live ||
				observer.Topology.SlotOwner(member.Region, topology.ComputeSlot(name)) != member.Node()
		}
		for config := c.findConfig(name); config == nil || slices.ContainsFunc(config.Members, isMisplaced); config = c.findConfig(name) {
			c.RunFor(100 * time.Millisecond)
			if c.Now()-start > timeout {
				c.t.Fatalf("after %v, shard %s has the configuration %v", timeout, name, config)
			}
		}
	}
	c.t.Logf("repaired after %v", c.Now()-start)
	for _, name := range names[len(names)-repairedShardCount:] {
		c.expectValue(5*time.Second, observer, name, name)
	}
}

func TestReplicasFollowJoinAndRemove(t *testing.T) {
	c := startLoadedCluster(t, 3, 1)
	added, removed := c.addNode("a1", "b0"), c.Node("a0")
	c.waitForHealth(added.Self.ID, topology.Live, 5*time.Second)
	c.waitForRepair(2 * time.Minute)
	c.expectSuccess(func(done func(error)) { added.RemoveNode("a0", done) })
	c.waitForHealth(removed.Self.ID, topology.Draining, time.Second)
	c.waitForAll("has removed a0", 2*time.Minute, func(node *virtualcluster.Node) bool { return len(node.Topology.Nodes()) == 3 })
	if ids := removed.Host.ListShards(); len(ids) > 0 {
		t.Errorf("the node was removed with %d replicas", len(ids))
	}
	c.RunFor(3 * time.Second)
	if !errors.Is(removed.Failure, membership.ErrRemoved) {
		t.Errorf("the removed node ended with %v", removed.Failure)
	}
	c.waitForRepair(time.Second)
}

func TestEveryDiskIsReplacedInTurn(t *testing.T) {
	c := startLoadedCluster(t, 3, 1)
	for index, node := range c.Nodes {
		oldID, disk := node.Self.ID, memstore.New()
		if index%2 == 1 {
			disk = node.Engine.Clone()
			c.RunFor(time.Second)
		}
		c.restartOn(node, disk)
		c.waitForHealth(oldID, topology.Lost, 10*time.Second)
		c.waitForRepair(time.Minute)
	}
}

func TestDestroyedRegionsAreRebuiltInTurn(t *testing.T) {
	c := startLoadedCluster(t, 6, 2)
	for _, region := range []string{"a", "b", "c"} {
		c.CutPower(c.listRegion(region)...)
		c.RunFor(30 * time.Second)
		c.waitForRepair(time.Minute)
	}
	// The witnesses have changed three times, and only the new ones can clear this restart.
	c.Restart(c.Node("f0"))
	c.waitForAll("is ready", 2*time.Second, (*virtualcluster.Node).IsReady)
	c.executeWithin(5*time.Second, c.Node("f0"), "another", "value")
}
