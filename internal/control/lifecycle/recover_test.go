package lifecycle_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/lifecycle"
	"sunkv/internal/control/operation"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

// outlyingRegions hold two voters of the test shards, and at most one of each system shard.
var outlyingRegions = []string{"frankfurt", "mumbai"}

// createOutlyingShard returns a shard led from frankfurt, with voters in mumbai and virginia.
func (f *fixture) createOutlyingShard(name string) shard.ID {
	id := f.CreateShard(f.Node("frankfurt"), name)
	f.waitForHolders(id, "frankfurt", "mumbai", "virginia")
	return id
}

func (f *fixture) crashOutlyingVoters() {
	for _, region := range outlyingRegions {
		f.Node(region).Crash()
	}
	f.RunFor(10 * time.Second)
}

// restartOutlyingVoters brings back a quorum of the retired shard id, and fails if that ever leads or holds a lease.
// The catalog's first answers are delayed, so the quorum has time to form.
func (f *fixture) restartOutlyingVoters(id shard.ID) {
	f.t.Helper()
	for _, region := range outlyingRegions {
		f.Restart(f.Node(region))
	}
	f.SetFilter(func(message *virtualtime.Packet) bool {
		isRouted := message.Kind >= peer.KindBaseRouter && message.Kind < peer.KindBaseMembership
		return !isRouted
	})
	f.RunUntil(15*time.Second, func() bool {
		for _, region := range outlyingRegions {
			if status, _ := f.Node(region).Host.Status(id); status.IsLeader || status.HasLease {
				f.t.Fatalf("the retired shard serves in %s", region)
			}
		}
		return false
	})
	f.SetFilter(nil)
}

func recoverShard(operator *lifecycle.Operator, name string) (adminapi.RecoveryPlan, error) {
	plan, err := operator.PlanRecovery(name, "")
	if err == nil {
		_, err = operator.Recover(adminapi.Recover{Name: name, ID: plan.ID, SourceNode: plan.Source.Node})
	}
	return plan, err
}

func TestRecoveryIsRefusedWhileAQuorumAnswers(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id := f.createOutlyingShard("s")
	f.Node("frankfurt").Crash()
	_, err := f.newOperator("tokyo").Recover(adminapi.Recover{Name: "s", ID: id.FormatHex(), SourceNode: "virginia-1"})
	f.requireError(err, operation.ErrConflict, "needs no recovery")
	f.expectReply("tokyo", formatBulk("seed"), "GET", "{s}seed")
}

func TestRecoveryKeepsTheSurvivorsLogAndFencesTheOldQuorum(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id := f.createOutlyingShard("s")
	f.MustRun(f.Node("frankfurt"), "SET", "{s}last", "acknowledged")
	// The survivor has stored that write, and has not learned that it committed.
	for _, region := range outlyingRegions {
		f.SetBlocked(f.Node(region).ID(), f.Node("virginia").ID(), true)
	}
	f.Restart(f.Node("virginia"))
	f.crashOutlyingVoters()
	for _, region := range outlyingRegions {
		f.SetBlocked(f.Node(region).ID(), f.Node("virginia").ID(), false)
	}
	if replica, _ := f.Node("virginia").Host.Inspect(id); replica.AppliedIndex == replica.LastIndex {
		t.Fatal("the survivor has applied its whole log, so this schedule proves nothing")
	}
	operator := f.newOperator("tokyo")
	_, err := operator.Recover(adminapi.Recover{Name: "s", ID: id.FormatHex(), SourceNode: "mumbai-1"})
	f.requireError(err, operation.ErrConflict, "confirm it again")
	plan, err := recoverShard(operator, "s")
	f.requireSuccess(err)
	if plan.Source.Node != "virginia-1" || !slices.Equal(plan.SilentNodes, []string{"frankfurt-1", "mumbai-1"}) {
		t.Fatalf("plan = %+v, expected the source virginia-1 and two silent nodes", plan)
	}
	if f.findShard("tokyo", "s") == id {
		t.Fatal("the recovered shard has the old id")
	}
	f.expectReply("virginia", formatBulk("acknowledged"), "GET", "{s}last")
	f.runUntilServed("tokyo", "SET", "{s}last", "newer")
	_, err = operator.PlanRecovery("s", "")
	f.requireError(err, operation.ErrConflict, "needs no recovery")
	f.restartOutlyingVoters(id)
	f.expectReply("frankfurt", formatBulk("newer"), "GET", "{s}last")
	f.waitForHolders(id)
}

func TestInterruptedRecoveryFromARetainedCopyKeepsResidency(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{Settings: `{"retained_share": 100}`})
	id := f.createOutlyingShard("s")
	f.fillShard("frankfurt", "s", 500_000)
	allowed := []string{"frankfurt", "mumbai", "oregon", "singapore", "virginia"}
	f.requireSuccess(f.newOperator("tokyo").Restrict(adminapi.Residency{Name: "s", Regions: allowed}))
	f.RunFor(3 * time.Second)
	f.ReplaceVoter(id, f.Node("virginia"), f.Node("oregon"))
	f.RunFor(2 * time.Second)
	f.MustRun(f.Node("frankfurt"), "SET", "{s}seed", "lost")
	f.crashOutlyingVoters()
	f.Node("oregon").Host.Purge(id)
	f.RunFor(time.Second)
	f.Node("oregon").Staging.DeleteCopy(id)
	f.RunFor(time.Second)
	_, err := recoverShard(f.newInterruptedOperator("singapore", func() bool {
		successor, _ := f.Node("singapore").Host.FindShard("s")
		status, _ := f.Node("singapore").Host.Status(successor)
		return status.UserBytes > 0
	}), "s")
	f.requireError(err, errInterrupted, "")
	if reply, err := f.Run(f.Node("singapore"), "GET", "{s}seed"); err == nil {
		t.Fatalf("a half-recovered shard served %q", reply)
	}
	plan, err := recoverShard(f.newOperator("tokyo"), "s")
	f.requireSuccess(err)
	if plan.Source.Node != "virginia-1" || plan.Source.Kind != adminapi.CopyKindRetained {
		t.Fatalf("source = %+v, expected the retained copy on virginia-1", plan.Source)
	}
	f.expectReply("tokyo", formatBulk("seed"), "GET", "{s}seed")
	f.expectReply("tokyo", ":1000\r\n", "STRLEN", "{s}filler:499")
	status, _ := f.Node("singapore").Host.Status(f.findShard("singapore", "s"))
	if !slices.Equal(status.Config.Settings.AllowedRegions, allowed) {
		t.Fatalf("allowed regions = %q, expected %q", status.Config.Settings.AllowedRegions, allowed)
	}
	f.waitForHolders(id, outlyingRegions...)
}

func TestWithoutTheCatalogOnlySalvageWorks(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.CreateShard(f.Node("tokyo"), "s")
	for _, node := range f.Nodes[1:] {
		node.Crash()
	}
	f.RunFor(10 * time.Second)
	operator := f.newOperator("tokyo")
	if _, err := operator.PlanRecovery("s", ""); err == nil || !strings.Contains(err.Error(), "--salvage") {
		t.Fatalf("error = %v, expected one that recommends --salvage", err)
	}
	held, err := operator.ListHeldNames()
	f.requireSuccess(err)
	if !slices.Equal(held.Names, []string{"s"}) {
		t.Fatalf("names = %q, expected the one user shard", held.Names)
	}
	file := f.writeBackup(operator.Salvage("s"))
	f = newFixture(t, virtualcluster.Options{Seed: 2})
	_, err = restoreBackup(f.newOperator("oregon"), file)
	f.requireSuccess(err)
	f.expectReply("tokyo", formatBulk("seed"), "GET", "{s}seed")
}

func TestRecoverIfLostGivesUpSilentVotersOnlyIfForced(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.createOutlyingShard("s")
	operator := f.newOperator("tokyo")
	for _, name := range []string{"s", "missing"} {
		if result, err := operator.RecoverIfLost(adminapi.RecoverIfLost{Name: name, IsForced: true}); err != nil || !result.WasComplete {
			t.Fatalf("the result for shard %q = %+v with the error %v, expected no change", name, result, err)
		}
	}
	f.crashOutlyingVoters()
	_, err := operator.RecoverIfLost(adminapi.RecoverIfLost{Name: "s"})
	f.requireError(err, operation.ErrConflict, "frankfurt-1, mumbai-1 may hold newer data")
	_, err = operator.RecoverIfLost(adminapi.RecoverIfLost{Name: "s", IsForced: true})
	f.requireSuccess(err)
	f.expectReply("tokyo", formatBulk("seed"), "GET", "{s}seed")
}
