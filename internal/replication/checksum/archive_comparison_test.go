package checksum_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/kv"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/virtualcluster"
)

func (f *fixture) expectRefusedReads() {
	f.t.Helper()
	for _, node := range f.Nodes {
		if reply, err := f.Run(node, "GET", "{a}key"); err == nil {
			f.t.Fatalf("GET at %s returned %q, expected an error", node.Self.Name, reply)
		}
	}
}

// copyWrongApply makes the last voter copy a wrong value of the first one, and leaves the intact second one stopped.
func (f *fixture) copyWrongApply() {
	f.applyWrongly(f.voters[0], "modified")
	f.catchUpWithoutSecondVoter()
}

// addLastRecord is applyWrongly with an extra record after all others.
func (f *fixture) addLastRecord(node *virtualcluster.Node) {
	f.damageRecord(node, 0, func(writer *storage.ShardWriter, _, value []byte) { writer.Put([]byte("\xff\xff"), value) })
	f.applyWrongly(node, originalValue)
}

func TestCopiedWrongApplyIsNotServedWhileTheIntactVoterIsDown(t *testing.T) {
	f := newCatchUpFixture(t)
	f.copyWrongApply()
	f.replaceSecondVoter()
	f.Kill(f.voters[0]) // Only the two copies of its records remain.
	f.RunFor(2 * time.Minute)
	const originalReply, damagedReply = "$8\r\n" + originalValue + "\r\n", "$8\r\nmodified\r\n"
	reply, err := f.Run(f.outsider, "GET", "{a}key")
	if err != nil && !errors.Is(err, kv.ErrUnavailable) || err == nil && reply != originalReply && reply != damagedReply {
		t.Fatalf("GET returned %q and the error %v, expected a stored value or kv.ErrUnavailable", reply, err)
	}
	knownbug.ExpectFailure(t, "journal/bugs/checksums/wrong_apply_is_copied.md", `^GET returned .*modified`, func() error {
		if reply == damagedReply {
			return fmt.Errorf("GET returned %q, expected %q or a refusal", reply, originalValue)
		}
		return nil
	})
}

func TestConflictingArchiveStopsTheShardUntilKeepNode(t *testing.T) {
	f := newCatchUpFixture(t)
	f.copyWrongApply()
	f.replaceSecondVoter()
	f.RunMixedWrites(f.voters[0], "a", rand.New(rand.NewPCG(1, 0)), 100)
	f.Boot(f.voters[1])
	f.RunFor(3 * time.Minute)
	archiveID := fmt.Sprintf("%016x", f.voters[1].Staging.ListArchives()[0].Id)
	if report := f.runCheck("", adminapi.CheckDifferent); !strings.Contains(report.Reason, archiveID) {
		t.Errorf("the reason is %q, expected the archive id %s", report.Reason, archiveID)
	}
	if stats := f.FindLeader(f.id).Checksum.Stats(); stats.DivergentName != "a" {
		t.Errorf("the leader reports %+v, expected shard a as divergent", stats)
	}
	for _, node := range f.Nodes {
		f.Restart(node)
	}
	f.RunFor(2 * time.Minute)
	f.expectRefusedReads()

	f.runCheck(f.voters[0].Self.Name, adminapi.CheckEqual)
	f.Restart(f.voters[1])
	f.RunFor(3 * time.Minute)
	f.expectArchive(f.voters[1], originalValue, false)
	f.MustRun(f.voters[0], "SET", "{a}key", originalValue)
	f.runCheck("", adminapi.CheckEqual)
}

func TestArchiveConflictsWithAnExtraRecordInTheLastRange(t *testing.T) {
	f := newCatchUpFixture(t)
	f.addSeveralRanges()
	f.addLastRecord(f.voters[0])
	f.catchUpWithoutSecondVoter()
	f.replaceSecondVoter()
	f.Boot(f.voters[1])
	f.RunFor(2 * time.Minute)
	f.expectRefusedReads()
}

func TestArchiveConflictsWithALostRecordInTheLastRange(t *testing.T) {
	f := newCatchUpFixture(t)
	f.addSeveralRanges()
	f.addLastRecord(f.voters[1])
	f.catchUpWithoutSecondVoter()
	f.replaceSecondVoter()
	f.Boot(f.voters[1])
	f.RunFor(2 * time.Minute)
	f.expectRefusedReads()
}

// replaceInArchive changes the keys and values of the second voter's archive, but not their hashes.
func (f *fixture) replaceInArchive(old, replacement string) {
	engine := f.voters[1].Engine
	batch := engine.NewBatch()
	err := engine.Scan([]byte{storage.PrefixArchive}, []byte{storage.PrefixArchive + 1}, false, func(key, value []byte) bool {
		batch.Delete(key)
		batch.Put(bytes.Replace(key, []byte(old), []byte(replacement), 1), bytes.Replace(value, []byte(old), []byte(replacement), 1))
		return true
	})
	if err := errors.Join(err, batch.Commit(true)); err != nil {
		f.t.Fatal(err)
	}
}

// bootUntilArchiveComparison boots the replaced second voter, and returns just before it compares its archive.
func (f *fixture) bootUntilArchiveComparison() {
	f.Boot(f.voters[1])
	f.RunFor(58 * time.Second) // The comparison starts a minute after the boot.
	f.expectArchive(f.voters[1], originalValue, false)
}

func TestDamagedRecordOfAnArchiveExplainsOnlyItself(t *testing.T) {
	const otherKey, otherValue = "{a}second", "unrelated"
	for name, damage := range map[string]func(*fixture){
		"value": func(f *fixture) { f.replaceInArchive(otherValue, "different") },
		"key":   func(f *fixture) { f.replaceInArchive("second", "fourth") },
		"overwritten since": func(f *fixture) {
			f.replaceInArchive(otherValue, "different")
			f.MustRun(f.voters[0], "SET", otherKey, "later")
		},
	} {
		for _, hasWrongApply := range []bool{false, true} {
			for _, sweepsTombstones := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/hasWrongApply=%t/sweepsTombstones=%t", name, hasWrongApply, sweepsTombstones), func(t *testing.T) {
					f := newCatchUpFixture(t)
					f.MustRun(f.voters[0], "MSET", otherKey, otherValue, "{a}0", "value")
					if f.RunFor(3 * time.Second); hasWrongApply {
						f.applyWrongly(f.voters[0], "modified")
					}
					f.catchUpWithoutSecondVoter()
					if f.replaceSecondVoter(); sweepsTombstones {
						f.sweepDeletion()
					}
					f.bootUntilArchiveComparison()
					damage(f)
					if f.RunFor(time.Minute); hasWrongApply {
						f.expectRefusedReads()
					} else {
						f.expectOriginalValue()
					}
				})
			}
		}
	}
}

func TestCheckNamesTheConflictingArchiveBesideADamagedLeader(t *testing.T) {
	f := newCatchUpFixture(t)
	f.MustRun(f.voters[0], "SET", "{a}other", originalValue)
	f.RunFor(3 * time.Second)
	f.copyWrongApply()
	f.replaceSecondVoter()
	f.deleteRecord(f.voters[0]) // The other voters are copies of this one, so they cannot rebuild it.
	f.runCheck("", adminapi.CheckDifferent)
	f.ensureLeader(f.voters[0])
	f.Boot(f.voters[1])
	f.RunFor(3 * time.Minute)
	archiveID := fmt.Sprintf("%016x", f.voters[1].Staging.ListArchives()[0].Id)
	if report := f.runCheck("", adminapi.CheckDifferent); !strings.Contains(report.Reason, archiveID) {
		t.Errorf("the reason is %q, expected the archive id %s", report.Reason, archiveID)
	}
}

func TestProvenDamageExplainsTheConflictOfAnArchive(t *testing.T) {
	for name, damage := range map[string]func(*fixture){
		// The first voter has copied nothing, so it can replace the records of the leader.
		"leader": func(f *fixture) {
			f.TransferLeader(f.id, f.outsider)
			f.deleteRecord(f.outsider)
		},
		"archive": func(f *fixture) { f.replaceInArchive(originalValue, "modified") },
	} {
		t.Run(name, func(t *testing.T) {
			f := newCatchUpFixture(t)
			f.catchUpWithoutSecondVoter()
			f.replaceSecondVoter()
			f.bootUntilArchiveComparison()
			damage(f)
			f.RunFor(3 * time.Minute)
			if status, _ := f.voters[0].Host.Status(f.id); len(status.Config.GetSettings().GetReportedArchives()) > 0 {
				t.Fatal("the archive has stopped the shard")
			}
			f.expectOriginalValue()
		})
	}
}

func TestConsistentArchiveInterruptsNoWrite(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			f, random := newCatchUpFixture(t), rand.New(rand.NewPCG(seed, 0))
			f.RunMixedWrites(f.voters[0], "a", random, 150)
			f.catchUpWithoutSecondVoter()
			f.replaceSecondVoter()
			f.RunMixedWrites(f.voters[0], "a", random, 30*int(seed))
			if seed >= 4 {
				f.ForceTombstoneSweep(f.FindLeader(f.id), "a")
			}
			if seed%2 == 1 {
				f.Change(f.id, func(leader *virtualcluster.Node, _ *shard.Config) error {
					return leader.Host.AddLearner(f.id, f.voters[1].Self)
				})
			}
			f.Boot(f.voters[1])
			f.RunFor(55 * time.Second)
			checkedBytes, stopWrites := f.voters[1].Checksum.Stats().CheckedBytes, f.startWrites()
			f.RunFor(15 * time.Second)
			stopWrites()
			if f.voters[1].Checksum.Stats().CheckedBytes == checkedBytes {
				t.Errorf("CheckedBytes is still %d, expected a comparison of the archive", checkedBytes)
			}
			f.expectArchive(f.voters[1], originalValue, false)
			f.runCheck("", adminapi.CheckUnverified)
		})
	}
}

func (f *fixture) addSeveralRanges() {
	for number := range 40 {
		f.MustRun(f.voters[0], "SETRANGE", fmt.Sprint("{a}large", number), fmt.Sprint(900<<10), "x")
	}
	f.RunFor(3 * time.Second)
}
