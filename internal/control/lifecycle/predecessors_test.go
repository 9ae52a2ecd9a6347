package lifecycle_test

import (
	"strings"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/operation"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
)

// createOmittedShard returns a shard "s" that a forced catalog recovery has omitted. Its nodes in tokyo and singapore are down.
func (f *fixture) createOmittedShard() shard.ID {
	f.isolateRegion("oregon")
	f.RunFor(5 * time.Second)
	f.requireSuccess(f.newOperator("tokyo").Create(adminapi.Residency{Name: "s", Regions: catalogRegions}))
	f.runUntilServed("tokyo", "SET", "{s}key", lastValue)
	id := f.findShard("tokyo", "s")
	f.crashRegions("tokyo", "singapore")
	_, err := f.forceRecovery(f.newOperator("oregon"))
	f.requireSuccess(err)
	return id
}

// createSupersededShard is createOmittedShard, after which a write takes the name and the nodes return.
func (f *fixture) createSupersededShard() shard.ID {
	id := f.createOmittedShard()
	f.runUntilServed("oregon", "SET", "{s}key", "new")
	f.Restart(f.Node("tokyo"), f.Node("singapore"))
	f.RunFor(20 * time.Second)
	return id
}

func TestSupersededShardIsReportedSavedAndDeleted(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id, operator := f.createSupersededShard(), f.newOperator("oregon")
	if fenced := f.Node("tokyo").Lifecycle.BuildReport().FencedShards; fenced.Count != 1 || fenced.Name != "s" {
		t.Errorf("fenced shards = %+v, expected only s", fenced)
	}
	file := f.writeBackup(operator.SalvageArchive("s", id.FormatHex()))
	_, err := operator.DeleteArchive(adminapi.ArchiveDeletion{Name: "s", ArchiveID: f.findShard("oregon", "s").FormatHex()})
	f.requireError(err, operation.ErrConflict, "expected that of a superseded shard")
	_, err = operator.DeleteArchive(adminapi.ArchiveDeletion{Name: "s", ArchiveID: id.FormatHex()})
	f.requireSuccess(err)
	f.waitForHolders(id)
	f.expectReply("tokyo", formatBulk("new"), "GET", "{s}key")
	f.dropShard("oregon", "s")
	_, err = restoreBackup(operator, file)
	f.requireSuccess(err)
	f.expectReply("tokyo", formatBulk(lastValue), "GET", "{s}key")
}

func TestDropDeletesOnlyConfirmedPredecessors(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id, operator := f.createSupersededShard(), f.newOperator("oregon")
	otherID := f.createOutlyingShard("other")
	f.dropShard("oregon", "s")
	copies, err := operator.ListCopies("s")
	f.requireSuccess(err)
	if len(copies.Copies) != 2 || copies.Copies[0].PredecessorID != id.FormatHex() {
		t.Fatalf("copies = %+v, expected two replicas of the predecessor", copies)
	}
	_, err = operator.Drop(adminapi.Drop{Name: "s", ID: copies.ID, PredecessorIDs: []string{id.FormatHex(), otherID.FormatHex()}})
	f.requireSuccess(err)
	f.waitForHolders(id)
	f.expectReply("tokyo", formatBulk("seed"), "GET", "{other}seed")
}

func TestSourceOfUnfinishedRecoveryIsReportedAndKept(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id := f.createOutlyingShard("s")
	f.fillShard("frankfurt", "s", 500_000)
	f.crashOutlyingVoters()
	f.interruptRecovery()
	if fenced := f.Node("virginia").Lifecycle.BuildReport().FencedShards; fenced.Name != "s" {
		t.Errorf("fenced shards = %+v, expected s", fenced)
	}
	_, err := f.newOperator("tokyo").DeleteArchive(adminapi.ArchiveDeletion{Name: "s", ArchiveID: id.FormatHex()})
	f.requireError(err, operation.ErrConflict, "unfinished recovery")
}

func TestDropDeletesSupersededReplicasOfSilentNodes(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id, err := f.writeAcrossRecovery()
	f.requireSuccess(err)
	f.crashOutlyingVoters()
	f.dropShard("tokyo", "s")
	for _, region := range outlyingRegions {
		f.Boot(f.Node(region))
	}
	f.waitForHolders(id)
}

func TestRestartGateKeepsSourceOfUnfinishedRecovery(t *testing.T) {
	for name, interruptRecovery := range map[string]func(f *fixture){
		"while loading": func(f *fixture) { f.interruptRecovery() },
		"after the fence": func(f *fixture) {
			_, err := recoverShard(f.newInterruptedOperator("tokyo", func() bool { return len(f.Node("virginia").Host.ListFencedIDs()) > 0 }), "s")
			f.requireError(err, errInterrupted, "")
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, virtualcluster.Options{})
			f.createOutlyingShard("s")
			f.fillShard("frankfurt", "s", 500_000)
			f.crashOutlyingVoters()
			interruptRecovery(f)
			for _, region := range outlyingRegions {
				f.eraseDisk(region)
			}
			gate := f.Node("mumbai").RestartGate
			gate.PollCause()
			f.RunFor(20 * time.Second)
			if !strings.Contains(gate.PollCause(), "recover") {
				t.Fatalf("the gate waits for %q, expected the recovery", gate.PollCause())
			}
			_, err := recoverShard(f.newOperator("tokyo"), "s")
			f.requireSuccess(err)
			f.WaitUntil("the gate is open", waitTimeout, func() bool { return gate.PollCause() == "" })
		})
	}
}

func TestRestartGateIgnoresSupersededShard(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	_, err := f.writeAcrossRecovery()
	f.requireSuccess(err)
	f.eraseDisk("virginia")
	gate := f.Node("virginia").RestartGate
	gate.PollCause()
	f.WaitUntil("the gate is open", waitTimeout, func() bool { return gate.PollCause() == "" })
}
