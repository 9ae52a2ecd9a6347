package checksum_test

import (
	"fmt"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/placement/controller"
	"sunkv/internal/replication/staging"
	"sunkv/internal/shard"
	"sunkv/internal/testing/knownbug"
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

func TestMoveGivesDamageNoSecondVote(t *testing.T) {
	for index := range shard.VoterCount {
		t.Run(fmt.Sprint("voter ", index), func(t *testing.T) {
			f := newFixture(t, virtualcluster.Options{EnablePlanner: true})
			damaged := f.voters[index]
			f.replaceValue(damaged, "modified", 0)
			f.stageFrom(damaged)
			f.moveToOutsider(damaged)
			f.RunFor(10 * time.Second)
			f.expectOriginalValue()
			f.runCheck("", adminapi.CheckRepaired)
			f.expectOriginalValue()
		})
	}
}

func TestBusyShardIsComparedWholeBeforeAMove(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{EnablePlanner: true})
	for number := range 40 {
		f.MustRun(f.voters[0], "SETRANGE", fmt.Sprint("{a}large", number), fmt.Sprint(900<<10), "x")
	}
	status, _ := f.voters[0].Host.Status(f.id)
	f.startWrites()
	f.moveToOutsider(f.voters[0])
	if stats := f.voters[0].Checksum.Stats(); stats.CheckedBytes < status.UserBytes || stats.DifferenceCount > 0 {
		t.Errorf("the former leader has the statistics %+v, expected a comparison of %d bytes without a difference", stats, status.UserBytes)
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
	const maxBytes = 1 << 20
	knownbug.ExpectFailure(t, "journal/bugs/checksums/promotion_reads_whole_shard.md", func() error {
		if checkedBytes := f.outsider.Checksum.Stats().CheckedBytes; checkedBytes > maxBytes {
			return fmt.Errorf("each member read %d bytes after one small write, expected at most %d", checkedBytes, maxBytes)
		}
		return nil
	})
}
