package lifecycle_test

import (
	"slices"
	"testing"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

func TestRecoveryFindsNodesThatAskAnotherMemberToJoin(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	replaced := []string{"oregon-1", "singapore-1"}
	f.crashRegions(replaced...)
	for _, name := range replaced {
		f.Node(name).JoinAddresses = []string{"tokyo-1"}
	}
	f.replaceDisks(replaced...)
	plan, err := recoverCatalog(f.newOperator("mumbai"))
	f.requireSuccess(err)
	if !slices.Equal(slices.Sorted(slices.Values(plan.JoiningNodes)), replaced) {
		t.Fatalf("joining nodes = %q, expected %q", plan.JoiningNodes, replaced)
	}
}

func TestRecoveryIgnoresANodeOfAnUnknownRegion(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{Regions: []string{"tokyo", "singapore", "mumbai"}})
	f.crashRegions("singapore-1", "mumbai-1")
	f.Boot(f.AddNode("oregon-1", "oregon", "tokyo-1"))
	f.replaceDisks("singapore-1", "mumbai-1")
	plan, err := recoverCatalog(f.newOperator("tokyo"))
	f.requireSuccess(err)
	if slices.Contains(plan.JoiningNodes, "oregon-1") {
		t.Fatalf("joining nodes = %q, expected none of the unknown region oregon", plan.JoiningNodes)
	}
}

func TestSalvageFindsOrphanAtNewAddress(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	holder, admin := f.Node("oregon"), f.Node("mumbai")
	f.CreateShard(f.Node("tokyo"), "s")
	f.MustRun(f.Node("tokyo"), "SET", "{s}key", lastValue)
	f.RunFor(time.Second)
	disk := holder.Engine.Clone()
	f.crashRegions("tokyo", "singapore")
	// In a large cluster, a node asks only a few of the members to admit it.
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		return packet.From != holder.ID() || packet.To != admin.ID() || packet.Kind < peer.KindBaseMembership || packet.Kind >= peer.KindBaseStaging
	})
	holder.Description.PeerAddress = "new address"
	f.restartOnOldDisk(holder, disk)
	f.RunFor(10 * time.Second)
	f.expectSalvagedLastValue("mumbai")
}
