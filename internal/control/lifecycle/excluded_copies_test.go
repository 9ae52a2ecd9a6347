package lifecycle_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/shard"
	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/virtualcluster"
)

var regionsWithoutVirginia = []string{"frankfurt", "mumbai", "oregon", "singapore", "tokyo"}

func (f *fixture) excludeVirginia() {
	f.t.Helper()
	f.requireSuccess(f.newOperator("tokyo").Restrict(adminapi.Residency{Name: "s", Regions: regionsWithoutVirginia}))
	f.RunFor(5 * time.Second)
}

func (f *fixture) expectBlockedRestriction(expectedCause string) {
	f.t.Helper()
	if shards := f.Node("virginia").Lifecycle.BuildReport().ExcludedShards; shards.Count != 1 || shards.Name != "s" || !strings.Contains(shards.Cause, expectedCause) {
		f.t.Errorf("excluded shards = %+v, expected \"s\" with the cause %q", shards, expectedCause)
	}
}

func TestRestrictionKeepsLastCopy(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id, holder := f.createOutlyingShard("s"), f.Node("virginia")
	f.ReplaceVoter(id, holder, f.Node("oregon"))
	f.crashRegions("oregon")
	f.runUntilServed("frankfurt", "SET", "{s}key", lastValue)
	f.createRetainedCopy(id, holder)
	f.crashRegions("virginia")
	f.excludeVirginia()
	f.crashOutlyingVoters()
	f.Boot(holder)
	f.Boot(f.Node("oregon"))
	f.RunFor(time.Minute)
	f.expectBlockedRestriction("no quorum")
	_, err := recoverShard(f.newOperator("tokyo"), "s")
	f.requireSuccess(err)
	f.expectReply("tokyo", formatBulk(lastValue), "GET", "{s}key")
	f.WaitUntil("the copy is deleted", waitTimeout, func() bool { return !holder.Staging.HasRecords(id) })
}

// The replica learns of its removal only after the shard has lost its quorum.
func TestRestrictionKeepsRemovedReplicaUntilQuorumReturns(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{Settings: `{"retained_share": 100}`})
	id, holder := f.createOutlyingShard("s"), f.Node("virginia")
	f.excludeVirginia()
	f.crashRegions("virginia")
	f.ReplaceVoter(id, holder, f.Node("oregon"))
	f.RunFor(5 * time.Second)
	f.crashRegions("frankfurt", "oregon")
	f.Boot(holder)
	f.RunFor(time.Minute)
	if copied, _ := holder.Staging.FindCopy(id); !copied.IsRecoverable {
		t.Fatalf("copy = %+v, expected a recoverable one while the shard has no quorum", copied)
	}
	f.Boot(f.Node("frankfurt"))
	f.waitForHolders(id, "frankfurt", "mumbai", "oregon")
}

func TestRestrictionMovesArchive(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id := f.createOutvotedShard(0, true)
	f.waitForArchive()
	f.excludeVirginia()
	f.ReplaceVoter(id, f.Node("virginia"), f.Node("tokyo"))
	f.RunFor(time.Minute)
	knownbug.ExpectFailure(t, "journal/bugs/security/r53_purged_data_stays_in_files.md", "the excluded node has", func() error {
		if archives := f.Node("virginia").Staging.ListArchives(); len(archives) > 0 {
			return fmt.Errorf("the excluded node has %d archives, expected their move to an allowed region", len(archives))
		}
		return nil
	})
}

func TestRestrictionKeepsArchive(t *testing.T) {
	for name, createArchive := range map[string]func(f *fixture) shard.ID{
		"archive precedes restriction": func(f *fixture) shard.ID {
			id := f.createOutvotedShard(0, true)
			f.waitForArchive()
			return id
		},
		"restriction removes quarantined replica": func(f *fixture) shard.ID {
			id := f.createOutvotedShard(0, false)
			f.RunFor(70 * time.Second)
			return id
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, virtualcluster.Options{})
			id := createArchive(f)
			f.excludeVirginia()
			f.ReplaceVoter(id, f.Node("virginia"), f.Node("tokyo"))
			f.RunFor(time.Minute)
			archiveID := f.waitForArchive()
			f.expectBlockedRestriction(archiveID)
			f.expectIntactArchive(id, archiveID)
		})
	}
}
