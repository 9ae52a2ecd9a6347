package staging

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"sunkv/internal/platform/diskspace"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/storage/memstore"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

// reporter is the part of testing.T that rapid.T has too.
type reporter interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

type clusterOptions struct {
	world          virtualtime.Config
	regions        []string
	nodesPerRegion int
	service        Config
	// hidesCapacity leaves the link capacity out of the settings.
	hidesCapacity bool
	// watchesOnlyCounterparts gives a node one peer in each other region, instead of all nodes.
	watchesOnlyCounterparts bool
}

// testCluster runs Services around replicas that follow scripted logs.
type testCluster struct {
	t        reporter
	options  clusterOptions
	world    *virtualtime.World
	nodes    []*testNode
	members  []topology.Node
	settings topology.Settings
	random   *rand.ChaCha8
}

func newTestCluster(t reporter, options clusterOptions) *testCluster {
	virtualtime.SkipIfExcluded(t)
	if options.regions == nil {
		options.regions = []string{"a", "b", "c", "d"}
	}
	if options.world.RoundTrip == nil {
		options.world.RoundTrip = func(_, _ string) time.Duration { return 100 * time.Millisecond }
	}
	c := &testCluster{t: t, options: options, world: virtualtime.NewWorld(options.world), random: rand.NewChaCha8([32]byte{})}
	c.settings = topology.Settings{RetainedShare: 1, RepairAfterSeconds: 1e6}
	if !options.hidesCapacity {
		c.settings.LinkMbitS = options.world.LinkMbitS
	}
	for _, region := range options.regions {
		for index := range cmp.Or(options.nodesPerRegion, 1) {
			self := topology.Node{ID: topology.NodeID(len(c.nodes) + 1), Name: fmt.Sprint(region, index), Region: region}
			self.PeerAddress = self.Name
			c.members = append(c.members, self)
			c.nodes = append(c.nodes, &testNode{cluster: c, self: self, engine: memstore.New()})
		}
	}
	for _, node := range c.nodes {
		node.start()
	}
	c.world.RunFor(2 * time.Second)
	return c
}

func (c *testCluster) waitUntil(timeout time.Duration, description string, condition func() bool) time.Duration {
	c.t.Helper()
	start := c.world.Now()
	if !c.world.RunUntil(timeout, condition) {
		c.t.Fatalf("no %s within %v", description, timeout)
	}
	return c.world.Now() - start
}

func (c *testCluster) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatalf("unexpected error: %v", err)
	}
}

// testNode is a node's Topology and Host.
type testNode struct {
	shard.Host
	topology.Topology
	cluster  *testCluster
	self     topology.Node
	engine   *memstore.Engine
	loop     *virtualtime.Node
	monitor  *liveness.Monitor
	service  *Service
	replicas map[shard.ID]*shard.State
	observer shard.Observer
	// measureDisk is diskspace.Config.Measure from the next start on.
	measureDisk func() (diskspace.Usage, error)
}

func (n *testNode) Self() topology.Node                    { return n.self }
func (n *testNode) Regions() []string                      { return n.cluster.options.regions }
func (n *testNode) Settings() topology.Settings            { return n.cluster.settings }
func (n *testNode) Health(topology.NodeID) topology.Health { return topology.Live }

func (n *testNode) ListShardsWithDeletions() []shard.ID { return slices.Sorted(maps.Keys(n.replicas)) }

func (n *testNode) ReplicaBytes() (byteCount uint64) {
	for _, state := range n.replicas {
		byteCount += state.UserBytes
	}
	return byteCount
}

func (n *testNode) Observe(observer shard.Observer) { n.observer = observer }

func (n *testNode) Node(id topology.NodeID) (topology.Node, bool) {
	return n.cluster.nodes[id-1].self, true
}

func (n *testNode) Nodes() []topology.Node { return n.cluster.members }

func (n *testNode) RoundTrip(from, to string) time.Duration {
	if from == to {
		return time.Millisecond
	}
	return n.cluster.options.world.RoundTrip(from, to)
}

func (n *testNode) Status(id shard.ID) (shard.Status, bool) {
	state := n.replicas[id]
	return shard.Status{
		Config: state.GetConfig(), AppliedIndex: state.GetIndex(), UserBytes: state.GetUserBytes(),
		DeletionCount: state.GetDeletionCount(), DeletedKeyBytes: state.GetDeletedKeyBytes(),
	}, state != nil
}

func (n *testNode) start() {
	n.loop = n.cluster.world.StartNode(n.self)
	n.monitor = liveness.NewMonitor(liveness.Config{
		Loop: n.loop, Network: n.loop, Self: n.self, BootID: n.loop.Boot,
		CountRegions: func() int { return len(n.Regions()) },
		FindRegion:   func(id topology.NodeID) string { return n.cluster.nodes[id-1].self.Region },
	})
	for _, other := range n.cluster.nodes {
		if options := n.cluster.options; !options.watchesOnlyCounterparts || (int(other.self.ID)-int(n.self.ID))%options.nodesPerRegion == 0 {
			n.monitor.Watch(other.self.ID)
		}
	}
	config := n.cluster.options.service
	config.Loop, config.Network, config.Engine, config.Topology, config.Liveness = n.loop, n.loop, n.engine, n, n.monitor
	config.Logger, config.DiskSpace = slog.New(slog.DiscardHandler), &diskspace.Ledger{}
	config.DiskSpace.Start(diskspace.Config{
		Loop: n.loop, Measure: n.measureDisk, CountDataBytes: n.ReplicaBytes, OnChange: func(bool) {}, ReclaimSpace: n.engine.ReclaimSpace, Logger: config.Logger,
	})
	var err error
	n.service, err = New(config)
	n.cluster.check(err)
	n.service.Start(n)
	earlier := slices.Sorted(maps.Keys(n.replicas))
	n.replicas = make(map[shard.ID]*shard.State)
	for _, id := range earlier {
		state, err := shard.LoadState(n.engine, id)
		n.cluster.check(err)
		if state != nil {
			n.replicas[id] = state
		}
		if n.service.IsInstalling(id) {
			n.service.FinishInstall(id, func() {})
		}
	}
}

// restart loses all unsynced batches after the first keptBatchCount.
func (n *testNode) restart(keptBatchCount int) {
	n.loop.Crash()
	n.engine = n.engine.CrashClone(keptBatchCount)
	n.start()
}

// testEntry writes value to key, or deletes key if value is nil.
type testEntry struct {
	key   string
	value []byte
}

// testShard is a committed log. Entry i has index i+1.
type testShard struct {
	cluster *testCluster
	config  *shard.Config
	log     [][]testEntry
}

// createShard gives each member a replica with recordCount incompressible records.
func (c *testCluster) createShard(id shard.ID, recordCount, valueBytes int, members ...*testNode) *testShard {
	var voters []topology.Node
	for _, member := range members {
		voters = append(voters, member.self)
	}
	s := &testShard{cluster: c, config: shard.NewConfig(id, fmt.Sprint("shard", id), voters), log: make([][]testEntry, 1)}
	for index := range recordCount {
		s.log[0] = append(s.log[0], testEntry{fmt.Sprintf("key%06d", index), c.generateValue(valueBytes)})
	}
	for _, member := range members {
		member.replicas[id] = &shard.State{Config: s.config, Term: 1, HasRecordSum: true}
		s.applyAll(member)
	}
	return s
}

func (c *testCluster) generateValue(length int) []byte {
	value := make([]byte, length)
	_, _ = c.random.Read(value)
	return value
}

func (s *testShard) id() shard.ID      { return s.config.ShardID() }
func (s *testShard) lastIndex() uint64 { return uint64(len(s.log)) }

func (s *testShard) appendEntry(key string, value []byte) {
	s.log = append(s.log, []testEntry{{key, value}})
}

func (s *testShard) applyAll(nodes ...*testNode) {
	for _, node := range nodes {
		s.applyUpTo(node, s.lastIndex())
	}
}

func (s *testShard) applyUpTo(node *testNode, index uint64) {
	if node.replicas[s.id()] == nil || node.service.IsInstalling(s.id()) {
		return
	}
	state := node.replicas[s.id()].CopyShallow()
	batch := node.engine.NewIndexedBatch()
	writer := state.BeginWrites(batch)
	defer writer.Release()
	for ; state.Index < index; state.Index++ {
		writer.SetIndex(state.Index + 1)
		for _, entry := range s.log[state.Index] {
			if entry.value == nil {
				writer.Delete([]byte(entry.key))
			} else {
				writer.Put([]byte(entry.key), entry.value)
			}
		}
	}
	s.cluster.check(state.FinishWrites(batch, writer))
	shard.PutState(batch, state, true)
	s.cluster.check(batch.Commit(true))
	node.replicas[s.id()] = state
}

// checkRecords fails unless the node's records are the result of the log up to index.
func (s *testShard) checkRecords(node *testNode, index uint64) {
	s.cluster.t.Helper()
	expected, actual := make(map[string]string), make(map[string]string)
	for _, entry := range slices.Concat(s.log[:index]...) {
		if expected[entry.key] = string(entry.value); entry.value == nil {
			delete(expected, entry.key)
		}
	}
	reader := storage.NewShardReader(node.engine, uint64(s.id()))
	defer reader.Release()
	reader.Scan(nil, nil, false, func(key, value []byte) bool {
		actual[string(key)] = string(value)
		return true
	})
	s.cluster.check(reader.Err())
	if !maps.Equal(expected, actual) {
		s.cluster.t.Fatalf("the %d records on %s differ from the %d records at index %d", len(actual), node.self.Name, len(expected), index)
	}
}

func (s *testShard) buildRequest(priority Priority) Request {
	leader := s.cluster.nodes[s.config.Members[0].NodeId-1].replicas[s.id()]
	return Request{Config: s.config, Priority: priority, SizeBytes: leader.GetUserBytes(), AppliedIndex: leader.GetIndex()}
}

func (n *testNode) stage(request Request) {
	_, err := n.service.Stage(request)
	n.cluster.check(err)
}

func (n *testNode) isReady(s *testShard) bool {
	request := n.service.transfers[s.id()].request
	return request != nil && request.isReady
}

func (n *testNode) waitUntilReady(s *testShard) time.Duration {
	n.cluster.t.Helper()
	return n.cluster.waitUntil(10*time.Minute, "ready copy", func() bool { return n.isReady(s) })
}

// startCatchUp does what a Host does for a replica that the log cannot reach, and checks the installed records.
func (n *testNode) startCatchUp(s *testShard, minIndex uint64) (isDone *bool) {
	isDone = new(bool)
	own := n.replicas[s.id()]
	request := shard.CatchUpRequest{Config: s.config, MinIndex: minIndex, IsInitialized: own != nil, BaseIndex: own.GetIndex()}
	n.service.CatchUp(request, func(state *shard.State) {
		if state.Index < minIndex {
			n.cluster.t.Fatalf("ready state has index %d, expected at least %d", state.Index, minIndex)
		}
		if state.Index < n.replicas[s.id()].GetIndex() {
			n.service.CancelCatchUp(s.id())
			*isDone = true
			return
		}
		batch := n.engine.NewBatch()
		n.service.PrepareInstall(s.id())(batch)
		shard.PutState(batch, state, true)
		n.cluster.check(batch.Commit(true))
		n.replicas[s.id()] = state
		n.service.FinishInstall(s.id(), func() {
			s.checkRecords(n, n.replicas[s.id()].Index)
			*isDone = true
		})
	})
	return isDone
}

func (n *testNode) catchUp(s *testShard) time.Duration {
	n.cluster.t.Helper()
	isDone := n.startCatchUp(s, s.lastIndex())
	return n.cluster.waitUntil(10*time.Minute, "finished catch-up", func() bool { return *isDone })
}

// retain removes the node's replica as a Host does.
func (n *testNode) retain(s *testShard) {
	batch := n.engine.NewBatch()
	n.service.PrepareRetain(n.replicas[s.id()])(batch)
	batch.Delete(shard.EncodeReplicaKey(s.id(), shard.SuffixApplied))
	n.cluster.check(batch.Commit(true))
	delete(n.replicas, s.id())
	n.service.FinishRetain(s.id())
}

func (n *testNode) countKeys(prefix byte, id shard.ID) (keyCount int) {
	lower, upper := encodeBounds(prefix, id, nil)
	n.cluster.check(n.engine.Scan(lower, upper, false, func(_, _ []byte) bool {
		keyCount++
		return true
	}))
	return keyCount
}
