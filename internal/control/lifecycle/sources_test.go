package lifecycle_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/operation"
	"sunkv/internal/kv"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/staging"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/testing/virtualcluster"
)

// createRetainedCopy leaves a copy of the current state of the shard on node.
func (f *fixture) createRetainedCopy(id shard.ID, node *virtualcluster.Node) {
	f.t.Helper()
	f.Change(id, func(leader *virtualcluster.Node, _ *shard.Config) error { return leader.Host.AddLearner(id, node.Self) })
	f.RunFor(3 * time.Second)
	f.Change(id, func(leader *virtualcluster.Node, _ *shard.Config) error {
		return leader.Host.RemoveLearner(id, node.ID())
	})
	f.WaitUntil(node.Self.Name+" has a retained copy", waitTimeout, func() bool { return node.Staging.HasCopy(id) })
	f.RunFor(time.Second)
}

func (f *fixture) quarantineReplica(id shard.ID, node *virtualcluster.Node) {
	f.t.Helper()
	f.Change(id, func(leader *virtualcluster.Node, config *shard.Config) error {
		settings := config.Settings.CloneVT()
		settings.QuarantinedReplicas = []uint64{config.FindNode(node.ID()).ReplicaId}
		return leader.Host.UpdateSettings(id, settings)
	})
}

func TestRecoveryPrefersCommittedCopyToLongerLogOfEarlierTerm(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id, deposed := f.createOutlyingShard("s"), f.Node("frankfurt")
	f.isolateRegion("frankfurt")
	for range 100 {
		deposed.Executor.Submit(f.NewRequest(deposed, "INCR", "{s}unacknowledged"), func(kv.Response) {})
		f.RunFor(3 * time.Millisecond)
	}
	f.crashRegions("frankfurt")
	f.runUntilServed("mumbai", "SET", "{s}key", lastValue)
	f.createRetainedCopy(id, f.Node("tokyo"))
	f.Restart(deposed)
	f.crashRegions("mumbai", "virginia")
	copied, _ := f.Node("tokyo").Staging.FindCopy(id)
	if replica, _ := deposed.Host.Inspect(id); replica.LastIndex <= copied.BaseIndex {
		t.Fatalf("the deposed leader's log ends at index %d, expected more than the copy's %d", replica.LastIndex, copied.BaseIndex)
	}
	f.expectSalvagedLastValue("oregon")
	_, err := recoverShard(f.newOperator("oregon"), "s")
	f.requireSuccess(err)
	f.expectReply("oregon", formatBulk(lastValue), "GET", "{s}key")
	f.expectReply("oregon", nilReply, "GET", "{s}unacknowledged")
}

func TestRecoveryUsesQuarantinedReplicaOnlyOnRequest(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id := f.createOutlyingShard("s")
	f.createRetainedCopy(id, f.Node("tokyo"))
	f.quarantineReplica(id, f.Node("virginia"))
	f.crashOutlyingVoters()
	operator := f.newOperator("virginia")
	plan, err := operator.PlanRecovery("s", "")
	index := slices.IndexFunc(plan.Copies.Copies, func(held adminapi.Copy) bool { return held.Kind == "quarantined" })
	f.requireSuccess(err)
	if plan.Source.Node != "tokyo-1" || index < 0 {
		t.Fatalf("plan = %+v, expected the source tokyo-1 and a quarantined replica", plan)
	}
	plan, err = operator.PlanRecovery("s", plan.Copies.Copies[index].ArchiveID)
	f.requireSuccess(err)
	if plan.Source.Node != "virginia-1" {
		t.Fatalf("source = %+v, expected the selected replica on virginia-1", plan.Source)
	}
	f.replaceDisks(outlyingRegions...)
	_, err = operator.RecoverIfLost(adminapi.RecoverIfLost{Name: "s"})
	f.requireError(err, operation.ErrConflict, "a quarantined replica is newer")
	f.Node("tokyo").Staging.DeleteCopy(id)
	f.RunFor(time.Second)
	_, err = operator.RecoverIfLost(adminapi.RecoverIfLost{Name: "s"})
	f.requireError(err, operation.ErrConflict, "may be damaged")
}

func TestRecoverIfLostWaitsForVoterThatSourceDoesNotList(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id := f.createOutlyingShard("s")
	f.crashRegions("virginia")
	f.ReplaceVoter(id, f.Node("virginia"), f.Node("oregon"))
	f.runUntilServed("frankfurt", "SET", "{s}key", lastValue)
	f.RunFor(time.Second)
	f.crashRegions("frankfurt", "mumbai", "oregon")
	f.Restart(f.Node("virginia"))
	f.replaceDisks(outlyingRegions...)
	operator := f.newOperator("tokyo")
	_, err := operator.RecoverIfLost(adminapi.RecoverIfLost{Name: "s"})
	f.requireError(err, operation.ErrConflict, "oregon-1 may hold newer data")
}

func TestRecoveryWaitsForNewestReplicaToMergeItsCatchUp(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id, survivor := f.createOutlyingShard("s"), f.Node("virginia")
	f.createRetainedCopy(id, f.Node("tokyo"))
	f.MustRun(f.Node("frankfurt"), "SET", "{s}key", lastValue)
	f.RunFor(time.Second)
	f.crashOutlyingVoters()
	// A merge takes almost no virtual time, so the test stores the cursor that a running one has.
	batch := survivor.Engine.NewBatch()
	batch.Put(storage.AppendShardKey(nil, storage.PrefixCopy, uint64(id), []byte{storage.PrefixSpool}), peer.Marshal(&staging.Cursor{IsInstalling: true}))
	f.requireSuccess(batch.Commit(true))
	if plan, err := f.newOperator("tokyo").PlanRecovery("s", ""); err == nil || !strings.Contains(err.Error(), "virginia-1 is still merging") {
		t.Fatalf("source = %+v with the error %v, expected a wait for virginia-1", plan.Source, err)
	}
}

func TestRecoveryPrefersNewerCopyAfterAcceptedLoss(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id := f.createOutlyingShard("s")
	f.CutPower(f.Node("frankfurt"), f.Node("mumbai"))
	f.Boot(f.Node("frankfurt"))
	f.acceptLoss("mumbai-1")
	f.WaitUntil("the shard is led in a new term epoch", waitTimeout, func() bool {
		status, _ := f.Node("virginia").Host.Status(id)
		return status.Leader != 0 && shard.ComputeTermEpoch(status.Term) > 0
	})
	f.Boot(f.Node("mumbai"))
	f.RunFor(20 * time.Second)
	f.crashRegions("virginia")
	f.runUntilServed("frankfurt", "SET", "{s}key", lastValue)
	f.createRetainedCopy(id, f.Node("tokyo"))
	f.crashOutlyingVoters()
	f.Boot(f.Node("virginia"))
	f.RunFor(10 * time.Second)
	f.expectSalvagedLastValue("oregon")
	_, err := recoverShard(f.newOperator("oregon"), "s")
	f.requireSuccess(err)
	f.expectReply("oregon", formatBulk(lastValue), "GET", "{s}key")
}

func TestRetainedCopyReportsTimeOfItsLastWrite(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id := f.createOutlyingShard("s")
	f.RunFor(time.Minute)
	f.createRetainedCopy(id, f.Node("tokyo"))
	leader, _ := f.Node("frankfurt").Host.Inspect(id)
	_, err := f.Node("oregon").Staging.Stage(staging.Request{Config: leader.Config})
	f.requireSuccess(err)
	f.RunFor(5 * time.Second)
	copies, err := f.newOperator("tokyo").ListCopies("s")
	f.requireSuccess(err)
	if len(copies.Copies) != 5 || slices.ContainsFunc(copies.Copies, func(held adminapi.Copy) bool { return held.ChangedAt.UnixMilli() != leader.TimestampMs }) {
		t.Errorf("copies = %+v, expected five that last changed at %v", copies.Copies, time.UnixMilli(leader.TimestampMs).UTC())
	}
}
