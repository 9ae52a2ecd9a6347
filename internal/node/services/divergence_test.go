package services_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sunkv/internal/node/services"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/staging"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

func isShardPacket(packet *virtualtime.Packet) bool {
	return packet.Kind >= peer.KindBaseMultiraft && packet.Kind < peer.KindBaseRouter
}

func (f *lossFixture) promoteLearner(outgoing *virtualcluster.Node) {
	f.requireSuccess(f.leader.Host.SwapVoter(f.id, f.learner.ID(), outgoing.ID()))
	f.waitForPromotion()
}

func (f *lossFixture) waitForPromotion() {
	f.WaitUntil("the learner has applied its promotion", 10*time.Second, func() bool {
		status, _ := f.learner.Host.Status(f.id)
		return status.Config.FindNode(f.learner.ID()).IsVoter() && !status.Config.IsJoint()
	})
}

func (f *lossFixture) dropShardPackets(node *virtualcluster.Node) {
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		return packet.From != node.ID() && packet.To != node.ID() || !isShardPacket(packet)
	})
}

// waitForCommitWithoutLearner ends the filter once the follower and the third voter have committed an entry.
func (f *lossFixture) waitForCommitWithoutLearner() {
	before, _ := f.follower.Host.Inspect(f.id)
	f.WaitUntil("the remaining voters commit an entry", 2*recoveryTimeout, func() bool {
		status, _ := f.follower.Host.Status(f.id)
		return status.AppliedIndex > before.LastIndex
	})
	f.SetFilter(nil)
}

// acceptLossWithoutLearner keeps the learner from leading. If it committed an entry first, no write would be lost.
func (f *lossFixture) acceptLossWithoutLearner() {
	f.dropShardPackets(f.learner)
	f.RunFor(time.Second)
	f.acceptLoss()
	f.waitForCommitWithoutLearner()
}

func (f *lossFixture) expectLocalReads() {
	f.t.Helper()
	f.expectEqualReplies()
	// A new learner whose copy was slow gets its next grant only after a penalty.
	if !f.RunUntil(2*recoveryTimeout, func() bool {
		_, isLocal := f.TryRead(f.learner, "GET", "{s}count")
		return isLocal
	}) {
		f.t.Errorf("the learner on %s serves no read", f.learner.Self.Name)
	}
	f.expectEqualReplies()
}

// The learner never hears the restored follower, so it cannot tell from a waiver that anything was lost.
func TestLearnerPromotedByLostEntriesServesNone(t *testing.T) {
	for _, maxLogEntryCount := range []uint64{0, 4} {
		for _, isLate := range []bool{false, true} {
			t.Run(fmt.Sprint("log limit ", maxLogEntryCount, ", returns late ", isLate), func(t *testing.T) {
				f := newLossFixture(t, func(config *services.Config) { config.MaxLogEntryCount = maxLogEntryCount })
				f.loseWrite(func() { f.promoteLearner(f.third) })
				if isLate {
					f.Kill(f.learner)
				}
				f.acceptLossWithoutLearner()
				f.reuseIndexes()
				if isLate {
					f.Boot(f.learner)
					f.RunFor(recoveryTimeout)
				}
				f.expectEqualReplies()
				f.ensureReader()
				f.expectLocalReads()
			})
		}
	}
}

// The learner wins an election, and is cut off with an entry of the new term epoch that only it has.
func TestDeposedLeaderWithLostEntriesServesNone(t *testing.T) {
	f := newLossFixture(t, nil)
	f.loseWrite(func() { f.promoteLearner(f.third) })
	f.dropShardPackets(f.third)
	f.acceptLoss()
	f.WaitUntil("the learner leads", recoveryTimeout, func() bool { return f.FindLeader(f.id) == f.learner })
	f.dropShardPackets(f.learner)
	f.waitForCommitWithoutLearner()
	f.reuseIndexes()
	f.ensureReader()
	f.expectLocalReads()
}

// The new leader can commit only after the third voter has copied its records, which are of the earlier term epoch.
func TestAcceptLossWithVoterBehindTheLog(t *testing.T) {
	f := newLossFixture(t, func(config *services.Config) { config.MaxLogEntryCount = 4 })
	f.dropShardPackets(f.third)
	for range 40 {
		f.MustRun(f.leader, "INCR", "{s}earlier")
	}
	f.startWaitForLeader()
	f.SetFilter(nil)
	f.acceptLoss()
	f.reuseIndexes()
	f.expectLocalReads()
}

func (f *lossFixture) ensureReader() {
	if status, _ := f.third.Host.Status(f.id); status.Config.FindNode(f.learner.ID()) == nil {
		f.addReader()
	}
}

// The follower's old disk has the start of the promotion, so the new history makes the diverged learner a voter too.
func TestVoterWithLostEntriesTakesANewNodeID(t *testing.T) {
	f := newLossFixture(t, nil)
	learnerID := f.learner.ID()
	f.hideFollower()
	before, _ := f.follower.Host.Inspect(f.id)
	f.requireSuccess(f.leader.Host.SwapVoter(f.id, f.learner.ID(), f.third.ID()))
	f.WaitUntil("the follower has the joint configuration", time.Second, func() bool {
		after, _ := f.follower.Host.Inspect(f.id)
		return after.LastIndex > before.LastIndex
	})
	f.RunFor(time.Millisecond)
	f.rollBackWrite(f.waitForPromotion)
	f.acceptLossWithoutLearner()
	f.WaitUntil("the diverged voter has a new node id", 10*time.Second, func() bool { return f.learner.ID() != learnerID })
}

// The diverged learner gets no shard message, so it stays a member and a possible source.
func TestNewLearnerCopiesNoLostWrite(t *testing.T) {
	f := newLossFixture(t, nil)
	diverged := f.learner
	f.loseWrite(func() {})
	f.SetFilter(func(packet *virtualtime.Packet) bool { return packet.To != diverged.ID() || !isShardPacket(packet) })
	f.acceptLoss()
	f.reuseIndexes()
	status, _ := f.third.Host.Status(f.id)
	f.learner = f.findNonMember()
	sources := status.Config.CloneVT()
	sources.TermEpoch, sources.Members = shard.ComputeTermEpoch(status.Term), []*shard.Member{sources.FindNode(diverged.ID())}
	_, err := f.learner.Staging.Stage(staging.Request{Config: sources, Priority: staging.PriorityDemand})
	f.requireSuccess(err)
	f.RunFor(3 * time.Second)
	f.addReader()
	f.expectLocalReads()
}

func TestAcceptLossWithoutRollbackKeepsLearner(t *testing.T) {
	f := newLossFixture(t, nil)
	f.startWaitForLeader()
	f.acceptLoss()
	f.reuseIndexes()
	f.expectLocalReads()
}

// Every node returns after the accepted loss, the former leader included.
func TestAllNodesAgreeAfterLostChangesOfMembers(t *testing.T) {
	changes := map[string]func(*lossFixture){
		"learner replaces third":    func(f *lossFixture) { f.promoteLearner(f.third) },
		"learner replaces follower": func(f *lossFixture) { f.promoteLearner(f.follower) },
		"follower is removed": func(f *lossFixture) {
			f.promoteLearner(f.follower)
			f.RunFor(time.Second)
			f.requireSuccess(f.leader.Host.RemoveLearner(f.id, f.follower.ID()))
			f.RunFor(2 * time.Second)
		},
		"learner leads": func(f *lossFixture) {
			f.promoteLearner(f.third)
			f.RunFor(time.Second)
			f.requireSuccess(f.leader.Host.TransferLeader(f.id, f.learner.ID()))
			f.RunFor(2 * time.Second)
		},
		"learner is removed": (*lossFixture).removeReader,
		"learner is added": func(f *lossFixture) {
			f.learner = f.findNonMember()
			f.addLearner()
			f.RunFor(2 * time.Second)
		},
	}
	for name, change := range changes {
		for _, isLate := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", returns late ", isLate), func(t *testing.T) {
				f := newLossFixture(t, nil)
				f.loseWrite(func() {
					change(f)
					f.Kill(f.learner)
				})
				f.acceptLossWithoutLearner()
				if !isLate {
					f.Boot(f.learner)
				}
				f.reuseIndexes()
				if isLate {
					f.Boot(f.learner)
				}
				f.Boot(f.leader)
				f.RunFor(10 * time.Second)
				for _, f.learner = range f.Nodes {
					f.expectEqualReplies()
				}
				current, _ := f.third.Host.Status(f.id)
				for _, node := range f.Nodes {
					if status, hasReplica := node.Host.Status(f.id); hasReplica != (current.Config.FindNode(node.ID()) != nil) || hasReplica && status.AppliedIndex != current.AppliedIndex {
						t.Errorf("%s has a replica (%t) at index %d, and the shard has the members %v at index %d", node.Self.Name, hasReplica, status.AppliedIndex, current.Config.Members, current.AppliedIndex)
					}
				}
			})
		}
	}
}

func (f *lossFixture) findNonMember() *virtualcluster.Node {
	status, _ := f.third.Host.Status(f.id)
	return f.Nodes[slices.IndexFunc(f.Nodes, func(node *virtualcluster.Node) bool { return status.Config.FindNode(node.ID()) == nil })]
}
