package balancing

import (
	"testing"
	"time"

	"sunkv/internal/platform/mono"
)

func TestOnlyDeletedDataCountsAsPendingReclaim(t *testing.T) {
	var estimator reclaimEstimator
	var now mono.Time
	for _, sample := range []struct {
		name                                    string
		delay                                   time.Duration
		dataBytes, capacityBytes, expectedBytes int64
	}{
		{"first sample", roundInterval, 600, 1000, 0},
		{"another program fills the disk", roundInterval, 600, 800, 0},
		{"deletion with a prompt compaction", roundInterval, 500, 800, 0},
		{"deletion without a compaction", roundInterval, 300, 600, 200},
		{"partial compaction", roundInterval, 300, 650, 150},
		{"the disk fills further", roundInterval, 300, 500, 150},
		{"timeout", reclaimTimeout, 300, 500, 0},
		{"deletion that leaves the disk full", roundInterval, 200, 150, 0},
	} {
		now = now.Add(sample.delay)
		if actual := estimator.recordSample(sample.dataBytes, sample.capacityBytes, now); actual != sample.expectedBytes {
			t.Errorf("%s: %d bytes are pending, expected %d", sample.name, actual, sample.expectedBytes)
		}
	}
}
