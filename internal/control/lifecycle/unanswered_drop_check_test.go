package lifecycle_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/noticelog"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

// The accepted loss includes the drop and the record of the later shard, whose nodes get no query or notice.
func TestUnansweredDropCheckRevivesNoShard(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id := f.CreateShard(f.Node("tokyo"), "s")
	f.rollBackCatalog(f.replaceShardWithoutNotice)
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		const kindCount = 16
		isRequest := packet.Kind >= peer.KindBaseLifecycle && packet.Kind < peer.KindBaseLifecycle+kindCount || bytes.Contains(packet.Payload, []byte("~notice/"))
		return !isRequest || !slices.ContainsFunc(dataRegions, func(region string) bool { return f.Node(region).ID() == packet.To })
	})
	f.acceptLoss("tokyo-1")
	if f.RunUntil(20*time.Second, func() bool { return f.FindLeader(id) != nil }) {
		t.Error("the dropped shard has a leader")
	}
	f.SetFilter(nil)
	f.RunFor(20 * time.Second)
	f.expectFirstReply("oregon", formatBulk(lastValue), "GET", "{s}seed")
}

func TestNoticeAfterDropCheckDelaysNoElection(t *testing.T) {
	const kindPosition = peer.KindBaseLifecycle
	f := newFixture(t, virtualcluster.Options{Regions: catalogRegions})
	id, first, second := f.CreateShard(f.Node("tokyo"), "s"), f.Node("singapore"), f.Node("oregon")
	f.CutPower(f.Nodes...)
	f.Restart(first, second)
	f.acceptLoss("tokyo-1")
	f.WaitUntil("both voters have passed the check", waitTimeout, func() bool {
		return !slices.ContainsFunc([]*virtualcluster.Node{first, second}, func(node *virtualcluster.Node) bool {
			status, _ := node.Host.Status(id)
			return shard.ComputeTermEpoch(status.Term) == 0
		})
	})
	// This position stands for a notice whose read takes longer than the election.
	position := peer.Marshal(&noticelog.Position{Sequence: 1 << 40})
	first.Send(second.ID(), peer.ClassLiveness, kindPosition, position)
	second.Send(first.ID(), peer.ClassLiveness, kindPosition, position)
	f.WaitUntil("the shard has a leader", 3*time.Second, func() bool { return f.FindLeader(id) != nil })
}

// An unread notice may retire the shard, and an accepted loss may include the drop that it announces.
func TestUnreadNoticeHoldsCreationAfterAcceptedLoss(t *testing.T) {
	const kindPosition = peer.KindBaseLifecycle
	f := newFixture(t, virtualcluster.Options{})
	waived, sender, node := f.Node("tokyo"), f.Node("singapore"), f.Node("oregon")
	f.CutPower(f.Nodes...)
	f.Restart(slices.DeleteFunc(slices.Clone(f.Nodes), func(other *virtualcluster.Node) bool { return other == waived })...)
	f.acceptLoss("tokyo-1")
	f.RunFor(10 * time.Second)
	createsReplica := func(id shard.ID, voter *virtualcluster.Node) bool {
		node.Host.CreateShard(shard.NewConfig(id, fmt.Sprint("s", id), []topology.Node{node.Self, sender.Self, voter.Self}))
		return node.Host.HasStarted(id)
	}
	if !createsReplica(1, waived) {
		t.Fatal("a node that has read all notices created no replica")
	}
	// This position stands for a notice that cannot be read yet.
	sender.Send(node.ID(), peer.ClassLiveness, kindPosition, peer.Marshal(&noticelog.Position{Sequence: 1 << 40}))
	f.RunFor(time.Second)
	if createsReplica(2, waived) {
		t.Error("a replica with a waived voter was created before the notice was read")
	}
	if !createsReplica(3, f.Node("virginia")) {
		t.Error("the unread notice held a shard without a waived voter")
	}
}

// The drop check does not cover a leader's messages, which also create replicas.
func TestLeaderCreatesNoReplicaBeforeItsNoticesAreReadAfterAcceptedLoss(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	waived, learner := f.Node("tokyo"), f.Node("virginia")
	id := f.CreateShard(waived, "s")
	f.CreateShard(waived, "dropped")
	f.CutPower(f.Nodes...)
	f.Restart(slices.DeleteFunc(slices.Clone(f.Nodes), func(node *virtualcluster.Node) bool { return node == waived })...)
	f.acceptLoss("tokyo-1")
	f.RunFor(10 * time.Second)
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		return packet.From != learner.ID() || !bytes.Contains(packet.Payload, []byte("~notice/"))
	})
	// The command would wait until the learner's node has read the notice.
	deadline := f.Now() + 5*time.Second
	_, err := f.newInterruptedOperator("oregon", func() bool { return f.Now() >= deadline }).Drop(adminapi.Drop{Name: "dropped"})
	f.requireError(err, errInterrupted, "")
	f.StartChange(id, func(leader *virtualcluster.Node, _ *shard.Config) error {
		return leader.Host.AddLearner(id, learner.Self)
	})
	isCreated := func() bool { return learner.Host.HasStarted(id) }
	if f.RunUntil(5*time.Second, isCreated) {
		t.Fatal("the leader's message created a replica before the notice was read")
	}
	f.SetFilter(nil)
	f.WaitUntil("the learner is created", waitTimeout, isCreated)
}
