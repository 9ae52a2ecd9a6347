package services_test

import (
	"bytes"
	"testing"
	"time"

	"sunkv/internal/replication/staging"
	"sunkv/internal/storage"
	"sunkv/internal/testing/virtualcluster"
)

// expectArchivedValue requires that node has one archive, of f.id, which matches its sum and has a record with value.
func (f *lossFixture) expectArchivedValue(node *virtualcluster.Node, value string) {
	f.t.Helper()
	archives := node.Staging.ListArchives()
	if len(archives) != 1 || archives[0].ShardId != uint64(f.id) || !archives[0].IsComplete || archives[0].IsDamaged() {
		f.t.Fatalf("node %s has the archives %v, expected one complete and intact archive of shard %d", node.Self.Name, archives, f.id)
	}
	hasValue := false
	f.requireSuccess(staging.ScanArchive(node.Engine, f.id, archives[0].Id, nil, func(_ []byte, record storage.Record) bool {
		hasValue = bytes.Contains(record.Value, []byte(value))
		return !hasValue
	}))
	if !hasValue {
		f.t.Errorf("the archive on node %s has no record with %q", node.Self.Name, value)
	}
}

func TestArchiveOfOrphanHasItsUnappliedEntries(t *testing.T) {
	f := newLossFixture(t, nil)
	f.loseWrite(func() { f.MustRun(f.leader, "SET", "{s}last", "acknowledged last") })
	f.acceptLoss()
	f.reuseIndexes()
	f.Boot(f.leader)
	f.RunFor(time.Minute)
	f.expectArchivedValue(f.leader, "acknowledged last")
	f.Restart(f.leader)
	f.RunFor(10 * time.Second)
	f.expectArchivedValue(f.leader, "acknowledged last")
	f.expectEqualReplies()
}

func TestDivergedLearnerIsArchived(t *testing.T) {
	f := newLossFixture(t, nil)
	f.loseWrite(func() { f.MustRun(f.leader, "SET", "{s}last", "acknowledged last") })
	f.acceptLoss()
	f.reuseIndexes()
	f.expectArchivedValue(f.learner, "acknowledged last")
	f.addReader()
	f.expectEqualReplies()
}

func TestMatchedLearnerIsRemovedWithoutArchive(t *testing.T) {
	f := newLossFixture(t, nil)
	f.MustRun(f.leader, "SET", "{s}kept", "value")
	f.RunFor(time.Second)
	f.hideFollower()
	f.CutPower(f.leader, f.follower)
	f.SetFilter(nil)
	f.Boot(f.follower)
	f.RunFor(3 * time.Second)
	f.acceptLoss()
	f.reuseIndexes()
	f.removeReader()
	if archives := f.learner.Staging.ListArchives(); len(archives) > 0 {
		t.Errorf("the learner has the archives %v, expected none", archives)
	}
}
