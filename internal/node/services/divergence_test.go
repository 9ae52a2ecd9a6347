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

func (f *lossFixture) expectLocalReads() {
	f.t.Helper()
	f.expectEqualReplies()
	if _, isLocal := f.TryRead(f.learner, "GET", "{s}count"); !isLocal {
		f.t.Errorf("the learner on %s serves no read", f.learner.Self.Name)
	}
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
				f.acceptLoss()
				if f.reuseIndexes(); isLate {
					f.Boot(f.learner)
					f.RunFor(recoveryTimeout)
				}
				f.expectEqualReplies()
				if status, _ := f.third.Host.Status(f.id); status.Config.FindNode(f.learner.ID()) == nil {
					f.addReader()
				}
				f.expectLocalReads()
			})
		}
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
	f.acceptLoss()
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
	f.learner = f.Nodes[slices.IndexFunc(f.Nodes, func(node *virtualcluster.Node) bool { return status.Config.FindNode(node.ID()) == nil })]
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
