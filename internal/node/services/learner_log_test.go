package services_test

import (
	"fmt"
	"testing"
	"time"

	"sunkv/internal/node/services"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/rollback"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

const kindRelayedPosition = peer.KindBaseRollback + 5

// isolateWriters lets the leader exchange packets with the follower and the learner, and drops all others of these three.
// A relayed position would show the learner the follower's sequence, and so reveal the follower's rollback.
func (f *lossFixture) isolateWriters() {
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		isEndpoint := func(node *virtualcluster.Node) bool { return packet.From == node.ID() || packet.To == node.ID() }
		return packet.Kind != kindRelayedPosition && isEndpoint(f.leader) == (isEndpoint(f.follower) || isEndpoint(f.learner))
	})
}

// restoreTwoVoters leaves the increments only on the learner's disk. The leader, the follower and the learner stay down.
func (f *lossFixture) restoreTwoVoters(incrementCount int) {
	f.SetReaders(f.id)
	f.RunFor(time.Second)
	f.isolateWriters()
	restoreDisks := snapshotDisks(f.leader, f.follower)
	for range incrementCount {
		f.MustRun(f.leader, "INCR", "{s}count")
	}
	status, _ := f.leader.Host.Status(f.id)
	f.WaitUntil("the learner has stored the writes", time.Second, func() bool {
		return f.leader.Host.Progress(f.id, f.learner.ID()).MatchIndex >= status.CommitIndex
	})
	f.CutPower(f.leader, f.follower, f.learner)
	f.RunFor(time.Second)
	f.SetFilter(nil)
	restoreDisks()
}

func (f *lossFixture) expectCount(expected string) {
	f.t.Helper()
	f.RunFor(recoveryTimeout)
	if reply := f.MustRun(f.third, "INCRBY", "{s}count", "0"); reply != ":"+expected+"\r\n" {
		f.t.Fatalf("the count is %q, expected %s", reply, expected)
	}
}

func (f *lossFixture) expectRefusal() {
	f.t.Helper()
	f.RunFor(2 * recoveryTimeout)
	if reply, err := f.Run(f.third, "GET", "{s}count"); err == nil {
		f.t.Fatalf("the count is %q, expected an error while only the learner has the writes", reply)
	}
}

func TestVotersFetchEntriesThatOnlyLearnerHas(t *testing.T) {
	for _, incrementCount := range []int{1, 50} {
		t.Run(fmt.Sprint(incrementCount, " writes"), func(t *testing.T) {
			f := newLossFixture(t, nil)
			f.restoreTwoVoters(incrementCount)
			f.Restart(f.leader, f.follower, f.learner)
			f.expectCount(fmt.Sprint(incrementCount))
		})
	}
}

func TestNoRestartEndsWaitForLearnerLog(t *testing.T) {
	f := newLossFixture(t, nil)
	f.restoreTwoVoters(1)
	f.Restart(f.leader, f.follower)
	for _, stopNodes := range []func(...*virtualcluster.Node){f.Kill, f.CutPower} {
		f.expectRefusal()
		f.follower.Detector.CloseContacts(func() {})
		f.RunFor(time.Second)
		stopNodes(f.follower)
		f.Boot(f.follower)
	}
	f.expectRefusal()
	f.Boot(f.learner)
	f.expectCount("1")
}

func TestShardRefusesRequestsIfLearnerHasTruncatedLostEntries(t *testing.T) {
	f := newLossFixture(t, func(config *services.Config) { config.MaxLogEntryCount = 4 })
	f.restoreTwoVoters(50)
	f.Restart(f.leader, f.follower, f.learner)
	f.expectRefusal()
	f.Kill(f.follower)
	f.Boot(f.follower)
	f.expectRefusal()
	f.Kill(f.learner)
	f.expectRefusal()
	f.acceptLossOfLearner()
	f.expectCount("0")
}

func (f *lossFixture) acceptLossOfLearner() {
	f.third.Detector.AcceptLoss([]string{f.learner.Self.Name}, f.third.Topology.Nodes(), func(_ rollback.Acceptance, err error) { f.requireSuccess(err) })
}

func TestAcceptLossEndsWaitForLearnerLog(t *testing.T) {
	f := newLossFixture(t, nil)
	f.restoreTwoVoters(1)
	f.Restart(f.leader, f.follower)
	f.expectRefusal()
	f.acceptLossOfLearner()
	f.expectCount("0")
}

// The follower's old log ends before the learner's begins. The third voter has not restarted, and lacks only the last write.
func TestCandidateFetchesEntriesForVoterBehindLearnerLog(t *testing.T) {
	f := newLossFixture(t, nil)
	f.SetReaders(f.id)
	f.RunFor(time.Second)
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		return packet.Kind != kindRelayedPosition && (packet.From != f.follower.ID() || packet.To == f.leader.ID())
	})
	restoreDisks := snapshotDisks(f.leader, f.follower)
	for range 50 {
		f.MustRun(f.leader, "INCR", "{s}count")
	}
	f.RunFor(time.Second)
	f.restoreTwoVoters(1)
	restoreDisks()
	f.Restart(f.leader, f.follower, f.learner)
	f.expectCount("51")
}

// restorePartitionedFollower leaves no disk with the last write. Only the leader's relays show the witnesses that the
// follower's disk is old.
func (f *lossFixture) restorePartitionedFollower() {
	f.removeReader()
	f.Kill(f.third)
	f.partitionFollower()
	f.RunFor(3 * time.Second)
	restoreDisks := snapshotDisks(f.leader, f.follower)
	f.MustRun(f.leader, "INCR", "{s}count")
	f.RunFor(time.Second)
	f.CutPower(f.leader, f.follower)
	f.RunFor(time.Second)
	f.SetFilter(nil)
	restoreDisks()
}

// partitionFollower lets the follower reach only the leader.
func (f *lossFixture) partitionFollower() {
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		return packet.From != f.follower.ID() && packet.To != f.follower.ID() || packet.From == f.leader.ID() || packet.To == f.leader.ID()
	})
}

func TestRollbackOfPartitionedFollowerIsDetected(t *testing.T) {
	f := newLossFixture(t, nil)
	f.restorePartitionedFollower()
	f.Restart(f.leader, f.follower, f.third)
	f.expectRefusal()
}

func TestRollbackEarlyInPartitionIsDetected(t *testing.T) {
	f := newLossFixture(t, nil)
	f.removeReader()
	f.Kill(f.third)
	f.RunFor(4 * time.Second)
	f.partitionFollower()
	powerLossTime, restoreDisks := f.Now()+600*time.Millisecond, snapshotDisks(f.leader, f.follower)
	f.MustRun(f.leader, "INCR", "{s}count")
	f.RunFor(powerLossTime - f.Now())
	f.CutPower(f.leader, f.follower)
	f.RunFor(time.Second)
	f.SetFilter(nil)
	restoreDisks()
	f.Restart(f.leader, f.follower, f.third)
	f.expectRefusal()
}

func TestRelayedPositionAppliesBetweenBatchesOfHeldReplicas(t *testing.T) {
	f := newLossFixture(t, nil)
	voterIDs := []topology.NodeID{f.leader.ID(), f.third.ID()}
	f.restorePartitionedFollower()
	f.Restart(f.follower, f.third)
	detector := f.follower.Detector
	f.WaitUntil("the witnesses have verified the follower", recoveryTimeout, func() bool { return detector.IsDiskVerified(nil) })
	f.RunFor(recoveryTimeout)
	f.follower.Gate.SetRechecking(true)
	f.Restart(f.leader)
	if f.RunUntil(recoveryTimeout, func() bool { return detector.IsDiskVerified(voterIDs) }) {
		t.Fatal("early verification: the next batch would start a replica whose disk lacks a relayed position")
	}
}

// The third voter is a deposed leader with an uncommitted entry, and only it can fetch from the learner.
func TestFetchedEntriesReplaceUncommittedOnes(t *testing.T) {
	const kindLogFetch = peer.KindBaseMultiraft + 9
	f := newLossFixture(t, nil)
	f.SetReaders(f.id)
	deposed := f.leader
	f.SetFilter(func(packet *virtualtime.Packet) bool { return packet.From != deposed.ID() && packet.To != deposed.ID() })
	if _, err := f.Run(deposed, "INCRBY", "{s}count", "100"); err == nil {
		t.Fatal("an isolated leader acknowledged a write")
	}
	f.RunFor(recoveryTimeout)
	if f.leader = f.FindLeader(f.id); f.leader == f.follower {
		f.follower = f.third
	}
	f.third = deposed
	f.restoreTwoVoters(1)
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		return packet.Kind != kindLogFetch || packet.To != f.follower.ID()
	})
	f.Restart(f.leader, f.follower, f.learner)
	f.expectCount("1")
}

func TestRelayedPositionIsVoidAfterAcceptedLoss(t *testing.T) {
	f := newLossFixture(t, nil)
	followerID := f.follower.ID()
	f.loseWrite(func() {})
	f.acceptLoss()
	f.reuseIndexes()
	f.Boot(f.leader)
	f.RunFor(recoveryTimeout)
	f.Restart(f.follower)
	f.expectSameID(f.follower, followerID)
}

// A candidate that lacked the commit of earlier membership entries would count votes in an obsolete configuration.
func TestFetchedEntriesCarryCommitIndex(t *testing.T) {
	f := newLossFixture(t, nil)
	f.SetReaders(f.id)
	f.dropShardPackets(f.third)
	added := f.findNonMember()
	f.Change(f.id, func(leader *virtualcluster.Node, _ *shard.Config) error {
		return leader.Host.AddLearner(f.id, added.Self)
	})
	afterFirstChange, _ := f.leader.Host.Status(f.id)
	f.Change(f.id, func(leader *virtualcluster.Node, _ *shard.Config) error {
		return leader.Host.RemoveLearner(f.id, added.ID())
	})
	f.RunFor(time.Second)
	f.SetFilter(func(packet *virtualtime.Packet) bool { return packet.Kind != peer.KindBaseMultiraft })
	f.Restart(f.leader, f.follower, f.third)
	var fetched shard.Inspection
	f.WaitUntil("the third voter has fetched both changes", 2*recoveryTimeout, func() bool {
		fetched, _ = f.third.Host.Inspect(f.id)
		return fetched.LastIndex > afterFirstChange.CommitIndex
	})
	if fetched.CommitIndex < afterFirstChange.CommitIndex {
		t.Fatalf("the commit index is %d, expected at least %d", fetched.CommitIndex, afterFirstChange.CommitIndex)
	}
}

// The third voter has closed contact with the follower before its reboot, so it cannot have lost an acknowledgment of it.
func TestSeparateRebootsWaitForNoLearner(t *testing.T) {
	f := newLossFixture(t, nil)
	f.CutPower(f.follower)
	f.RunFor(2 * attestationDelay)
	f.Restart(f.third)
	f.RunFor(2 * attestationDelay)
	f.Kill(f.learner)
	f.Boot(f.follower)
	f.RunFor(attestationDelay)
	f.Kill(f.leader)
	f.expectCount("0")
}
