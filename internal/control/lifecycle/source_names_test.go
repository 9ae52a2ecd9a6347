package lifecycle_test

import (
	"bytes"
	"testing"

	"sunkv/internal/adminapi"
	"sunkv/internal/testing/virtualcluster"
)

func TestSourceNamesFollowTheDataThroughARecoveryAndAReplacement(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	operator := f.newOperator("tokyo")
	expectSourceNames := func(expected string) {
		t.Helper()
		leader, err := operator.RunBarrier("s")
		f.requireSuccess(err)
		if actual := string(bytes.Join(leader.Config.Settings.GetSourceNames(), []byte(" "))); actual != expected {
			t.Errorf("shard s has the source names %q, expected %q", actual, expected)
		}
	}
	f.createOutlyingShard("original")
	f.createOutlyingShard("s")
	originalFile, ownFile := f.writeBackup(operator.Backup("original")), f.writeBackup(operator.Backup("s"))
	f.dropShard("tokyo", "s")
	_, err := restoreWith(operator, originalFile, adminapi.RestoreOptions{As: "s"})
	f.requireSuccess(err)
	f.waitForHolders(f.findShard("frankfurt", "s"), dataRegions...)
	f.crashOutlyingVoters()
	_, err = recoverShard(operator, "s")
	f.requireSuccess(err)
	expectSourceNames("original")
	f.repeatOperation(func() error { _, err := restoreWith(operator, ownFile, replaceOptions); return err })
	expectSourceNames("")
}
