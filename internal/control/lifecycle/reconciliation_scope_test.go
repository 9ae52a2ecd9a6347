package lifecycle_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sunkv/internal/replication/rollback"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/topology"
)

func TestReconciliationWaitsOnlyForHoldersOfItsSlots(t *testing.T) {
	for _, isHolder := range []bool{false, true} {
		t.Run(fmt.Sprint("silent holder ", isHolder), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, virtualcluster.Options{NodesPerRegion: 2})
			recordShard, holders := f.Nodes[0].Membership.SystemShards()[1], f.Nodes[0].Catalog.ListRecordHolders(1)
			voters := slices.DeleteFunc(slices.Clone(f.Nodes), func(node *virtualcluster.Node) bool { return recordShard.FindNode(node.ID()) == nil })
			silent := f.Nodes[slices.IndexFunc(f.Nodes, func(node *virtualcluster.Node) bool {
				return node.Self.Region == "frankfurt" && slices.Contains(holders, node.ID()) == isHolder
			})]
			f.CutPower(silent)
			f.RunFor(5 * time.Second)
			f.CutPower(voters[0])
			f.Restart(voters[1:]...)
			f.RunFor(15 * time.Second)
			admin := voters[1]
			admin.Detector.AcceptLoss([]string{voters[0].Self.Name}, admin.Topology.Nodes(), func(_ rollback.Acceptance, err error) { f.requireSuccess(err) })
			f.RunFor(20 * time.Second)
			if status, _ := admin.Host.Status(recordShard.ShardID()); shard.ComputeTermEpoch(status.Term) == 0 || status.Leader == 0 {
				t.Fatalf("the record shard has the term %d and the leader %x, expected one in a new term epoch", status.Term, status.Leader)
			}
			name := findName(func(slot uint16) bool { return slot < topology.SlotCount/2 })
			if _, err := f.Run(admin, "SET", "{"+name+"}key", "value"); (err != nil) != isHolder {
				t.Errorf("a creation has the error %v, expected one only beside a silent holder", err)
			}
		})
	}
}
