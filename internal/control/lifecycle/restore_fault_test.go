package lifecycle_test

import (
	"testing"
	"time"

	"sunkv/internal/testing/virtualcluster"
)

func TestRestoreDoesNotWaitForAFailedFollower(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.CreateShard(f.Node("tokyo"), "s")
	f.fillShard("tokyo", "s", 2_000_000)
	file := f.writeBackup(f.newOperator("tokyo").Backup("s"))
	f = newFixture(t, virtualcluster.Options{Seed: 2, LinkMbitS: 2, Settings: `{"link_mbit_s": 2}`})
	f.After(3*time.Second, f.Node("singapore").Crash)
	start := f.Now()
	_, err := restoreBackup(f.newOperator("tokyo"), file)
	f.requireSuccess(err)
	// The link needs 10 s, and a request for a permit times out after 30 s.
	if duration, limit := f.Now()-start, 20*time.Second; duration > limit {
		t.Errorf("the restore took %v, expected at most %v", duration, limit)
	}
}
