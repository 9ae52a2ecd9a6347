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
	id, learner := f.createOutlyingShard("s"), f.Node("tokyo")
	f.Change(id, func(leader *virtualcluster.Node, _ *shard.Config) error {
		return leader.Host.AddLearner(id, learner.Self)
	})
	f.RunFor(5 * time.Second)
	f.CutPower(learner, f.Node("virginia"))
	f.Boot(learner)
	f.RunFor(time.Minute)
	if heldIDs := learner.Host.ListHeldReplicas(); !slices.Contains(heldIDs, id) {
		f.t.Fatalf("the held replicas are %x, expected the learner of %x to stay while it is a member", heldIDs, id)
	}
	return id
}

func TestRestrictionDeletesHeldLearner(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id, learner := f.createHeldLearner(), f.Node("tokyo")
	f.Change(id, func(leader *virtualcluster.Node, _ *shard.Config) error {
		return leader.Host.RemoveLearner(id, learner.ID())
	})
	f.requireSuccess(f.newOperator("mumbai").Restrict(adminapi.Residency{Name: "s", Regions: []string{"frankfurt", "mumbai", "virginia"}}))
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
