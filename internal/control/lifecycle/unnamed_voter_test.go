package lifecycle_test

import (
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/platform/peer"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

// A waiver for the lagging voter makes the leader take a new id. Its orphan has the only copy of a write to a shard that the restored disk lacks.
func TestClusterRecoveryUsesOrphanOfUnnamedVoter(t *testing.T) {
	const kindBeacon = peer.KindBaseRollback
	f := newFixture(t, virtualcluster.Options{})
	leader, restored, lagging := f.Node("frankfurt"), f.Node("mumbai"), f.Node("virginia")
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		hasSequence := packet.Kind == kindBeacon || packet.Kind >= peer.KindBaseMultiraft && packet.Kind < peer.KindBaseRouter
		return packet.From != restored.ID() || packet.To == leader.ID() || !hasSequence
	})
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
	operator := f.newOperator("oregon")
	if plan, err := operator.PlanClusterRecovery(); err != nil || len(plan.ReplacedNodes) > 0 {
		t.Errorf("plan = %+v with the error %v, expected one that gives up no directory", plan, err)
	}
	_, err := operator.RecoverIfLost(adminapi.RecoverIfLost{Name: "s"})
	f.requireSuccess(err)
	f.expectReply("oregon", formatBulk(lastValue), "GET", "{s}seed")
	f.WaitUntil("the wait has ended", 30*time.Second, func() bool { return len(restored.Detector.ListAwaitedNodes()) == 0 })
}
