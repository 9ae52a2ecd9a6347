package checksum_test

import (
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/replication/checksum"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
)

func TestCheckThatSpansRepairQuarantinesNoReplica(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.addLargeValues()
	f.replaceValue(f.voters[1], "modified", 0)
	f.replaceValue(f.voters[2], "replaced", 0)
	isDone := false
	checksum.StartSlowCheck(f.voters[0].Checksum, "a", func() { isDone = true })
	f.RunFor(time.Second)
	f.runCheck(f.voters[0].Self.Name, adminapi.CheckRepaired)
	if isDone {
		t.Fatal("the background check has ended before the repair")
	}
	f.WaitUntil("the background check has ended", 5*time.Minute, func() bool { return isDone })
	f.expectOriginalValue()
}

func TestCopyFromBeforeRepairIsReplacedWhole(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	returning := f.voters[2]
	f.replaceValue(f.voters[1], "modified", 0)
	f.replaceValue(returning, "modified", 0)
	returning.Crash()
	f.RunFor(5 * time.Second)
	f.ReplaceVoter(f.id, returning, f.outsider)
	f.runCheck(f.voters[0].Self.Name, adminapi.CheckRepaired)
	f.Restart(returning)
	for round := range 2 {
		f.WaitUntil("the former member has a retained copy", time.Minute, func() bool { return returning.Staging.HasCopy(f.id) })
		f.Change(f.id, func(leader *virtualcluster.Node, _ *shard.Config) error {
			return leader.Host.AddLearner(f.id, returning.Self)
		})
		f.RunFor(3 * time.Second)
		f.SetReaders(f.id, returning)
		f.RunFor(3 * time.Second)
		f.expectOriginalValue()
		if restartCount := returning.Staging.Stats().RestartCount; restartCount != 1 {
			t.Fatalf("round %d: %d copies were restarted, expected only the one from before the repair", round, restartCount)
		}
		f.SetReaders(f.id)
		f.Change(f.id, func(leader *virtualcluster.Node, _ *shard.Config) error {
			return leader.Host.RemoveLearner(f.id, returning.ID())
		})
	}
}
