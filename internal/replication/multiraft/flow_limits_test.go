package multiraft_test

import (
	"fmt"
	"testing"
	"time"

	"sunkv/internal/testing/knownbug"
)

func TestBacklogDoesNotFillALinkOfUnknownCapacity(t *testing.T) {
	t.Parallel()
	r := startFlowRun(t, 1, 10, 0, map[string]float64{})
	r.runReturn(0)
	knownbug.ExpectFailure(t, "journal/bugs/overload/unpaced_backlog_delays_failover.md", `backlog reached`, func() error {
		if r.maxBacklog > time.Second {
			return fmt.Errorf("the link's backlog reached %v and no write succeeded for %v ms, expected a backlog of at most 1s", r.maxBacklog, r.sums["outage-ms"])
		}
		return nil
	})
}

func TestFloodOfForwardedReadsUsesHalfOfTheLink(t *testing.T) {
	t.Parallel()
	for _, configuredMbitS := range []float64{10, 0} {
		r := startFlowRun(t, 1, 10, configuredMbitS, map[string]float64{})
		r.runFlood("frankfurt", "GET")
		if successCount := r.sums["successes"]; successCount < 500 {
			t.Errorf("link_mbit_s %v: %v reads succeeded, expected at least half of the 1000 that the link can carry", configuredMbitS, successCount)
		}
	}
}
