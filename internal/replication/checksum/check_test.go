package checksum_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/kv"
	"sunkv/internal/replication/checksum"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/testing/virtualcluster"
)

// fixture holds the shard "a". The first of voters leads it.
type fixture struct {
	*virtualcluster.Cluster
	t      *testing.T
	id     shard.ID
	voters []*virtualcluster.Node
	// outsider has no replica of the shard.
	outsider *virtualcluster.Node
}

const originalValue = "original"

func newFixture(t *testing.T, options virtualcluster.Options) *fixture {
	t.Parallel()
	f := &fixture{Cluster: virtualcluster.Start(t, options), t: t}
	f.id, f.voters = f.CreateShard(f.Nodes[0], "a"), f.Nodes[:1:1]
	for _, node := range f.Nodes[1:] {
		if _, isMember := node.Host.Status(f.id); isMember {
			f.voters = append(f.voters, node)
		} else {
			f.outsider = node
		}
	}
	f.MustRun(f.voters[0], "SET", "{a}key", originalValue)
	f.RunFor(3 * time.Second)
	return f
}

// damageRecord calls change with the record of {a}key, as a write at that record's index plus indexOffset.
func (f *fixture) damageRecord(node *virtualcluster.Node, indexOffset int, change func(writer *storage.ShardWriter, key, value []byte)) {
	f.t.Helper()
	var key, value []byte
	var index uint64
	err := storage.ScanRecords(node.Engine, uint64(f.id), nil, func(recordKey []byte, record storage.Record) bool {
		if strings.Contains(string(record.Value), originalValue) {
			key, value, index = slices.Clone(recordKey), slices.Clone(record.Value), record.Index
		}
		return key == nil
	})
	if err != nil || key == nil {
		f.t.Fatalf("%s has no record with the value %q: %v", node.Self.Name, originalValue, err)
	}
	batch := node.Engine.NewIndexedBatch()
	writer := storage.NewShardWriter(batch, uint64(f.id))
	writer.SetIndex(index + uint64(indexOffset))
	change(writer, key, value)
	if err := errors.Join(writer.Err(), batch.Commit(true)); err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) replaceValue(node *virtualcluster.Node, replacement string, indexOffset int) {
	f.damageRecord(node, indexOffset, func(writer *storage.ShardWriter, key, value []byte) {
		writer.Put(key, []byte(strings.Replace(string(value), originalValue, replacement, 1)))
	})
}

func (f *fixture) deleteRecord(node *virtualcluster.Node) {
	f.damageRecord(node, 0, func(writer *storage.ShardWriter, key, _ []byte) { writer.Delete(key) })
}

func (f *fixture) listChecksums() (checksums []uint64) {
	for _, node := range f.voters {
		sum, err := storage.ComputeRecordSum(node.Engine, uint64(f.id))
		if err != nil {
			f.t.Fatal(err)
		}
		checksums = append(checksums, sum)
	}
	return checksums
}

func (f *fixture) startCheck(keepNode string) {
	isStarted := false
	f.outsider.Checksum.StartCheck(adminapi.CheckRequest{Name: "a", KeepNode: keepNode}, func(err error) {
		if isStarted = true; err != nil {
			f.t.Fatal(err)
		}
	})
	f.WaitUntil("the check has started", time.Minute, func() bool { return isStarted })
}

func (f *fixture) runCheck(keepNode string, expected adminapi.CheckResult) (report adminapi.CheckReport) {
	f.t.Helper()
	f.startCheck(keepNode)
	f.WaitUntil("the check has ended", 5*time.Minute, func() bool {
		report, _ = f.outsider.Checksum.FindReport("a")
		return report.Result != adminapi.CheckRunning
	})
	if report.Result != expected {
		f.t.Fatalf("report is %+v, expected the result %q", report, expected)
	}
	return report
}

func (f *fixture) expectRepaired() {
	f.t.Helper()
	f.RunFor(3 * time.Second)
	if checksums := f.listChecksums(); len(slices.Compact(checksums)) != 1 {
		f.t.Errorf("replicas have the checksums %x", checksums)
	}
	if reply := f.MustRun(f.voters[0], "GET", "{a}key"); !strings.Contains(reply, originalValue) {
		f.t.Errorf("GET returned %q, expected %q", reply, originalValue)
	}
	for _, node := range f.Nodes {
		if stats := node.Checksum.Stats(); stats.DivergentCount != 0 {
			f.t.Errorf("%s still reports %+v", node.Self.Name, stats)
		}
	}
}

// addLargeValues makes the shard need several steps of a scan.
func (f *fixture) addLargeValues() {
	for number := range 12 {
		f.MustRun(f.voters[0], "SET", fmt.Sprint("{a}large", number), strings.Repeat("x", 900<<10))
	}
	f.RunFor(3 * time.Second)
}

// startWrites increments a counter every 10 ms. Every write must succeed.
func (f *fixture) startWrites() (stop func()) {
	isStopped := false
	var write func()
	write = func() {
		if isStopped {
			return
		}
		f.outsider.Executor.Submit(f.NewRequest(f.outsider, "INCR", "{a}counter"), func(response kv.Response) {
			if response.Err != nil {
				f.t.Errorf("INCR failed: %v", response.Err)
			}
		})
		f.After(10*time.Millisecond, write)
	}
	write()
	return func() { isStopped = true }
}

func TestCheckOfEqualReplicasWritesNoEntry(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	before, _ := f.voters[0].Host.Status(f.id)
	report := f.runCheck("", adminapi.CheckEqual)
	after, _ := f.voters[0].Host.Inspect(f.id)
	if report.Index != before.AppliedIndex || after.LastIndex != before.AppliedIndex || report.CheckedBytes != before.UserBytes {
		t.Errorf("report is %+v and the last index %d, for a shard with the status %+v", report, after.LastIndex, before)
	}
}

func TestBusyReplicasAreEqual(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.addLargeValues()
	f.startWrites()
	f.After(time.Second, func() { _ = f.voters[0].Host.TransferLeader(f.id, f.voters[1].ID()) })
	for range 5 {
		if report := f.runCheck("", adminapi.CheckEqual); report.CheckedBytes < 12*900<<10 {
			t.Fatalf("the check read only %d bytes", report.CheckedBytes)
		}
	}
}

func TestDamagedReplicaIsRebuiltUnderWrites(t *testing.T) {
	for position, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			f := newFixture(t, virtualcluster.Options{EnablePlanner: true, Settings: `{"policy": "static"}`})
			f.addLargeValues()
			f.damageRecord(f.voters[position], 0, func(writer *storage.ShardWriter, key, value []byte) {
				writer.Put(key, append(value, make([]byte, 1<<20)...))
			})
			stopWrites := f.startWrites()
			report := f.runCheck("", adminapi.CheckRepaired)
			if expected := []string{f.voters[position].Self.Name}; !slices.Equal(report.RebuiltNodes, expected) {
				t.Errorf("rebuilt %v, expected %v", report.RebuiltNodes, expected)
			}
			stopWrites()
			f.expectRepaired()
		})
	}
}

func TestRebuildRemovesExtraRecord(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.damageRecord(f.voters[1], 0, func(writer *storage.ShardWriter, key, value []byte) { writer.Put(append(key, 'x'), value) })
	f.runCheck("", adminapi.CheckRepaired)
	f.expectRepaired()
}

func TestIntactReplicaRepairsADamagedMajority(t *testing.T) {
	for name, damage := range map[string]func(f *fixture, node *virtualcluster.Node){
		"all three differ":        func(f *fixture, node *virtualcluster.Node) { f.replaceValue(node, node.Self.Name, 0) },
		"majority has one value":  func(f *fixture, node *virtualcluster.Node) { f.replaceValue(node, "modified", 0) },
		"majority lacks a record": (*fixture).deleteRecord,
		"majority missed a write": func(f *fixture, node *virtualcluster.Node) { f.replaceValue(node, "previous", -1) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, virtualcluster.Options{})
			damage(f, f.voters[0])
			damage(f, f.voters[1])
			f.MustRun(f.voters[0], "APPEND", "{a}key", "!")
			f.Restart(f.voters[2])
			f.RunFor(100 * time.Second)
			f.expectRepaired()
			f.expectOriginalValue()
		})
	}
}

func TestOnlyOperatorDecidesWithoutAMajority(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.applyWrongly(f.voters[0], "modified")
	f.applyWrongly(f.voters[1], "replaced")
	before := f.listChecksums()
	f.runCheck("", adminapi.CheckDifferent)
	f.runCheck("unknown-node", adminapi.CheckDifferent)
	f.RunFor(2 * time.Minute)
	if after, stats := f.listChecksums(), f.outsider.Stats(false).Checksums; !slices.Equal(before, after) || stats.DivergentName != "a" {
		t.Fatalf("checksums went from %x to %x, and the stats are %+v", before, after, stats)
	}
	f.runCheck(f.voters[2].Self.Name, adminapi.CheckRepaired)
	f.expectRepaired()
}

func TestTransientDamageCostsNoRebuild(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	damaged := f.voters[1]
	f.SetReaders(f.id, damaged)
	f.damageRecord(damaged, 0, func(writer *storage.ShardWriter, key, _ []byte) { writer.Put(append(key, 'x'), nil) })
	f.Restart(f.voters[2])
	f.WaitUntil("the replica is quarantined", 90*time.Second, func() bool {
		status, _ := damaged.Host.Status(f.id)
		return status.Config.IsNodeQuarantined(damaged.ID())
	})
	f.damageRecord(damaged, 0, func(writer *storage.ShardWriter, key, _ []byte) { writer.Delete(append(key, 'x')) })
	f.RunFor(20 * time.Second)
	if _, isLocal := damaged.Host.TryRead(f.NewRequest(damaged, "GET", "{a}key"), nil); !isLocal {
		t.Error("the replica serves no read, expected its quarantine to have ended")
	}
	f.expectNoArchive(damaged)
}

func TestTwoReplicasAreNoMajority(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.CutPower(f.voters[2])
	f.RunFor(5 * time.Second)
	f.runCheck("", adminapi.CheckIncomplete)
	f.applyWrongly(f.voters[0], "modified")
	if report := f.runCheck("", adminapi.CheckDifferent); len(report.RebuiltNodes) > 0 {
		t.Errorf("rebuilt %v", report.RebuiltNodes)
	}
}

func TestRebuildYieldsWhenItsVoteIsNeeded(t *testing.T) {
	for position, role := range []string{"leader", "follower"} {
		t.Run(role+" fails", func(t *testing.T) {
			f := newFixture(t, virtualcluster.Options{})
			f.deleteRecord(f.voters[2])
			f.startCheck("")
			f.WaitUntil("the rebuild has begun", time.Minute, func() bool { return f.voters[2].Host.IsRebuilding(f.id) })
			f.CutPower(f.voters[position])
			failedAt := f.voters[2].Now()
			for err := kv.ErrUnavailable; err != nil; {
				_, err = f.Run(f.voters[2], "SET", "{a}other", "value")
				if elapsed := f.voters[2].Now().Sub(failedAt); elapsed > 5*time.Second {
					t.Fatalf("no write succeeded within 5 s: after %v the error is %v", elapsed, err)
				}
			}
			f.Boot(f.voters[position])
			f.RunFor(3 * time.Minute)
			f.expectRepaired()
		})
	}
}

func TestRestartedNodeChecksItsReplicas(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.replaceValue(f.voters[1], "previous", -1)
	f.Restart(f.voters[1])
	f.RunFor(90 * time.Second)
	f.expectRepaired()
}

// The second damaged voter stands for a copy of the first.
func TestBackgroundCheckKeepsAnOutvotedReplica(t *testing.T) {
	for damagedCount := 1; damagedCount <= 2; damagedCount++ {
		t.Run(fmt.Sprint(damagedCount, " damaged voters"), func(t *testing.T) {
			f := newFixture(t, virtualcluster.Options{})
			for _, node := range f.voters[:damagedCount] {
				f.applyWrongly(node, "modified")
			}
			before := f.listChecksums()
			f.Restart(f.voters[2])
			f.RunFor(90 * time.Second)
			if after, stats := f.listChecksums(), f.voters[2].Checksum.Stats(); !slices.Equal(before, after) || stats.DivergentName != "a" {
				t.Fatalf("checksums went from %x to %x, and the stats are %+v", before, after, stats)
			}
			f.runCheck(map[int]string{2: f.voters[2].Self.Name}[damagedCount], adminapi.CheckRepaired)
			f.RunFor(3 * time.Minute)
			f.expectRepaired()
		})
	}
}

func TestLeaderChecksShardWhenItIsDue(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.replaceValue(f.voters[0], "short", 0)
	step := checksum.ComputeTimeUntilDue(f.outsider.Checksum, f.id) - 4*time.Minute
	for _, node := range f.Nodes {
		node.StepWallClock(step)
	}
	f.RunFor(3 * time.Minute)
	if count := f.voters[0].Checksum.Stats().DifferenceCount; count != 0 {
		t.Fatalf("the leader found %d differences before the shard was due", count)
	}
	f.RunFor(3 * time.Minute)
	f.expectRepaired()
}

func TestBlockedRebuildNamesTheAbsentVoter(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.applyWrongly(f.voters[1], "modified")
	f.voters[2].Crash()
	f.RunFor(5 * time.Second)
	report := f.runCheck(f.voters[0].Self.Name, adminapi.CheckDifferent)
	if !strings.Contains(report.Reason, f.voters[2].Self.Name) || strings.Contains(report.Reason, "disk space") {
		t.Errorf("the reason is %q, expected it to name %s", report.Reason, f.voters[2].Self.Name)
	}
	f.Restart(f.voters[2])
	f.RunFor(5 * time.Second)
	f.runCheck(f.voters[0].Self.Name, adminapi.CheckRepaired)
}

func TestRepeatedRequestFollowsTheRunningCheck(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.replaceValue(f.voters[1], "modified", 0)
	f.startCheck("")
	var err error
	f.outsider.Checksum.StartCheck(adminapi.CheckRequest{Name: "a", KeepNode: f.voters[1].Self.Name}, func(startErr error) { err = startErr })
	f.runCheck("", adminapi.CheckRepaired)
	if err == nil {
		t.Error("a check with another node to keep was accepted, expected a refusal")
	}
}

func TestBlockedRebuildOfVoterDelaysNoLearner(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.Change(f.id, func(leader *virtualcluster.Node, _ *shard.Config) error {
		return leader.Host.AddLearner(f.id, f.outsider.Self)
	})
	f.RunFor(3 * time.Second)
	f.replaceValue(f.voters[1], "modified", 0)
	f.replaceValue(f.outsider, "modified", 0)
	f.voters[2].Crash()
	f.RunFor(5 * time.Second)
	if report := f.runCheck(f.voters[0].Self.Name, adminapi.CheckDifferent); !slices.Contains(report.RebuiltNodes, f.outsider.Self.Name) {
		t.Fatalf("report is %+v, expected a rebuild of the learner on %s", report, f.outsider.Self.Name)
	}
	f.voters = []*virtualcluster.Node{f.voters[0], f.outsider}
	if checksums := f.listChecksums(); checksums[0] != checksums[1] {
		t.Errorf("the kept voter and the learner have the checksums %x", checksums)
	}
}

func TestRequestedCheckRetriesACanceledRebuild(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.replaceValue(f.voters[2], "modified", 0)
	keepNode := f.voters[0].Self.Name
	f.startCheck(keepNode)
	f.WaitUntil("the rebuild has begun", time.Minute, func() bool { return f.voters[2].Host.IsRebuilding(f.id) })
	f.voters[2].Host.CancelRebuild(f.id)
	f.runCheck(keepNode, adminapi.CheckRepaired)
	f.expectRepaired()
}
