package protocol

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/replica"
	"sunkv/internal/replication/staging"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/topology"
)

const paddingRecordBytes = 16 << 10

// fillShard adds sizeBytes of records to the fixture's shard.
func (f *fixture) fillShard(sizeBytes int) {
	for keyIndex := range sizeBytes / paddingRecordBytes {
		f.proposePadding(f.a, f.id, keyIndex, paddingRecordBytes)
		f.RunFor(20 * time.Millisecond)
	}
	f.commit(f.a)
	f.RunFor(time.Second)
}

// waitForBatches runs until n has committed batchCount more batches. Each commit publishes another snapshot.
func (f *fixture) waitForBatches(n *node, batchCount int) {
	for range batchCount {
		before := n.Engine.NewSnapshot()
		f.WaitUntil("a batch is committed", recoveryTimeout, func() bool { return n.Engine.NewSnapshot() != before })
	}
}

// runPowerCuts runs schedule once for each of the first batchCount batches that a node commits after the schedule has
// returned it. The node loses power right after that batch, and keeps none, one or all of its unsynced batches.
func runPowerCuts(t *testing.T, options virtualcluster.Options, batchCount int, schedule func(*fixture) *node, finish func(*fixture)) {
	for committedCount := range batchCount + 1 {
		for _, keptCount := range []int{0, 1, batchCount} {
			t.Run(fmt.Sprintf("after %d batches, keeping %d", committedCount, keptCount), func(t *testing.T) {
				f := startFixture(t, options)
				faultyNode := schedule(f)
				f.waitForBatches(faultyNode, committedCount)
				f.restartKeeping(faultyNode, keptCount)
				finish(f)
			})
		}
	}
}

func TestPowerCutDuringSnapshotInstallation(t *testing.T) {
	runPowerCuts(t, limitLog(shortLinks), 5, func(f *fixture) *node {
		f.startInstall()
		return f.b
	}, func(f *fixture) {
		f.WaitUntil("the reader holds a lease again", 3*recoveryTimeout, func() bool { return f.hasLocalRead(f.b) })
	})
}

// With a log of eight entries, every few batches include an apply and a truncation.
func TestPowerCutDuringApplyAndTruncation(t *testing.T) {
	runPowerCuts(t, limitLog(shortLinks), 12, func(f *fixture) *node {
		f.commitMany(f.a, 2*shortLogEntryCount)
		for index := range 2 * shortLogEntryCount {
			f.After(time.Duration(index)*5*time.Millisecond, func() { f.write(f.d, 0) })
		}
		f.RunFor(30 * time.Millisecond)
		return f.a
	}, func(f *fixture) { f.runWriter(f.d, recoveryTimeout+time.Second, recoveryTimeout) })
}

func TestPowerCutOfAllVotersKeepsAcknowledgedWrite(t *testing.T) {
	f := startFixture(t, shortLinks)
	// Each follower stops as it sends its acknowledgement, before a sync of unrelated state can make the entry durable.
	var acknowledgements []*filter
	for _, follower := range []*node{f.b, f.c} {
		acknowledgements = append(acknowledgements, f.drop(follower, f.a, isAppendResponse, func(*replica.Message) bool {
			f.After(0, follower.Crash)
			return true
		}))
	}
	write := f.propose(f.a)
	for _, acknowledgement := range acknowledgements {
		f.waitForCapture(acknowledgement)
		f.deliver(acknowledgement)
	}
	f.require(isAcknowledged(f.await(write)), "write was not acknowledged: %v", write)
	f.removeFilters(acknowledgements...)
	f.Restart(f.a, f.b, f.c)
	f.expectRecovery(f.d)
}

func TestPowerCutDuringCopy(t *testing.T) {
	runPowerCuts(t, shortLinks, 12, func(f *fixture) *node {
		f.fillShard(256 << 10)
		f.startAddingLearner(f.d)
		f.WaitUntil("the first chunk has arrived", recoveryTimeout, func() bool { return f.d.Staging.Stats().StagedBytes > 0 })
		return f.d
	}, func(f *fixture) {
		f.swapVoter(f.d, f.c)
		f.SetReaders(f.id, f.d)
	})
}

func TestHandoffDuringCopyCausesNoSecondCopy(t *testing.T) {
	const shardBytes = 4 << 20
	f := startFixture(t, limitLog(virtualcluster.Options{LinkMbitS: 8}))
	f.fillShard(shardBytes)
	f.startAddingLearner(f.d)
	f.runWriter(f.a, time.Second, time.Second)
	f.TransferLeader(f.id, f.b)
	f.require(!f.b.Host.Progress(f.id, f.d.ID()).IsCaughtUp, "the copy ended before the handoff")
	for deadline := f.Now() + time.Minute; !f.b.Host.Progress(f.id, f.d.ID()).IsCaughtUp; f.runWriter(f.b, time.Second, time.Second) {
		f.require(f.Now() < deadline, "the learner did not catch up under writes")
	}
	stagedBytes := f.d.Staging.Stats().StagedBytes
	f.require(stagedBytes >= shardBytes && stagedBytes <= shardBytes*11/10, "the learner copied %d bytes of a shard of %d", stagedBytes, shardBytes)
	f.swapVoter(f.d, f.c)
}

func countLogEntries(n *node, id shard.ID) (entryCount int, err error) {
	prefix := shard.EncodeReplicaKey(id, 0)[:9]
	prefix[0] = storage.PrefixLog
	err = n.Engine.Scan(prefix, append(prefix[:9:9], 0xff), false, func(_, _ []byte) bool {
		entryCount++
		return true
	})
	return entryCount, err
}

func TestStalledCopyDoesNotPreventTruncation(t *testing.T) {
	f := startFixture(t, limitLog(longLinks))
	copies := f.dropCopies(f.d)
	f.startAddingLearner(f.d)
	for range 30 {
		f.runWriter(f.a, time.Second, time.Second)
		for _, voter := range []*node{f.a, f.b, f.c} {
			entryCount, err := countLogEntries(voter, f.id)
			f.require(err == nil && entryCount > 0 && entryCount <= 2*shortLogEntryCount, "%s stores %d entries (error %v)", voter.Self.Name, entryCount, err)
		}
	}
	f.removeFilters(copies)
	f.swapVoter(f.d, f.c)
}

// createLargeShards creates shards in every other region, without a replica on target, and returns requests to copy them.
func (f *fixture) createLargeShards(target *node, shardsPerRegion, shardBytes int) (requests []staging.Request) {
	others := slices.DeleteFunc(slices.Clone(f.Nodes), func(n *node) bool { return n == target })
	for index := range shardsPerRegion * len(others) {
		var voters []topology.Node
		for offset := range shard.VoterCount {
			voters = append(voters, others[(index+offset)%len(others)].Self)
		}
		leader, config := others[index%len(others)], shard.NewConfig(shard.ID(index+1), fmt.Sprint("large", index), voters)
		leader.Host.CreateShard(config)
		for keyIndex := range shardBytes / paddingRecordBytes {
			f.proposePadding(leader, config.ShardID(), keyIndex, paddingRecordBytes)
		}
		f.RunFor(time.Second)
		status, _ := leader.Host.Status(config.ShardID())
		requests = append(requests, staging.Request{Config: config, SizeBytes: status.UserBytes, AppliedIndex: status.AppliedIndex})
	}
	return requests
}

func (f *fixture) stageAll(target *node, requests []staging.Request) {
	for _, request := range requests {
		_, err := target.Staging.Stage(request)
		f.require(err == nil, "stage a shard: %v", err)
	}
}

func (f *fixture) countCopiedBytes(target *node) (byteCount uint64) {
	for _, n := range f.Nodes {
		_, receivedBytes := target.Traffic(n.Self.Region, peer.ClassBulk)
		byteCount += receivedBytes
	}
	return byteCount
}

// Five regions send more than the receiver may buffer, while its disk accepts no copied records.
func TestReceiverBoundsCopiesFromAllRegions(t *testing.T) {
	const shardsPerRegion, shardBytes, maxBufferedBytes = 8, 2 << 20, 48 << 20
	f := startFixture(t, shortLinks)
	target := f.c
	requests := f.createLargeShards(target, shardsPerRegion, shardBytes)
	f.restartAndJoin(target)
	f.SetReaders(f.id, target)
	stallCopies := func(duration time.Duration) {
		target.StallQueue(eventloop.QueueBulk, duration)
		target.StallQueue(eventloop.QueueScan, duration) // It writes the copies that are ingested.
	}
	stallCopies(stallDuration)
	receivedBefore := f.countCopiedBytes(target)
	f.stageAll(target, requests)
	for range 30 {
		f.RunFor(time.Second)
		f.require(f.hasLocalRead(target), "outage: the receiver serves no local read")
	}
	receivedBytes := f.countCopiedBytes(target) - receivedBefore
	f.require(receivedBytes > 0 && receivedBytes <= maxBufferedBytes, "the stalled receiver accepted %d bytes, expected at most %d", receivedBytes, maxBufferedBytes)
	stallCopies(0)
	f.WaitUntil("all copies are written", 2*time.Minute, func() bool { return f.countCopiedBytes(target) >= uint64(len(requests)*shardBytes) })
}

// Copies fill every link to the leader's region, and the links then lose half of their capacity without notice.
func TestCopiesOnFullLinksExpireNoLease(t *testing.T) {
	const phaseDuration = 10 * time.Second
	f := startFixture(t, longLinks)
	requests := f.createLargeShards(f.a, 5, 2<<20)
	f.SetReaders(f.id, f.b)
	countExpiries := func() (expiryCount uint64) {
		for _, n := range f.Nodes {
			expiryCount += n.Liveness.ExpiredNodeLeaseCount()
		}
		return expiryCount
	}
	expiryCount := countExpiries()
	f.stageAll(f.a, requests)
	for _, mbitS := range []float64{4, 2} {
		for _, source := range f.Nodes[1:] {
			f.SetLinkRate(source.Self.Region, f.a.Self.Region, mbitS)
		}
		copiedBefore, capacityBytes := f.countCopiedBytes(f.a), float64(len(f.Nodes)-1)*mbitS*1e6/8*phaseDuration.Seconds()
		f.runWriter(f.a, phaseDuration, time.Second)
		share := float64(f.countCopiedBytes(f.a)-copiedBefore) / capacityBytes
		f.require(share > 0.5, "copies used %.2f of links of %v Mbit/s, expected more than half", share, mbitS)
	}
	f.require(countExpiries() == expiryCount && f.readStatus(f.b).HasLease, "outage: %d node leases expired, or the reader lost its lease", countExpiries()-expiryCount)
}

// b stores entries as fast as they arrive, and applies none. It holds each unapplied entry in memory.
func TestFollowerWithSlowApplyBoundsItsBacklog(t *testing.T) {
	const burstCount, burstLength, maxBacklogCount = 60, 1000, 40_000
	f := startFixture(t, shortLinks)
	f.b.StallQueue(eventloop.QueueApply, stallDuration)
	for range burstCount {
		for range burstLength {
			f.proposePadding(f.a, f.id, 0, 1)
		}
		f.commit(f.a)
	}
	follower, _ := f.b.Host.Inspect(f.id)
	backlogCount := follower.LastIndex - follower.AppliedIndex
	f.require(backlogCount <= maxBacklogCount, "the follower holds %d unapplied entries, expected at most %d", backlogCount, maxBacklogCount)
}

// No shard reaches its own limit here, so only the node's limit bounds the memory of b.
func TestFollowerWithSlowApplyBoundsItsBacklogAcrossShards(t *testing.T) {
	const shardCount, writeBytes, maxStoredCount = 120, 256 << 10, 100
	f := startFixture(t, shortLinks)
	var ids []shard.ID
	for index := range shardCount {
		name := fmt.Sprint("backlog", index)
		f.MustRun(f.a, "SET", "{"+name+"}key", "value")
		id, _ := f.a.Host.FindShard(name)
		ids = append(ids, id)
	}
	f.RunFor(time.Second)
	f.b.StallQueue(eventloop.QueueApply, stallDuration)
	for _, id := range ids {
		f.proposePadding(f.a, id, 0, writeBytes)
		f.RunFor(100 * time.Millisecond)
	}
	storedCount := 0
	for _, id := range ids {
		if follower, _ := f.b.Host.Inspect(id); follower.LastIndex > follower.AppliedIndex {
			storedCount++
		}
	}
	f.require(storedCount > 0 && storedCount <= maxStoredCount, "the follower holds %d unapplied writes, expected 1 to %d", storedCount, maxStoredCount)
	f.b.StallQueue(eventloop.QueueApply, 0)
	f.WaitUntil("the follower has applied every write", time.Minute, func() bool {
		return !slices.ContainsFunc(ids, func(id shard.ID) bool {
			leader, _ := f.a.Host.Status(id)
			follower, _ := f.b.Host.Status(id)
			return follower.AppliedIndex != leader.AppliedIndex
		})
	})
}
