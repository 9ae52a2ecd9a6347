package checksum_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
)

// stopWithoutRecordSums stops the voters, and leaves their states as an upgrade does: each has counted other entries.
func (f *fixture) stopWithoutRecordSums() {
	for index, node := range f.voters {
		f.Kill(node)
		f.changeState(node, func(state *shard.State, _ uint64) { state.RecordSum, state.HasRecordSum = uint64(index), false })
	}
}

func (f *fixture) bootVoters() {
	for _, node := range f.voters {
		f.Boot(node)
	}
}

func (f *fixture) lacksRecordSum(node *virtualcluster.Node) bool {
	status, _ := node.Host.Status(f.id)
	return !status.HasRecordSum
}

// expectRecordSums requires that all voters soon have record sums, which a check then finds correct.
func (f *fixture) expectRecordSums() {
	f.t.Helper()
	f.WaitUntil("the record sum is established", 90*time.Second, func() bool { return !slices.ContainsFunc(f.voters, f.lacksRecordSum) })
	f.runCheck("", adminapi.CheckEqual)
}

// replaceSecondVoter takes the steps of a repair, with the outsider as the new voter.
func (f *fixture) replaceSecondVoter() {
	f.t.Helper()
	f.addLearner(f.outsider)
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

func TestRecordSumIsEstablishedUnderWrites(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.addLargeValues()
	f.stopWithoutRecordSums()
	f.bootVoters()
	f.MustRun(f.outsider, "INCR", "{a}counter")
	if stats := f.voters[1].Checksum.Stats(); stats.UnsummedCount != 1 {
		t.Fatalf("the statistics are %+v before the first write, expected one replica without a record sum", stats)
	}
	f.startWrites()
	f.expectRecordSums()
	if stats := f.voters[1].Checksum.Stats(); stats.UnsummedCount != 0 {
		t.Errorf("the statistics are %+v, expected no replica without a record sum", stats)
	}
}

func TestEstablishmentSurvivesAPowerLoss(t *testing.T) {
	for delay := time.Duration(0); delay <= 2*time.Second; delay += 500 * time.Millisecond {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			f := newFixture(t, virtualcluster.Options{})
			f.addLargeValues()
			f.stopWithoutRecordSums()
			f.bootVoters()
			f.WaitUntil("a sum epoch has begun", time.Minute, func() bool {
				status, _ := f.voters[0].Host.Status(f.id)
				return status.Config.GetSettings().AwaitsSumBase()
			})
			f.MustRun(f.outsider, "DEL", "{a}large1")
			f.RunFor(delay)
			leader := f.FindLeader(f.id)
			f.CutPower(leader)
			f.MustRun(f.outsider, "APPEND", "{a}key", "!")
			f.Boot(leader)
			f.expectRecordSums()
		})
	}
}

func TestPromotionEstablishesTheRecordSumWithoutASilentVoter(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.stopWithoutRecordSums()
	f.bootVoters()
	f.MustRun(f.outsider, "GET", "{a}key")
	f.Kill(f.voters[1])
	f.replaceSecondVoter()
	former := f.voters[1]
	f.voters[1] = f.outsider
	f.expectRecordSums()
	f.Boot(former)
	f.RunFor(time.Minute)
	f.expectNoArchive(former)
}

func TestEstablishmentOutvotesEarlierDamage(t *testing.T) {
	for index := range shard.VoterCount {
		t.Run(fmt.Sprint("voter ", index), func(t *testing.T) {
			f := newFixture(t, virtualcluster.Options{})
			f.stopWithoutRecordSums()
			f.replaceValue(f.voters[index], "modified", 0)
			f.bootVoters()
			f.RunFor(20 * time.Second)
			f.expectOriginalValue()
			f.runCheck("", adminapi.CheckRepaired)
			f.expectRecordSums()
			f.expectRepaired()
		})
	}
}

func TestEstablishmentIgnoresAWrongSizeOfEqualRecords(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.stopWithoutRecordSums()
	f.changeState(f.voters[0], func(state *shard.State, _ uint64) { state.UserBytes++ })
	f.bootVoters()
	f.expectRecordSums()
}

// newCopiedDamageFixture returns a shard without a record sum, whose last voter has copied damage from the first one.
// The intact second voter is stopped.
func newCopiedDamageFixture(t *testing.T) *fixture {
	f := newCatchUpFixture(t)
	f.replaceValue(f.voters[0], "modified", 0)
	f.Change(f.id, func(leader *virtualcluster.Node, config *shard.Config) error {
		settings := config.Settings.CloneVT()
		settings.SumEpoch++
		return leader.Host.UpdateSettings(f.id, settings)
	})
	f.catchUpWithoutSecondVoter()
	return f
}

func TestEstablishmentGivesCopiedDamageNoSecondVote(t *testing.T) {
	f := newCopiedDamageFixture(t)
	f.runCheck("", adminapi.CheckIncomplete)
	if !f.lacksRecordSum(f.voters[0]) {
		t.Fatal("damage was accepted: a voter and its copy have established the record sum")
	}
	f.Boot(f.voters[1])
	f.RunFor(70 * time.Second)
	f.expectOperatorDecision()
	f.expectRecordSums()
}

func TestVotersWithOneSourceGetARecordSumOnlyWithKeepNode(t *testing.T) {
	f := newCopiedDamageFixture(t)
	f.replaceSecondVoter()
	former := f.voters[1]
	f.voters[1] = f.outsider
	f.runCheck("", adminapi.CheckUnverified)
	f.RunFor(2 * time.Minute)
	leader := f.FindLeader(f.id)
	expected := leader.Checksum.Stats().CheckedBytes
	f.RunFor(5 * time.Minute)
	if leader.Checksum.Stats().CheckedBytes != expected || !f.lacksRecordSum(leader) {
		t.Errorf("the statistics are %+v, expected no record sum and CheckedBytes %d", leader.Checksum.Stats(), expected)
	}
	f.Boot(former)
	f.RunFor(2 * time.Minute)
	f.expectArchive(former, originalValue, false)
	f.expectRefusedReads()
	f.runCheck(f.voters[0].Self.Name, adminapi.CheckEqual)
	f.WaitUntil("the new voter is verified", 10*time.Second, func() bool { return !f.outsider.Staging.IsUnverified(f.id) })
	f.expectRecordSums()
}

func TestUncomparedVoterIsArchivedWhenItsNodeIsAddedAgain(t *testing.T) {
	f := newCopiedDamageFixture(t)
	f.replaceSecondVoter()
	f.addLearner(f.voters[1])
	f.Boot(f.voters[1])
	f.WaitUntil("the new learner has caught up", time.Minute, func() bool {
		return f.FindLeader(f.id).Host.Progress(f.id, f.voters[1].ID()).IsCaughtUp
	})
	f.expectArchive(f.voters[1], originalValue, false)
}

func TestKeepAcceptsRecordsThatDoNotMatchTheirSum(t *testing.T) {
	for expectedResult, lastValue := range map[adminapi.CheckResult]string{adminapi.CheckEqual: "modified", adminapi.CheckRepaired: "replaced"} {
		t.Run(lastValue, func(t *testing.T) {
			f := newFixture(t, virtualcluster.Options{})
			for index, value := range []string{"modified", "modified", lastValue} {
				f.replaceValue(f.voters[index], value, 0)
			}
			f.runCheck("", adminapi.CheckDifferent)
			f.expectNoDamagedReply(f.Nodes...)
			f.runCheck(f.voters[1].Self.Name, expectedResult)
			f.expectRecordSums()
			if reply := f.MustRun(f.outsider, "GET", "{a}key"); reply != "$8\r\nmodified\r\n" {
				t.Errorf("GET returned %q, expected the value of the kept replica", reply)
			}
		})
	}
}
