package catalog

import (
	"testing"

	"sunkv/internal/topology"
)

func TestRecordShardHasSlotInItsRange(t *testing.T) {
	for _, count := range []int{1, MinRecordShardCount, 167, topology.MaxPositionCount} {
		for index, name := range ListSystemShardNames(count)[1:] {
			if actual := topology.FindEqualRange(topology.ComputeSlot(name), count); actual != index || !topology.IsSystemShard(name) {
				t.Fatalf("record shard %d of %d is named %q, whose slot is in range %d", index, count, name, actual)
			}
		}
	}
}
