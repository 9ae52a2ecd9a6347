package staging

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/recordstream"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

// startSlowCluster returns three sources and a target, behind links of 8 Mbit/s and 100 ms.
func startSlowCluster(t *testing.T, service Config) (c *testCluster, sources []*testNode, target *testNode) {
	c = newTestCluster(t, clusterOptions{world: virtualtime.Config{LinkMbitS: 8}, service: service})
	return c, c.nodes[:3], c.nodes[3]
}

func TestStagedCopyCatchesUpInOneRoundTrip(t *testing.T) {
	c, sources, target := startSlowCluster(t, Config{})
	s := c.createShard(1, 1000, 300, sources...)
	var readyIDs []shard.ID
	target.service.OnReady(func(id shard.ID) { readyIDs = append(readyIDs, id) })
	target.stage(s.buildRequest(PriorityDemand))
	if elapsed := target.waitUntilReady(s); elapsed > 550*time.Millisecond {
		t.Errorf("staging 309 kB took %v, expected one round trip plus 350 ms", elapsed)
	}
	// A forecast backlog on every link must not delay the final pass.
	for id := range shard.ID(6) {
		target.stage(c.createShard(10+id, 3000, 300, sources...).buildRequest(PriorityForecast))
	}
	c.world.RunFor(time.Second)
	s.appendEntry("key000001", []byte("changed"))
	s.appendEntry("key000002", nil)
	s.applyAll(sources...)
	if elapsed := target.catchUp(s); elapsed > 115*time.Millisecond {
		t.Errorf("the final pass took %v, expected one round trip of 100 ms", elapsed)
	}
	if len(readyIDs) == 0 || readyIDs[0] != 1 || target.service.HasCopy(1) {
		t.Errorf("ready shards are %v and HasCopy is %v, expected shard 1 to be reported and handed over", readyIDs, target.service.HasCopy(1))
	}
	if keyCount := target.countKeys(storage.PrefixCopy, 1); keyCount != 1 {
		t.Errorf("shard 1 has %d progress keys after its installation, expected only the unverified mark", keyCount)
	}
	target.service.MarkVerified(1, target.replicas[1].Index)
	c.world.RunFor(100 * time.Millisecond)
	if keyCount := target.countKeys(storage.PrefixCopy, 1); keyCount != 0 {
		t.Errorf("shard 1 has %d progress keys after MarkVerified, expected 0", keyCount)
	}
}

func TestRetainedCopyFetchesOnlyChanges(t *testing.T) {
	c, sources, target := startSlowCluster(t, Config{})
	s := c.createShard(1, 3000, 300, sources...)
	target.catchUp(s)
	target.retain(s)
	target.restart(0)
	if stats := target.service.Stats(); stats.RetainedBytes != 3000*309 || stats.CopyCount != 1 {
		t.Fatalf("stats after a restart are %+v, expected one copy of %d bytes", stats, 3000*309)
	}
	for index := range 20 {
		s.appendEntry(fmt.Sprintf("key%06d", index*100), c.generateValue(300))
	}
	s.applyAll(sources...)
	if progress, err := target.service.Stage(s.buildRequest(PriorityDemand)); err != nil || !progress.IsReady {
		t.Errorf("Stage returned %+v, %v; expected a copy that lags by 20 entries to be ready at once", progress, err)
	}
	target.catchUp(s)
	if stagedBytes := target.service.Stats().StagedBytes; stagedBytes < 6000 || stagedBytes > 7500 {
		t.Errorf("catch-up fetched %d bytes, expected the 20 changed records", stagedBytes)
	}
}

func TestCopyResumesAfterFailure(t *testing.T) {
	failures := map[string]func(target *testNode){
		"source": func(target *testNode) {
			target.cluster.nodes[target.service.transfers[1].stream.source-1].loop.Crash()
		},
		"target": func(target *testNode) { target.restart(target.engine.UnsyncedBatchCount()) },
	}
	for name, fail := range failures {
		t.Run(name, func(t *testing.T) {
			c, sources, target := startSlowCluster(t, Config{})
			s := c.createShard(1, 10_000, 1000, sources...)
			request := s.buildRequest(PriorityForecast)
			var sentBytes uint64
			c.world.SetFilter(func(packet *virtualtime.Packet) bool {
				if packet.Kind == kindFragment {
					sentBytes += uint64(len(packet.Payload))
				}
				return true
			})
			target.stage(request)
			c.world.RunFor(5 * time.Second)
			if progress, _ := target.service.Progress(1); progress.CopiedBytes < 3e6 || (progress.EstimatedWait-6800*time.Millisecond).Abs() > time.Second {
				t.Errorf("progress after 5 s is %+v, expected about 4 MB with 6.8 s to go", progress)
			}
			fail(target)
			target.stage(request)
			target.waitUntilReady(s)
			target.catchUp(s)
			if sentBytes > request.SizeBytes*105/100 {
				t.Errorf("sources sent %d bytes for a shard of %d", sentBytes, request.SizeBytes)
			}
		})
	}
}

func TestLaggingReplicaKeepsItsRecordsUntilInstall(t *testing.T) {
	for _, isSwept := range []bool{false, true} {
		t.Run(fmt.Sprint("swept=", isSwept), func(t *testing.T) {
			c, members, _ := startSlowCluster(t, Config{TombstoneLifetime: time.Second})
			s := c.createShard(1, 5000, 300, members...)
			for index := range 4500 {
				s.appendEntry(fmt.Sprintf("key%06d", index), c.generateValue(300))
			}
			s.appendEntry("key004999", nil)
			s.applyAll(members[:2]...)
			if isSwept {
				c.waitUntil(time.Minute, "sweep", func() bool {
					return members[0].countKeys(storage.PrefixTombstone, 1)+members[1].countKeys(storage.PrefixTombstone, 1) == 0
				})
			}
			lagging := members[2]
			lagging.startCatchUp(s, s.lastIndex())
			c.world.RunFor(time.Second)
			s.checkRecords(lagging, 1)
			c.waitUntil(time.Minute, "merge", func() bool {
				transfer := lagging.service.transfers[1]
				return transfer.isInstalling && len(transfer.spool.cursor.NextKey) > 0
			})
			if restartCount := lagging.service.Stats().RestartCount; (restartCount == 1) != isSwept {
				t.Errorf("RestartCount is %d", restartCount)
			}
			lagging.restart(lagging.engine.UnsyncedBatchCount())
			reader := &passReader{engine: lagging.engine, pass: &Pass{ShardId: 1}}
			if result, err := reader.ReadChunk(recordstream.ReadOptions{TargetBytes: 1}); err != nil || result.Refusal != recordstream.Refusal_REFUSAL_UNAVAILABLE {
				t.Errorf("an installing replica answered %v, %v; expected a refusal", result.Refusal, err)
			}
			c.waitUntil(time.Minute, "finished merge", func() bool { return !lagging.service.IsInstalling(1) })
			s.checkRecords(lagging, s.lastIndex())
			if keyCount := lagging.countKeys(storage.PrefixSpool, 1); keyCount != 0 {
				t.Errorf("%d spooled records remain", keyCount)
			}
		})
	}
}

func TestCopyRestartsIfNoReachableSourceHasItsIndex(t *testing.T) {
	c, sources, target := startSlowCluster(t, Config{})
	s := c.createShard(1, 10, 10, sources...)
	s.appendEntry("late", []byte("value"))
	s.applyAll(sources[0])
	request := s.buildRequest(PriorityDemand)
	request.Config = s.config.CloneVT()
	request.Config.Members = request.Config.Members[:1] // The round trips are equal, so any member could be the source.
	target.stage(request)
	target.waitUntilReady(s)
	s.checkRecords(target, 2)
	sources[0].loop.Crash()
	isDone := target.startCatchUp(s, 1)
	c.waitUntil(time.Minute, "finished catch-up", func() bool { return *isDone })
	s.checkRecords(target, 1)
}

func TestCorruptChunkIsFetchedAgain(t *testing.T) {
	c, sources, target := startSlowCluster(t, Config{})
	s := c.createShard(1, 300, 300, sources...)
	fragmentCount := 0
	c.world.SetFilter(func(packet *virtualtime.Packet) bool {
		if packet.Kind == kindFragment {
			if fragmentCount++; fragmentCount == 5 {
				packet.Payload[100] ^= 1
			}
		}
		return true
	})
	target.catchUp(s)
	if fragmentCount < 5 {
		t.Errorf("only %d fragments were sent, so none was corrupted", fragmentCount)
	}
}

func TestLargeRecordDoesNotFillTheLink(t *testing.T) {
	c, sources, target := startSlowCluster(t, Config{})
	s := c.createShard(1, 1, 3<<20, sources[0])
	isDone := target.startCatchUp(s, 1)
	c.waitUntil(10*time.Second, "finished catch-up", func() bool {
		if backlog := c.world.LinkBacklog("a", "d"); backlog > 10*time.Millisecond {
			t.Fatalf("the link's queue holds %v", backlog)
		}
		return *isDone
	})
}

func TestStageRefusals(t *testing.T) {
	c, sources, target := startSlowCluster(t, Config{})
	s := c.createShard(1, 10, 10, sources...)
	if _, err := sources[0].service.Stage(s.buildRequest(PriorityDemand)); !errors.Is(err, ErrHasReplica) {
		t.Errorf("Stage at a member returned %v", err)
	}
	delete(sources[1].replicas, 1)
	if _, err := sources[1].service.Stage(s.buildRequest(PriorityDemand)); !errors.Is(err, ErrHasReplica) {
		t.Errorf("Stage during the removal of a replica returned %v", err)
	}
	staleRequest := s.buildRequest(PriorityDemand)
	target.stage(staleRequest)
	target.waitUntilReady(s)
	s.config = s.config.CloneVT()
	s.config.Settings.AllowedRegions = []string{"a", "b", "c"}
	if _, err := target.service.Stage(s.buildRequest(PriorityDemand)); !errors.Is(err, ErrRegionNotAllowed) {
		t.Errorf("Stage in a forbidden region returned %v", err)
	}
	for _, source := range sources {
		source.replicas[1] = &shard.State{Config: s.config, Term: 1}
		s.applyAll(source)
	}
	target.stage(staleRequest)
	c.world.RunFor(10 * time.Second)
	if keyCount := target.countKeys(storage.PrefixData, 1); keyCount != 0 {
		t.Errorf("a forbidden region holds %d records", keyCount)
	}
}

func TestEvictionKeepsTheMostUsefulCopies(t *testing.T) {
	c, sources, target := startSlowCluster(t, Config{})
	c.createShard(100, 1000, 91, target)
	for id := range shard.ID(5) {
		target.retain(c.createShard(1+id, 100, 91, sources[0], target))
	}
	requested := c.createShard(6, 100, 91, sources...)
	target.stage(requested.buildRequest(PriorityForecast))
	target.waitUntilReady(requested)
	target.service.SetUsefulness(func(description Copy) float64 { return []float64{0, 3, 9, 1, 8, 2, 0}[description.ID] })
	c.settings.RetainedShare, c.settings.RepairAfterSeconds = 0.35, 0
	c.world.RunFor(2 * time.Second)
	var keptIDs []shard.ID
	for _, id := range target.service.ListCopyIDs() {
		description, _ := target.service.FindCopy(id)
		keptIDs = append(keptIDs, description.ID)
	}
	if fmt.Sprint(keptIDs) != "[2 4 6]" || target.countKeys(storage.PrefixData, 1) != 0 || target.service.HasCopy(1) {
		t.Errorf("kept copies %v, expected the two most useful and the requested one", keptIDs)
	}
	c.world.RunFor(RequestLifetime)
	if description, _ := target.service.FindCopy(6); description.IsRequested {
		t.Error("a request outlived RequestLifetime")
	}
}

func TestSweepBoundsTombstonesByVolume(t *testing.T) {
	c, sources, _ := startSlowCluster(t, Config{})
	s := c.createShard(1, 10_000, 1, sources[0])
	for index := range 9000 {
		s.appendEntry(fmt.Sprintf("key%06d", index), nil)
	}
	s.applyAll(sources[0])
	c.waitUntil(time.Minute, "mark", func() bool { return sources[0].service.tombstones[1] != nil })
	s.appendEntry("key000000", []byte("rewritten"))
	s.appendEntry("key009999", nil)
	s.applyAll(sources[0])
	c.world.RunFor(time.Minute)
	s.checkRecords(sources[0], s.lastIndex())
	if keyCount := sources[0].countKeys(storage.PrefixTombstone, 1); keyCount != 1 {
		t.Errorf("%d tombstones remain, expected the one after the horizon", keyCount)
	}
}

func TestTombstonesOfLongKeysTakeASmallShareOfTheNode(t *testing.T) {
	const keyCount, deletionCount = 20_000, 5000
	for otherRecordCount, expectedCount := range map[int]int{0: 0, 100: deletionCount} {
		c, sources, _ := startSlowCluster(t, Config{})
		s := c.createShard(1, 1, 1, sources[0])
		c.createShard(2, otherRecordCount, 1<<20, sources[0])
		for index := range keyCount {
			s.appendEntry(fmt.Sprintf("%01000d", index), []byte{})
		}
		for index := range deletionCount {
			s.appendEntry(fmt.Sprintf("%01000d", index), nil)
		}
		s.applyAll(sources[0])
		c.world.RunFor(time.Minute)
		if count := sources[0].countKeys(storage.PrefixTombstone, 1); count != expectedCount {
			t.Errorf("beside a shard of %d MiB, %d tombstones remain, expected %d", otherRecordCount, count, expectedCount)
		}
	}
}

func TestAbandonedStreamExpires(t *testing.T) {
	c, sources, target := startSlowCluster(t, Config{})
	c.createShard(1, 1000, 300, sources[0])
	service := sources[0].service
	var reader *passReader
	service.sender.Serve(recordstream.Endpoint{
		Channel:     recordstream.Channel{Network: service.config.Network, PullKind: kindPull, FragmentKind: kindFragment},
		IdleTimeout: outgoingTimeout, MaxStreamCount: 1,
		OpenReader: func(target topology.Node, request []byte) recordstream.Reader {
			reader = service.openPassReader(target, request).(*passReader)
			return reader
		},
	})
	pull := &recordstream.Pull{StreamId: 1, Request: peer.Marshal(&Pass{ShardId: 1}), Limit: 1000, Rate: 1e6}
	target.loop.Send(sources[0].self.ID, peer.ClassReplication, kindPull, peer.Marshal(pull))
	c.waitUntil(time.Second, "snapshot", func() bool { return reader != nil && reader.snapshot != nil })
	c.world.RunFor(2 * outgoingTimeout)
	if reader.snapshot != nil {
		t.Error("the source still has the snapshot of the stream")
	}
}

func TestVoterRestartsItsCopyAtOnceIfItsLeaderIsBehindIt(t *testing.T) {
	c, sources, target := startSlowCluster(t, Config{})
	s := c.createShard(1, 10, 10, sources...)
	s.appendEntry("late", []byte("value"))
	s.applyAll(sources[0])
	target.stage(s.buildRequest(PriorityDemand))
	target.waitUntilReady(s)
	sources[0].loop.Crash()
	c.world.RunFor(2 * time.Second)
	config := s.config.CloneVT()
	config.Members[2].NodeId = uint64(target.loop.Self.ID)
	isReady := false
	target.service.CatchUp(shard.CatchUpRequest{Config: config, Leader: config.Members[1].Node(), MinIndex: 1}, func(*shard.State) { isReady = true })
	c.waitUntil(2*time.Second, "finished catch-up", func() bool { return isReady })
	s.checkRecords(target, 1)
}

func TestPartialCopyOutlastsAChangeOfTheLeader(t *testing.T) {
	c, sources, target := startSlowCluster(t, Config{})
	c.settings.RepairAfterSeconds = 0
	s := c.createShard(1, 1000, 10_000, sources...)
	target.stage(s.buildRequest(PriorityForecast))
	c.waitUntil(time.Minute, "partial copy", func() bool { return target.service.Stats().RetainedBytes > 0 })
	target.service.CancelStage(s.id())
	c.world.RunFor(15 * time.Second)
	if target.service.Stats().RetainedBytes == 0 {
		t.Fatal("the copy was evicted before a new leader could request it")
	}
	c.waitUntil(time.Minute, "eviction", func() bool { return target.service.Stats().RetainedBytes == 0 })
}
