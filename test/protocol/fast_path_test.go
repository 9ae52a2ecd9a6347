package protocol

import (
	"testing"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/replication/replica"
)

// These schedules put replicas on the fast path, which replicates without the Raft library, and then disturb them.

// commitOnFastPath requires that each of nodes appends the last of several writes on the fast path.
func (f *fixture) commitOnFastPath(leader *node, nodes ...*node) {
	f.t.Helper()
	f.commitMany(leader, 2)
	f.RunFor(time.Second)
	oldCounts := make(map[*node]uint64)
	for _, n := range nodes {
		oldCounts[n] = n.Host.CountFastEntries()
	}
	f.commit(leader)
	f.RunFor(time.Second)
	for _, n := range nodes {
		f.require(n.Host.CountFastEntries() > oldCounts[n], "needless work: %s has appended an entry through the Raft library", n.Self.Name)
	}
}

func TestFastPathOutlastsTruncationsAndResumesAfterChanges(t *testing.T) {
	f := startFixture(t, shortLinks)
	const writeCount = 200
	oldCount := f.a.Host.CountFastEntries()
	f.commitMany(f.a, writeCount)
	count := f.a.Host.CountFastEntries() - oldCount
	f.require(count >= writeCount, "needless work: %d of %d entries took the fast path", count, writeCount)
	f.proposePadding(f.a, f.id, 0, 64<<10)
	f.commitOnFastPath(f.a, f.a, f.b, f.c)
	f.addLearner(f.d)
	f.commitOnFastPath(f.a, f.a, f.b, f.c, f.d)
	f.TransferLeader(f.id, f.b)
	f.commitOnFastPath(f.b, f.a, f.b, f.c, f.d)
	f.Kill(f.c)
	f.commitMany(f.b, writeCount)
	f.commitOnFastPath(f.b, f.a, f.b, f.d)
}

func TestFastPathCommitsOnlyWithAMajorityOfVoters(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.addLearner(f.d)
	f.addLearner(f.e)
	f.commitOnFastPath(f.a, f.a, f.d, f.e)
	f.drop(f.a, f.b, isAppend)
	f.drop(f.a, f.c, isAppend)
	write := f.propose(f.a)
	f.RunFor(200 * time.Millisecond)
	f.require(!isDone(write), "lost write: a leader and its learners have committed without another voter")
}

func TestFastPathAcknowledgesOnlyDurableEntries(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.commitOnFastPath(f.a, f.a, f.b, f.c)
	index := f.readStatus(f.a).CommitIndex + 1
	f.b.StallQueue(eventloop.QueueLog, stallDuration)
	acks := f.record(f.b, f.a, isAppendResponse, func(message *replica.Message) bool { return message.Index >= index })
	f.commit(f.a)
	f.RunFor(time.Second)
	f.require(len(acks.captured) == 0, "lost write: a follower has acknowledged entry %d during its sync", index)
}

func TestFastPathTakesNoAppendAfterALostOne(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.commitOnFastPath(f.a, f.a, f.b, f.c)
	loss := f.drop(f.a, f.b, isAppend)
	f.commit(f.a)
	f.removeFilters(loss)
	rejections := f.record(f.b, f.a, isAppendResponse, func(message *replica.Message) bool { return message.Reject })
	f.commit(f.a)
	f.RunFor(time.Millisecond)
	f.require(len(rejections.captured) > 0, "lost write: a follower has accepted an append that follows a missing entry")
	f.commitOnFastPath(f.a, f.a, f.b, f.c)
}

func TestFastPathRepairsALostLastAppend(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.commitOnFastPath(f.a, f.a, f.b, f.c)
	loss := f.drop(f.a, f.b, isAppend)
	f.commit(f.a)
	f.removeFilters(loss)
	f.RunFor(time.Second)
	f.require(f.readStatus(f.b).AppliedIndex == f.readStatus(f.a).AppliedIndex, "outage: a follower of an idle shard still lacks the last entry")
}

// The large entry makes each replica replay an entry of the fast path that is not durable yet.
func TestReplayIncludesEntriesThatAwaitTheirSync(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.commitOnFastPath(f.a, f.a, f.b, f.c)
	for _, n := range []*node{f.a, f.b} {
		n.SetQueueLatency(eventloop.QueueLog, 50*time.Millisecond)
	}
	loss := f.drop(f.a, f.c, isAppend)
	write := f.propose(f.a)
	f.RunFor(time.Millisecond)
	f.proposePadding(f.a, f.id, 0, 64<<10)
	f.require(isAcknowledged(f.await(write)), "outage: the write before a replay was not acknowledged")
	f.removeFilters(loss)
	f.commitOnFastPath(f.a, f.a, f.b, f.c)
}

func TestFastPathBoundsTheEntriesInFlight(t *testing.T) {
	const writeCount, maxExpectedCount = 3000, 2100
	f := startFixture(t, shortLinks)
	f.commitOnFastPath(f.a, f.a, f.b, f.c)
	f.drop(f.c, f.a, isAppendResponse)
	f.drop(f.a, f.c, hasKind(replica.Kind_KIND_HEARTBEAT))
	appends := f.record(f.a, f.c, carriesEntry(0))
	for range writeCount {
		f.proposePadding(f.a, f.id, 0, 1)
		f.RunFor(200 * time.Microsecond)
	}
	f.RunFor(100 * time.Millisecond)
	f.require(len(appends.captured) <= maxExpectedCount, "needless work: %d appends were in flight, expected at most %d", len(appends.captured), maxExpectedCount)
}

func TestRedundantAcknowledgementWaitsForTheNextWakeUp(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.commitOnFastPath(f.a, f.a, f.b, f.c)
	acks := f.drop(f.c, f.a, isAppendResponse)
	f.commit(f.a)
	f.waitForCapture(acks)
	f.removeFilters(acks)
	oldCount := f.a.TotalVisitCount()
	f.deliver(acks)
	f.RunFor(time.Millisecond)
	f.require(f.a.TotalVisitCount() == oldCount, "needless work: the leader has processed its shard for an acknowledgement of a committed entry")
	f.RunFor(time.Second)
	f.require(f.readStatus(f.c).AppliedIndex == f.readStatus(f.a).AppliedIndex, "outage: the sender of that acknowledgement has not learned of the commit")
}
