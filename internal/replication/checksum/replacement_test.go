package checksum_test

import (
	"bytes"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/replication/staging"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/testing/virtualcluster"
)

// replaceSecondVoter takes the steps of a repair, with the outsider as the new voter.
func (f *fixture) replaceSecondVoter() {
	f.t.Helper()
	f.Change(f.id, func(leader *virtualcluster.Node, _ *shard.Config) error {
		return leader.Host.AddLearner(f.id, f.outsider.Self)
	})
	f.WaitUntil("the learner may be promoted", time.Minute, func() bool {
		return f.FindLeader(f.id).Checksum.VerifyLearner(f.id, f.outsider.ID(), func() {})
	})
	f.Change(f.id, func(leader *virtualcluster.Node, _ *shard.Config) error {
		return leader.Host.SwapVoter(f.id, f.outsider.ID(), f.voters[1].ID())
	})
	f.Change(f.id, func(leader *virtualcluster.Node, _ *shard.Config) error {
		return leader.Host.RemoveLearner(f.id, f.voters[1].ID())
	})
}

// expectOriginalArchive requires that node holds one archive, with originalValue.
func (f *fixture) expectOriginalArchive(node *virtualcluster.Node) {
	f.t.Helper()
	archives := node.Staging.ListArchives()
	if len(archives) != 1 {
		f.t.Fatalf("%s has %d archives, expected 1", node.Self.Name, len(archives))
	}
	hasValue := false
	err := staging.ScanArchive(node.Engine, f.id, archives[0].Id, nil, func(_ []byte, record storage.Record) bool {
		hasValue = bytes.Contains(record.Value, []byte(originalValue))
		return !hasValue
	})
	if err != nil || !hasValue {
		f.t.Errorf("the archive on %s lacks the value %q: %v", node.Self.Name, originalValue, err)
	}
}

func TestVoterReplacedWithoutIndependentComparisonIsArchived(t *testing.T) {
	f := newCatchUpFixture(t)
	f.copyDamage()
	f.replaceSecondVoter()
	f.RunFor(2 * time.Minute)
	f.runCheck(f.voters[1].Self.Name, adminapi.CheckIncomplete)
	f.Boot(f.voters[1])
	f.RunFor(2 * time.Minute)
	f.expectOriginalArchive(f.voters[1])
	f.runCheck(f.voters[1].Self.Name, adminapi.CheckDifferent)
	f.expectRefusedReads()
}

func TestUncomparedVoterIsArchivedWhenItsNodeIsAddedAgain(t *testing.T) {
	f := newCatchUpFixture(t)
	f.copyDamage()
	f.replaceSecondVoter()
	f.Change(f.id, func(leader *virtualcluster.Node, _ *shard.Config) error {
		return leader.Host.AddLearner(f.id, f.voters[1].Self)
	})
	f.Boot(f.voters[1])
	f.WaitUntil("the new learner has caught up", time.Minute, func() bool {
		return f.FindLeader(f.id).Host.Progress(f.id, f.voters[1].ID()).IsCaughtUp
	})
	f.expectOriginalArchive(f.voters[1])
}

func TestVotersWithOneSourceAreVerifiedOnlyWithKeepNode(t *testing.T) {
	f := newCatchUpFixture(t)
	f.copyDamage()
	f.replaceSecondVoter()
	for _, keepNode := range []string{"", f.voters[0].Self.Name} {
		expectedResult := adminapi.CheckEqual
		if keepNode == "" {
			expectedResult = adminapi.CheckUnverified
		}
		f.runCheck(keepNode, expectedResult)
		f.RunFor(2 * time.Minute)
		for _, node := range []*virtualcluster.Node{f.voters[2], f.outsider} {
			if actual, expected := node.Staging.IsUnverified(f.id), keepNode == ""; actual != expected {
				t.Errorf("IsUnverified on %s is %v after a check with KeepNode %q, expected %v", node.Self.Name, actual, keepNode, expected)
			}
		}
	}
}

func TestChecksOfVotersWithOneSourceDoNotRepeat(t *testing.T) {
	f := newCatchUpFixture(t)
	f.catchUpWithoutSecondVoter()
	f.replaceSecondVoter()
	f.RunFor(2 * time.Minute)
	expected := f.outsider.Checksum.Stats().CheckedBytes
	f.RunFor(5 * time.Minute)
	if actual := f.outsider.Checksum.Stats().CheckedBytes; actual != expected {
		t.Errorf("CheckedBytes is %d, expected it to stay %d", actual, expected)
	}
}

func TestCatchUpIsVerifiedAfterKeepNodeHasConfirmedTheVoters(t *testing.T) {
	f := newCatchUpFixture(t)
	f.catchUpWithoutSecondVoter()
	f.replaceSecondVoter()
	f.runCheck(f.voters[0].Self.Name, adminapi.CheckEqual)
	f.RunFor(3 * time.Second)
	f.Kill(f.voters[2])
	for range 64 {
		f.MustRun(f.voters[0], "SET", "{a}key", originalValue)
	}
	f.RunFor(3 * time.Second)
	f.outsider.Pause()
	f.Boot(f.voters[2])
	// The check of the started node's sample ends without the paused voter.
	if f.RunFor(3 * time.Minute); !f.voters[2].Staging.IsUnverified(f.id) {
		t.Fatal("the voter is verified while another is paused, expected it to be unverified")
	}
	f.outsider.Resume()
	f.WaitUntil("the voter is verified", 90*time.Second, func() bool { return !f.voters[2].Staging.IsUnverified(f.id) })
}

func TestVoterReplacedAfterIndependentComparisonLeavesNoArchive(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.Kill(f.voters[1])
	f.replaceSecondVoter()
	f.Boot(f.voters[1])
	f.RunFor(2 * time.Minute)
	if _, isMember := f.voters[1].Host.Status(f.id); isMember || len(f.voters[1].Staging.ListArchives()) > 0 {
		t.Errorf("the replica exists: %v, and the archives are %v, expected neither", isMember, f.voters[1].Staging.ListArchives())
	}
}
