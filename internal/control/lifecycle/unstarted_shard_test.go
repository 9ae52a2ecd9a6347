package lifecycle_test

import (
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/shard"
	"sunkv/internal/storage/memstore"
	"sunkv/internal/testing/virtualcluster"
)

// The remaining voter is down until the other two have lost their disks, so no disk shows whether they acknowledged a write.
func TestNewShardWithTwoLostDisksIsReportedAndRecovered(t *testing.T) {
	for name, hasWrite := range map[string]bool{"no write": false, "acknowledged write": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, virtualcluster.Options{})
			creator, survivor := f.Node("frankfurt"), f.Node("virginia")
			creator.Catalog.Create("s", creator.Now().Add(3*time.Second), func(_ *shard.Config, err error) { f.requireSuccess(err) })
			f.Kill(survivor)
			f.RunFor(time.Second)
			if hasWrite {
				f.runUntilServed("frankfurt", "SET", "{s}key", lastValue)
			}
			for _, region := range outlyingRegions {
				node := f.Node(region)
				f.CutPower(node)
				node.Engine = memstore.New()
				f.Boot(node)
			}
			f.RunFor(30 * time.Second)
			f.Boot(survivor)
			f.WaitUntil("the remaining voter reports a leaderless shard", time.Minute, func() bool { return survivor.Stats(false).OverdueLeaderCount == 1 })
			if reply, err := f.Run(survivor, "GET", "{s}key"); err == nil {
				t.Errorf("GET = %q, expected a refusal until the recovery", reply)
			}
			_, err := f.newOperator("tokyo").RecoverIfLost(adminapi.RecoverIfLost{Name: "s"})
			f.requireSuccess(err)
			f.expectReply("virginia", "+OK\r\n", "SET", "{s}key", "new")
		})
	}
}
