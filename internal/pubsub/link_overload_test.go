package pubsub_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"sunkv/internal/testing/knownbug"
	"sunkv/internal/topology"
)

// This is TestFloodIsRefusedAndDoesNotFillTheLink with the same messages from three nodes.
func TestFloodFromSeveralNodesDoesNotFillTheLink(t *testing.T) {
	if err := newFixture(t, 20).checkFloodFromSeveralNodes(0); err != nil {
		t.Error(err)
	}
}

func TestFloodFromSeveralNodesDoesNotFillASlowLink(t *testing.T) {
	knownbug.ExpectFailure(t, "journal/bugs/overload/overload_spreads_to_other_shards.md", `backlog reached`, func() error {
		return newFixture(t, 10).checkFloodFromSeveralNodes(0)
	})
}

func TestLastingFloodFromSeveralNodesDoesNotFillASlowLinkOfKnownCapacity(t *testing.T) {
	f := newFixture(t, 3)
	f.publisher.UpdateSettings([]byte(`{"link_mbit_s": 3}`), func(_ topology.Settings, err error) {
		if err != nil {
			t.Error(err)
		}
	})
	f.RunFor(3 * time.Second)
	if err := f.checkFloodFromSeveralNodes(1000); err != nil {
		t.Error(err)
	}
}

func TestBurstsFromSeveralNodesPassAnIdleLink(t *testing.T) {
	f := newFixture(t, 0)
	f.padding = strings.Repeat(" ", 100_000)
	f.subscribe("frankfurt-1")
	for index := range 300 {
		f.publisher = f.Node(fmt.Sprint("tokyo-", 1+index%3))
		f.publishNext()
		f.RunFor(200 * time.Microsecond)
	}
	f.RunFor(3 * time.Second)
	if count := len(f.received["frankfurt-1"]); count != len(f.sendTimes) {
		t.Errorf("%d of %d messages arrived, expected all", count, len(f.sendTimes))
	}
}

// checkFloodFromSeveralNodes ignores the backlog during the first warmupCount messages.
func (f *fixture) checkFloodFromSeveralNodes(warmupCount int) error {
	f.padding = strings.Repeat(" ", 10_000)
	f.subscribe("frankfurt-1")
	var maxBacklog time.Duration
	for index := range warmupCount + 2000 {
		f.publisher = f.Node(fmt.Sprint("tokyo-", 1+index%3))
		f.publishNext()
		f.RunFor(time.Millisecond)
		if index >= warmupCount {
			maxBacklog = max(maxBacklog, f.LinkBacklog("tokyo", "frankfurt"))
		}
	}
	if maxBacklog > roundTrip {
		return fmt.Errorf("the link's backlog reached %v, expected at most %v", maxBacklog, roundTrip)
	}
	return nil
}
