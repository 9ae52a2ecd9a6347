package prefill

import (
	"bytes"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/resp"
	"sunkv/internal/replication/bandwidth"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/replication/recordcache"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
	"sunkv/internal/version"
)

const (
	testRoundTrip   = 250 * time.Millisecond
	testTimestampMs = 1_800_000_000_000
)

// The first node has the caches. The others have a replica of every shard, and the last one is farther away.
var testNodes = []topology.Node{{ID: 1, Name: "a", Region: "a"}, {ID: 2, Name: "b", Region: "b"}, {ID: 3, Name: "c", Region: "c"}}

func findTestRoundTrip(from, to string) time.Duration {
	if from == "c" || to == "c" {
		return testRoundTrip + 10*time.Millisecond
	}
	return testRoundTrip
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func encodeCommand(arguments ...any) []byte {
	words := make([][]byte, len(arguments))
	for index, argument := range arguments {
		if words[index], _ = argument.([]byte); words[index] == nil {
			words[index] = fmt.Append(nil, argument)
		}
	}
	var request kv.Request
	if err := command.FindSpec(words[0]).Encode(&request, resp.RESP2, words); err != nil {
		panic(fmt.Sprintf("encode %q: %v", words, err))
	}
	return request.Payload
}

// testShard is a replica's records, and the kv.Txn that changes them and collects the effects.
type testShard struct {
	*storage.ShardWriter
	t                    testing.TB
	engine               storage.Engine
	id, index, sizeBytes uint64
	batch                storage.IndexedBatch
	changeIndex          storage.ChangeIndex
	effects              recordcache.Effects
	recentReads          *RecentReads
}

func (s *testShard) Version() version.Number { return version.Max }
func (s *testShard) TermEpoch() uint32       { return 0 }
func (s *testShard) TimestampMs() int64      { return testTimestampMs }
func (s *testShard) HasClusterTime() bool    { return true }
func (s *testShard) ElapsedMs() int64        { return 0 }
func (s *testShard) MaintenanceDue() int64   { return 0 }
func (s *testShard) SetMaintenanceDue(int64) {}
func (s *testShard) Insert(key, value []byte) {
	s.ShardWriter.Insert(key, value)
	s.effects = s.effects.AppendPut(key, value)
}
func (s *testShard) Put(key, value []byte) {
	s.ShardWriter.Put(key, value)
	s.effects = s.effects.AppendPut(key, value)
}
func (s *testShard) Delete(key []byte) {
	s.ShardWriter.Delete(key)
	s.effects = s.effects.AppendDelete(key)
}

// applyWrite adds a command to the open batch.
func (s *testShard) applyWrite(arguments ...any) {
	if s.batch == nil {
		s.batch, s.effects = s.engine.NewIndexedBatch(), nil
		s.ShardWriter = storage.NewShardWriter(s.batch, s.id)
		s.RecordWriter().TrackChanges(s.changeIndex, s.index, s.sizeBytes)
	}
	s.index++
	s.SetIndex(s.index)
	if reply := (command.Machine{}).Apply(s, encodeCommand(arguments...)); reply[0] == '-' {
		s.t.Fatalf("%v returned %q", arguments[:2], reply)
	}
}

// loadWrite is applyWrite for a shard without a cache. It commits large batches.
func (s *testShard) loadWrite(arguments ...any) {
	s.applyWrite(arguments...)
	if s.batch.SizeBytes() > 64<<10 {
		s.commitBatch()
	}
}

func (s *testShard) commitBatch() {
	if s.batch == nil {
		return
	}
	var err error
	s.sizeBytes += uint64(s.ByteDelta())
	s.changeIndex, err = s.RecordWriter().FinishChanges(s.batch, s.sizeBytes)
	requireNoError(s.t, err)
	requireNoError(s.t, s.batch.Commit(false))
	s.Release()
	s.batch = nil
}

// sampleRead runs a read at the replica, which samples it.
func (s *testShard) sampleRead(arguments ...any) {
	reader := storage.NewShardReader(s.engine, s.id)
	defer reader.Release()
	command.Machine{}.Read(reader, testTimestampMs, encodeCommand(arguments...), nil)
	first, last := reader.LookedUpPrefixes()
	s.recentReads.SetShardBytes(s.sizeBytes)
	s.recentReads.RecordRead(mono.Time(s.recentReads.totalCount)*mono.Time(time.Second), first, last)
}

type testTopology struct {
	topology.Topology
	self      topology.Node
	linkMbitS float64
}

func (v testTopology) Self() topology.Node                           { return v.self }
func (v testTopology) Nodes() []topology.Node                        { return testNodes }
func (v testTopology) Regions() []string                             { return []string{"a", "b", "c"} }
func (v testTopology) Health(topology.NodeID) topology.Health        { return topology.Live }
func (v testTopology) Settings() topology.Settings                   { return topology.Settings{LinkMbitS: v.linkMbitS} }
func (v testTopology) Node(id topology.NodeID) (topology.Node, bool) { return testNodes[id-1], true }
func (v testTopology) RoundTrip(from, to string) time.Duration       { return findTestRoundTrip(from, to) }

// countingReader counts the bytes that scans pass.
type countingReader struct {
	storage.Reader
	scannedBytes *int
}

func (s countingReader) Scan(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) error {
	return s.Reader.Scan(lower, upper, reverse, func(key, value []byte) bool {
		*s.scannedBytes += len(key) + len(value)
		return visit(key, value)
	})
}

// testCluster runs Services in virtual time. It delivers effects, and the fills of misses, after fixed delays.
type testCluster struct {
	*virtualtime.World
	t      testing.TB
	shards map[uint64]*testShard
	// service, budget and pool are those of the first node.
	service      *Service
	budget       *bandwidth.Budget
	pool         *recordcache.Pool
	scannedBytes int
}

func newTestCluster(t testing.TB, linkMbitS float64, workingSet kv.WorkingSet) *testCluster {
	c := &testCluster{World: virtualtime.NewWorld(virtualtime.Config{RoundTrip: findTestRoundTrip, LinkMbitS: linkMbitS}), t: t, shards: make(map[uint64]*testShard)}
	for _, self := range testNodes {
		loop, clusterView := c.StartNode(self), testTopology{self: self, linkMbitS: linkMbitS}
		monitor := liveness.NewMonitor(liveness.Config{
			Loop: loop, Network: loop, Self: self, BootID: loop.Boot, CountRegions: func() int { return len(testNodes) },
			FindRegion: func(id topology.NodeID) string { return testNodes[id-1].Region },
		})
		for _, other := range testNodes {
			monitor.Watch(other.ID)
		}
		budget := bandwidth.New(bandwidth.Config{Loop: loop, Network: loop, Topology: clusterView, Liveness: monitor, Logger: slog.New(slog.DiscardHandler)})
		service := New(Config{Loop: loop, Network: loop, Topology: clusterView, WorkingSet: workingSet, FindLink: budget.Link, OpenSource: c.openSource})
		if c.service == nil {
			c.service, c.budget, c.pool = service, budget, recordcache.NewPool(loop, 1<<30)
		}
	}
	c.RunFor(2 * time.Second)
	return c
}

func (c *testCluster) openSource(id shard.ID, _ topology.NodeID) (Source, bool) {
	source := c.shards[uint64(id)]
	return Source{RecentReads: source.recentReads, Read: func(read func(storage.Reader, *shard.State) error) (*shard.FillOrigin, bool) {
		return &shard.FillOrigin{Index: source.index}, read(countingReader{source.engine, &c.scannedBytes}, nil) == nil
	}}, true
}

// testCache is a cache on the first node.
type testCache struct {
	*recordcache.Cache
	cluster              *testCluster
	shard                *testShard
	transfer             *Transfer
	readCount, missCount int
}

func (c *testCluster) startCache(source *testShard) *testCache {
	c.shards[source.id] = source
	cache := c.pool.NewCache(source.id, source.index)
	installFill := func(origin *shard.FillOrigin, fill recordcache.Fill) bool {
		return cache.Install(origin.Index, fill) == nil
	}
	transfer := c.service.Start(Target{Cache: cache, InstallFill: installFill, ListSources: func() []topology.NodeID { return []topology.NodeID{3, 2} }})
	return &testCache{Cache: cache, cluster: c, shard: source, transfer: transfer}
}

func (c *testCache) runWrite(arguments ...any) {
	c.shard.applyWrite(arguments...)
	c.shard.commitBatch()
	index, effects := c.shard.index, c.shard.effects
	c.cluster.After(testRoundTrip/2, func() { requireNoError(c.cluster.t, c.Apply(index, effects)) })
}

// runRead compares a hit with the replica's reply, unless effects are in flight. It forwards a miss.
func (c *testCache) runRead(arguments ...any) {
	payload, reader, records := encodeCommand(arguments...), c.NewReader(), storage.NewShardReader(c.shard.engine, c.shard.id)
	defer reader.Release()
	defer records.Release()
	recorder := recordcache.NewRecorder(records, 256<<10)
	actual, _ := command.Machine{}.Read(reader, testTimestampMs, payload, nil)
	expected, _ := command.Machine{}.Read(recorder, testTimestampMs, payload, nil)
	if c.readCount++; reader.IsMiss() {
		c.missCount++
		index, fill := c.shard.index, recorder.EncodeFill()
		c.cluster.After(testRoundTrip, func() {
			requireNoError(c.cluster.t, c.Install(index, fill))
			c.transfer.ObserveMiss(fill)
		})
	} else if c.Index() == c.shard.index && !bytes.Equal(actual, expected) {
		c.cluster.t.Fatalf("%v returned %.80q, expected %.80q", arguments, actual, expected)
	}
}
