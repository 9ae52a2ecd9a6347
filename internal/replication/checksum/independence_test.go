package checksum_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/node/services"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

// newCatchUpFixture leaves the last voter stopped. It lacks a write of {a}key that no log holds.
func newCatchUpFixture(t *testing.T) *fixture {
	const logEntryCount = 8
	f := newFixture(t, virtualcluster.Options{Configure: func(config *services.Config) { config.MaxLogEntryCount = logEntryCount }})
	f.Kill(f.voters[2])
	for range 8 * logEntryCount {
		f.MustRun(f.voters[0], "SET", "{a}key", originalValue)
	}
	f.RunFor(3 * time.Second)
	return f
}

// copyDamage makes the last voter catch up from the damaged first one, and leaves the intact second one stopped.
func (f *fixture) copyDamage() {
	f.t.Helper()
	f.replaceValue(f.voters[0], "modified", 0)
	f.Kill(f.voters[1])
	f.Boot(f.voters[2])
	f.WaitUntil("the damage is copied", time.Minute, func() bool {
		checksums := f.listChecksums()
		return checksums[0] == checksums[2]
	})
	f.RunFor(5 * time.Second)
}

// expectOperatorDecision requires that no node returns the damaged value, and that keeping the second voter repairs it.
func (f *fixture) expectOperatorDecision() {
	f.t.Helper()
	for _, node := range f.Nodes {
		if reply, _ := f.Run(node, "GET", "{a}key"); strings.Contains(reply, "modified") {
			f.t.Fatalf("GET at %s returned %q after a check, expected %q or an error", node.Self.Name, reply, originalValue)
		}
	}
	f.runCheck("", adminapi.CheckDifferent)
	f.runCheck(f.voters[1].Self.Name, adminapi.CheckRepaired)
	f.expectOriginalValue()
}

func TestCatchUpGivesDamageNoSecondVote(t *testing.T) {
	f := newCatchUpFixture(t)
	f.replaceValue(f.voters[0], "modified", 0)
	f.Boot(f.voters[2])
	f.RunFor(2 * time.Minute)
	f.expectOperatorDecision()
}

func TestComparisonWithItsSourceVerifiesNoVoter(t *testing.T) {
	f := newCatchUpFixture(t)
	f.copyDamage()
	f.runCheck("", adminapi.CheckIncomplete)
	f.RunFor(2 * time.Minute)
	f.Boot(f.voters[1])
	f.Restart(f.voters[2])
	f.RunFor(2 * time.Minute)
	f.expectOperatorDecision()
}

func TestUnverifiedVoterVerifiesNoLearner(t *testing.T) {
	f := newCatchUpFixture(t)
	f.copyDamage()
	f.Change(f.id, func(leader *virtualcluster.Node, _ *shard.Config) error {
		return leader.Host.AddLearner(f.id, f.outsider.Self)
	})
	f.WaitUntil("the learner may be promoted", time.Minute, func() bool {
		return f.FindLeader(f.id).Checksum.VerifyLearner(f.id, f.outsider.ID(), func() {})
	})
	if f.RunFor(5 * time.Second); !f.outsider.Staging.IsUnverified(f.id) {
		t.Error("the learner is verified by two voters with one source, expected it to stay unverified")
	}
}

func TestPromotionVerifiesTheLearner(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{EnablePlanner: true})
	f.moveToOutsider(f.voters[0])
	if f.outsider.Staging.IsUnverified(f.id) {
		t.Error("the new voter is unverified, expected no need for a second comparison")
	}
}

func TestVoterIsVerifiedSoonAfterItsCatchUp(t *testing.T) {
	f := newCatchUpFixture(t)
	f.voters[1].Pause()
	f.Boot(f.voters[2])
	// The check of the started node's sample ends without the paused voter.
	if f.RunFor(3 * time.Minute); !f.voters[2].Staging.IsUnverified(f.id) {
		t.Fatal("the voter is verified while another is paused, expected it to be unverified")
	}
	f.voters[1].Resume()
	f.WaitUntil("the voter is verified", 90*time.Second, func() bool { return !f.voters[2].Staging.IsUnverified(f.id) })
	f.RunFor(3 * time.Second)
	f.Restart(f.voters[2])
	f.RunFor(10 * time.Second)
	f.replaceValue(f.voters[1], "modified", 0)
	f.runCheck("", adminapi.CheckRepaired)
	f.expectRepaired()
}

func TestDamageSoonAfterACatchUpIsRepaired(t *testing.T) {
	f := newCatchUpFixture(t)
	f.Boot(f.voters[2])
	f.WaitUntil("the last voter has installed a copy", time.Minute, func() bool { return f.voters[2].Staging.IsUnverified(f.id) })
	f.RunFor(5 * time.Second)
	f.replaceValue(f.voters[1], "modified", 0)
	f.runCheck("", adminapi.CheckRepaired)
	f.expectRepaired()
}

func TestRebuiltVoterIsVerifiedAfterALostMessage(t *testing.T) {
	const kindVerified = peer.KindBaseChecksum + 6
	f := newFixture(t, virtualcluster.Options{})
	f.replaceValue(f.voters[2], "modified", 0)
	f.SetFilter(func(packet *virtualtime.Packet) bool { return packet.Kind != kindVerified })
	if f.runCheck("", adminapi.CheckRepaired); !f.voters[2].Staging.IsUnverified(f.id) {
		t.Fatal("the rebuilt voter is verified, expected the filter to drop that message")
	}
	f.SetFilter(nil)
	f.RunFor(5 * time.Second)
	f.replaceValue(f.voters[1], "modified", 0)
	f.runCheck("", adminapi.CheckRepaired)
	f.expectRepaired()
}

func TestUnverifiedVoterOutvotesItsDamagedSource(t *testing.T) {
	f := newCatchUpFixture(t)
	f.catchUpWithoutSecondVoter()
	f.replaceValue(f.voters[0], "modified", 0)
	f.Boot(f.voters[1])
	f.RunFor(2 * time.Minute)
	knownbug.ExpectFailure(t, "journal/bugs/checksums/unverified_voter_blocks_repair.md", func() error {
		if reply, err := f.Run(f.voters[1], "GET", "{a}key"); !strings.Contains(reply, originalValue) {
			return fmt.Errorf("GET returned %q, expected %q from two independent voters", fmt.Sprint(reply, err), originalValue)
		}
		return nil
	})
	f.runCheck(f.voters[1].Self.Name, adminapi.CheckRepaired)
	f.expectOriginalValue()
}
