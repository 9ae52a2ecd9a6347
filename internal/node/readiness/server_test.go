package readiness

import (
	"slices"
	"testing"

	"sunkv/internal/shard"
)

func TestScanReportsEveryLeaderlessShardOnce(t *testing.T) {
	for _, shardCount := range []int{1, maxPendingCount, maxPendingCount + 1, 3*maxPendingCount + 5} {
		result := &survey{}
		for range 3 {
			result.classes = append(result.classes, &voterClass{sample: voterState{config: &shard.Config{}}})
		}
		var expected, reported []uint64
		for index := range shardCount {
			class := result.classes[index*index%len(result.classes)]
			class.ids, expected = append(class.ids, shard.ID(shardCount-index)), append(expected, uint64(index+1))
		}
		for scan := new(Scan); !scan.HasVisitedAll; scan.PendingIds = nil {
			if cause := new(Gate).advanceScan(scan, result); cause == "" || len(scan.PendingIds) > maxPendingCount {
				t.Fatalf("the cause is %q with %d pending ids, expected a cause and at most %d", cause, len(scan.PendingIds), maxPendingCount)
			}
			reported = append(reported, scan.PendingIds...)
		}
		if !slices.Equal(reported, expected) {
			t.Errorf("the scan reported %v, expected %v", reported, expected)
		}
	}
}
