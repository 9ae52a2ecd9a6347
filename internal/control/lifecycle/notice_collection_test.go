package lifecycle_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/catalog"
	"sunkv/internal/control/noticelog"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/topology"
)

const dropCount = 5000

// announceDrops appends the notices of dropCount drops, of shards with the ids from 1 on.
func (f *fixture) announceDrops() {
	for id := uint64(1); id <= dropCount; id++ {
		notice := &noticelog.Notice{ShardId: id, Retires: true, Purges: true, DroppedName: fmt.Append(nil, id), DropTimestampMs: 1}
		f.Nodes[0].Lifecycle.Notices().Append(notice, f.requireSuccess)
		if id%200 == 0 {
			f.RunFor(500 * time.Millisecond)
		}
	}
	f.RunFor(5 * time.Second)
}

func (f *fixture) countStoredDrops(node *virtualcluster.Node) (count int) {
	for sequence := uint64(1); ; {
		notices, err := noticelog.LoadPage(node.Engine, sequence)
		f.requireSuccess(err)
		if len(notices) == 0 {
			return count
		}
		sequence = notices[len(notices)-1].Sequence + 1
		count += len(slices.DeleteFunc(notices, func(notice *noticelog.Notice) bool { return len(notice.DroppedName) == 0 }))
	}
}

func startWithThreeRegions(t *testing.T, settings string) *fixture {
	return newFixture(t, virtualcluster.Options{Regions: []string{"tokyo", "singapore", "oregon"}, NodesPerRegion: 4, Settings: settings})
}

func TestOnlyRetainingNodesAccumulateNotices(t *testing.T) {
	t.Parallel()
	f := startWithThreeRegions(t, `{"repair_after_seconds": 5}`)
	node := f.Node("oregon-3")
	name := findName(func(slot uint16) bool { return node.Topology.SlotOwner("oregon", slot) == node.ID() })
	id := f.CreateShard(node, name)
	snapshot := node.Engine.Clone()
	f.dropShard("tokyo", name)
	f.announceDrops()
	const maxCount = noticelog.RetainedCount + 2*catalog.MaxPageSize
	if count := f.countStoredDrops(node); count < noticelog.RetainedCount || count > maxCount {
		t.Errorf("%s stores %d notices, expected %d to %d", node.Self.Name, count, noticelog.RetainedCount, maxCount)
	}
	for dropped := shard.ID(1); dropped < dropCount-maxCount; dropped++ {
		isOwner := node.Topology.SlotOwner("oregon", topology.ComputeSlot(fmt.Sprint(uint64(dropped)))) == node.ID()
		if isRetired, err := shard.IsRetired(node.Engine, dropped); err != nil || isRetired != isOwner {
			t.Fatalf("shard %d has the mark %v with the error %v, expected %v", dropped, isRetired, err, isOwner)
		}
	}
	f.Kill(f.Node("oregon-2"))
	f.RunFor(20 * time.Second)
	if f.countStoredDrops(node) != dropCount+1 {
		t.Errorf("the new retaining node stores %d notices, expected %d", f.countStoredDrops(node), dropCount+1)
	}
	f.CutPower(node)
	node.Engine = snapshot
	f.Boot(node)
	f.RunFor(30 * time.Second)
	if _, hasReplica := node.Host.Inspect(id); hasReplica || node.Staging.HasRecords(id) {
		t.Error("the restored disk has kept the dropped shard")
	}
}

func TestCatalogRecoveryFindsNoticesThatMostNodesHaveDeleted(t *testing.T) {
	t.Parallel()
	f := startWithThreeRegions(t, "")
	f.announceDrops()
	clusterShard := f.Nodes[0].Membership.SystemShards()[0]
	var admin *virtualcluster.Node
	for _, node := range f.Nodes {
		// The first node to answer the recovery is no retaining node.
		if clusterShard.FindNode(node.ID()) != nil || node.Self.Region == "oregon" && node.Membership.KeepsAllNotices() {
			f.Kill(node)
		} else {
			admin = node
		}
	}
	f.RunFor(10 * time.Second)
	request := adminapi.RecoverCatalog{IsForced: true}
	for _, first := range admin.Membership.SystemShards() {
		request.IDs = append(request.IDs, first.ShardID().FormatHex())
	}
	_, err := f.newOperator(admin.Self.Name).RecoverCatalog(request)
	f.requireSuccess(err)
	drops, isDone := make(map[uint32][]*shard.Config), false
	admin.Lifecycle.Reconciliation.CollectDroppedShards(noticelog.KeyPrefix, drops, func(err error) {
		f.requireSuccess(err)
		isDone = true
	})
	f.WaitUntil("the notices are listed", waitTimeout, func() bool { return isDone })
	if len(drops[1])+len(drops[2]) != dropCount {
		t.Errorf("the recovered catalog has %d drops, expected %d", len(drops[1])+len(drops[2]), dropCount)
	}
}

func findName(acceptsSlot func(uint16) bool) string {
	for number := 0; ; number++ {
		if name := fmt.Sprint("s", number); acceptsSlot(topology.ComputeSlot(name)) {
			return name
		}
	}
}
