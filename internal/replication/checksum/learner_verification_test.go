package checksum_test

import (
	"slices"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
)

// listOutsiders returns the nodes that were no voters when the fixture was created.
func (f *fixture) listOutsiders() []*virtualcluster.Node {
	return slices.DeleteFunc(slices.Clone(f.Nodes), func(node *virtualcluster.Node) bool { return slices.Contains(f.voters, node) })
}

// swapAfterVerification replaces the voter on outgoing by the learner on incoming, as the placement controller does.
func (f *fixture) swapAfterVerification(incoming, outgoing *virtualcluster.Node) {
	f.t.Helper()
	f.WaitUntil("the learner may be promoted", time.Minute, func() bool {
		return f.FindLeader(f.id).Checksum.VerifyLearner(f.id, incoming.ID(), func() {})
	})
	f.Change(f.id, func(leader *virtualcluster.Node, _ *shard.Config) error {
		return leader.Host.SwapVoter(f.id, incoming.ID(), outgoing.ID())
	})
	f.Change(f.id, func(leader *virtualcluster.Node, _ *shard.Config) error {
		return leader.Host.RemoveLearner(f.id, outgoing.ID())
	})
}

func TestSecondSwapBesideAStoppedVoterLeavesNoArchive(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	outsiders := f.listOutsiders()
	f.Kill(f.voters[2])
	f.addLearner(outsiders[0])
	f.addLearner(outsiders[1])
	f.swapAfterVerification(outsiders[0], f.voters[1])
	f.swapAfterVerification(outsiders[1], f.voters[2])
	f.Boot(f.voters[2])
	f.WaitUntil("the former voter has no replica", 2*time.Minute, func() bool {
		_, hasReplica := f.voters[2].Host.Inspect(f.id)
		return !hasReplica
	})
	f.expectNoArchive(f.voters[2])
	f.runCheck("", adminapi.CheckEqual)
}

func TestMovesBesideADamagedVoterKeepTheShardRepairable(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	outsiders := f.listOutsiders()
	f.addLearner(outsiders[0])
	f.addLearner(outsiders[1])
	f.Change(f.id, func(leader *virtualcluster.Node, config *shard.Config) error {
		settings := config.Settings.CloneVT()
		settings.QuarantinedReplicas, settings.QuarantineVersion = []uint64{config.FindNode(f.voters[2].ID()).ReplicaId}, 1
		return leader.Host.UpdateSettings(f.id, settings)
	})
	f.replaceValue(f.voters[2], "modified", 0)
	f.swapAfterVerification(outsiders[0], f.voters[1])
	f.Change(f.id, func(leader *virtualcluster.Node, _ *shard.Config) error {
		return leader.Host.TransferLeader(f.id, outsiders[0].ID())
	})
	f.swapAfterVerification(outsiders[1], f.voters[0])
	f.runCheck("", adminapi.CheckRepaired)
	f.expectOriginalValue()
}

// quarantineFollowers also damages them, and starts no repair.
func (f *fixture) quarantineFollowers() {
	f.Change(f.id, func(leader *virtualcluster.Node, config *shard.Config) error {
		settings := config.Settings.CloneVT()
		settings.QuarantinedReplicas = []uint64{config.FindNode(f.voters[1].ID()).ReplicaId, config.FindNode(f.voters[2].ID()).ReplicaId}
		settings.QuarantineVersion = 1
		return leader.Host.UpdateSettings(f.id, settings)
	})
	f.replaceValue(f.voters[1], "modified", 0)
	f.replaceValue(f.voters[2], "modified", 0)
}

func TestMovesBesideTwoDamagedVotersKeepTheShardRepairable(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	outsiders := f.listOutsiders()
	f.quarantineFollowers()
	f.addLearner(outsiders[0])
	f.addLearner(outsiders[1])
	f.swapAfterVerification(outsiders[0], f.voters[1])
	f.TransferLeader(f.id, outsiders[0])
	f.swapAfterVerification(outsiders[1], f.voters[0])
	f.runCheck("", adminapi.CheckRepaired)
	f.expectOriginalValue()
}

func (f *fixture) ensureLeader(node *virtualcluster.Node) {
	if f.FindLeader(f.id) != node {
		f.TransferLeader(f.id, node)
	}
}

func TestDamagedSoleVoterVerifiesNoLearnerAgainstOtherRecordSums(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	leader, learner := f.voters[0], f.outsider
	f.MustRun(leader, "SET", "{a}other", originalValue)
	f.RunFor(3 * time.Second)
	f.applyWrongly(leader, "modified")
	f.ensureLeader(leader)
	f.quarantineFollowers()
	f.addLearner(learner)
	f.WaitUntil("the learner has caught up", time.Minute, func() bool { return leader.Host.Progress(f.id, learner.ID()).IsCaughtUp })
	f.deleteRecord(leader)
	leader.Checksum.VerifyLearner(f.id, learner.ID(), func() {})
	f.RunFor(10 * time.Second)
	if !learner.Staging.IsUnverified(f.id) {
		t.Error("the learner is verified, although it equals only a damaged voter")
	}
	f.runCheck("", adminapi.CheckDifferent)
	f.expectRefusedReads()
}

func TestCheckIsIncompleteWithoutAQuarantinedLearner(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	learner := f.listOutsiders()[0]
	f.addLearner(learner)
	f.RunFor(3 * time.Second)
	f.Kill(learner)
	f.Change(f.id, func(leader *virtualcluster.Node, config *shard.Config) error {
		settings := config.Settings.CloneVT()
		settings.QuarantinedReplicas, settings.QuarantineVersion = []uint64{config.FindNode(learner.ID()).ReplicaId}, 1
		return leader.Host.UpdateSettings(f.id, settings)
	})
	f.runCheck("", adminapi.CheckIncomplete)
}
