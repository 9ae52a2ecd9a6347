package bench

import (
	"testing"

	"sunkv/internal/tools/loadgen"
)

func TestLanesFillEachStreamInOrder(t *testing.T) {
	t.Parallel()
	w, options := loadTestWorkload(t, 1, mixedDemand, ""), newTestOptions()
	w.shards[0].ValueBytes = 1 + loadgen.MaxLaneBytes/(w.shards[0].StringCount+w.shards[0].EntryCount-1)
	if laneCount := w.shards[0].CountLanes(); laneCount != 2 {
		t.Fatalf("the shard has %d lanes: expected 2", laneCount)
	}
	if report, err := Run(t.Context(), w, &startMockCluster(t, w, nil).Target, options); err != nil || report.Err() != nil {
		t.Errorf("expected a run without findings, got error %v and report %+v", err, report)
	}
}
