// Package virtualcluster runs whole nodes in virtual time, for scripted tests and the simulator.
package virtualcluster

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/node/services"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/resp"
	"sunkv/internal/replication/rollback"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/storage/memstore"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/tools/netemu"
	"sunkv/internal/topology"
	"sunkv/internal/version"
)

// RequestTimeout is the deadline of each request, as in a real node.
const RequestTimeout = 2500 * time.Millisecond

// Reporter is the part of testing.TB through which a Cluster fails its test. Fatalf must not return.
type Reporter interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// Options describe a cluster. The zero value has one node in each of the six regions of `sunkv dev`, and no planner.
type Options struct {
	Seed uint64
	// Regions is a subset of netemu.DefaultRegions, or nil for all.
	Regions        []string
	NodesPerRegion int
	LinkMbitS      float64
	// RoundTrip, if set, replaces the round trip between any two regions.
	RoundTrip time.Duration
	// FindRoundTrip, if set, replaces FindDefaultRoundTrip, and allows any Regions.
	FindRoundTrip func(from, to string) time.Duration
	// Settings is the JSON patch of the cluster's settings.
	Settings      string
	EnablePlanner bool
	// SupportedVersions is the first Node.SupportedVersions of each node.
	SupportedVersions version.Range
	// ExpectedFailure is a class of error that may stop a node without failing the test.
	ExpectedFailure error
	// Configure may change the configuration of each boot.
	Configure func(*services.Config)
}

// Node is a machine. Its embedded fields belong to its current boot.
type Node struct {
	*virtualtime.Node
	*services.Services
	Engine *memstore.Engine
	// Description, JoinAddresses and SupportedVersions apply to the next boot.
	Description       topology.Node
	JoinAddresses     []string
	SupportedVersions version.Range
	// Failure is the error that stopped the current boot, if any.
	Failure error
	// volatile is lost with the power.
	volatile rollback.MemoryStore
}

// ID returns the node id of the current boot.
func (n *Node) ID() topology.NodeID { return n.Self.ID }

// Cluster is a set of machines in one World.
type Cluster struct {
	*virtualtime.World
	Nodes []*Node

	t       Reporter
	options Options
}

// New returns a cluster without nodes. It uses world instead of the options that describe the network.
func New(t Reporter, world virtualtime.Config, options Options) *Cluster {
	virtualtime.SkipIfExcluded(t)
	c := &Cluster{t: t, options: options}
	if world.OnFail == nil {
		world.OnFail = c.handleFailure
	}
	c.World = virtualtime.NewWorld(world)
	return c
}

// AddNode adds a machine with an empty disk, whose peer address is its name. Boot starts it.
func (c *Cluster) AddNode(name, region string, joinAddresses ...string) *Node {
	node := &Node{Engine: memstore.New(), Description: topology.Node{Name: name, Region: region, PeerAddress: name}, JoinAddresses: joinAddresses}
	node.SupportedVersions = c.options.SupportedVersions
	c.Nodes = append(c.Nodes, node)
	return node
}

// AddRegion lets nodes join region, and waits until every ready node knows that.
func (c *Cluster) AddRegion(region string) {
	c.t.Helper()
	isServing := func(node *Node) bool { return node.Services != nil && node.IsRunning() && node.IsReady() }
	c.Nodes[slices.IndexFunc(c.Nodes, isServing)].Membership.AddRegion(region, func(err error) {
		if err != nil {
			c.t.Fatalf("add region %s: %v", region, err)
		}
	})
	c.WaitUntil("all nodes know region "+region, time.Minute, func() bool {
		return !slices.ContainsFunc(c.Nodes, func(node *Node) bool { return isServing(node) && !node.Membership.AcceptsRegion(region) })
	})
}

// Start returns an initialized cluster whose nodes are all ready.
func Start(t Reporter, options Options) *Cluster {
	t.Helper()
	c := New(t, virtualtime.Config{Seed: options.Seed, LinkMbitS: options.LinkMbitS, RoundTrip: options.findRoundTrip}, options)
	var addresses []string
	if options.Regions == nil {
		options.Regions = netemu.DefaultRegions
	}
	for _, region := range options.Regions {
		for number := 1; number <= cmp.Or(options.NodesPerRegion, 1); number++ {
			addresses = append(addresses, c.AddNode(fmt.Sprintf("%s-%d", region, number), region).Description.PeerAddress)
		}
	}
	for _, node := range c.Nodes {
		node.JoinAddresses = slices.Clone(addresses)
		c.Boot(node)
	}
	c.Nodes[0].Init([]byte(cmp.Or(options.Settings, "{}")), func(err error) {
		if err != nil {
			t.Fatalf("init: %v", err)
		}
	})
	c.WaitUntil("all nodes are ready", time.Minute, func() bool {
		return !slices.ContainsFunc(c.Nodes, func(node *Node) bool { return !node.IsReady() })
	})
	c.RunFor(5 * time.Second)
	return c
}

func (o Options) findRoundTrip(from, to string) time.Duration {
	if o.RoundTrip != 0 {
		return o.RoundTrip
	}
	if o.FindRoundTrip != nil {
		return o.FindRoundTrip(from, to)
	}
	return FindDefaultRoundTrip(from, to)
}

// FindDefaultRoundTrip returns the round trip between two of netemu.DefaultRegions.
func FindDefaultRoundTrip(from, to string) time.Duration {
	regions := netemu.DefaultRegions
	return time.Duration(netemu.DefaultRTTMillis[slices.Index(regions, from)][slices.Index(regions, to)]) * time.Millisecond
}

// Boot starts node on its Engine.
func (c *Cluster) Boot(node *Node) { c.BootOn(node, node.Engine) }

// BootOn starts node on an engine that the caller manages.
func (c *Cluster) BootOn(node *Node, engine storage.Engine) {
	bootID := topology.BootID(c.Rand().Uint64() | 1)
	self := node.Description
	var err error
	if self.ID, err = services.StartBoot(engine, bootID, c.Rand()); err != nil {
		c.t.Fatalf("start a boot of %s: %v", self.Name, err)
	}
	node.Node = c.StartNode(self)
	node.Boot, node.Failure = bootID, nil
	node.Versions = version.NewGate(cmp.Or(node.SupportedVersions, version.Supported))
	config := services.Config{
		Versions: node.Versions,
		Loop:     node.Node, Network: node.Node, Engine: engine, BootID: bootID, Self: self, JoinAddresses: node.JoinAddresses,
		Volatile: &node.volatile, DisablePlanner: !c.options.EnablePlanner, CatalogShardCount: 2, Logger: slog.New(slog.DiscardHandler),
	}
	if c.options.Configure != nil {
		c.options.Configure(&config)
	}
	if node.Services, err = services.New(config); err != nil {
		c.t.Fatalf("start %s: %v", self.Name, err)
	}
}

func (c *Cluster) handleFailure(failed *virtualtime.Node, err error) {
	node := c.Nodes[slices.IndexFunc(c.Nodes, func(node *Node) bool { return node.Node == failed })]
	if node.Failure = err; errors.Is(err, c.options.ExpectedFailure) {
		return
	}
	if !errors.Is(err, services.ErrRestart) {
		c.t.Fatalf("node %s failed: %v", failed.Self.Name, err)
	}
	c.After(0, func() { c.Boot(node) })
}

// Node returns the node with name, or the first node of the region with that name.
func (c *Cluster) Node(name string) *Node {
	return c.Nodes[slices.IndexFunc(c.Nodes, func(node *Node) bool { return node.Description.Name == name || node.Description.Region == name })]
}

// Kill ends the processes of nodes, which lose their unsynced writes and keep their shared memory.
func (c *Cluster) Kill(nodes ...*Node) {
	for _, node := range nodes {
		node.Crash()
		node.Engine = node.Engine.CrashClone(0)
	}
}

// CutPower is Kill, and also clears the shared memory.
func (c *Cluster) CutPower(nodes ...*Node) {
	for _, node := range nodes {
		c.Kill(node)
		node.volatile = rollback.MemoryStore{}
	}
}

// Restart crashes nodes, if they run, and starts them again without their unsynced writes.
func (c *Cluster) Restart(nodes ...*Node) {
	c.CutPower(nodes...)
	for _, node := range nodes {
		c.Boot(node)
	}
}

// WaitUntil fails the test if condition does not hold within timeout.
func (c *Cluster) WaitUntil(description string, timeout time.Duration, condition func() bool) {
	c.t.Helper()
	if !c.RunUntil(timeout, condition) {
		c.t.Fatalf("timed out after %v waiting until %s", timeout, description)
	}
}

// NewRequest encodes a Redis command for node.
func (c *Cluster) NewRequest(node *Node, words ...string) *kv.Request {
	arguments := make([][]byte, len(words))
	for index, word := range words {
		arguments[index] = []byte(word)
	}
	request, sent, err := &kv.Request{}, command.FindSpec(arguments[0]), error(nil)
	if sent.IsScript() {
		sent, err = command.NewScriptRegistry().Resolve(command.ScriptContext{}, sent, arguments, nil)
	}
	if err == nil {
		err = sent.Encode(request, resp.RESP2, arguments)
	}
	if err != nil {
		c.t.Fatalf("encode %q: %v", words, err)
	}
	request.Deadline = node.Now().Add(RequestTimeout)
	return request
}

// Run executes a Redis command at node, and returns its RESP2 reply.
func (c *Cluster) Run(node *Node, words ...string) (string, error) {
	c.t.Helper()
	var response *kv.Response
	node.Executor.Submit(c.NewRequest(node, words...), func(received kv.Response) { response = &received })
	c.WaitUntil(fmt.Sprintf("%q has a response", words), 2*RequestTimeout, func() bool { return response != nil })
	return string(response.Result), response.Err
}

// MustRun is Run for a command that must not fail.
func (c *Cluster) MustRun(node *Node, words ...string) string {
	c.t.Helper()
	reply, err := c.Run(node, words...)
	if err != nil {
		c.t.Fatalf("%q at %s: %v", words, node.Self.Name, err)
	}
	return reply
}

// TryRead returns the reply to a read if node serves it at once, under its own lease.
func (c *Cluster) TryRead(node *Node, words ...string) (reply string, ok bool) {
	result, ok := node.Host.TryRead(c.NewRequest(node, words...), nil)
	return string(result), ok
}

// FindLeader returns the running node that leads the shard in the highest term, or nil.
func (c *Cluster) FindLeader(id shard.ID) *Node {
	var leader *Node
	var term uint64
	for _, node := range c.Nodes {
		if status, _ := node.Host.Status(id); node.IsRunning() && status.IsLeader && status.Term > term {
			leader, term = node, status.Term
		}
	}
	return leader
}
