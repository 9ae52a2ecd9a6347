package lifecycle_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"sunkv/internal/control/noticelog"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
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
