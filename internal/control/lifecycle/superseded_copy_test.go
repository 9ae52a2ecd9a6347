package lifecycle_test

import (
	"fmt"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/operation"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
)

// createCopyBeforeRepair leaves a retained copy in tokyo, a verified learner in singapore, and a rebuilt voter in mumbai.
// The node in tokyo is stopped before the repair.
func (f *fixture) createCopyBeforeRepair(isCopyDamaged bool) shard.ID {
	id := f.createOutlyingShard("s")
	f.runUntilServed("frankfurt", "SET", "{s}value", "original")
	f.addLearnerAndWait(id, f.Node("singapore"))
	f.createRetainedCopy(id, f.Node("tokyo"))
	if isCopyDamaged {
		f.damageValue(id, f.Node("tokyo"))
	}
	f.Kill(f.Node("tokyo"))
	f.damageAndRepairVoter(id)
	return id
}

func (f *fixture) damageAndRepairVoter(id shard.ID) {
	f.damageValue(id, f.Node("mumbai"))
	service := f.Node("oregon").Checksum
	service.StartCheck(adminapi.CheckRequest{Name: "s"}, func(err error) { f.requireSuccess(err) })
	f.WaitUntil("the check has repaired the shard", waitTimeout, func() bool {
		report, _ := service.FindReport("s")
		return report.Result == adminapi.CheckRepaired
	})
	f.RunFor(5 * time.Second)
}

// bootCopyWithoutQuorum starts the node in tokyo once no leader can tell it of the repair.
func (f *fixture) bootCopyWithoutQuorum() {
	f.crashOutlyingVoters()
	f.Boot(f.Node("tokyo"))
	f.RunFor(15 * time.Second)
}

func (f *fixture) addLearnerAndWait(id shard.ID, node *virtualcluster.Node) {
	f.Change(id, func(leader *virtualcluster.Node, _ *shard.Config) error { return leader.Host.AddLearner(id, node.Self) })
	f.RunFor(3 * time.Second)
}

func TestRecoveryIgnoresADamagedCopyFromBeforeARepair(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.createCopyBeforeRepair(true)
	f.bootCopyWithoutQuorum()
	_, err := recoverShard(f.newOperator("oregon"), "s")
	f.requireSuccess(err)
	f.expectReply("oregon", formatBulk("original"), "GET", "{s}value")
}

func TestRecoveryComparesACopyFromBeforeARepairWithOneVerifiedReplica(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id := f.createCopyBeforeRepair(false)
	f.Change(id, func(leader *virtualcluster.Node, _ *shard.Config) error {
		return leader.Host.RemoveLearner(id, f.Node("singapore").ID())
	})
	f.bootCopyWithoutQuorum()
	for _, region := range []string{"virginia", "singapore"} {
		f.damageValue(id, f.Node(region))
	}
	f.updateRecordSum(id, f.Node("virginia"))
	f.expectSourceSelection("tokyo-1")
}

// createDamagedCopy leaves a damaged retained copy in tokyo.
func (f *fixture) createDamagedCopy() shard.ID {
	id := f.createOutlyingShard("s")
	f.runUntilServed("frankfurt", "SET", "{s}value", "original")
	f.createRetainedCopy(id, f.Node("tokyo"))
	f.damageValue(id, f.Node("tokyo"))
	return id
}

func TestRecoveryFromOneReplicaIgnoresADamagedCopyFromBeforeARepair(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.damageAndRepairVoter(f.createDamagedCopy())
	f.crashOutlyingVoters()
	_, err := recoverShard(f.newOperator("oregon"), "s")
	f.requireSuccess(err)
	f.expectReply("oregon", formatBulk("original"), "GET", "{s}value")
}

func (f *fixture) killMembers(id shard.ID) {
	for _, node := range f.Nodes {
		if _, hasReplica := node.Host.Status(id); hasReplica {
			f.Kill(node)
		}
	}
}

// checkRecoveryWithoutMembers returns an error if a recovery succeeds with the damaged value.
func (f *fixture) checkRecoveryWithoutMembers() error {
	f.RunFor(15 * time.Second)
	operator := f.newOperator("tokyo")
	if plan, err := operator.PlanCatalogRecovery(); err == nil && len(plan.Shards) > 0 {
		_, err = confirmRecovery(operator, adminapi.RecoverCatalog{IsForced: true})
		f.requireSuccess(err)
	}
	if _, err := recoverShard(operator, "s"); err != nil {
		f.requireError(err, operation.ErrConflict, "restore a backup")
		return nil
	}
	if reply, _ := f.Run(f.Node("tokyo"), "GET", "{s}value"); reply != formatBulk("original") {
		return fmt.Errorf("GET returned %q after the recovery, expected %q", reply, "original")
	}
	return nil
}

func TestRecoveryLoadsNoDamageThatACheckHasRepaired(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{NodesPerRegion: 2})
	id := f.createDamagedCopy()
	f.damageAndRepairVoter(id)
	f.killMembers(id)
	f.requireSuccess(f.checkRecoveryWithoutMembers())
}

func TestRecoveryLoadsNoDamageFromANodeThatMissedTheRepair(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{NodesPerRegion: 2})
	id := f.createCopyBeforeRepair(true)
	f.bootCopyWithoutQuorum()
	f.killMembers(id)
	f.requireSuccess(f.checkRecoveryWithoutMembers())
}

func TestReturningNodeDeletesItsCopyFromBeforeARepair(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id, holder := f.createCopyBeforeRepair(true), f.Node("tokyo")
	for _, region := range []string{"frankfurt", "mumbai", "virginia"} {
		f.Restart(f.Node(region))
		f.RunFor(10 * time.Second)
	}
	f.Boot(holder)
	f.WaitUntil("the copy is deleted", 70*time.Second, func() bool { return !holder.Staging.HasCopy(id) })
	f.createRetainedCopy(id, holder)
	f.Restart(f.FindLeader(id))
	f.RunFor(70 * time.Second)
	if !holder.Staging.HasCopy(id) {
		t.Error("a copy from after the repair is deleted, expected it to stay")
	}
}

func TestSupersededCopyStaysWithoutAQuorum(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id, holder := f.createOutlyingShard("s"), f.Node("tokyo")
	f.createRetainedCopy(id, holder)
	if !holder.Staging.SupersedeCopy(id, 2) {
		t.Fatal("SupersedeCopy returned false for a copy of quarantine version 0")
	}
	f.crashOutlyingVoters()
	if !holder.Staging.HasCopy(id) {
		t.Error("the copy is deleted, expected it to stay while no quorum confirms its data")
	}
}
