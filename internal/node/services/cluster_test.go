package services_test

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/control/membership"
	"sunkv/internal/kv"
	"sunkv/internal/node/services"
	"sunkv/internal/shard"
	"sunkv/internal/storage/memstore"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

// regionNames lie on a line, so that the round trip grows with the distance between their indexes.
var regionNames = []string{"a", "b", "c", "d", "e", "f"}

var seedCount = flag.Int("seeds", 30, "number of random fault schedules")

const testSettings = `{"policy": "static", "repair_after_seconds": 10, "region_repair_after_seconds": 30}`

func computeRoundTrip(from, to string) time.Duration {
	distance := slices.Index(regionNames, from) - slices.Index(regionNames, to)
	return 12500*time.Microsecond + (time.Duration(distance) * 47500 * time.Microsecond).Abs()
}

// registerMachine stores one value per shard. A write's payload is the value.
type registerMachine struct{}

func (registerMachine) Apply(txn kv.Txn, payload []byte) []byte {
	txn.Put([]byte("value"), payload)
	return nil
}

func (registerMachine) Read(reader kv.Reader, _ int64, _, buffer []byte) ([]byte, kv.ReadStatus) {
	value, _ := reader.Get([]byte("value"))
	return append(buffer, value...), kv.ReadDone
}

func (registerMachine) PlanMaintenance(kv.Reader, int64, int) []kv.MaintenanceWrite { return nil }

// appendMachine appends each payload to the value, so that no write hides the loss of another.
type appendMachine struct{ registerMachine }

func (m appendMachine) Apply(txn kv.Txn, payload []byte) []byte {
	stored, _ := txn.Get([]byte("value"))
	return m.registerMachine.Apply(txn, slices.Concat(stored, payload))
}

// testCluster has regions on a line, and shards that hold one value.
type testCluster struct {
	*virtualcluster.Cluster
	t *testing.T
	// The remaining fields apply to the nodes that start from now on.
	machine           kv.StateMachine
	hasPlanner        bool
	catalogShardCount int
}

func newTestCluster(t *testing.T, seed uint64) *testCluster {
	c := &testCluster{t: t, machine: registerMachine{}, catalogShardCount: 3}
	c.Cluster = virtualcluster.New(t, virtualtime.Config{Seed: seed, RoundTrip: computeRoundTrip, RequireAddNode: true}, virtualcluster.Options{
		ExpectedFailure: membership.ErrRemoved,
		Configure: func(config *services.Config) {
			config.Machine, config.DisablePlanner, config.CatalogShardCount = c.machine, !c.hasPlanner, c.catalogShardCount
		},
	})
	return c
}

// startCluster returns an initialized cluster. Its nodes are named a0, a1, ..., b0, and so on.
func startCluster(t *testing.T, regionCount, nodesPerRegion int) *testCluster {
	c := newTestCluster(t, 1)
	c.initialize(regionCount, nodesPerRegion)
	return c
}

func (c *testCluster) initialize(regionCount, nodesPerRegion int) {
	c.t.Helper()
	for _, region := range regionNames[:regionCount] {
		for index := range nodesPerRegion {
			c.addNode(fmt.Sprint(region, index), "a0", "b0", "c0")
		}
	}
	c.RunFor(time.Second)
	c.expectSuccess(func(done func(error)) { c.Nodes[0].Init([]byte(testSettings), done) })
	c.waitForAll("is ready", 10*time.Second, (*virtualcluster.Node).IsReady)
	c.RunFor(2 * time.Second)
}

// addNode starts a node whose peer address is its name, and whose region is the first letter of that.
func (c *testCluster) addNode(name string, joinAddresses ...string) *virtualcluster.Node {
	node := c.AddNode(name, name[:1], joinAddresses...)
	c.Boot(node)
	return node
}

// restartOn replaces the disk of node.
func (c *testCluster) restartOn(node *virtualcluster.Node, engine *memstore.Engine) {
	node.Crash()
	node.Engine = engine
	c.Boot(node)
}

// partition blocks all messages between the nodes of side and the others.
func (c *testCluster) partition(side ...*virtualcluster.Node) {
	for _, inside := range side {
		for _, outside := range c.Nodes {
			if !slices.Contains(side, outside) {
				c.SetBlocked(inside.Self.ID, outside.Self.ID, true)
				c.SetBlocked(outside.Self.ID, inside.Self.ID, true)
			}
		}
	}
}

func (c *testCluster) listIDs(nodes ...*virtualcluster.Node) []topology.NodeID {
	ids := make([]topology.NodeID, len(nodes))
	for index, node := range nodes {
		ids[index] = node.Self.ID
	}
	return ids
}

func (c *testCluster) listRegion(region string) []*virtualcluster.Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *virtualcluster.Node) bool { return !strings.HasPrefix(node.Self.Name, region) })
}

// waitForAll runs until condition holds at every running node, and returns how long that took.
func (c *testCluster) waitForAll(description string, timeout time.Duration, condition func(*virtualcluster.Node) bool) time.Duration {
	c.t.Helper()
	for start := c.Now(); ; c.RunFor(10 * time.Millisecond) {
		index := slices.IndexFunc(c.Nodes, func(node *virtualcluster.Node) bool { return node.IsRunning() && !condition(node) })
		if index < 0 {
			return c.Now() - start
		}
		if c.Now()-start >= timeout {
			c.t.Fatalf("after %v, %q is false at %s (unready cause %q)", timeout, description, c.Nodes[index].Self.Name, c.Nodes[index].UnreadyCause())
		}
	}
}

func (c *testCluster) waitForHealth(node topology.NodeID, expected topology.Health, timeout time.Duration) time.Duration {
	c.t.Helper()
	return c.waitForAll(fmt.Sprintf("health of %x is %d", node, expected), timeout, func(observer *virtualcluster.Node) bool {
		return observer.Topology.Health(node) == expected
	})
}

// await runs an operation to its end.
func (c *testCluster) await(operation func(done func(error))) (err error) {
	c.t.Helper()
	isDone := false
	operation(func(result error) { err, isDone = result, true })
	if !c.RunUntil(time.Minute, func() bool { return isDone }) {
		c.t.Fatal("an operation did not call done within a minute")
	}
	return err
}

func (c *testCluster) expectSuccess(operation func(done func(error))) {
	c.t.Helper()
	if err := c.await(operation); err != nil {
		c.t.Fatal(err)
	}
}

func (c *testCluster) updateSettings(node *virtualcluster.Node, patch string) error {
	return c.await(func(done func(error)) {
		node.UpdateSettings([]byte(patch), func(_ topology.Settings, err error) { done(err) })
	})
}

// submitRequest writes value, or reads if it is empty.
func submitRequest(node *virtualcluster.Node, shardName, value string, done func(kv.Response)) {
	node.Executor.Submit(&kv.Request{
		Shard: shardName, Write: value != "", Keys: kv.Keys{All: true}, Payload: []byte(value), Deadline: node.Now().Add(virtualcluster.RequestTimeout),
	}, done)
}

func (c *testCluster) execute(node *virtualcluster.Node, shardName, value string) (string, error) {
	c.t.Helper()
	var response *kv.Response
	loop := node.Node
	submitRequest(node, shardName, value, func(received kv.Response) { response = &received })
	if !c.RunUntil(2*virtualcluster.RequestTimeout, func() bool { return response != nil || loop.IsStopped() }) {
		c.t.Fatalf("a request to shard %q at %s outlived its deadline", shardName, node.Self.Name)
	}
	if response == nil {
		return "", fmt.Errorf("%s stopped", node.Self.Name)
	}
	return string(response.Result), response.Err
}

// executeWithin retries a request until it succeeds.
func (c *testCluster) executeWithin(timeout time.Duration, node *virtualcluster.Node, shardName, value string) string {
	c.t.Helper()
	for start := c.Now(); ; c.RunFor(50 * time.Millisecond) {
		result, err := c.execute(node, shardName, value)
		if err == nil && c.Now()-start <= timeout {
			return result
		}
		if c.Now()-start > timeout {
			c.t.Fatalf("request with value %q to shard %q at %s took %v, over %v: %v", value, shardName, node.Self.Name, c.Now()-start, timeout, err)
		}
	}
}

func (c *testCluster) expectValue(timeout time.Duration, node *virtualcluster.Node, shardName, expected string) {
	c.t.Helper()
	if value := c.executeWithin(timeout, node, shardName, ""); value != expected {
		c.t.Fatalf("%s read %q from shard %q, expected %q", node.Self.Name, value, shardName, expected)
	}
}

// findConfig returns the configuration at the shard's leader, or nil.
func (c *testCluster) findConfig(shardName string) *shard.Config {
	for _, node := range c.Nodes {
		if id, ok := node.Host.FindShard(shardName); ok && node.IsRunning() {
			if status, _ := node.Host.Status(id); status.IsLeader {
				return status.Config
			}
		}
	}
	return nil
}
