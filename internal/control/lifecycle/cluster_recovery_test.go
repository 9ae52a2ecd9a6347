package lifecycle_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/operation"
	"sunkv/internal/replication/rollback"
	"sunkv/internal/storage/memstore"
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
	f.requireError(err, operation.ErrConflict, `a quorum of shard "s" answers, but node `)
	f.requireError(err, operation.ErrConflict, "`sunkv node accept-loss ")

	restarted.Detector.AcceptLoss([]string{"mumbai-1", "oregon-1"}, restarted.Topology.Nodes(), func(_ rollback.Acceptance, err error) { f.requireSuccess(err) })
	f.RunFor(time.Second)
	if result, err := f.newOperator("tokyo").RecoverIfLost(request); err != nil || !result.WasComplete {
		t.Fatalf("RecoverIfLost after AcceptLoss = %+v, %v, expected WasComplete", result, err)
	}
	f.runUntilServed("tokyo", "GET", "{s}key")
	f.expectReply("tokyo", formatBulk(lastValue), "GET", "{s}key")
}

func TestClusterPlanReportsRollbackWaitOfCatalog(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.crashRegions("singapore")
	f.Restart(f.Node("tokyo"), f.Node("oregon"), f.Node("virginia"), f.Node("frankfurt"), f.Node("mumbai"))
	f.RunFor(15 * time.Second)
	plan, err := f.newOperator("tokyo").PlanClusterRecovery()
	if err != nil || plan.IsEmpty() || len(plan.Catalog.Shards) > 0 || !strings.Contains(plan.CatalogWait, "`sunkv node accept-loss singapore-1`") {
		t.Fatalf("PlanClusterRecovery = %+v, %v, expected only a CatalogWait for singapore-1", plan, err)
	}
	f.acceptLoss("singapore-1")
	f.RunFor(200 * time.Millisecond)
	if plan, err = f.newOperator("tokyo").PlanClusterRecovery(); err != nil || plan.CatalogWait != "" {
		t.Fatalf("PlanClusterRecovery after AcceptLoss = %+v, %v, expected no CatalogWait", plan, err)
	}
	f.runUntilServed("tokyo", "SET", "{new}key", lastValue)
}

func TestRecoverIfLostReportsRollbackWaitOfRecoveredShard(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id := f.createOutlyingShard("s")
	f.crashOutlyingVoters()
	f.requireSuccess(f.recoverIntoRegions(id, "mumbai", "tokyo", "virginia"))
	f.Restart(f.Node("tokyo"), f.Node("oregon"), f.Node("virginia"), f.Node("frankfurt"), f.Node("singapore"))
	f.RunFor(15 * time.Second)
	_, err := f.newOperator("tokyo").RecoverIfLost(adminapi.RecoverIfLost{Name: "s", IsForced: true})
	f.requireError(err, operation.ErrConflict, "`sunkv node accept-loss mumbai-1`")
}

func TestClusterPlanListsShardWithoutAnyCopy(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{EnablePlanner: true, Settings: `{"policy": "static"}`})
	f.createOutlyingShard("s")
	f.runUntilServed("frankfurt", "SET", "{s}key", lastValue)
	for _, region := range []string{"frankfurt", "mumbai", "virginia"} {
		f.Node(region).Engine = memstore.New()
		f.Restart(f.Node(region))
	}
	f.RunFor(time.Minute)
	plan, err := f.newOperator("tokyo").PlanClusterRecovery()
	if err != nil || !slices.Equal(plan.ShardNames, []string{"s"}) {
		t.Fatalf("PlanClusterRecovery = %+v, %v, expected the shard s", plan, err)
	}
	_, err = f.newOperator("tokyo").RecoverIfLost(adminapi.RecoverIfLost{Name: "s", IsForced: true})
	f.requireError(err, operation.ErrConflict, "--force")
}

func TestClusterPlanIsPendingUntilItListsShardWithoutAnyCopy(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{EnablePlanner: true, Settings: `{"policy": "static"}`})
	f.createOutlyingShard("s")
	for _, region := range []string{"frankfurt", "mumbai", "virginia"} {
		f.Node(region).Engine = memstore.New()
		f.Restart(f.Node(region))
	}
	f.RunFor(3 * time.Second)
	for deadline := f.Now() + time.Minute; ; f.RunFor(time.Second) {
		plan, err := f.newOperator("tokyo").PlanClusterRecovery()
		f.requireSuccess(err)
		if !plan.IsAuditPending && slices.Equal(plan.MissingNames, []string{"s"}) {
			return
		} else if !plan.IsAuditPending || f.Now() > deadline {
			t.Fatalf("PlanClusterRecovery = %+v, expected a pending audit for under a minute, and then the missing shard s", plan)
		}
	}
}
