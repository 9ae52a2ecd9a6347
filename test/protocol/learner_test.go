package protocol

import (
	"slices"
	"testing"
	"time"

	"sunkv/internal/replication/liveness"
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// startWithLearnerReader returns an idle fixture whose learner d holds a read grant of each voter.
func startWithLearnerReader(t *testing.T) *fixture {
	f := startFixture(t, shortLinks)
	f.addLearner(f.d)
	f.SetReaders(f.id, f.d)
	f.RunFor(time.Second)
	return f
}

// disconnectLearner lets the grants of unboundVoters to d expire, and then withholds all shard messages from d.
func (f *fixture) disconnectLearner(unboundVoters ...*node) {
	f.t.Helper()
	for _, voter := range unboundVoters {
		f.dropRenewals(voter, f.d)
	}
	f.RunFor(liveness.NodeLeaseDuration + 100*time.Millisecond)
	f.require(len(unboundVoters) > 1 || f.hasLocalRead(f.d), "the learner has no lease under the grants of two voters")
	f.drop(nil, f.d)
}

func TestLeaderDoesNotCommitWithoutItsFollowersHolder(t *testing.T) {
	f := startWithLearnerReader(t)
	f.disconnectLearner(f.a)
	f.commit(f.a)
}

func TestLeaderDoesNotCommitWithUnboundFollower(t *testing.T) {
	f := startWithLearnerReader(t)
	f.disconnectLearner(f.c)
	f.commit(f.a)
}

func TestLearnerDoesNotCountItself(t *testing.T) {
	f := startWithLearnerReader(t)
	f.disconnectLearner(f.a, f.c)
	f.commit(f.a)
}

func TestReadGrantBindsNewLeader(t *testing.T) {
	f := startWithLearnerReader(t)
	f.disconnectLearner()
	f.dropCampaigns(f.c)
	f.a.Crash()
	f.waitForLeader(f.b)
	f.commit(f.b)
}

func TestRestartedFollowerDoesNotCommitWithoutItsHolder(t *testing.T) {
	f := startWithLearnerReader(t)
	f.disconnectLearner(f.a)
	f.restartAndJoin(f.b)
	f.commit(f.a)
}

func TestDelayedAcknowledgementDoesNotClearHolders(t *testing.T) {
	f := startFixture(t, shortLinks)
	acknowledgements := f.record(f.b, f.a, isAppendResponse)
	f.addLearner(f.d)
	f.removeFilters(acknowledgements)
	f.SetReaders(f.id, f.d)
	f.disconnectLearner(f.a)
	write := f.propose(f.a)
	f.RunFor(100 * time.Millisecond)
	f.deliver(acknowledgements)
	f.await(write)
}

// b has always acknowledged in time, so a grants to it although it lacks a committed entry of the same term.
func TestReadGrantIsUnusableBeforeItsEntry(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.drop(f.a, f.b, isAppend)
	f.commit(f.a)
	grant := f.record(f.a, f.b, isGrant)
	f.startSettingReaders(f.b)
	f.waitForCapture(grant)
}

// The vote grants to a are newer than its read grants. It releases the former after its handoff to b.
func TestReleaseOfVoteGrantKeepsReadGrant(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.SetReaders(f.id, f.a, f.b)
	f.TransferLeader(f.id, f.b)
	f.TransferLeader(f.id, f.a)
	f.RunFor(time.Second)
	f.drop(f.b, f.a, isAppend)
	release := f.record(f.a, f.c, isRelease)
	f.TransferLeader(f.id, f.b)
	f.waitForCapture(release)
	f.drop(nil, f.a)
	f.commit(f.b)
}

func TestRemovedReaderServesNothingAndDelaysNoWrite(t *testing.T) {
	f := startWithLearnerReader(t)
	f.StartChange(f.id, func(*node, *shard.Config) error { return f.a.Host.RemoveLearner(f.id, f.d.ID()) })
	f.runWriter(f.a, 2*time.Second, 2*writeInterval)
	f.require(!f.hasLocalRead(f.d), "the removed learner serves reads")
	f.addLearner(f.d)
	f.require(f.hasLocalRead(f.d), "outage: the listed node has no lease as a member again")
	f.expectSilence()
}

func TestReaderThatMissesItsRemovalServesNoStaleRead(t *testing.T) {
	f := startWithLearnerReader(t)
	f.drop(nil, f.d, func(message *replica.Message) bool { return len(message.Entries) == 0 })
	f.Change(f.id, func(*node, *shard.Config) error { return f.a.Host.RemoveLearner(f.id, f.d.ID()) })
	f.commit(f.a)
}

// c lags, and so its grant names an entry that the old disk has.
func TestRolledBackNodeNeitherHoldsNorGrantsLease(t *testing.T) {
	for _, role := range []string{"holder", "grantor"} {
		t.Run(role, func(t *testing.T) {
			f := startWithLearnerReader(t)
			f.SetReaders(f.id, f.b, f.c, f.d)
			f.RunFor(time.Second)
			faultyNode := map[string]*node{"holder": f.d, "grantor": f.b}[role]
			disk, oldID := faultyNode.Engine.Clone(), faultyNode.ID()
			f.drop(f.a, f.c)
			f.commit(f.a)
			f.Isolate(f.a.ID())
			faultyNode.Engine = disk
			f.Restart(faultyNode)
			f.RunFor(2 * recoveryTimeout)
			f.filters = nil
			f.UnblockAll()
			f.expectRecovery(f.e)
			f.require(faultyNode.ID() != oldID, "the node kept its id")
		})
	}
}

// expectSilence checks that the shard sends no message once it has settled.
func (f *fixture) expectSilence() {
	f.t.Helper()
	f.RunFor(2 * recoveryTimeout)
	traffic := f.record(nil, nil)
	f.RunFor(2 * recoveryTimeout)
	f.require(len(traffic.captured) == 0, "needless work: the idle shard sent %d messages", len(traffic.captured))
}

// listLearnerNodes returns the nodes other than the first voters.
func (f *fixture) listLearnerNodes() []*node {
	return slices.DeleteFunc(slices.Clone(f.Nodes), func(n *node) bool { return n == f.a || n == f.b || n == f.c })
}

// d has uncommitted entries of a at the indexes that the grants of the next term name.
func TestReadGrantIsUnusableWithOtherEntryAtItsIndex(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.addLearner(f.d)
	f.drop(f.a, f.b)
	f.drop(f.a, f.c)
	for keyIndex := range 10 {
		f.proposePadding(f.a, f.id, keyIndex, 1)
	}
	f.RunFor(100 * time.Millisecond)
	f.a.Crash()
	f.dropCampaigns(f.c)
	f.drop(nil, f.d)
	f.waitForLeader(f.b)
	f.commit(f.b)
	// A leader lists no learner that lags, so the grants are injected.
	for _, grantor := range []*node{f.b, f.c} {
		status, issuedLease := f.readStatus(f.b), grantor.Liveness.FindIssuedNodeLease(f.d.ID())
		acknowledgement := f.record(f.d, grantor, hasKind(replica.Kind_KIND_GRANT_ACK))
		f.inject(grantor, f.d, &replica.Message{
			Kind: replica.Kind_KIND_GRANT, IsReadGrant: true, Epoch: issuedLease.Epoch, Sequence: issuedLease.NextSequence(), Term: status.Term, Index: status.AppliedIndex,
		})
		f.waitForCapture(acknowledgement)
	}
	f.RunFor(time.Second)
	f.Restart(f.d) // This ends the grants, which bind nobody.
}

// A removed replica stays until its releases are answered, and its node cannot start the next one meanwhile.
func TestNodeOfRemovedReplicaRefusesGrantsForItsSuccessor(t *testing.T) {
	f := startFixture(t, shortLinks)
	f.addLearner(f.d)
	f.SetReaders(f.id, f.d)
	f.RunFor(3 * time.Second)
	f.drop(f.c, f.d, func(message *replica.Message) bool { return message.Kind == replica.Kind_KIND_RELEASE_ACK })
	f.Change(f.id, func(leader *node, config *shard.Config) error {
		settings := config.Settings.CloneVT()
		settings.ReaderNodes = nil
		return leader.Host.Reconfigure(f.id, shard.Change{RemovedLearners: []topology.NodeID{f.d.ID()}, Settings: settings})
	})
	f.RunFor(time.Second)
	f.startAddingReaders(f.a, f.d)
	f.runWriter(f.a, 5*time.Second, time.Second)
}
