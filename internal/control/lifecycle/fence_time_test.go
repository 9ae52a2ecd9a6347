package lifecycle_test

import (
	"testing"
	"time"

	"sunkv/internal/testing/virtualcluster"
)

// Partitioned voters follow a correction of the clocks, so their later writes would precede a fence at the source's time.
func TestFenceIgnoresFutureTimeOfSource(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	stepClocks := func(step time.Duration) {
		for _, node := range f.Nodes {
			node.StepWallClock(step)
		}
		f.RunFor(10 * time.Second)
	}
	stepClocks(time.Hour)
	f.createOutlyingShard("s")
	f.crashOutlyingVoters()
	stepClocks(-time.Hour)
	node, fenceTimestampMs := f.Node("tokyo"), int64(0)
	_, err := recoverShard(f.newInterruptedOperator("tokyo", func() bool {
		id, _ := node.Host.FindShard("s")
		status, _ := node.Host.Status(id)
		fenceTimestampMs = max(fenceTimestampMs, status.Config.GetSettings().GetFenceTimestampMs())
		return false
	}), "s")
	f.requireSuccess(err)
	if fenceTimestampMs == 0 || fenceTimestampMs > node.WallTime().UnixMilli() {
		t.Fatalf("fence timestamp = %d ms, expected one before %d", fenceTimestampMs, node.WallTime().UnixMilli())
	}
}
