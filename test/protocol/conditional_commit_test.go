package protocol

import (
	"testing"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/replication/replica"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/tools/history"
)

// startWithDistantReader returns an idle fixture whose learners d and e hold leases. With the default round trips, those of
// b, c, d and e to the leader are 70, 100, 130 and 250 ms.
func startWithDistantReader(t *testing.T, options virtualcluster.Options) *fixture {
	f := startFixture(t, options)
	f.require(f.e == f.Node("frankfurt"), "e is %s, expected frankfurt", f.e.Self.Name)
	f.addLearner(f.d)
	f.addLearner(f.e)
	f.changeReaders(f.d, f.e)
	return f
}

func (f *fixture) changeReaders(readers ...*node) {
	f.SetReaders(f.id, readers...)
	f.RunFor(2 * time.Second)
}

func (f *fixture) measureWrite(n *node) time.Duration {
	f.t.Helper()
	operation := f.await(f.write(n, 0))
	f.require(isAcknowledged(operation), "outage: write was not acknowledged: %v", operation)
	return operation.Return - operation.Call
}

func TestWriteOfFarthestHolderCrossesItsLinkTwice(t *testing.T) {
	f := startWithDistantReader(t, virtualcluster.Options{})
	// The second write must end the append delay of the first.
	f.After(120*time.Millisecond, func() { f.write(f.a, 0) })
	latency := f.measureWrite(f.e)
	f.require(latency < 395*time.Millisecond, "needless work: the write took %v, expected 250 ms and 130 ms for the other holder", latency)
	f.changeReaders(f.e)
	latency = f.measureWrite(f.e)
	f.require(latency < 335*time.Millisecond, "needless work: the write took %v, expected 250 ms and 70 ms for the quorum", latency)
}

func TestCommitIndexQueryIncludesConditionalCommit(t *testing.T) {
	f := startWithDistantReader(t, virtualcluster.Options{})
	f.drop(f.e, f.a, isAppendResponse)
	f.measureWrite(f.e)
	f.await(f.readAtReplica(f.d))
}

func TestConditionalCommitWaitsForFollowersHolder(t *testing.T) {
	f := startWithDistantReader(t, virtualcluster.Options{})
	f.disconnectLearner(f.a)
	f.measureWrite(f.e)
}

func TestConditionalCommitWaitsForLeadersHolder(t *testing.T) {
	f := startWithDistantReader(t, virtualcluster.Options{})
	f.disconnectLearner(f.b)
	f.expectRecovery(f.e)
}

// The lease of b rests on the grant of c, which only an acknowledgement of c names.
func TestConditionalCommitDoesNotCountItsReceiver(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{})
	f.changeReaders(f.b, f.c)
	f.dropRenewals(f.a, f.b)
	f.RunFor(liveness.NodeLeaseDuration + 100*time.Millisecond)
	f.require(f.hasLocalRead(f.b), "b has no lease under the grant of c")
	f.drop(nil, f.b)
	f.measureWrite(f.c)
}

func TestConditionalCommitHasNoEffectWithoutItsEntry(t *testing.T) {
	f := startWithDistantReader(t, virtualcluster.Options{})
	index := f.readStatus(f.a).AppliedIndex + 1
	f.drop(f.a, f.e, carriesEntry(index))
	f.write(f.e, 0)
	f.waitForCapture(f.record(f.a, f.e, carriesCommit(index)))
	f.RunFor(300 * time.Millisecond)
	f.require(f.readStatus(f.e).CommitIndex < index, "the receiver has committed entry %d, which it lacks", index)
	f.await(f.readAtReplica(f.e))
}

// An entry of an earlier term can be replaced although a quorum has it, as in figure 8 of the Raft paper.
func TestConditionalCommitNeedsEntryOfOwnTerm(t *testing.T) {
	f := startWithDistantReader(t, virtualcluster.Options{})
	f.changeReaders(f.e)
	inheritedIndex := f.readStatus(f.a).AppliedIndex + 1
	f.drop(f.a, f.b, carriesEntry(inheritedIndex))
	f.drop(nil, f.a, isAppendResponse)
	f.write(f.e, 0)
	f.RunFor(130 * time.Millisecond)
	f.proposePadding(f.a, f.id, 0, 300<<10) // The inherited write then has an append to itself.
	f.RunFor(200 * time.Millisecond)
	f.dropCampaigns(f.b)
	f.a.Crash()
	inherited := f.record(f.c, f.b, isAppend, func(message *replica.Message) bool { return message.Index < inheritedIndex })
	f.drop(f.c, f.b, carriesEntry(inheritedIndex+1), func(*replica.Message) bool { return len(inherited.captured) > 0 })
	f.waitForLeader(f.c)
	f.RunFor(time.Second)
	f.require(f.c.Host.Progress(f.id, f.b.ID()).MatchIndex == inheritedIndex, "b has not acknowledged exactly the inherited write")
	f.write(f.e, 0)
	f.RunFor(time.Second)
	f.require(f.readStatus(f.e).AppliedIndex < inheritedIndex, "lost write: e has applied entry %d, which a later leader can replace", inheritedIndex)
}

func TestConditionalCommitDoesNotPassVoterChange(t *testing.T) {
	f := startWithDistantReader(t, virtualcluster.Options{})
	f.drop(f.e, f.a, isAppendResponse)
	f.write(f.e, 0)
	f.RunFor(100 * time.Millisecond)
	jointIndex := f.startSwap(f.d, f.b)
	f.RunFor(600 * time.Millisecond)
	f.require(f.readStatus(f.e).AppliedIndex < jointIndex, "lost write: e has applied a write that only the former voters have counted")
}

// Rollback detection needs the leader to store a follower's write sequence before it counts the acknowledgement.
func TestConditionalCommitWaitsForStoredWriteSequence(t *testing.T) {
	f := startWithDistantReader(t, virtualcluster.Options{})
	f.changeReaders(f.e)
	operation := f.write(f.e, 0)
	f.waitForCapture(f.record(f.a, f.b, isAppend))
	f.a.StallQueue(eventloop.QueueLog, 400*time.Millisecond)
	f.RunFor(400 * time.Millisecond)
	f.require(!isDone(operation), "lost write: the write was acknowledged before the leader had stored any follower's write sequence")
}

func TestConditionallyCommittedWriteSurvivesItsLeaderAndItsReceiver(t *testing.T) {
	f := startWithDistantReader(t, virtualcluster.Options{})
	f.changeReaders(f.e)
	f.measureWrite(f.e)
	f.require(f.readStatus(f.a).CommitIndex < f.readStatus(f.e).AppliedIndex, "the leader has committed the write already")
	f.CutPower(f.a, f.e)
	f.expectRecovery(f.c)
}

func TestPipelinedWritesOfHoldersGetTheirOwnResults(t *testing.T) {
	f := startWithDistantReader(t, virtualcluster.Options{})
	writes := make(map[*node][]*history.Operation)
	for range 30 {
		for _, n := range []*node{f.a, f.d, f.e} {
			writes[n] = append(writes[n], f.write(n, 0), f.write(n, 0))
		}
		f.RunFor(20 * time.Millisecond)
	}
	f.RunFor(time.Second)
	for n, operations := range writes {
		for index, operation := range operations {
			isOrdered := isAcknowledged(operation) && (index == 0 || operations[index-1].Entries[0].ID.Compare(operation.Entries[0].ID) < 0)
			f.require(isOrdered, "pipeline order: write %d of %s is %v", index, n.Self.Name, operation)
		}
	}
}

func TestConditionalCommitsAreSuspendedWhileTheyBlockManyReads(t *testing.T) {
	f := startWithDistantReader(t, virtualcluster.Options{})
	isConditional := func(blockedReadCount int) bool {
		f.After(300*time.Millisecond, func() {
			for range blockedReadCount {
				f.read(f.a)
			}
		})
		defer f.RunFor(time.Second)
		return f.measureWrite(f.e) < 400*time.Millisecond
	}
	for range 20 {
		f.require(isConditional(3), "3 blocked reads per write have suspended conditional commits")
	}
	f.require(isConditional(50) && !isConditional(0), "needless work: 50 blocked reads have not suspended conditional commits")
	f.RunFor(30 * time.Second)
	f.require(isConditional(0), "conditional commits have not resumed")
}
