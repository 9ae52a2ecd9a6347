package lifecycle_test

import (
	"slices"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
)

// createHeldLearner returns a shard whose learner in tokyo has rebooted, and waits for its voter in virginia, which stays down.
func (f *fixture) createHeldLearner() shard.ID {
	return f.addHeldLearner(f.createOutlyingShard("s"), "virginia")
}

func (f *fixture) addHeldLearner(id shard.ID, silentRegion string) shard.ID {
	learner := f.Node("tokyo")
	f.Change(id, func(leader *virtualcluster.Node, _ *shard.Config) error {
		return leader.Host.AddLearner(id, learner.Self)
	})
	f.RunFor(5 * time.Second)
	f.CutPower(learner, f.Node(silentRegion))
	f.Boot(learner)
	f.RunFor(time.Minute)
	if heldIDs := learner.Host.ListHeldReplicas(); !slices.Contains(heldIDs, id) {
		f.t.Fatalf("the held replicas are %x, expected the learner of %x to stay while it is a member", heldIDs, id)
	}
	return id
}

func TestRestrictionDeletesHeldLearner(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.expectRestrictionDeletesLearner(f.createHeldLearner(), "frankfurt", "mumbai", "virginia")
}

// rollBackOutlyingShard makes the shard id lose a write that only mumbai and lost had, and accepts that loss.
func (f *fixture) rollBackOutlyingShard(id shard.ID, lost *virtualcluster.Node) {
	lagging, restored := f.Node("frankfurt"), f.Node("mumbai")
	// No witness hears of the write.
	setBlocked := func(isBlocked bool) {
		for _, node := range f.Nodes {
			if node != restored && node != lost {
				f.SetBlocked(restored.ID(), node.ID(), isBlocked)
				f.SetBlocked(node.ID(), restored.ID(), isBlocked)
			}
		}
	}
	lagging.Crash()
	setBlocked(true)
	f.RunFor(5 * time.Second)
	disk := restored.Engine.Clone()
	f.runUntilServed(lost.Self.Region, "SET", "{s}lost", "value")
	f.CutPower(restored, lost)
	restored.Engine = disk
	f.RunFor(time.Second)
	setBlocked(false)
	f.Restart(restored, lagging)
	f.acceptLoss(lost.Self.Name)
	f.runUntilServed("mumbai", "SET", "{s}key", "value")
	if status, _ := f.FindLeader(id).Host.Status(id); shard.ComputeTermEpoch(status.Term) == 0 {
		f.t.Fatal("the shard is in the term epoch 0, expected a later one")
	}
}

func TestRestrictionDeletesHeldLearnerAfterAnAcceptedLoss(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id := f.createOutlyingShard("s")
	f.rollBackOutlyingShard(id, f.Node("virginia"))
	f.ReplaceVoter(id, f.Node("virginia"), f.Node("oregon"))
	f.Restart(f.Node("virginia"))
	f.RunFor(2 * time.Minute)
	f.expectRestrictionDeletesLearner(f.addHeldLearner(id, "mumbai"), "frankfurt", "mumbai", "oregon")
}

func TestHeldLearnerOfAnEarlierTermEpochLeavesAnArchive(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id, learner := f.createHeldLearner(), f.Node("tokyo")
	f.ReplaceVoter(id, f.Node("virginia"), f.Node("singapore"))
	f.RunFor(time.Minute)
	f.rollBackOutlyingShard(id, f.Node("singapore"))
	f.RunFor(time.Minute)
	if !slices.Contains(learner.Host.ListHeldReplicas(), id) {
		t.Fatal("the learner is not held, expected it to stay while it is a member")
	}
	f.Change(id, func(leader *virtualcluster.Node, _ *shard.Config) error {
		return leader.Host.RemoveLearner(id, learner.ID())
	})
	f.WaitUntil("the learner has become an archive", time.Minute, func() bool {
		_, hasReplica := learner.Host.Status(id)
		return !hasReplica && len(learner.Staging.ListArchives()) == 1
	})
}

func (f *fixture) expectRestrictionDeletesLearner(id shard.ID, regions ...string) {
	learner := f.Node("tokyo")
	f.Change(id, func(leader *virtualcluster.Node, _ *shard.Config) error {
		return leader.Host.RemoveLearner(id, learner.ID())
	})
	f.requireSuccess(f.newOperator("frankfurt").Restrict(adminapi.Residency{Name: "s", Regions: regions}))
	f.WaitUntil("the excluded node has no records", time.Minute, func() bool {
		_, hasReplica := learner.Host.Status(id)
		return !hasReplica && !learner.Staging.HasRecords(id)
	})
}

func TestHeldLearnerStaysWhileItsShardHasNoQuorum(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id, learner := f.createHeldLearner(), f.Node("tokyo")
	learner.Pause()
	f.Change(id, func(leader *virtualcluster.Node, _ *shard.Config) error {
		return leader.Host.RemoveLearner(id, learner.ID())
	})
	f.crashRegions("frankfurt")
	f.RunFor(5 * time.Second)
	learner.Resume()
	f.RunFor(time.Minute)
	if _, hasReplica := learner.Host.Status(id); !hasReplica {
		t.Error("the removed learner is deleted, expected it to stay without a quorum")
	}
}
