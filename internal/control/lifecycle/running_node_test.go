package lifecycle_test

import (
	"slices"
	"testing"
	"time"

	"sunkv/internal/control/operation"
	"sunkv/internal/replication/rollback"
	"sunkv/internal/storage/memstore"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/topology"
)

// cutLinks blocks both directions between the node of region and those of otherRegions.
func (f *fixture) cutLinks(region string, otherRegions ...string) {
	for _, other := range otherRegions {
		f.SetBlocked(f.Node(region).ID(), f.Node(other).ID(), true)
		f.SetBlocked(f.Node(other).ID(), f.Node(region).ID(), true)
	}
}

func TestAcceptLossIsRefusedWhileAnotherNodeHearsNamedNode(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.cutLinks("mumbai", "tokyo", "oregon", "virginia", "frankfurt")
	f.RunFor(5 * time.Second)
	_, err := f.newOperator("tokyo").BuildAcceptRequest([]string{"mumbai-1"})
	f.requireError(err, operation.ErrConflict, "node mumbai-1 is running according to node singapore-1")

	f.crashRegions("mumbai")
	_, err = f.newOperator("tokyo").BuildAcceptRequest([]string{"mumbai-1"})
	f.requireSuccess(err)
}

func TestAcceptLossOfFormerDirectoryOmitsRunningSuccessor(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	admin, replaced := f.Node("tokyo"), f.Node("mumbai")
	formerID := replaced.ID()
	f.CutPower(replaced)
	f.BootOn(replaced, memstore.New())
	f.WaitUntil("the successor is ready", 30*time.Second, replaced.IsReady)
	f.cutLinks("mumbai", "oregon")
	f.RunFor(5 * time.Second)
	request, err := f.newOperator("tokyo").BuildAcceptRequest([]string{"mumbai-1"})
	f.requireSuccess(err)
	admin.Detector.SendAcceptRequest(request, admin.Topology.Nodes(), func(_ rollback.Acceptance, err error) { f.requireSuccess(err) })
	f.RunFor(time.Second)
	if waived := f.Node("oregon").Detector.ListWaivedNodes(); !slices.Equal(waived, []uint64{uint64(formerID)}) {
		t.Fatalf("oregon has given up the ids %x, expected only the former id %x", waived, formerID)
	}
}

func TestRemovalOfLostNodeIsRefusedWhileAnotherNodeHearsIt(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{Settings: `{"repair_after_seconds": 5, "region_repair_after_seconds": 5}`})
	names, admin := []string{"mumbai-1"}, f.Node("tokyo")
	f.requireSuccess(f.newOperator("tokyo").RequireLostNodesStopped(names))
	f.cutLinks("mumbai", "tokyo", "oregon", "virginia", "frankfurt")
	f.WaitUntil("mumbai-1 is declared lost", 30*time.Second, func() bool { return admin.Topology.Health(f.Node("mumbai").ID()) == topology.Lost })
	f.requireError(f.newOperator("tokyo").RequireLostNodesStopped(names), operation.ErrConflict, "node mumbai-1 is running according to node singapore-1")

	f.crashRegions("mumbai")
	f.requireSuccess(f.newOperator("tokyo").RequireLostNodesStopped(names))
}
