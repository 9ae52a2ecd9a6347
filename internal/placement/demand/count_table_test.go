package demand

import (
	"fmt"
	"testing"
)

func TestCountTableKeepsTheFirstShardsApart(t *testing.T) {
	var table countTable
	for _, shardCount := range []int{100, 0, 3, maxShardsPerStripe + 10, 1} {
		for index := range 2 * shardCount {
			// Pairs of shards share a hash.
			if counts := table.ensureCounts(uint64(index%shardCount/2*7), fmt.Sprintf("%05d", index%shardCount)); counts != nil {
				counts.reads++
			}
		}
		slots := table.sortSlots()
		if len(slots) != min(shardCount, maxShardsPerStripe) {
			t.Errorf("%d shards took %d slots", shardCount, len(slots))
		}
		for index, slot := range slots {
			if slot.name != fmt.Sprintf("%05d", index) || slot.reads != 2 {
				t.Fatalf("slot %d of %d is %+v, expected 2 reads of that shard", index, shardCount, slot)
			}
		}
		table.reset()
	}
}
