package lifecycle_test

import (
	"slices"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/platform/peer"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

// hideSequence lets only informed learn the disk sequence of sender.
func (f *fixture) hideSequence(sender *virtualcluster.Node, informed ...*virtualcluster.Node) {
	const kindBeacon = peer.KindBaseRollback
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		hasSequence := packet.Kind == kindBeacon || packet.Kind >= peer.KindBaseMultiraft && packet.Kind < peer.KindBaseRouter
		isInformed := slices.ContainsFunc(informed, func(node *virtualcluster.Node) bool { return node.ID() == packet.To })
		return packet.From != sender.ID() || isInformed || !hasSequence
	})
}

// A waiver for the lagging voter makes the leader take a new id. Its orphan has the only copy of a write to a shard that the restored disk lacks.
func TestClusterRecoveryUsesOrphanOfUnnamedVoter(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	leader, restored, lagging := f.Node("frankfurt"), f.Node("mumbai"), f.Node("virginia")
	f.hideSequence(restored, leader)
	oldDisk := restored.Engine.Clone()
	f.createOutlyingShard("s")
	f.RunFor(15 * time.Second)
	f.Kill(lagging)
	f.runUntilServed("frankfurt", "SET", "{s}seed", lastValue)
	f.CutPower(leader, restored, f.Node("tokyo"))
	f.RunFor(time.Second)
	f.SetFilter(nil)
	restored.Engine = oldDisk
	f.Boot(restored)
	f.acceptLoss("virginia-1")
	for _, node := range []*virtualcluster.Node{f.Node("tokyo"), leader, lagging} {
		f.RunFor(5 * time.Second)
		f.Boot(node)
	}
	f.WaitUntil("the restored node waits for the leader's former id", waitTimeout, func() bool { return len(restored.Detector.FindWait(nil).SilentNodes) > 0 })
	awaitedIDs, operator := restored.Detector.ListAwaitedNodes(), f.newOperator("oregon")
	if plan, err := operator.PlanClusterRecovery(); err != nil || len(plan.ReplacedNodes) > 0 {
		t.Errorf("plan = %+v with the error %v, expected one that gives up no directory", plan, err)
	}
	_, err := operator.RecoverIfLost(adminapi.RecoverIfLost{Name: "s"})
	f.requireSuccess(err)
	f.expectReply("oregon", formatBulk(lastValue), "GET", "{s}seed")
	f.WaitUntil("the wait has ended", 30*time.Second, func() bool { return len(restored.Detector.ListAwaitedNodes()) == 0 })
	f.RunFor(20 * time.Second)
	if restored.Detector.DescribeWait(nil) != "" {
		t.Errorf("the restored node %s", restored.Detector.DescribeWait(nil))
	}
	f.expectReply("oregon", formatBulk(lastValue), "GET", "{s}seed")
	if restored.Detector.IsDiskVerified(awaitedIDs) {
		t.Errorf("a replica with a voter on the former id %x could start", awaitedIDs)
	}
}

// Only the former voter knows that a move has added the voter with the write.
func TestFormerVoterWithoutOrphanClearsNoRestoredDisk(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	outgoing, incoming, restored, lagging := f.Node("frankfurt"), f.AddNode("singapore-2", "singapore", "tokyo-1"), f.Node("mumbai"), f.Node("virginia")
	f.Boot(incoming)
	f.RunFor(20 * time.Second)
	f.hideSequence(restored, outgoing, incoming)
	oldDisk, restoredID := restored.Engine.Clone(), restored.ID()
	id := f.createOutlyingShard("s")
	f.RunFor(15 * time.Second)
	f.Kill(lagging)
	f.TransferLeader(id, restored)
	f.ReplaceVoter(id, outgoing, incoming)
	f.RunFor(2 * time.Second)
	f.runUntilServed("mumbai", "SET", "{s}seed", lastValue)
	f.CutPower(outgoing, restored, incoming, f.Node("tokyo"))
	f.RunFor(time.Second)
	f.SetFilter(nil)
	restored.Engine = oldDisk
	f.Boot(restored)
	f.acceptLoss("virginia-1")
	for _, node := range []*virtualcluster.Node{f.Node("tokyo"), incoming, outgoing, lagging} {
		f.RunFor(5 * time.Second)
		f.Boot(node)
	}
	for range 10 {
		if reply, err := f.Run(f.Node("oregon"), "GET", "{s}seed"); err == nil && reply != formatBulk(lastValue) {
			t.Fatalf("GET returned %q, expected %q or an error", reply, lastValue)
		}
	}
	if restored.ID() != restoredID {
		t.Error("the restored node has a new id, expected that only silent nodes know of its rollback")
	}
}
