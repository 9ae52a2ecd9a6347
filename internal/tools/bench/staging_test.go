package bench

import "testing"

func TestStagingImpactSplitsWritesBySecond(t *testing.T) {
	impact := computeStagingImpact(map[writeBucket]int64{{0, 2}: 98, {0, 1}: 2, {1, 1}: 7, {2, 1}: 3}, map[int32]bool{0: true})
	if impact.With.WriteCount != 100 || impact.With.WriteMs.P99 != 2 || impact.Without.WriteCount != 10 || impact.Without.WriteMs.P99 != 1 {
		t.Errorf("got %+v: expected 100 writes with a p99 of 2 ms, and 10 with 1 ms", impact)
	}
}
