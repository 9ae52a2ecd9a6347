package lifecycle_test

import (
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/lifecycle"
	"sunkv/internal/replication/rollback"
	"sunkv/internal/testing/virtualcluster"
)

func TestRecoverIfLostReportsRollbackWaitOfQuorum(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.createOutlyingShard("s")
	f.runUntilServed("frankfurt", "SET", "{s}key", lastValue)
	f.RunFor(time.Second)
	f.crashRegions("mumbai", "oregon")
	restarted := f.Node("frankfurt")
	f.Restart(restarted, f.Node("virginia"))
	f.RunFor(15 * time.Second)
	request := adminapi.RecoverIfLost{Name: "s", IsForced: true}
	_, err := f.newOperator("tokyo").RecoverIfLost(request)
	f.requireError(err, lifecycle.ErrConflict, `a quorum of shard "s" answers, but node `)
	f.requireError(err, lifecycle.ErrConflict, "`sunkv node accept-loss ")

	restarted.Detector.AcceptLoss([]string{"mumbai-1", "oregon-1"}, restarted.Topology.Nodes(), func(_ rollback.Acceptance, err error) { f.requireSuccess(err) })
	f.RunFor(time.Second)
	if result, err := f.newOperator("tokyo").RecoverIfLost(request); err != nil || !result.WasComplete {
		t.Fatalf("RecoverIfLost after AcceptLoss = %+v, %v, expected WasComplete", result, err)
	}
	f.runUntilServed("tokyo", "GET", "{s}key")
	f.expectReply("tokyo", formatBulk(lastValue), "GET", "{s}key")
}
