package checksum_test

import (
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/testing/virtualcluster"
)

// The first step of the first attempt ends while the scan of the second attempt, at a later index, is being polled.
func TestLateScanOfAnEarlierAttemptIsIgnored(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.addSeveralRanges()
	stalled := f.voters[1]
	stalled.SetQueueLatency(eventloop.QueueScan, 30*time.Second)
	f.startCheck("")
	f.RunFor(2 * time.Second)
	stalled.SetQueueLatency(eventloop.QueueScan, time.Second)
	f.MustRun(f.voters[0], "SET", "{a}other", "value")
	f.runCheck("", adminapi.CheckEqual)
}
