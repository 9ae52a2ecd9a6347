package lifecycle_test

import (
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/lifecycle"
	"sunkv/internal/control/operation"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
)

// interruptOutlyingRestore leaves "s" half restored from file, with voters in frankfurt, mumbai and virginia.
func (f *fixture) interruptOutlyingRestore() (id shard.ID, file []byte) {
	f.createOutlyingShard("s")
	f.fillShard("frankfurt", "s", 2_000_000)
	file = f.writeBackup(f.newOperator("frankfurt").Backup("s"))
	f.dropShard("frankfurt", "s")
	host := f.Node("virginia").Host
	_, err := restoreBackup(f.newInterruptedOperator("frankfurt", func() bool {
		id, _ = host.FindShard("s")
		status, _ := host.Status(id)
		return status.UserBytes > 0
	}), file)
	f.requireError(err, errInterrupted, "")
	return id, file
}

func TestRecoveryReservesNameOfUnfinishedRestore(t *testing.T) {
	for name, recoverName := range map[string]func(*lifecycle.Operator) error{
		"sunkv recover": func(operator *lifecycle.Operator) error {
			_, err := operator.RecoverIfLost(adminapi.RecoverIfLost{Name: "s"})
			return err
		},
		"shard recover": func(operator *lifecycle.Operator) error { _, err := recoverShard(operator, "s"); return err },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, virtualcluster.Options{})
			id, file := f.interruptOutlyingRestore()
			f.crashOutlyingVoters()
			f.replaceDisks(outlyingRegions...)
			f.requireSuccess(recoverName(f.newOperator("tokyo")))
			f.expectReserved("oregon", "s")
			f.waitForHolders(id)
			_, err := restoreBackup(f.newOperator("tokyo"), file)
			f.requireSuccess(err)
			f.expectReply("virginia", formatBulk("seed"), "GET", "{s}seed")
		})
	}
}

func TestRecoveryDeletesNoRestoreThatSilentVotersFinished(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id, file := f.interruptOutlyingRestore()
	f.crashRegions("virginia")
	operator := f.newOperator("tokyo")
	_, err := restoreBackup(operator, file)
	f.requireSuccess(err)
	f.runUntilServed("frankfurt", "SET", "{s}key", lastValue)
	f.RunFor(time.Second)
	f.crashOutlyingVoters()
	_, err = operator.PlanRecovery("s", "")
	f.requireError(err, operation.ErrConflict, "start the silent nodes")
	f.Restart(f.Node("virginia"))
	f.RunFor(10 * time.Second)
	_, err = operator.RecoverIfLost(adminapi.RecoverIfLost{Name: "s"})
	f.requireError(err, operation.ErrConflict, "may hold newer data")
	_, err = operator.RecoverIfLost(adminapi.RecoverIfLost{Name: "s", IsForced: true})
	f.requireSuccess(err)
	f.Restart(f.Node("frankfurt"), f.Node("mumbai"))
	f.RunFor(20 * time.Second)
	f.waitForHolders(id, outlyingRegions...)
	f.expectReserved("frankfurt", "s")
	f.writeBackup(operator.SalvageArchive("s", id.FormatHex()))
}
