package lifecycle_test

import (
	"testing"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/storage/memstore"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

func TestReturningReplicaLearnsOfRemovalAfterItsPeersWereReplaced(t *testing.T) {
	for name, isLearner := range map[string]bool{"voter": false, "learner": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, virtualcluster.Options{})
			id, returning := f.createOutlyingShard("s"), f.Node("virginia")
			replacements := [][2]string{{"mumbai", "singapore"}, {"frankfurt", "mumbai"}}
			if isLearner {
				f.ReplaceVoter(id, returning, f.Node("oregon"))
				f.Change(id, func(leader *virtualcluster.Node, _ *shard.Config) error {
					return leader.Host.AddLearner(id, returning.Self)
				})
				f.RunFor(5 * time.Second)
			}
			returning.Detector.CloseContacts(func() { f.After(0, returning.Crash) })
			f.RunFor(10 * time.Second)
			if isLearner {
				f.Change(id, func(leader *virtualcluster.Node, _ *shard.Config) error {
					return leader.Host.RemoveLearner(id, returning.ID())
				})
				f.ReplaceVoter(id, f.Node("oregon"), f.Node("tokyo"))
				// A third erased disk would leave too few witnesses, so this former peer only sends no shard messages.
				f.SetFilter(func(packet *virtualtime.Packet) bool {
					return packet.From != f.Node("oregon").ID() || packet.To != returning.ID() || packet.Kind != peer.KindBaseMultiraft
				})
			} else {
				f.ReplaceVoter(id, returning, f.Node("tokyo"))
			}
			f.TransferLeader(id, f.Node("tokyo"))
			for _, regions := range replacements {
				f.ReplaceVoter(id, f.Node(regions[0]), f.Node(regions[1]))
				f.eraseDisk(regions[0])
			}
			f.Boot(returning)
			f.WaitUntil("the stale replica has become a copy", time.Minute, func() bool { return returning.Staging.HasCopy(id) })
			f.expectReply("virginia", formatBulk("seed"), "GET", "{s}seed")
		})
	}
}

func (f *fixture) eraseDisk(region string) {
	node := f.Node(region)
	f.CutPower(node)
	node.Engine = memstore.New()
	f.Boot(node)
	f.RunFor(15 * time.Second)
}
