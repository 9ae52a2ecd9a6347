package lifecycle_test

import (
	"testing"
	"time"

	"sunkv/internal/testing/virtualcluster"
)

func TestStoppedNodeClosesSnapshotOfUnfinishedBackup(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	node, operator := f.Node("tokyo"), f.newOperator("tokyo")
	f.CreateShard(node, "s")
	f.fillShard("tokyo", "s", 500_000)
	f.writeBackup(operator.Backup("s"))
	f.RunFor(time.Second)
	_, err := operator.Backup("s")
	f.requireSuccess(err)
	node.Crash()
	if closedCount := node.Snapshots.CloseSnapshots(); closedCount != 1 {
		t.Errorf("%d snapshots were closed, expected that of the unfinished backup", closedCount)
	}
}
