package router

import (
	"math"
	"slices"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

const (
	clientDeadline = 2500 * time.Millisecond
	// regionSpacing is the round trip between neighbors. The regions a to e lie on a line, with the nodes 1 to 5.
	regionSpacing = 50 * time.Millisecond
	nodeCount     = 5
)

func computeRoundTrip(from, to string) time.Duration {
	return time.Duration(max(from[0], to[0])-min(from[0], to[0])) * regionSpacing
}

func describeNode(id topology.NodeID) topology.Node {
	return topology.Node{ID: id, Region: string(rune('a' + id - 1))}
}

// fakeGroup stands for all replicas of a shard. It commits at once, and follows the session rules of shard.Write.
type fakeGroup struct {
	config    *shard.Config
	leader    topology.NodeID
	term      uint64
	isStarted bool
	sessions  map[uint64]uint64
	applied   []string
	// forcedOutcomes replaces the handling of the next proposals.
	forcedOutcomes []shard.Outcome
	evictedIndex   uint64
	readNodes      []topology.NodeID
	resultBytes    int
	// writeResultBytes, unless it is 0, is the size of a write's result, which is otherwise its payload.
	writeResultBytes int
}

type fixture struct {
	t           testing.TB
	world       *virtualtime.World
	nodes       map[topology.NodeID]*virtualtime.Node
	routers     map[topology.NodeID]*Router
	groups      map[string]*fakeGroup
	settings    topology.Settings
	members     []topology.Node
	lookupCount int
	demand      []demandRecord
	// forwardedBytes is the sum of all routers' calls of Config.AddForwardedBytes.
	forwardedBytes int
}

type demandRecord struct {
	name             string
	isWrite, isLocal bool
}

func newFixture(t testing.TB, linkMbitS float64) *fixture {
	f := &fixture{
		t: t, world: virtualtime.NewWorld(virtualtime.Config{RoundTrip: computeRoundTrip, LinkMbitS: linkMbitS}),
		nodes: make(map[topology.NodeID]*virtualtime.Node), routers: make(map[topology.NodeID]*Router), groups: make(map[string]*fakeGroup),
	}
	for id := topology.NodeID(1); id <= nodeCount; id++ {
		node := f.world.StartNode(describeNode(id))
		services := &fakeServices{fixture: f, node: node}
		monitor := liveness.NewMonitor(liveness.Config{
			Loop: node, Network: node, Self: node.Self, BootID: node.Boot,
			CountRegions: func() int { return nodeCount },
			FindRegion:   func(id topology.NodeID) string { return describeNode(id).Region },
		})
		for peerID := topology.NodeID(1); peerID <= nodeCount; peerID++ {
			monitor.Watch(peerID)
		}
		f.nodes[id], f.routers[id] = node, New(Config{
			Loop: node, Network: node, Host: services, Topology: services, Liveness: monitor, BootID: node.Boot, Demand: f,
			SelectMachine:     func(string) kv.StateMachine { return missingKeyMachine{} },
			FindQueueLimit:    func(topology.NodeID) int { return math.MaxInt },
			MeasureQueueDelay: func(topology.NodeID) time.Duration { return 0 },
			AddForwardedBytes: func(byteCount int) { f.forwardedBytes += byteCount },
		})
		f.routers[id].SetCatalog(services)
	}
	f.world.RunFor(time.Second)
	return f
}

func (*fixture) ObserveWait(string, uint32) {}
func (*fixture) ObserveMiss(string, uint32) {}

func (f *fixture) ObserveRequest(name string, _ uint32, isWrite, isLocal bool) {
	f.demand = append(f.demand, demandRecord{name, isWrite, isLocal})
}

// addShard adds a running group with voters on the nodes 1 to 3, led by node 1.
func (f *fixture) addShard(name string) *fakeGroup {
	group := f.recordShard(name, 1, 2, 3)
	group.isStarted = true
	return group
}

func (f *fixture) recordShard(name string, voters ...topology.NodeID) *fakeGroup {
	var nodes []topology.Node
	for _, id := range voters {
		nodes = append(nodes, describeNode(id))
	}
	f.groups[name] = &fakeGroup{
		config: shard.NewConfig(shard.ID(len(f.groups)+1), name, nodes), leader: voters[0], term: 1, sessions: make(map[uint64]uint64),
	}
	return f.groups[name]
}

func (f *fixture) electLeader(group *fakeGroup, leader topology.NodeID) {
	group.leader = leader
	group.term++
	f.notifyMembers(group)
}

func (f *fixture) notifyMembers(group *fakeGroup) {
	for _, member := range group.config.Members {
		f.nodes[member.Node()].Post(func() { f.routers[member.Node()].OnShardChange(group.config.ShardID()) })
	}
}

type call struct {
	kv.Response
	isDone  bool
	latency time.Duration
}

func (f *fixture) submit(id topology.NodeID, request *kv.Request) *call {
	submitted, startedAt := &call{}, f.world.Now()
	request.Deadline = f.nodes[id].Now().Add(clientDeadline)
	f.routers[id].Submit(request, func(response kv.Response) {
		if submitted.isDone {
			f.t.Errorf("request %q finished twice", request.Payload)
		}
		*submitted = call{Response: response, isDone: true, latency: f.world.Now() - startedAt}
	})
	return submitted
}

func (f *fixture) submitWrites(id topology.NodeID, name string, payloads ...string) (calls []*call) {
	for _, payload := range payloads {
		calls = append(calls, f.submit(id, &kv.Request{Shard: name, Write: true, Payload: []byte(payload)}))
	}
	return calls
}

func (f *fixture) submitRead(id topology.NodeID, name string) *call {
	return f.submit(id, &kv.Request{Shard: name, Payload: []byte("read")})
}

func (f *fixture) waitForCalls(calls ...*call) {
	f.t.Helper()
	for _, submitted := range calls {
		if !f.world.RunUntil(2*clientDeadline, func() bool { return submitted.isDone }) || submitted.latency > clientDeadline {
			f.t.Fatalf("request did not finish by its deadline of %v", clientDeadline)
		}
	}
}

func (f *fixture) requireSuccess(calls ...*call) {
	f.t.Helper()
	f.waitForCalls(calls...)
	for index, submitted := range calls {
		if submitted.Err != nil {
			f.t.Fatalf("request %d failed: %v", index, submitted.Err)
		}
	}
}

func (f *fixture) requireApplied(group *fakeGroup, expected ...string) {
	f.t.Helper()
	if !slices.Equal(group.applied, expected) {
		f.t.Fatalf("applied %q, expected %q", group.applied, expected)
	}
}

type missingKeyMachine struct{ kv.StateMachine }

func (missingKeyMachine) Read(kv.Reader, int64, []byte, []byte) ([]byte, kv.ReadStatus) {
	return []byte("missing"), kv.ReadEmpty
}

// fakeServices is the shard.Host, the topology.Topology and the Catalog of one node.
type fakeServices struct {
	shard.Host
	topology.Topology
	fixture *fixture
	node    *virtualtime.Node
}

func (s *fakeServices) Self() topology.Node                            { return s.node.Self }
func (s *fakeServices) Node(id topology.NodeID) (topology.Node, bool)  { return describeNode(id), true }
func (s *fakeServices) Nodes() []topology.Node                         { return s.fixture.members }
func (s *fakeServices) Regions() []string                              { return []string{"a", "b", "c", "d", "e"} }
func (s *fakeServices) EarlierOwners(string, uint16) []topology.NodeID { return nil }
func (s *fakeServices) RoundTrip(from, to string) time.Duration        { return computeRoundTrip(from, to) }
func (s *fakeServices) Settings() topology.Settings                    { return s.fixture.settings }
func (s *fakeServices) Health(topology.NodeID) topology.Health         { return topology.Live }
func (s *fakeServices) Observe(shard.Observer)                         {}
func (s *fakeServices) FindSystemShard(string) *shard.Config           { return nil }
func (s *fakeServices) SlotOwner(region string, _ uint16) topology.NodeID {
	return topology.NodeID(region[0]-'a') + 1
}

func (*fakeServices) BrokenPaths() []topology.BrokenPath { return nil }

func (*fakeServices) FindRecordShardID(string) shard.ID { return 0 }

func (s *fakeServices) FindDroppedTokens(_ string, _ [][]byte, _ mono.Time, done func([]uint64, error)) {
	s.node.Defer(func() { done(nil, nil) })
}

func (*fakeServices) FindOtherName(_ string, _ uint64, _ mono.Time, done func(string, error)) {
	done("", nil)
}

func (s *fakeServices) Lookup(name string, _ mono.Time, done func(*shard.Config, error)) {
	s.fixture.lookupCount++
	var config *shard.Config
	if group := s.fixture.groups[name]; group != nil {
		config = group.config
	}
	s.node.NewTimer(func() { done(config, nil) }).Reset(2 * regionSpacing)
}

func (s *fakeServices) Create(name string, deadline mono.Time, done func(*shard.Config, error)) {
	if self := s.node.Self.ID; s.fixture.groups[name] == nil {
		s.fixture.recordShard(name, self, self%nodeCount+1, (self+1)%nodeCount+1)
	}
	s.Lookup(name, deadline, done)
}

func (s *fakeServices) CreateShard(config *shard.Config) {
	group := s.fixture.groups[string(config.Name)]
	group.isStarted = true
	s.fixture.notifyMembers(group)
}

func (s *fakeServices) findGroup(id shard.ID) *fakeGroup {
	for _, group := range s.fixture.groups {
		if group.config.ShardID() == id && group.isStarted && group.config.FindNode(s.node.Self.ID) != nil {
			return group
		}
	}
	return nil
}

func (s *fakeServices) FindShard(name string) (shard.ID, bool) {
	if group := s.fixture.groups[name]; group != nil {
		return group.config.ShardID(), s.findGroup(group.config.ShardID()) != nil
	}
	return 0, false
}

func (s *fakeServices) Status(id shard.ID) (shard.Status, bool) {
	group, self := s.findGroup(id), s.node.Self.ID
	if group == nil {
		return shard.Status{}, false
	}
	return shard.Status{
		Config: group.config, Term: group.term, AppliedIndex: group.evictedIndex + uint64(len(group.applied)), Leader: group.leader,
		IsLeader: group.leader == self, HasLease: group.leader == self || group.config.IsReader(self),
	}, true
}

func (s *fakeServices) TryRead(request *kv.Request, _ []byte) ([]byte, bool) {
	id, _ := s.FindShard(request.Shard)
	status, _ := s.Status(id)
	return nil, status.HasLease
}

func (s *fakeServices) Read(id shard.ID, request *kv.Request, done func(shard.Outcome, []byte)) {
	outcome, result := shard.OutcomeRedirect, []byte(nil)
	if status, _ := s.Status(id); status.HasLease && len(request.Payload) > 0 {
		group := s.findGroup(id)
		group.readNodes = append(group.readNodes, s.node.Self.ID)
		outcome, result = shard.OutcomeDone, make([]byte, group.resultBytes)
		if string(request.Payload) == "expired" {
			outcome = shard.OutcomeNeedsWrite
		}
	}
	s.node.Post(func() { done(outcome, result) })
}

func (s *fakeServices) Propose(id shard.ID, write *shard.Write, done func(shard.Outcome, []byte)) {
	outcome, result := shard.OutcomeRedirect, write.Payload
	if group := s.findGroup(id); group != nil && group.leader == s.node.Self.ID {
		if outcome = group.apply(write); group.writeResultBytes > 0 && outcome == shard.OutcomeDone {
			result = make([]byte, group.writeResultBytes)
		}
	}
	s.node.Post(func() { done(outcome, result) })
}

func (g *fakeGroup) apply(write *shard.Write) shard.Outcome {
	sequence, isKnown := g.sessions[write.Session]
	switch {
	case len(g.forcedOutcomes) > 0:
		outcome := g.forcedOutcomes[0]
		g.forcedOutcomes = g.forcedOutcomes[1:]
		return outcome
	case !isKnown && write.BaseIndex < g.evictedIndex:
		return shard.OutcomeStaleBase
	case sequence >= write.Sequence:
		return shard.OutcomeDone
	case sequence < write.PreviousSequence:
		return shard.OutcomeOutOfOrder
	}
	g.sessions[write.Session] = write.Sequence
	g.applied = append(g.applied, string(write.Payload))
	return shard.OutcomeDone
}

func (missingKeyMachine) Apply(txn kv.Txn, payload []byte) []byte {
	txn.Put(payload, nil)
	return nil
}
