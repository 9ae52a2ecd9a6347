package lifecycle_test

import (
	"strings"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/operation"
	"sunkv/internal/replication/rollback"
	"sunkv/internal/testing/virtualcluster"
)

func TestCatalogRecoveryFencesNothingDuringRollbackWait(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{Regions: []string{"tokyo", "singapore", "oregon", "virginia", "frankfurt"}})
	silentNames := []string{f.Node("tokyo").Description.Name, f.Node("singapore").Description.Name}
	f.crashRegions("tokyo", "singapore")
	for _, node := range f.Nodes {
		if node.IsRunning() {
			f.Restart(node)
		}
	}
	f.RunFor(10 * time.Second)
	oregon := f.Node("oregon")
	expectedID := oregon.Membership.SystemShards()[0].Id
	_, err := confirmRecovery(f.newOperator("oregon"), adminapi.RecoverCatalog{IsForced: true})
	if id := oregon.Membership.SystemShards()[0].Id; id != expectedID {
		t.Fatalf("the cluster shard has id %x after the error %v, expected %x", id, err, expectedID)
	}
	f.requireError(err, operation.ErrConflict, "`sunkv node accept-loss ")
	for _, name := range silentNames {
		if _, advice, _ := strings.Cut(err.Error(), "accept-loss"); !strings.Contains(advice, name) {
			t.Fatalf("the error %q does not advise accept-loss for %s", err, name)
		}
	}
	oregon.Detector.AcceptLoss(silentNames, oregon.Topology.Nodes(), func(_ rollback.Acceptance, err error) { f.requireSuccess(err) })
	f.RunFor(3 * time.Second)
	_, err = confirmRecovery(f.newOperator("oregon"), adminapi.RecoverCatalog{IsForced: true})
	f.requireSuccess(err)
	f.CreateShard(oregon, "new")
}
