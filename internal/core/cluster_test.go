package core

import (
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/cluster"
	"sunkv/internal/kv"
	"sunkv/internal/membership"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/virtual"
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

func (registerMachine) PlanMaintenance(kv.Reader, int64) ([]byte, kv.Keys) { return nil, kv.Keys{} }

// appendMachine appends each payload to the value, so that no write hides the loss of another.
type appendMachine struct{ registerMachine }

func (m appendMachine) Apply(txn kv.Txn, payload []byte) []byte {
	stored, _ := txn.Get([]byte("value"))
	return m.registerMachine.Apply(txn, slices.Concat(stored, payload))
}

// testNode is one machine: its disk, and its current boot.
type testNode struct {
	*Core
	self          cluster.Node
	joinAddresses []string
	engine        *storage.MemoryEngine
	loop          *virtual.Node
	failure       error
}

// testCluster runs whole cores in virtual time.
type testCluster struct {
	*virtual.World
	t     *testing.T
	nodes []*testNode
	// The remaining fields apply to the nodes that start from now on.
	machine           kv.StateMachine
	hasPlanner        bool
	catalogShardCount int
}

func newTestCluster(t *testing.T, seed uint64) *testCluster {
	c := &testCluster{t: t, machine: registerMachine{}, catalogShardCount: 3}
	c.World = virtual.NewWorld(virtual.Config{Seed: seed, RoundTrip: computeRoundTrip, RequireAddNode: true, OnFail: c.handleFailure})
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
	c.expectSuccess(func(done func(error)) { c.nodes[0].Init([]byte(testSettings), done) })
	c.waitForAll("is ready", 10*time.Second, (*testNode).IsReady)
	c.RunFor(2 * time.Second)
}

// addNode starts a node whose peer address is its name, and whose region is the first letter of that.
func (c *testCluster) addNode(name string, joinAddresses ...string) *testNode {
	node := &testNode{self: cluster.Node{Name: name, Region: name[:1], PeerAddress: name}, joinAddresses: joinAddresses, engine: storage.NewMemoryEngine()}
	c.nodes = append(c.nodes, node)
	c.start(node)
	return node
}

func (c *testCluster) start(node *testNode) {
	c.t.Helper()
	boot := cluster.BootID(c.Rand().Uint64() | 1)
	id, err := StartBoot(node.engine, boot, c.Rand())
	if err == nil {
		node.self.ID, node.failure = id, nil
		node.loop = c.StartNode(node.self)
		node.loop.Boot = boot
		node.Core, err = New(Config{
			Loop: node.loop, Network: node.loop, Engine: node.engine, BootID: node.loop.Boot, Self: node.self, JoinAddresses: node.joinAddresses,
			Machine: c.machine, DisablePlanner: !c.hasPlanner, CatalogShardCount: c.catalogShardCount, Logger: slog.New(slog.DiscardHandler),
		})
	}
	if err != nil {
		c.t.Fatalf("start %s: %v", node.self.Name, err)
	}
}

func (c *testCluster) handleFailure(loop *virtual.Node, err error) {
	node := c.nodes[slices.IndexFunc(c.nodes, func(node *testNode) bool { return node.loop == loop })]
	node.failure = err
	if errors.Is(err, ErrRestart) {
		c.After(0, func() { c.start(node) })
	} else if !errors.Is(err, membership.ErrRemoved) {
		c.t.Errorf("%s failed: %v", node.self.Name, err)
	}
}

// cutPower stops nodes, which lose their unsynced writes.
func (c *testCluster) cutPower(nodes ...*testNode) {
	for _, node := range nodes {
		node.loop.Crash()
		node.engine = node.engine.CrashClone(0)
	}
}

func (c *testCluster) restart(nodes ...*testNode) {
	c.cutPower(nodes...)
	for _, node := range nodes {
		c.start(node)
	}
}

// restartOn replaces the disk of node.
func (c *testCluster) restartOn(node *testNode, engine *storage.MemoryEngine) {
	node.loop.Crash()
	node.engine = engine
	c.start(node)
}

// partition blocks all messages between the nodes of side and the others.
func (c *testCluster) partition(side ...*testNode) {
	for _, inside := range side {
		for _, outside := range c.nodes {
			if !slices.Contains(side, outside) {
				c.SetBlocked(inside.self.ID, outside.self.ID, true)
				c.SetBlocked(outside.self.ID, inside.self.ID, true)
			}
		}
	}
}

func (c *testCluster) findNode(name string) *testNode {
	return c.nodes[slices.IndexFunc(c.nodes, func(node *testNode) bool { return node.self.Name == name })]
}

func (c *testCluster) listIDs(nodes ...*testNode) []cluster.NodeID {
	ids := make([]cluster.NodeID, len(nodes))
	for index, node := range nodes {
		ids[index] = node.self.ID
	}
	return ids
}

func (c *testCluster) listRegion(region string) []*testNode {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return !strings.HasPrefix(node.self.Name, region) })
}

// waitForAll runs until condition holds at every running node, and returns how long that took.
func (c *testCluster) waitForAll(description string, timeout time.Duration, condition func(*testNode) bool) time.Duration {
	c.t.Helper()
	for start := c.Now(); ; c.RunFor(10 * time.Millisecond) {
		index := slices.IndexFunc(c.nodes, func(node *testNode) bool { return node.loop.IsRunning() && !condition(node) })
		if index < 0 {
			return c.Now() - start
		}
		if c.Now()-start >= timeout {
			c.t.Fatalf("after %v, %q is false at %s (unready cause %q)", timeout, description, c.nodes[index].self.Name, c.nodes[index].UnreadyCause())
		}
	}
}

func (c *testCluster) waitForHealth(node cluster.NodeID, expected cluster.Health, timeout time.Duration) time.Duration {
	c.t.Helper()
	return c.waitForAll(fmt.Sprintf("health of %x is %d", node, expected), timeout, func(observer *testNode) bool {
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

func (c *testCluster) updateSettings(node *testNode, patch string) error {
	return c.await(func(done func(error)) {
		node.UpdateSettings([]byte(patch), func(_ cluster.Settings, err error) { done(err) })
	})
}

const requestTimeout = 2500 * time.Millisecond

// submit writes value, or reads if it is empty.
func (n *testNode) submit(shardName, value string, done func(kv.Response)) {
	n.Executor.Submit(&kv.Request{
		Shard: shardName, Write: value != "", Keys: kv.Keys{All: true}, Payload: []byte(value), Deadline: n.loop.Now().Add(requestTimeout),
	}, done)
}

func (c *testCluster) execute(node *testNode, shardName, value string) (string, error) {
	c.t.Helper()
	var response *kv.Response
	loop := node.loop
	node.submit(shardName, value, func(received kv.Response) { response = &received })
	if !c.RunUntil(2*requestTimeout, func() bool { return response != nil || loop.IsStopped() }) {
		c.t.Fatalf("a request to shard %q at %s outlived its deadline", shardName, node.self.Name)
	}
	if response == nil {
		return "", fmt.Errorf("%s stopped", node.self.Name)
	}
	return string(response.Result), response.Err
}

// executeWithin retries a request until it succeeds.
func (c *testCluster) executeWithin(timeout time.Duration, node *testNode, shardName, value string) string {
	c.t.Helper()
	for start := c.Now(); ; c.RunFor(50 * time.Millisecond) {
		result, err := c.execute(node, shardName, value)
		if err == nil && c.Now()-start <= timeout {
			return result
		}
		if c.Now()-start > timeout {
			c.t.Fatalf("request with value %q to shard %q at %s took %v, over %v: %v", value, shardName, node.self.Name, c.Now()-start, timeout, err)
		}
	}
}

func (c *testCluster) expectValue(timeout time.Duration, node *testNode, shardName, expected string) {
	c.t.Helper()
	if value := c.executeWithin(timeout, node, shardName, ""); value != expected {
		c.t.Fatalf("%s read %q from shard %q, expected %q", node.self.Name, value, shardName, expected)
	}
}

// findConfig returns the configuration at the shard's leader, or nil.
func (c *testCluster) findConfig(shardName string) *shard.Config {
	for _, node := range c.nodes {
		if id, ok := node.Host.FindShard(shardName); ok && node.loop.IsRunning() {
			if status, _ := node.Host.Status(id); status.IsLeader {
				return status.Config
			}
		}
	}
	return nil
}
