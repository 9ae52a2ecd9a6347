package checksum_test

import (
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

// deleteKeyAndTruncateLog deletes {a}0, and returns when the running members have neither that entry nor its tombstone.
func (f *fixture) deleteKeyAndTruncateLog() {
	f.MustRun(f.voters[0], "DEL", "{a}0")
	for index := range 8 * shortLogEntryCount {
		f.MustRun(f.voters[0], "SET", "{a}1", fmt.Sprint(index))
	}
	f.RunFor(40 * time.Second)
}

// newFullCatchUpFixture leaves the last voter stopped. The others have swept tombstones that it lacks, so its catch-up
// replaces all records. {a}key follows several ranges of the comparison.
func newFullCatchUpFixture(t *testing.T, isLastVoterDamaged bool) *fixture {
	f := newShortLogFixture(t)
	for index := range 12 {
		f.MustRun(f.voters[0], "SET", fmt.Sprint("{a}", index), strings.Repeat("x", 256<<10))
	}
	if f.RunFor(10 * time.Second); isLastVoterDamaged {
		f.replaceValue(f.voters[2], "modified", 0)
	}
	f.Kill(f.voters[2])
	f.deleteKeyAndTruncateLog()
	return f
}

func TestCatchUpArchivesAnIntactReplicaBeforeOverwritingIt(t *testing.T) {
	f := newFullCatchUpFixture(t, false)
	f.copyDamage()
	hasOriginal := false
	for _, archive := range f.voters[2].Staging.ListArchives() {
		if err := staging.ScanArchive(f.voters[2].Engine, f.id, archive.Id, nil, func(_ []byte, record storage.Record) bool {
			hasOriginal = hasOriginal || strings.Contains(string(record.Value), originalValue)
			return true
		}); err != nil {
			t.Fatal(err)
		}
	}
	if !hasOriginal {
		t.Fatalf("no archive of the overwritten replica has the value %q", originalValue)
	}
	f.RunFor(70 * time.Second)
	if reply, _ := f.Run(f.outsider, "GET", "{a}key"); strings.Contains(reply, "modified") {
		t.Fatalf("GET returned %q after the comparison of the archive, expected an error", reply)
	}
	f.Boot(f.voters[1])
	f.RunFor(10 * time.Second)
	f.expectOperatorDecision()
}

func TestCatchUpOfADamagedReplicaDoesNotStopIntactVoters(t *testing.T) {
	f := newFullCatchUpFixture(t, true)
	f.Boot(f.voters[2])
	f.RunFor(130 * time.Second)
	f.expectOriginalValue()
	f.runCheck("", adminapi.CheckEqual)
}

func TestCatchUpWithoutDamageLeavesNoArchive(t *testing.T) {
	f := newFullCatchUpFixture(t, false)
	f.Boot(f.voters[2])
	f.RunFor(30 * time.Second)
	f.expectRepaired()
	if archives := f.voters[2].Staging.ListArchives(); len(archives) > 0 {
		t.Errorf("archives = %v, expected none", archives)
	}
}

func TestCatchUpOfADamagedLearnerDuringAVoterRestartDoesNotStopIntactVoters(t *testing.T) {
	f := newShortLogFixture(t)
	learner := f.outsider
	f.Change(f.id, func(leader *virtualcluster.Node, _ *shard.Config) error {
		return leader.Host.AddLearner(f.id, learner.Self)
	})
	f.MustRun(f.voters[0], "SET", "{a}0", "value")
	f.RunFor(10 * time.Second)
	f.replaceValue(learner, "modified", 0)
	f.Kill(learner)
	f.deleteKeyAndTruncateLog()
	f.Kill(f.voters[2])
	f.Boot(learner)
	f.WaitUntil("the learner has an archive", time.Minute, func() bool { return len(learner.Staging.ListArchives()) > 0 })
	f.Boot(f.voters[2])
	f.RunFor(130 * time.Second)
	f.expectOriginalValue()
	f.runCheck("", adminapi.CheckEqual)
}
