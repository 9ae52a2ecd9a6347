package checksum_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/placement/controller"
	"sunkv/internal/replication/checksum"
	"sunkv/internal/replication/staging"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
)

// stageFrom gives the outsider a copy of the records of source.
func (f *fixture) stageFrom(source *virtualcluster.Node) {
	f.t.Helper()
	status, _ := source.Host.Status(f.id)
	config := status.Config.CloneVT()
	config.Members = []*shard.Member{config.FindNode(source.ID())}
	if _, err := f.outsider.Staging.Stage(staging.Request{Config: config, SizeBytes: status.UserBytes, AppliedIndex: status.AppliedIndex}); err != nil {
		f.t.Fatal(err)
	}
	f.WaitUntil("the copy is ready", time.Minute, func() bool {
		progress, _ := f.outsider.Staging.Progress(f.id)
		return progress.IsReady
	})
}

// moveToOutsider pins the leadership to the outsider's region, and voters to those of readers.
func (f *fixture) moveToOutsider(readers ...*virtualcluster.Node) {
	f.t.Helper()
	pin := &controller.Pin{LeaderRegion: f.outsider.Self.Region}
	for _, reader := range readers {
		pin.ReaderRegions = append(pin.ReaderRegions, reader.Self.Region)
	}
	f.outsider.Placement.SetPin("a", pin, func(err error) {
		if err != nil {
			f.t.Error(err)
		}
	})
	f.WaitUntil("the outsider leads", time.Minute, func() bool { return f.FindLeader(f.id) == f.outsider })
}

func TestMoveGivesAWrongApplyNoSecondVote(t *testing.T) {
	for index := range shard.VoterCount {
		t.Run(fmt.Sprint("voter ", index), func(t *testing.T) {
			f := newFixture(t, virtualcluster.Options{EnablePlanner: true})
			damaged := f.voters[index]
			f.applyWrongly(damaged, "modified")
			f.stageFrom(damaged)
			f.moveToOutsider(damaged)
			f.RunFor(10 * time.Second)
			f.expectOriginalValue()
			f.runCheck("", adminapi.CheckRepaired)
			f.expectOriginalValue()
		})
	}
}

func TestMoveCopiesNoDamage(t *testing.T) {
	for index := range shard.VoterCount {
		t.Run(fmt.Sprint("intact voter ", index), func(t *testing.T) {
			f := newFixture(t, virtualcluster.Options{EnablePlanner: true})
			f.replaceValue(f.voters[(index+1)%3], "modified", 0)
			f.replaceValue(f.voters[(index+2)%3], "modified", 0)
			f.moveToOutsider(f.voters[index])
			f.expectNoDamagedReply(f.outsider)
		})
	}
}

func TestReturnOfAVoterReadsOnlyTheChanges(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{EnablePlanner: true, Settings: `{"policy": "static", "retained_share": 1000000}`})
	f.addLargeValues()
	former := f.voters[1]
	f.moveToOutsider(f.voters[0], f.voters[2])
	f.WaitUntil("the former voter has a retained copy", time.Minute, func() bool {
		_, hasCopy := former.Staging.FindCopy(f.id)
		return hasCopy
	})
	f.MustRun(f.outsider, "SET", "{a}added", "value")
	f.moveToOutsider(f.voters[0], former)
	f.WaitUntil("the former voter has returned", time.Minute, func() bool {
		status, _ := former.Host.Status(f.id)
		return status.Config.FindNode(former.ID()).IsVoter()
	})
	for _, node := range f.Nodes {
		if checkedBytes := node.Checksum.Stats().CheckedBytes; checkedBytes > 0 || node.Staging.Stats().RestartCount > 0 {
			t.Errorf("%s has checked %d bytes, and has the staging statistics %+v, expected no scan and no restart", node.Self.Name, checkedBytes, node.Staging.Stats())
		}
	}
}

func TestDeltaOnADamagedCopyIsReplacedWhole(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.stageFrom(f.voters[0])
	f.replaceValue(f.outsider, "modified", 0)
	f.MustRun(f.voters[0], "APPEND", "{a}key", "!")
	f.addLearner(f.outsider)
	f.RunFor(5 * time.Second)
	f.runCheck("", adminapi.CheckEqual)
	if f.outsider.Staging.Stats().MismatchCount != 1 {
		t.Errorf("the staging statistics are %+v, expected one mismatch", f.outsider.Staging.Stats())
	}
}

func TestCopyVerifiesItselfWhenItIsDue(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{Settings: `{"retained_share": 1000000}`})
	f.stageFrom(f.voters[0])
	f.outsider.Staging.CancelStage(f.id)
	f.replaceValue(f.outsider, "modified", 0)
	step := checksum.ComputeTimeUntilDue(f.outsider.Checksum, f.id) - 4*time.Minute
	for _, node := range f.Nodes {
		node.StepWallClock(step)
	}
	f.RunFor(3 * time.Minute)
	if !f.outsider.Staging.HasCopy(f.id) {
		t.Fatal("the copy was deleted before it was due")
	}
	f.WaitUntil("the damaged copy is deleted", 3*time.Minute, func() bool { return !f.outsider.Staging.HasCopy(f.id) })
}

func TestReturnedCopyIsScannedBeforeItServes(t *testing.T) {
	for name, damage := range map[string]func(*fixture){
		"outdated record": func(f *fixture) { f.replaceValue(f.outsider, "modified", 0) },
		"lost record":     func(f *fixture) { f.deleteRecord(f.outsider) },
		"intact":          nil,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, virtualcluster.Options{})
			f.stageFrom(f.voters[0])
			var expectedRestartCount uint64
			if damage != nil {
				damage(f)
				expectedRestartCount = 1
			}
			f.outsider.Staging.CancelStage(f.id)
			f.RunFor(5 * time.Second)
			f.addLearner(f.outsider)
			f.SetReaders(f.id, f.outsider)
			f.RunFor(5 * time.Second)
			if reply := f.MustRun(f.outsider, "GET", "{a}key"); !strings.Contains(reply, originalValue) {
				t.Fatalf("damage was served: GET returned %q, expected %q", reply, originalValue)
			}
			if restartCount := f.outsider.Staging.Stats().RestartCount; restartCount != expectedRestartCount {
				t.Errorf("the copy has restarted %d times, expected %d", restartCount, expectedRestartCount)
			}
			f.runCheck("", adminapi.CheckEqual)
		})
	}
}

// Each of these promotions needs a scan, and a leader runs 16 at once.
func TestPromotionsDoNotWaitForALostVoter(t *testing.T) {
	const shardCount, maxDuration = 64, 7 * time.Second
	f := newFixture(t, virtualcluster.Options{EnablePlanner: true, Settings: `{"policy": "static", "repair_after_seconds": 5, "region_repair_after_seconds": 5}`})
	var ids []shard.ID
	for index := range shardCount {
		ids = append(ids, f.CreateShard(f.voters[0], fmt.Sprint("shard", index)))
	}
	f.RunFor(10 * time.Second)
	for _, node := range f.voters {
		f.Kill(node)
		for _, f.id = range ids {
			f.changeState(node, func(state *shard.State, _ uint64) { state.HasRecordSum = false })
		}
	}
	f.Boot(f.voters[0])
	f.Boot(f.voters[2])
	hasLostVoter := func(id shard.ID) bool {
		status, _ := f.voters[0].Host.Status(id)
		return status.Config.FindNode(f.voters[1].ID()).IsVoter()
	}
	f.WaitUntil("the first shard is repaired", time.Minute, func() bool {
		return slices.ContainsFunc(ids, func(id shard.ID) bool { return !hasLostVoter(id) })
	})
	f.RunFor(maxDuration)
	if remaining := slices.DeleteFunc(ids, func(id shard.ID) bool { return !hasLostVoter(id) }); len(remaining) > 0 {
		t.Errorf("%d of %d shards are not repaired %v after the first, expected 0", len(remaining), shardCount, maxDuration)
	}
}
