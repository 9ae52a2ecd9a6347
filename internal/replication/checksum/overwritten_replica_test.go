package checksum_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/node/services"
	"sunkv/internal/replication/staging"
	"sunkv/internal/storage"
	"sunkv/internal/testing/virtualcluster"
)

// newFullCatchUpFixture leaves the last voter stopped. The others have swept tombstones that it lacks, so its catch-up
// replaces all records. {a}key follows several ranges of the comparison.
func newFullCatchUpFixture(t *testing.T, isLastVoterDamaged bool) *fixture {
	const logEntryCount = 8
	f := newFixture(t, virtualcluster.Options{Configure: func(config *services.Config) {
		config.MaxLogEntryCount, config.TombstoneLifetime = logEntryCount, time.Second
	}})
	for index := range 12 {
		f.MustRun(f.voters[0], "SET", fmt.Sprint("{a}", index), strings.Repeat("x", 256<<10))
	}
	if f.RunFor(10 * time.Second); isLastVoterDamaged {
		f.replaceValue(f.voters[2], "modified", 0)
	}
	f.Kill(f.voters[2])
	f.MustRun(f.voters[0], "DEL", "{a}0")
	for index := range 8 * logEntryCount {
		f.MustRun(f.voters[0], "SET", "{a}1", fmt.Sprint(index))
	}
	f.RunFor(40 * time.Second)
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
