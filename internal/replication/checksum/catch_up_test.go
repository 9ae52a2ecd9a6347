package checksum_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/node/services"
	"sunkv/internal/replication/staging"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/testing/virtualcluster"
)

const shortLogEntryCount = 8

func newShortLogFixture(t *testing.T) *fixture {
	return newFixture(t, virtualcluster.Options{Configure: func(config *services.Config) {
		config.MaxLogEntryCount, config.TombstoneLifetime = shortLogEntryCount, time.Second
	}})
}

// truncateLog sets key until the running members have dropped all earlier entries.
func (f *fixture) truncateLog(key string) {
	for range 8 * shortLogEntryCount {
		f.MustRun(f.voters[0], "SET", key, originalValue)
	}
	f.RunFor(3 * time.Second)
}

// newCatchUpFixture leaves the last voter stopped. It lacks a write of {a}key that no log holds.
func newCatchUpFixture(t *testing.T) *fixture {
	f := newShortLogFixture(t)
	f.Kill(f.voters[2])
	f.truncateLog("{a}key")
	return f
}

// sweepDeletion deletes {a}0, and returns when the running members have neither that entry nor its tombstone.
func (f *fixture) sweepDeletion() {
	f.MustRun(f.voters[0], "DEL", "{a}0")
	f.truncateLog("{a}other")
	f.RunFor(40 * time.Second)
}

// newFullCatchUpFixture leaves the last voter stopped. The others have swept tombstones that it lacks, so its catch-up
// replaces all records, in several chunks.
func newFullCatchUpFixture(t *testing.T) *fixture {
	f := newShortLogFixture(t)
	for index := range 12 {
		f.MustRun(f.voters[0], "SET", fmt.Sprint("{a}", index), strings.Repeat("x", 256<<10))
	}
	f.RunFor(10 * time.Second)
	f.Kill(f.voters[2])
	f.sweepDeletion()
	return f
}

// catchUpWithoutSecondVoter makes the last voter catch up from the first one, and leaves the second one stopped.
func (f *fixture) catchUpWithoutSecondVoter() {
	f.Kill(f.voters[1])
	f.Boot(f.voters[2])
	f.WaitUntil("the last voter has installed a copy", time.Minute, func() bool { return f.voters[2].Staging.IsUnverified(f.id) })
	f.RunFor(10 * time.Second)
}

// expectArchive requires that node holds one archive, with value.
func (f *fixture) expectArchive(node *virtualcluster.Node, value string, isDamaged bool) {
	f.t.Helper()
	archives := node.Staging.ListArchives()
	if len(archives) != 1 {
		f.t.Fatalf("%s has %d archives, expected 1", node.Self.Name, len(archives))
	}
	hasValue := false
	err := staging.ScanArchive(node.Engine, f.id, archives[0].Id, nil, func(_ []byte, record storage.Record) bool {
		hasValue = bytes.Contains(record.Value, []byte(value))
		return !hasValue
	})
	if err != nil || !hasValue || archives[0].IsDamaged() != isDamaged {
		f.t.Errorf("the archive on %s has the value %q: %t, IsDamaged: %t, error: %v", node.Self.Name, value, hasValue, archives[0].IsDamaged(), err)
	}
}

func (f *fixture) expectNoArchive(node *virtualcluster.Node) {
	f.t.Helper()
	if archives := node.Staging.ListArchives(); len(archives) > 0 {
		f.t.Errorf("%s has the archives %v, expected none", node.Self.Name, archives)
	}
}

func (f *fixture) expectNoDamagedReply(nodes ...*virtualcluster.Node) {
	f.t.Helper()
	for _, node := range nodes {
		if reply, err := f.Run(node, "GET", "{a}key"); err == nil && !strings.Contains(reply, originalValue) {
			f.t.Fatalf("damage was served: GET at %s returned %q, expected %q or an error", node.Self.Name, reply, originalValue)
		}
	}
}

func TestDamageIsNotCopiedWhileTheIntactVoterIsDown(t *testing.T) {
	changeValue := func(f *fixture) { f.replaceValue(f.voters[0], "modified", 0) }
	for name, test := range map[string]struct {
		createFixture func(*testing.T) *fixture
		damage        func(*fixture)
	}{
		"delta":             {newCatchUpFixture, changeValue},
		"full":              {newFullCatchUpFixture, changeValue},
		"full lost record":  {newFullCatchUpFixture, func(f *fixture) { f.deleteRecord(f.voters[0]) }},
		"delta lost record": {newCatchUpFixture, func(f *fixture) { f.deleteRecord(f.voters[0]) }},
		"delta after APPEND": {newCatchUpFixture, func(f *fixture) {
			changeValue(f)
			f.MustRun(f.voters[0], "APPEND", "{a}key", "!")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := test.createFixture(t)
			test.damage(f)
			f.Kill(f.voters[1])
			f.Boot(f.voters[2])
			f.RunFor(time.Minute)
			f.expectNoDamagedReply(f.voters[0], f.voters[2])
			if !f.voters[0].Staging.IsDamaged(f.id) {
				t.Error("the source has not found its damage")
			}
			if count := f.voters[2].Staging.Stats().MismatchCount; count != 1 {
				t.Errorf("%d copies were rejected, expected 1 and then no further one from that source", count)
			}
			f.Boot(f.voters[1])
			f.RunFor(time.Minute)
			f.expectRepaired()
			f.expectOriginalValue()
			f.expectNoArchive(f.voters[2])
		})
	}
}

func TestVoterThatHasCopiedRecordsBlocksNoRepair(t *testing.T) {
	f := newCatchUpFixture(t)
	f.catchUpWithoutSecondVoter()
	f.replaceValue(f.voters[0], "modified", 0)
	f.Boot(f.voters[1])
	f.RunFor(2 * time.Minute)
	f.expectRepaired()
	f.expectOriginalValue()
	f.expectArchive(f.voters[0], "modified", true)
}

func TestSpoolReplacesAReplicaWhoseChangedRecordIsDamaged(t *testing.T) {
	f := newCatchUpFixture(t)
	f.replaceValue(f.voters[2], "modified", 0)
	f.Boot(f.voters[2])
	f.RunFor(30 * time.Second)
	f.runCheck("", adminapi.CheckEqual)
	f.expectOriginalValue()
	f.expectArchive(f.voters[2], "modified", true)
}

func TestFullCatchUpRepairsADamagedReplica(t *testing.T) {
	f := newFullCatchUpFixture(t)
	f.replaceValue(f.voters[2], "modified", 0)
	f.Boot(f.voters[2])
	f.RunFor(130 * time.Second)
	f.expectOriginalValue()
	f.runCheck("", adminapi.CheckEqual)
}

func TestCatchUpWithoutDamageLeavesNoArchive(t *testing.T) {
	f := newFullCatchUpFixture(t)
	f.Boot(f.voters[2])
	f.RunFor(30 * time.Second)
	f.expectRepaired()
	f.expectNoArchive(f.voters[2])
}

func (f *fixture) addLearner(node *virtualcluster.Node) {
	f.Change(f.id, func(leader *virtualcluster.Node, _ *shard.Config) error {
		return leader.Host.AddLearner(f.id, node.Self)
	})
}

func TestCatchUpOfADamagedLearnerDuringAVoterRestartDoesNotStopIntactVoters(t *testing.T) {
	f := newShortLogFixture(t)
	learner := f.outsider
	f.addLearner(learner)
	f.MustRun(f.voters[0], "SET", "{a}0", "value")
	f.RunFor(10 * time.Second)
	f.replaceValue(learner, "modified", 0)
	f.Kill(learner)
	f.sweepDeletion()
	f.Kill(f.voters[2])
	f.Boot(learner)
	f.WaitUntil("the learner has caught up", time.Minute, func() bool { return f.voters[0].Host.Progress(f.id, learner.ID()).IsCaughtUp })
	f.Boot(f.voters[2])
	f.RunFor(130 * time.Second)
	f.expectOriginalValue()
	f.runCheck("", adminapi.CheckEqual)
}
