package checksum_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/testing/virtualcluster"
)

// changeState changes the stored state of the replica on node, which takes effect at its next start.
func (f *fixture) changeState(node *virtualcluster.Node, change func(state *shard.State, scannedSum uint64)) {
	state, loadErr := shard.LoadState(node.Engine, f.id)
	sum, scanErr := storage.ComputeRecordSum(node.Engine, uint64(f.id))
	change(state, sum)
	batch := node.Engine.NewBatch()
	shard.PutState(batch, state, false)
	if err := errors.Join(loadErr, scanErr, batch.Commit(true)); err != nil {
		f.t.Fatal(err)
	}
}

// applyWrongly gives the replica on node a wrong value that its record sum includes, and restarts node.
func (f *fixture) applyWrongly(node *virtualcluster.Node, value string) {
	f.Kill(node)
	f.replaceValue(node, value, 0)
	f.changeState(node, func(state *shard.State, scannedSum uint64) { state.RecordSum = scannedSum })
	f.Boot(node)
	f.RunFor(8 * time.Second)
}

// expectOperatorDecision requires that no node returns the damaged value, and that keeping the second voter repairs it.
func (f *fixture) expectOperatorDecision() {
	f.t.Helper()
	f.expectNoDamagedReply(f.Nodes...)
	f.runCheck("", adminapi.CheckDifferent)
	f.runCheck(f.voters[1].Self.Name, adminapi.CheckRepaired)
	f.expectOriginalValue()
}

func TestCatchUpGivesAWrongApplyNoSecondVote(t *testing.T) {
	f := newCatchUpFixture(t)
	f.applyWrongly(f.voters[0], "modified")
	f.catchUpWithoutSecondVoter()
	f.runCheck("", adminapi.CheckIncomplete)
	f.RunFor(2 * time.Minute)
	f.Boot(f.voters[1])
	f.Restart(f.voters[2])
	f.RunFor(2 * time.Minute)
	f.expectOperatorDecision()
}

func TestCatchUpArchivesAReplicaThatContradictsItsSource(t *testing.T) {
	f := newShortLogFixture(t)
	f.Kill(f.voters[2])
	f.applyWrongly(f.voters[0], "modified")
	f.truncateLog("{a}other")
	f.catchUpWithoutSecondVoter()
	f.expectArchive(f.voters[2], originalValue, false)
	f.Boot(f.voters[1])
	f.RunFor(70 * time.Second)
	f.expectOperatorDecision()
}

func TestNewVoterIsVerifiedWithoutAScan(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{EnablePlanner: true})
	f.moveToOutsider(f.voters[0])
	f.RunFor(5 * time.Second)
	if stats := f.outsider.Checksum.Stats(); f.outsider.Staging.IsUnverified(f.id) || stats.CheckedBytes > 0 {
		t.Errorf("the new voter is unverified: %t, with the statistics %+v", f.outsider.Staging.IsUnverified(f.id), stats)
	}
}

func TestVoterIsVerifiedSoonAfterItsCatchUp(t *testing.T) {
	f := newCatchUpFixture(t)
	f.voters[1].Pause()
	f.Boot(f.voters[2])
	f.RunFor(3 * time.Minute)
	if !f.voters[2].Staging.IsUnverified(f.id) {
		t.Fatal("the voter is verified while another is paused, expected it to be unverified")
	}
	f.voters[1].Resume()
	f.WaitUntil("the voter is verified", 90*time.Second, func() bool { return !f.voters[2].Staging.IsUnverified(f.id) })
	f.RunFor(3 * time.Second)
	f.Restart(f.voters[2])
	f.RunFor(10 * time.Second)
	f.applyWrongly(f.voters[1], "modified")
	f.runCheck("", adminapi.CheckRepaired)
	f.expectRepaired()
}

func TestFullCatchUpArchivesAnIntactReplicaBeforeOverwritingIt(t *testing.T) {
	f := newFullCatchUpFixture(t)
	f.copyWrongApply()
	f.expectArchive(f.voters[2], originalValue, false)
	f.RunFor(70 * time.Second)
	f.expectNoDamagedReply(f.outsider)
	f.Boot(f.voters[1])
	f.RunFor(10 * time.Second)
	f.expectOperatorDecision()
}

// The damaged voter skips a write, and its delta has neither that write nor the damaged record, so it matches.
func TestCopiedEffectOfDamageIsNoReference(t *testing.T) {
	f := newShortLogFixture(t)
	f.MustRun(f.outsider, "SADD", "{a}set", "member")
	f.RunFor(3 * time.Second)
	f.Kill(f.voters[2])
	batch := f.voters[0].Engine.NewBatch()
	err := storage.ScanRecords(f.voters[0].Engine, uint64(f.id), nil, func(key []byte, _ storage.Record) bool {
		if bytes.HasSuffix(key, []byte("set")) {
			batch.Delete(storage.AppendShardKey(nil, storage.PrefixData, uint64(f.id), key))
		}
		return true
	})
	if err := errors.Join(err, batch.Commit(true)); err != nil {
		t.Fatal(err)
	}
	f.MustRun(f.outsider, "SUNIONSTORE", "{a}union", "{a}set")
	f.truncateLog("{a}other")
	f.catchUpWithoutSecondVoter()
	f.RunFor(2 * time.Minute)
	if reply, err := f.Run(f.outsider, "SCARD", "{a}union"); err == nil {
		t.Fatalf("damage was served: SCARD returned %q without the intact voter, expected an error", reply)
	}
	f.Boot(f.voters[1])
	f.RunFor(10 * time.Second)
	f.runCheck("", adminapi.CheckRepaired)
	if reply := f.MustRun(f.outsider, "SCARD", "{a}union"); reply != ":1\r\n" {
		t.Errorf("SCARD returned %q, expected 1", reply)
	}
}

func TestVotersWithOneSourceAreVerifiedOnlyWithKeepNode(t *testing.T) {
	f := newCatchUpFixture(t)
	f.catchUpWithoutSecondVoter()
	f.replaceSecondVoter()
	expectUnverified := func(expected bool) {
		t.Helper()
		f.RunFor(2 * time.Minute)
		for _, node := range []*virtualcluster.Node{f.voters[2], f.outsider} {
			if actual := node.Staging.IsUnverified(f.id); actual != expected {
				t.Fatalf("IsUnverified on %s is %t, expected %t", node.Self.Name, actual, expected)
			}
			if stats := node.Checksum.Stats(); (stats.UnverifiedName == "a") != expected {
				t.Fatalf("%s reports %+v, expected the shard a as unverified: %t", node.Self.Name, stats, expected)
			}
		}
	}
	f.runCheck("", adminapi.CheckUnverified)
	expectUnverified(true)
	f.runCheck(f.voters[0].Self.Name, adminapi.CheckEqual)
	expectUnverified(false)

	// A later catch-up needs no second confirmation.
	f.Kill(f.voters[2])
	f.truncateLog("{a}key")
	f.outsider.Pause()
	f.Boot(f.voters[2])
	f.RunFor(3 * time.Minute)
	if !f.voters[2].Staging.IsUnverified(f.id) {
		t.Fatal("the voter is verified while another is paused, expected it to be unverified")
	}
	f.outsider.Resume()
	expectUnverified(false)
}
