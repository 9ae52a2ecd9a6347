package pubsub_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"sunkv/internal/testing/knownbug"
)

// This is TestFloodIsRefusedAndDoesNotFillTheLink with the same messages from three nodes.
func TestFloodFromSeveralNodesDoesNotFillTheLink(t *testing.T) {
	if err := checkFloodFromSeveralNodes(t, 20); err != nil {
		t.Error(err)
	}
}

func TestFloodFromSeveralNodesDoesNotFillASlowLink(t *testing.T) {
	knownbug.ExpectFailure(t, "journal/bug-R23.md", func() error { return checkFloodFromSeveralNodes(t, 10) })
}

func checkFloodFromSeveralNodes(t *testing.T, linkMbitS float64) error {
	f := newFixture(t, linkMbitS)
	f.padding = strings.Repeat(" ", 10_000)
	f.subscribe("frankfurt-1")
	var maxBacklog time.Duration
	for index := range 2000 {
		f.publisher = f.Node(fmt.Sprint("tokyo-", 1+index%3))
		f.publishNext()
		f.RunFor(time.Millisecond)
		maxBacklog = max(maxBacklog, f.LinkBacklog("tokyo", "frankfurt"))
	}
	if maxBacklog > roundTrip {
		return fmt.Errorf("the link's backlog reached %v, expected at most %v", maxBacklog, roundTrip)
	}
	return nil
}
