package lifecycle_test

import (
	"testing"
	"time"

	"sunkv/internal/testing/virtualcluster"
)

func TestRestoredShardLeavesAFutureTime(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	for _, node := range f.Nodes {
		node.StepWallClock(24 * time.Hour)
	}
	f.RunFor(5 * time.Second)
	f.runUntilServed("tokyo", "SET", "{s}key", "value")
	file := f.writeBackup(f.newOperator("tokyo").Backup("s"))
	f = newFixture(t, virtualcluster.Options{Seed: 2})
	_, err := restoreBackup(f.newOperator("tokyo"), file)
	f.requireSuccess(err)
	f.runUntilServed("tokyo", "SET", "{s}lock", "value", "PX", "1000")
	f.RunFor(2 * time.Second)
	f.expectReply("tokyo", ":0\r\n", "EXISTS", "{s}lock")
}
