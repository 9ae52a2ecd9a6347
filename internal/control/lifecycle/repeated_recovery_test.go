package lifecycle_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/operation"
	"sunkv/internal/shard"
	"sunkv/internal/storage/memstore"
	"sunkv/internal/testing/virtualcluster"
)

// replaceDisks restarts the nodes with these names on empty disks.
func (f *fixture) replaceDisks(names ...string) {
	for _, name := range names {
		f.Node(name).Crash()
		f.Node(name).Engine = memstore.New()
		f.Restart(f.Node(name))
	}
	f.RunFor(10 * time.Second)
}

// interruptRecovery runs a recovery of "s" in tokyo until the successor has some records, and returns its id.
func (f *fixture) interruptRecovery() (successorID shard.ID) {
	f.t.Helper()
	host := f.Node("tokyo").Host
	previousID, _ := host.FindShard("s")
	_, err := recoverShard(f.newInterruptedOperator("tokyo", func() bool {
		successorID, _ = host.FindShard("s")
		status, _ := host.Status(successorID)
		return successorID != previousID && status.UserBytes > 0
	}), "s")
	f.requireError(err, errInterrupted, "")
	return successorID
}

func TestRepeatedRecoveryUsesNewerCopy(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id := f.createOutlyingShard("s")
	f.fillShard("frankfurt", "s", 500_000)
	f.crashRegions("virginia")
	f.runUntilServed("frankfurt", "SET", "{s}key", lastValue)
	f.Restart(f.Node("virginia"))
	f.crashOutlyingVoters()
	successorID := f.interruptRecovery()
	f.Restart(f.Node("mumbai"))
	f.RunFor(5 * time.Second)
	operator := f.newOperator("tokyo")
	copies, err := operator.ListCopies("s")
	f.requireSuccess(err)
	if !slices.ContainsFunc(copies.Copies, func(held adminapi.Copy) bool { return held.Node == "mumbai-1" && held.Index > 0 }) {
		t.Errorf("copies = %+v, expected the predecessor's replica on mumbai-1", copies.Copies)
	}
	_, err = recoverShard(operator, "s")
	f.requireSuccess(err)
	f.expectReply("tokyo", formatBulk(lastValue), "GET", "{s}key")
	f.waitForHolders(id, "frankfurt")
	f.waitForHolders(successorID)
}

func TestRepeatedRecoveryReplacesSuccessorsWithoutQuorum(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id := f.createOutlyingShard("s")
	f.fillShard("frankfurt", "s", 500_000)
	f.crashOutlyingVoters()
	var successorIDs []shard.ID
	for range 2 {
		successorID := f.interruptRecovery()
		successorIDs = append(successorIDs, successorID)
		f.Node("singapore").Host.Purge(successorID)
		f.Node("tokyo").Host.Purge(successorID)
		f.RunFor(5 * time.Second)
	}
	_, err := recoverShard(f.newOperator("tokyo"), "s")
	f.requireSuccess(err)
	f.expectReply("tokyo", ":1000\r\n", "STRLEN", "{s}filler:499")
	f.waitForHolders(id, outlyingRegions...)
	for _, successorID := range successorIDs {
		f.waitForHolders(successorID)
	}
}

func TestRecoveryCanBeInterruptedAtAnyTime(t *testing.T) {
	for delay, isInterrupted := 4*time.Second, true; isInterrupted; delay += 350 * time.Millisecond {
		f := newFixture(t, virtualcluster.Options{})
		id := f.createOutlyingShard("s")
		f.crashOutlyingVoters()
		deadline := f.Now() + delay
		_, err := recoverShard(f.newInterruptedOperator("tokyo", func() bool { return f.Now() >= deadline }), "s")
		if isInterrupted = errors.Is(err, errInterrupted); isInterrupted {
			_, err = f.newOperator("virginia").RecoverIfLost(adminapi.RecoverIfLost{Name: "s", IsForced: true})
		}
		f.requireSuccess(err)
		f.expectReply("oregon", formatBulk("seed"), "GET", "{s}seed")
		f.waitForHolders(id, outlyingRegions...)
	}
}

func TestRecoveryUsesVoterThatReturnsDuringFence(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id := f.createOutlyingShard("s")
	f.crashRegions("virginia")
	f.runUntilServed("frankfurt", "SET", "{s}key", lastValue)
	f.Restart(f.Node("virginia"))
	f.crashOutlyingVoters()
	_, err := recoverShard(f.newInterruptedOperator("tokyo", func() bool {
		if replica, _ := f.Node("virginia").Host.Inspect(id); replica.IsFenced && !f.Node("mumbai").IsRunning() {
			f.Restart(f.Node("mumbai"))
		}
		return false
	}), "s")
	f.requireSuccess(err)
	f.expectReply("tokyo", formatBulk(lastValue), "GET", "{s}key")
}

func TestRecoveryReplacesFailedSlotOwners(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{NodesPerRegion: 2})
	operator := f.newOperator("virginia")
	f.requireSuccess(operator.Create(adminapi.Residency{Name: "s", Regions: []string{"frankfurt", "mumbai", "virginia"}}))
	f.runUntilServed("virginia", "SET", "{s}key", lastValue)
	f.RunFor(time.Second)
	for _, node := range f.Nodes {
		if _, hasReplica := node.Host.FindShard("s"); hasReplica && node.Self.Region != "virginia" {
			node.Crash()
		}
	}
	f.RunFor(10 * time.Second)
	_, err := recoverShard(operator, "s")
	f.requireSuccess(err)
	f.expectReply("tokyo", formatBulk(lastValue), "GET", "{s}key")
	_, err = operator.PlanRecovery("s", "")
	f.requireError(err, operation.ErrConflict, "needs no recovery")
}

func TestRecoveryUsesReplicaWithUnappliedEndOfLoad(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.createOutlyingShard("s")
	file, survivor := f.writeBackup(f.newOperator("frankfurt").Backup("s")), f.Node("virginia")
	f.dropShard("frankfurt", "s")
	_, err := restoreBackup(f.newInterruptedOperator("frankfurt", func() bool {
		id, _ := f.Node("frankfurt").Host.FindShard("s")
		status, exists := f.Node("frankfurt").Host.Status(id)
		return exists && status.Config.Phase() == shard.Phase_PHASE_SERVING
	}), file)
	f.requireError(err, errInterrupted, "")
	f.Restart(survivor)
	f.crashOutlyingVoters()
	if replica, _ := survivor.Host.Inspect(f.findShard("virginia", "s")); replica.Config.Phase() != shard.Phase_PHASE_LOADING {
		t.Fatalf("the survivor has applied the phase %v, expected that it is still loading", replica.Config.Phase())
	}
	_, err = recoverShard(f.newOperator("tokyo"), "s")
	f.requireSuccess(err)
	f.expectReply("tokyo", formatBulk("seed"), "GET", "{s}seed")
}

func TestRecoveryFencesNoShardThatRegainsItsQuorumAfterThePlan(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id := f.createOutlyingShard("s")
	f.createRetainedCopy(id, f.Node("tokyo"))
	f.runUntilServed("frankfurt", "SET", "{s}key", lastValue)
	f.crashOutlyingVoters()
	_, err := f.newOperator("oregon").PlanRecovery("s", "") // The first plan takes longer, because it finds the catalog.
	f.requireSuccess(err)
	startTime := f.Now()
	plan, err := f.newOperator("oregon").PlanRecovery("s", "")
	f.requireSuccess(err)
	planEndTime := f.Now() + (f.Now() - startTime) + 50*time.Millisecond
	_, err = f.newInterruptedOperator("oregon", func() bool {
		if f.Now() > planEndTime && !f.Node("mumbai").IsRunning() {
			f.Restart(f.Node("frankfurt"), f.Node("mumbai"))
			f.RunFor(10 * time.Second) // The operation is slow, as in a long comparison.
		}
		return false
	}).Recover(adminapi.Recover{Name: "s", ID: plan.ID, SourceNode: plan.Source.Node})
	f.requireError(err, operation.ErrConflict, "needs no recovery")
	f.expectReply("tokyo", formatBulk(lastValue), "GET", "{s}key")
}
