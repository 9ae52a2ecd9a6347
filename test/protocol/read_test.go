package protocol

import (
	"testing"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/replication/replica"
)

func TestReaderWaitsForAcknowledgedEntry(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.SetReaders(f.id, f.b)
	f.commit(f.a)
	f.require(isAcknowledged(f.await(f.readAtReplica(f.b))), "the reader refused a read that had to wait for the commit index")
}

func TestLeaderWaitsForEntryThatReaderHasApplied(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.SetReaders(f.id, f.b)
	f.a.StallQueue(eventloop.QueueApply, 500*time.Millisecond)
	f.commit(f.a)
}

func TestNewLeaderWaitsForCommitInItsTerm(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.addLearner(f.d)
	f.drop(f.a, nil, carriesCommit(f.readStatus(f.a).AppliedIndex+1))
	f.commit(f.a)
	f.a.Crash()
	f.dropCampaigns(f.c)
	acknowledgements := f.drop(nil, f.b, isAppendResponse)
	f.WaitUntil("the successor holds a lease", recoveryTimeout, func() bool { return f.readStatus(f.b).HasLease })
	atLeader, atLearner := f.readAtReplica(f.b), f.read(f.d)
	f.RunFor(300 * time.Millisecond)
	f.removeFilters(acknowledgements)
	f.require(isAcknowledged(f.await(atLeader)) && isAcknowledged(f.await(atLearner)), "a read failed: %v, %v", atLeader, atLearner)
}

func TestReadPausedAfterLeaseCheckStaysLinearizable(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.endGrants(f.a, f.b)
	f.a.StallQueue(eventloop.QueueRead, stallDuration)
	paused := f.readAtReplica(f.a)
	f.TransferLeader(f.id, f.b)
	f.drop(nil, f.a)
	f.commit(f.b)
	f.require(!isDone(paused), "the read was not paused")
	later := f.readAtReplica(f.a)
	f.a.StallQueue(eventloop.QueueRead, 0)
	f.require(isAcknowledged(f.await(paused)) && !isAcknowledged(f.await(later)), "expected a result for %v and none for %v", paused, later)
}

// Everything that confirms the leadership of a is delayed until b has been elected and has committed.
func TestDelayedConfirmationsGiveNoLease(t *testing.T) {
	f := startFixture(t, shortLinks)
	responses, messages := f.dropPackets(nil, f.a, kindHeartbeatResponse), f.drop(nil, f.a, func(message *replica.Message) bool {
		return message.Term <= f.readStatus(f.a).Term
	})
	f.propose(f.a)
	f.RunFor(400 * time.Millisecond)
	f.a.Pause()
	f.drop(nil, f.a)
	f.dropCampaigns(f.c)
	f.waitForLeader(f.b)
	f.commit(f.b)
	f.a.Resume()
	f.probe()
	read := f.readAtReplica(f.a)
	f.deliver(responses)
	f.deliver(messages)
	f.require(!isAcknowledged(f.await(read)), "the deposed leader served %v", read)
}

func TestUncommittedSuffixIsNeverApplied(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.SetReaders(f.id, f.a)
	appliedIndex := f.readStatus(f.a).AppliedIndex
	f.RunFor(time.Second)
	f.drop(f.a, nil)
	f.propose(f.a)
	f.propose(f.a)
	f.Isolate(f.a.ID())
	f.dropCampaigns(f.c)
	appends := f.drop(f.b, f.a, hasKind(replica.Kind_KIND_APPEND, replica.Kind_KIND_SNAPSHOT))
	f.waitForLeader(f.b)
	f.commit(f.b)
	// Heartbeats now arrive from a leader whose commit index is inside the suffix.
	f.filters = []*filter{appends}
	f.UnblockAll()
	f.waitForFollower(f.a, f.b)
	f.await(f.read(f.a))
	f.RunFor(2 * time.Second)
	f.require(f.readStatus(f.a).AppliedIndex == appliedIndex, "the former leader applied index %d of its suffix", f.readStatus(f.a).AppliedIndex)
}

// startInstall cuts the reader b off until the log no longer reaches it, and runs until it accepts a snapshot.
func (f *fixture) startInstall() {
	f.SetReaders(f.id, f.b)
	messages := f.drop(f.a, f.b)
	f.commitMany(f.a, 4*shortLogEntryCount)
	f.RunFor(recoveryTimeout)
	f.removeFilters(messages)
	f.WaitUntil("the reader installs a snapshot", 2*recoveryTimeout, func() bool { return f.b.Staging.IsInstalling(f.id) })
}

func TestReaderServesNothingWhileInstallingSnapshot(t *testing.T) {
	for name, queue := range map[string]eventloop.Queue{"before the sync": eventloop.QueueLog, "before the merge": eventloop.QueueBulk} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, limitLog(shortLinks))
			f.startInstall()
			f.b.StallQueue(queue, 500*time.Millisecond)
			for range 100 {
				f.readAtReplica(f.b)
				f.RunFor(10 * time.Millisecond)
			}
			f.require(f.hasLocalRead(f.b), "the reader has no lease after the installation")
		})
	}
}

// makeReaderLate drops the acknowledgements of reader whenever it holds a lease during the writes of the next duration.
// It returns how often reader has held one.
func (f *fixture) makeReaderLate(reader *node, duration time.Duration) (leaseCount int) {
	for end := f.Now() + duration; f.Now() < end; f.RunFor(100 * time.Millisecond) {
		if f.readStatus(reader).HasLease {
			leaseCount++
			acknowledgements := f.drop(reader, f.a, isAppendResponse)
			f.await(f.propose(f.a))
			f.removeFilters(acknowledgements)
		}
	}
	return leaseCount
}

func TestPenaltyOfALateReaderGrows(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.SetReaders(f.id, f.b)
	leaseCount := f.makeReaderLate(f.b, 45*time.Second)
	f.require(leaseCount == 4, "outage: the reader delayed a write %d times in 45 s, expected 4, with penalties of 5, 10 and 20 s between them", leaseCount)
	f.WaitUntil("the reader holds a lease again", 20*time.Second, func() bool { return f.readStatus(f.b).HasLease })
}

func TestRepeatedPenaltyDelaysNoHandoff(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.SetReaders(f.id, f.b)
	f.makeReaderLate(f.b, 45*time.Second)
	startTime := f.Now()
	f.TransferLeader(f.id, f.b)
	f.require(f.Now()-startTime < time.Second, "the handoff took %v, expected less than 1s", f.Now()-startTime)
}
