package lifecycle_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/lifecycle"
	"sunkv/internal/shard"
	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/virtualcluster"
)

// createCopyBeforeRepair leaves a retained copy in tokyo, a verified learner in singapore, and a rebuilt voter in mumbai.
func (f *fixture) createCopyBeforeRepair(isCopyDamaged bool) shard.ID {
	id := f.createOutlyingShard("s")
	f.runUntilServed("frankfurt", "SET", "{s}value", "original")
	f.addLearnerAndWait(id, f.Node("singapore"))
	if f.createRetainedCopy(id, f.Node("tokyo")); isCopyDamaged {
		f.damageValue(id, f.Node("tokyo"))
	}
	f.damageValue(id, f.Node("mumbai"))
	service := f.Node("oregon").Checksum
	service.StartCheck(adminapi.CheckRequest{Name: "s"}, func(err error) { f.requireSuccess(err) })
	f.WaitUntil("the check has repaired the shard", waitTimeout, func() bool {
		report, _ := service.FindReport("s")
		return report.Result == adminapi.CheckRepaired
	})
	f.RunFor(5 * time.Second)
	return id
}

func (f *fixture) addLearnerAndWait(id shard.ID, node *virtualcluster.Node) {
	f.Change(id, func(leader *virtualcluster.Node, _ *shard.Config) error { return leader.Host.AddLearner(id, node.Self) })
	f.RunFor(3 * time.Second)
}

func TestRecoveryIgnoresADamagedCopyFromBeforeARepair(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.createCopyBeforeRepair(true)
	f.crashOutlyingVoters()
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
	f.addLearnerAndWait(id, f.Node("oregon"))
	f.crashOutlyingVoters()
	for _, region := range []string{"virginia", "oregon", "singapore"} {
		f.damageValue(id, f.Node(region))
	}
	f.expectSourceSelection("tokyo-1")
}

func TestRecoveryFromOneReplicaIgnoresADamagedCopyFromBeforeARepair(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id := f.createCopyBeforeRepair(true)
	f.Change(id, func(leader *virtualcluster.Node, _ *shard.Config) error {
		return leader.Host.RemoveLearner(id, f.Node("singapore").ID())
	})
	f.RunFor(3 * time.Second)
	f.crashOutlyingVoters()
	knownbug.ExpectFailure(t, "journal/bug-retained_copy_keeps_repaired_damage.md", func() error {
		_, err := recoverShard(f.newOperator("oregon"), "s")
		if err != nil {
			f.expectSourceSelection("virginia-1")
		}
		return err
	})
	f.expectReply("oregon", formatBulk("original"), "GET", "{s}value")
}

func TestRecoveryLoadsNoDamageThatACheckHasRepaired(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{NodesPerRegion: 2})
	id := f.createCopyBeforeRepair(true)
	for _, node := range f.Nodes {
		if _, hasReplica := node.Host.Status(id); hasReplica {
			f.Kill(node)
		}
	}
	f.RunFor(15 * time.Second)
	operator := f.newOperator("tokyo")
	if plan, err := operator.PlanCatalogRecovery(); err == nil && len(plan.Shards) > 0 {
		_, err = confirmRecovery(operator, adminapi.RecoverCatalog{IsForced: true})
		f.requireSuccess(err)
	}
	knownbug.ExpectFailure(t, "journal/bug-retained_copy_keeps_repaired_damage.md", func() error {
		_, err := recoverShard(operator, "s")
		if errors.Is(err, lifecycle.ErrConflict) {
			return nil
		}
		f.requireSuccess(err)
		if reply, _ := f.Run(f.Node("tokyo"), "GET", "{s}value"); reply != formatBulk("original") {
			return fmt.Errorf("GET returned %q after the recovery, expected %q", reply, "original")
		}
		return nil
	})
}
