package bench

import "testing"

func TestLanesFillEachStreamInOrder(t *testing.T) {
	t.Parallel()
	w, options := loadTestWorkload(t, 1, mixedDemand, ""), newTestOptions()
	w.shards[0].valueBytes = 1 + maxLaneBytes/(w.shards[0].stringCount+w.shards[0].entryCount-1)
	if laneCount := w.shards[0].countLanes(); laneCount != 2 {
		t.Fatalf("the shard has %d lanes: expected 2", laneCount)
	}
	if report, err := Run(t.Context(), w, &startMockCluster(t, w, nil).Target, options); err != nil || report.Err() != nil {
		t.Errorf("expected a run without findings, got error %v and report %+v", err, report)
	}
}
