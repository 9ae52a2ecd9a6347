package protocol

import (
	"slices"
	"testing"
	"time"

	"sunkv/internal/replication/raftlog"
	"sunkv/internal/replication/replica"
)

func TestLeaderDoesNotCommitWithoutItsReader(t *testing.T) {
	f := startWithUninformedReader(t)
	f.commit(f.a)
}

// The new leader c grants to b while its commit index is below a write that a has acknowledged, and that b lacks.
func TestNewLeadersGrantCoversInheritedEntries(t *testing.T) {
	// An append does not continue past an entry of this size.
	const paddingBytes = 300 << 10
	f := startFixture(t, shortLinks)
	f.SetReaders(f.id, f.b)
	f.drop(f.a, f.b)
	f.commit(f.a)
	f.RunFor(time.Second)
	f.drop(f.a, f.c, carriesCommit(f.readStatus(f.a).AppliedIndex+1))
	f.proposePadding(f.a, f.id, 0, paddingBytes)
	f.RunFor(5 * time.Millisecond)
	f.commit(f.a)
	f.a.Crash()
	f.drop(f.c, f.b, func(message *replica.Message) bool {
		return slices.ContainsFunc(message.Entries, func(entry *raftlog.Entry) bool { return len(entry.Data) > paddingBytes })
	})
	f.waitForCapture(f.record(f.c, f.b, isGrant))
	f.RunFor(time.Second)
}

func TestDuplicateReleaseDoesNotEndLaterGrant(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.SetReaders(f.id, f.b)
	release := f.record(f.b, f.a, isRelease)
	f.startSettingReaders()
	f.SetReaders(f.id, f.b)
	f.RunFor(time.Second)
	f.drop(f.a, f.b)
	f.deliver(release)
	f.commit(f.a)
}

func TestDuplicateGrantIsRefusedAfterRelease(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.deliver(f.captureReleasedGrant())
	f.RunFor(time.Second)
}

func TestDelayedTransferDoesNotCommitWithoutReader(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.SetReaders(f.id, f.b)
	timeoutNow := f.captureTimeoutNow(f.c)
	f.require(f.hasLocalRead(f.b), "the reader has no lease after the aborted handoff")
	f.drop(nil, f.b)
	f.deliver(timeoutNow)
	f.RunFor(200 * time.Millisecond)
	f.propose(f.c)
	f.expectRecovery(f.d)
}

func TestDelayedTransferDoesNotElectDuringLease(t *testing.T) {
	f := startFixture(t, shortLinks)
	timeoutNow := f.captureTimeoutNow(f.b)
	f.require(f.hasLocalRead(f.a), "the leader has no lease after the aborted handoff")
	f.Isolate(f.a.ID())
	f.deliver(timeoutNow)
	f.RunFor(200 * time.Millisecond)
	f.propose(f.b)
	f.expectRecovery(f.b)
}

// a votes for b and hears nothing more, so it keeps reading under the grants that b and c issued as its followers.
func TestSuccessorDoesNotCommitWithoutItsPredecessor(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.SetReaders(f.id, f.a)
	f.mustStart(f.a.Host.TransferLeader(f.id, f.b.ID()))
	f.waitForCapture(f.record(f.b, f.a, isVote))
	f.drop(nil, f.a)
	f.waitForLeader(f.b)
	f.require(f.hasLocalRead(f.a), "the predecessor has no lease")
	f.commit(f.b)
}

// a votes for b and releases the grant of b. The grant of c, which a never learns to be revoked, must not suffice.
func TestVoteGrantsAreUnusableAfterStepDown(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.drop(f.c, f.a, isRevoke)
	f.mustStart(f.a.Host.TransferLeader(f.id, f.b.ID()))
	f.waitForCapture(f.record(f.a, f.b, isRelease))
	f.drop(nil, f.a)
	f.commit(f.b)
}

// electWithReadersVote elects c with the vote of b, while a grant binds a to b. b then gets no message of c, which
// proposes a write.
func (f *fixture) electWithReadersVote(timeoutNow *filter) {
	f.drop(f.a, f.b)
	f.drop(f.b, f.c, isAppendResponse)
	f.dropCampaigns(f.b)
	f.dropRenewals(f.b, f.a)
	f.waitForFollower(f.b, nil)
	f.deliver(timeoutNow)
	f.waitForFollower(f.b, f.c)
	f.drop(f.c, f.b)
	f.propose(f.c)
	f.expectRecovery(f.c)
}

func TestLeaderElectedByReaderDoesNotCommitWithoutIt(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.SetReaders(f.id, f.b)
	timeoutNow := f.captureTimeoutNow(f.c)
	f.require(f.hasLocalRead(f.b), "the reader has no lease after the aborted handoff")
	f.electWithReadersVote(timeoutNow)
}

func TestDelayedGrantOfEarlierLeaderGivesNoStaleRead(t *testing.T) {
	f := startFixture(t, shortLinks)
	grant := f.drop(f.a, f.b, isGrant)
	f.SetReaders(f.id, f.b)
	f.electWithReadersVote(f.captureTimeoutNow(f.c))
	f.deliver(grant)
	f.RunFor(time.Second)
}

// A vote grant goes only to a leader, so these are injected. The holder must not rely on that.
func TestVoteGrantGivesFollowerNoLease(t *testing.T) {
	for _, name := range []string{"from the third voter", "from the restarted leader"} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, shortLinks)
			f.drop(nil, f.b)
			f.commit(f.a)
			grantor := f.c
			if name == "from the restarted leader" {
				grantor = f.a
				f.restartAndJoin(f.a)
			}
			f.WaitUntil("the grantor has a node lease to the holder", time.Second, func() bool { return grantor.Liveness.FindIssuedNodeLease(f.b.ID()) != nil })
			epoch := grantor.Liveness.FindIssuedNodeLease(f.b.ID()).Epoch
			answer := f.record(f.b, grantor, hasKind(replica.Kind_KIND_RELEASE, replica.Kind_KIND_GRANT_ACK))
			f.inject(grantor, f.b, &replica.Message{Kind: replica.Kind_KIND_GRANT, Epoch: epoch, Sequence: 1, Term: f.readStatus(f.b).Term})
			f.waitForCapture(answer)
			f.RunFor(time.Second)
		})
	}
}

// c is not bound to a, and elects b, which still is.
func TestVoteGrantBindsNewLeader(t *testing.T) {
	f := startFixture(t, shortLinks)
	timeoutNow := f.captureTimeoutNow(f.b)
	f.dropCampaigns(f.c)
	f.makeLeaderless(f.c)
	f.drop(nil, f.a)
	f.deliver(timeoutNow)
	f.waitForLeader(f.b)
	f.commit(f.b)
}

// c is not bound to a, and asks b, which is, for the vote of a transfer.
func TestFollowerDoesNotVoteAgainstItsLeader(t *testing.T) {
	f := startFixture(t, shortLinks)
	timeoutNow := f.captureTimeoutNow(f.c)
	f.drop(nil, f.a)
	f.drop(f.a, nil)
	f.dropRenewals(f.c, f.a)
	f.waitForFollower(f.c, nil)
	vote := f.record(f.c, f.b, isVote)
	f.deliver(timeoutNow)
	f.waitForCapture(vote)
	f.RunFor(100 * time.Millisecond)
	f.await(f.propose(f.c))
}
