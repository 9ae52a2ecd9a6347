package catalog

import (
	"testing"

	"sunkv/internal/cluster"
	"sunkv/internal/slotmap"
)

func TestRecordShardHasSlotInItsRange(t *testing.T) {
	for _, count := range []int{1, MinRecordShardCount, 167, slotmap.MaxPositionCount} {
		for index, name := range ListSystemShardNames(count)[1:] {
			if actual := slotmap.FindEqualRange(cluster.ComputeSlot(name), count); actual != index || !cluster.IsSystemShard(name) {
				t.Fatalf("record shard %d of %d is named %q, whose slot is in range %d", index, count, name, actual)
			}
		}
	}
}
