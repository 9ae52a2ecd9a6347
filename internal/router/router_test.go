package router

import (
	"errors"
	"slices"
	"strconv"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

// newWarmFixture returns the shard "s", whose route node 5 has cached. Its leader, node 1, is 200 ms away.
func newWarmFixture(t *testing.T, linkMbitS float64) (*fixture, *fakeGroup) {
	f := newFixture(t, linkMbitS)
	group := f.addShard("s")
	f.requireSuccess(f.submitRead(5, "s"))
	f.world.RunFor(time.Second)
	group.readNodes = nil
	return f, group
}

// withholdFirst withholds the next message of kind, and stores it in the returned packet.
func (f *fixture) withholdFirst(kind peer.Kind) *virtualtime.Packet {
	withheld := &virtualtime.Packet{}
	f.world.SetFilter(func(packet *virtualtime.Packet) bool {
		if packet.Kind != kind || withheld.From != 0 {
			return true
		}
		*withheld = *packet
		return false
	})
	return withheld
}

func TestPipelinedWritesTakeOneRoundTrip(t *testing.T) {
	f, group := newWarmFixture(t, 0)
	calls := f.submitWrites(5, "s", "a", "b", "c")
	f.requireSuccess(calls...)
	f.requireApplied(group, "a", "b", "c")
	if latency := calls[2].latency; latency != 4*regionSpacing || f.lookupCount != 0 {
		t.Fatalf("latency = %v with %d catalog lookups, expected one round trip and none", latency, f.lookupCount)
	}
}

func TestForwardedBytesAreReportedUntilTheWriteEnds(t *testing.T) {
	f, _ := newWarmFixture(t, 0)
	f.withholdFirst(kindReply)
	calls := f.submitWrites(5, "s", "a")
	f.world.RunFor(regionSpacing)
	if expected := len("a") + attemptOverheadBytes; f.forwardedBytes != expected {
		t.Errorf("forwardedBytes is %d during the write, expected %d", f.forwardedBytes, expected)
	}
	f.requireSuccess(calls...)
	if f.forwardedBytes != 0 {
		t.Errorf("forwardedBytes is %d after a lost reply and a second attempt, expected 0", f.forwardedBytes)
	}
}

func TestWritesStayOrderedAndApplyOnce(t *testing.T) {
	for name, inject := range map[string]func(*fixture, *fakeGroup){
		"redirect":                      func(f *fixture, group *fakeGroup) { f.electLeader(group, 3) },
		"other leader of the same term": func(_ *fixture, group *fakeGroup) { group.leader = 3 },
		"lost attempt":                  func(f *fixture, _ *fakeGroup) { f.withholdFirst(kindAttempt) },
		"lost reply":                    func(f *fixture, _ *fakeGroup) { f.withholdFirst(kindReply) },
		"overload":                      func(_ *fixture, group *fakeGroup) { group.forcedOutcomes = []shard.Outcome{shard.OutcomeOverloaded} },
		"unknown":                       func(_ *fixture, group *fakeGroup) { group.forcedOutcomes = []shard.Outcome{shard.OutcomeUnknown} },
		"stale base":                    func(_ *fixture, group *fakeGroup) { group.evictedIndex = 100 },
		"paused leader": func(f *fixture, group *fakeGroup) {
			f.nodes[1].Pause()
			f.world.After(1800*time.Millisecond, func() { f.electLeader(group, 2) })
		},
		"cut link to the leader": func(f *fixture, _ *fakeGroup) { f.world.SetBlocked(1, 5, true) },
	} {
		t.Run(name, func(t *testing.T) {
			f, group := newWarmFixture(t, 0)
			inject(f, group)
			f.requireSuccess(f.submitWrites(5, "s", "a", "b", "c")...)
			f.requireApplied(group, "a", "b", "c")
		})
	}
}

func TestQueuedWriteIsNotSentAgain(t *testing.T) {
	f, group := newWarmFixture(t, 0)
	f.world.SetLinkRate("e", "a", 4)
	payload := string(make([]byte, 700_000))
	f.requireSuccess(f.submitWrites(5, "s", payload)...)
	f.requireApplied(group, payload)
	if sentBytes, _ := f.nodes[5].Traffic("a", peer.ClassReplication); sentBytes > 800_000 {
		t.Fatalf("sent %d bytes for a payload of %d", sentBytes, len(payload))
	}
}

func TestRefusedWriteIsNotAppliedByDuplicate(t *testing.T) {
	f, group := newWarmFixture(t, 0)
	group.forcedOutcomes = slices.Repeat([]shard.Outcome{shard.OutcomeOverloaded}, 100)
	var attempts []*virtualtime.Packet
	f.world.SetFilter(func(packet *virtualtime.Packet) bool {
		if packet.Kind == kindAttempt {
			attempts = append(attempts, packet)
		}
		return true
	})
	refused := f.submitWrites(5, "s", "a")[0]
	f.waitForCalls(refused)
	if !errors.Is(refused.Err, kv.ErrUnavailable) {
		t.Fatalf("error = %v, expected ErrUnavailable", refused.Err)
	}
	group.forcedOutcomes = nil
	for _, packet := range attempts {
		f.world.Deliver(packet)
	}
	f.world.RunFor(time.Second)
	f.requireApplied(group)
}

func TestUnansweredAttemptMakesOutcomeUnknown(t *testing.T) {
	f, group := newWarmFixture(t, 0)
	delayed := f.withholdFirst(kindAttempt)
	f.world.After(100*time.Millisecond, func() { f.electLeader(group, 0) })
	write := f.submitWrites(5, "s", "a")[0]
	f.waitForCalls(write)
	if !errors.Is(write.Err, kv.ErrOutcomeUnknown) {
		t.Fatalf("error = %v, expected ErrOutcomeUnknown", write.Err)
	}
	f.electLeader(group, 1)
	f.world.Deliver(delayed)
	f.world.RunFor(time.Second)
	f.requireApplied(group, "a")
}

func TestBaseIndexIsNotRaisedAfterUncertainAttempt(t *testing.T) {
	f, group := newWarmFixture(t, 0)
	f.withholdFirst(kindReply)
	write := f.submitWrites(5, "s", "a")[0]
	f.world.RunFor(300 * time.Millisecond)
	clear(group.sessions)
	group.evictedIndex = 100
	f.waitForCalls(write)
	if !errors.Is(write.Err, kv.ErrOutcomeUnknown) {
		t.Fatalf("error = %v, expected ErrOutcomeUnknown", write.Err)
	}
	f.requireApplied(group, "a")
}

func TestReadGoesToNearestResponsiveHolder(t *testing.T) {
	f, group := newWarmFixture(t, 0)
	group.config.Settings = &shard.Settings{Version: 1, ReaderNodes: []uint64{3}}
	for range 2 {
		f.requireSuccess(f.submitRead(5, "s"))
	}
	f.nodes[3].Pause()
	f.requireSuccess(f.submitRead(5, "s"))
	if expected := []topology.NodeID{1, 3, 1}; !slices.Equal(group.readNodes, expected) {
		t.Fatalf("reads ran on the nodes %v, expected %v", group.readNodes, expected)
	}
}

func TestReadThatNeedsWriteIsProposed(t *testing.T) {
	f, group := newWarmFixture(t, 0)
	f.requireSuccess(f.submit(5, &kv.Request{Shard: "s", Payload: []byte("expired")}))
	f.requireApplied(group, "expired")
}

func TestProposedReadFailsAsRead(t *testing.T) {
	f, group := newWarmFixture(t, 0)
	replyCount := 0
	f.world.SetFilter(func(packet *virtualtime.Packet) bool {
		if packet.Kind == kindReply {
			replyCount++
		}
		return packet.Kind != kindReply || replyCount == 1
	})
	read := f.submit(5, &kv.Request{Shard: "s", Payload: []byte("expired")})
	f.waitForCalls(read)
	if !errors.Is(read.Err, kv.ErrUnavailable) || errors.Is(read.Err, kv.ErrOutcomeUnknown) {
		t.Fatalf("error = %v, expected only ErrUnavailable", read.Err)
	}
	f.requireApplied(group, "expired")
}

func TestReadOfMissingShardNeedsLaterLookup(t *testing.T) {
	f := newFixture(t, 0)
	first := f.submitRead(5, "s")
	f.world.RunUntil(clientDeadline, func() bool { return f.lookupCount == 1 })
	f.addShard("s")
	second := f.submitRead(5, "s")
	f.requireSuccess(first, second)
	if string(first.Result) != "missing" || !first.Empty || second.Empty {
		t.Fatalf("responses = %+v and %+v, expected only the first to miss the shard", first.Response, second.Response)
	}
}

func TestBlockingReadOfMissingShardWaits(t *testing.T) {
	f := newFixture(t, 0)
	read := f.submit(5, &kv.Request{Shard: "s", BlockFor: time.Second})
	f.requireSuccess(read)
	if !read.Empty || read.latency < 700*time.Millisecond || len(f.groups) != 0 {
		t.Fatalf("response = %+v after %v with %d shards, expected a delayed empty one and no shard", read.Response, read.latency, len(f.groups))
	}
}

func TestWriteStartsMissingOrUnstartedShard(t *testing.T) {
	f := newFixture(t, 0)
	f.recordShard("recorded", 1, 2, 3)
	for name, expectedLeader := range map[string]topology.NodeID{"missing": 4, "recorded": 1} {
		f.requireSuccess(f.submitWrites(4, name, "a", "b")...)
		f.requireApplied(f.groups[name], "a", "b")
		if f.groups[name].leader != expectedLeader {
			t.Fatalf("node %d leads shard %q, expected node %d", f.groups[name].leader, name, expectedLeader)
		}
	}
}

func TestShardIsFoundAfterAllKnownMembersLeft(t *testing.T) {
	f := newFixture(t, 0)
	group := f.recordShard("s", 1)
	group.isStarted = true
	f.requireSuccess(f.submitWrites(5, "s", "a")...)
	group.config.Members[0].NodeId, group.config.Generation = 4, 2
	f.electLeader(group, 4)
	f.requireSuccess(f.submitWrites(5, "s", "b")...)
	f.requireApplied(group, "a", "b")
}

func TestResolveRefreshesOnlyWhenForced(t *testing.T) {
	f, group := newWarmFixture(t, 0)
	f.electLeader(group, 2)
	resolve := func(name string, forceRefresh bool) (location Location, err error) {
		isDone := false
		f.routers[5].Resolve(name, forceRefresh, func(found Location, foundErr error) { location, err, isDone = found, foundErr, true })
		f.world.RunUntil(2*resolveTimeout, func() bool { return isDone })
		return location, err
	}
	cached, _ := resolve("s", false)
	refreshed, _ := resolve("s", true)
	if _, err := resolve("other", false); cached.Leader != 1 || refreshed.Leader != 2 || !errors.Is(err, ErrShardNotFound) {
		t.Fatalf("cached = %v, refreshed = %v, error for a missing shard = %v", cached, refreshed, err)
	}
}

func TestDemandSeesEachClientRequestOnce(t *testing.T) {
	f := newFixture(t, 0)
	f.addShard("s")
	f.routers[1].TryRead(&kv.Request{Shard: "s"}, nil)
	f.routers[5].TryRead(&kv.Request{Shard: "s"}, nil)
	f.requireSuccess(f.submitRead(5, "s"))
	f.requireSuccess(f.submitWrites(1, "s", "a")...)
	f.waitForCalls(f.submitRead(1, topology.SystemShardPrefix+"catalog"))
	if expected := []demandRecord{{"s", false, true}, {"s", false, false}, {"s", true, true}}; !slices.Equal(f.demand, expected) {
		t.Fatalf("demand = %v, expected %v", f.demand, expected)
	}
}

func TestHotShardsDoNotStarveOthers(t *testing.T) {
	f, _ := newWarmFixture(t, 0)
	payload := string(make([]byte, 1<<20))
	var hotCalls []*call
	for index := range 20 {
		name := "hot" + strconv.Itoa(index)
		f.addShard(name).leader = 0
		hotCalls = append(hotCalls, f.submitWrites(5, name, slices.Repeat([]string{payload}, 100)...)...)
		f.world.RunFor(time.Millisecond)
	}
	if byteCount := f.routers[5].usage.byteCount; byteCount > computeNodeLimit().byteCount || !errors.Is(hotCalls[99].Err, errShardOverloaded) {
		t.Fatalf("%d bytes are pending, and the last write of a hot shard got %v", byteCount, hotCalls[99].Err)
	}
	f.requireSuccess(f.submitWrites(5, "s", "a")...)
	f.waitForCalls(hotCalls...)
	if f.routers[5].usage != (usage{}) {
		t.Fatalf("usage = %+v after all requests finished", f.routers[5].usage)
	}
}

func TestForwardedReadsDoNotFillLinkQueue(t *testing.T) {
	const linkMbitS, resultBytes, duration = 7, 1000, 20 * time.Second
	for name, configuredMbitS := range map[string]float64{"configured": linkMbitS, "twice too high": 2 * linkMbitS} {
		t.Run(name, func(t *testing.T) {
			f, group := newWarmFixture(t, linkMbitS)
			f.settings.LinkMbitS, group.resultBytes = configuredMbitS, resultBytes
			f.world.RunFor(5 * time.Second)
			var calls []*call
			var maxBacklog time.Duration
			for range duration / time.Millisecond {
				calls = append(calls, f.submitRead(5, "s"), f.submitRead(5, "s"), f.submitRead(5, "s"))
				f.world.RunFor(time.Millisecond)
				maxBacklog = max(maxBacklog, f.world.LinkBacklog("a", "e"))
			}
			f.waitForCalls(calls...)
			servedBytes := 0
			var lastLatency time.Duration
			for _, read := range calls {
				if read.Err == nil {
					lastLatency = read.latency
				}
				if servedBytes += len(read.Result); read.Err != nil && !errors.Is(read.Err, errLinkOverloaded) {
					t.Fatalf("error = %v, expected only refusals by the window", read.Err)
				}
			}
			utilization := float64(servedBytes) * 8 / (linkMbitS * 1e6 * duration.Seconds())
			t.Logf("backlog %v, utilization %.2f, latency %v", maxBacklog, utilization, lastLatency)
			if maxBacklog > 300*time.Millisecond || utilization < 0.6 || lastLatency > 450*time.Millisecond {
				t.Fatal("expected a backlog of at most 300 ms and a latency of at most 450 ms, at a utilization of at least 0.6")
			}
		})
	}
}

func TestIdleReadWindowIsTheNodesShareOfTheLink(t *testing.T) {
	const linkMbitS, regionNodeCount, resultBytes = 80, 10, 2000
	f, group := newWarmFixture(t, linkMbitS)
	f.settings.LinkMbitS, group.resultBytes = linkMbitS, resultBytes
	f.members = slices.Repeat([]topology.Node{describeNode(5)}, regionNodeCount)
	f.world.RunFor(10 * time.Second)
	var countsPerRoundTrip []int
	for range 20 {
		group.readNodes = nil
		for range 200 {
			for range 5 {
				f.submitRead(5, "s")
			}
			f.world.RunFor(time.Millisecond)
		}
		countsPerRoundTrip = append(countsPerRoundTrip, len(group.readNodes))
	}
	const linkCount = linkMbitS * 1e6 / 8 * 0.2 / resultBytes
	if first, last := countsPerRoundTrip[0], countsPerRoundTrip[19]; first > 2*linkCount/regionNodeCount || last < linkCount/2 {
		t.Fatalf("reads per round trip = %v, expected at most %v at first and at least %v at last", countsPerRoundTrip, 2*linkCount/regionNodeCount, linkCount/2)
	}
}

func TestForwardedWritesDoNotFillLinkQueue(t *testing.T) {
	f, group := newWarmFixture(t, 7)
	f.settings.LinkMbitS = 7
	calls := f.submitWrites(5, "s", slices.Repeat([]string{string(make([]byte, 8000))}, 2000)...)
	var maxBacklog time.Duration
	f.world.RunUntil(clientDeadline, func() bool {
		maxBacklog = max(maxBacklog, f.world.LinkBacklog("e", "a"))
		return false
	})
	unknownCount := len(slices.DeleteFunc(calls, func(write *call) bool { return !errors.Is(write.Err, kv.ErrOutcomeUnknown) }))
	t.Logf("backlog %v, %d applied, %d unknown", maxBacklog, len(group.applied), unknownCount)
	// The link carries 273 of these writes before the deadline.
	if maxBacklog > 400*time.Millisecond || len(group.applied) < 200 || unknownCount > 50 {
		t.Fatal("expected a backlog of at most 400 ms, at least 200 applied writes and at most 50 unknown outcomes")
	}
}

func TestLongPipelineIsSentInParts(t *testing.T) {
	f, group := newWarmFixture(t, 0)
	payloads := make([]string, 3*maxSentWriteCount)
	for index := range payloads {
		payloads[index] = strconv.Itoa(index)
	}
	calls := f.submitWrites(5, "s", payloads...)
	f.world.RunFor(4 * regionSpacing)
	if len(group.applied) != maxSentWriteCount {
		t.Fatalf("%d writes were sent in the first round trip, expected %d", len(group.applied), maxSentWriteCount)
	}
	f.requireSuccess(calls...)
	f.requireApplied(group, payloads...)
}

func TestReadsOverflowToAnotherHoldersLink(t *testing.T) {
	f, group := newWarmFixture(t, 7)
	f.settings.LinkMbitS, group.resultBytes = 7, 1000
	group.config.Settings = &shard.Settings{Version: 1, ReaderNodes: []uint64{2}}
	f.world.RunFor(5 * time.Second)
	// 1,000 reads a second need 8 Mbit/s.
	var calls []*call
	for range 5000 {
		calls = append(calls, f.submitRead(5, "s"))
		f.world.RunFor(time.Millisecond)
	}
	f.requireSuccess(calls[2000:]...)
}

func FuzzMessagesLeaveRouterWorking(f *testing.F) {
	f.Add(uint8(0), peer.Marshal(&Attempt{Id: 1, ShardId: 1, Read: &Read{}, RelayTo: 2}))
	f.Add(uint8(1), peer.Marshal(&Reply{Id: 1, Outcome: 200, Route: &Route{}}))
	f.Add(uint8(2), append(make([]byte, 9), peer.Marshal(&Probe{Name: []byte("x"), FirstConfig: &shard.Config{}})...))
	f.Fuzz(func(t *testing.T, kindOffset uint8, payload []byte) {
		fixture, _ := newWarmFixture(t, 0)
		fixture.nodes[4].Send(1, peer.ClassReplication, kindAttempt+peer.Kind(kindOffset%3), payload)
		fixture.world.RunFor(time.Second)
		fixture.requireSuccess(fixture.submitWrites(5, "s", "a")...)
	})
}
