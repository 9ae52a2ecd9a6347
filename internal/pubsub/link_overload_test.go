package pubsub_test

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// This is TestFloodIsRefusedAndDoesNotFillTheLink with the same messages from three nodes.
func TestFloodFromSeveralNodesDoesNotFillTheLink(t *testing.T) {
	f := newFixture(t, 20)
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
		t.Errorf("the link's backlog reached %v, expected at most %v", maxBacklog, roundTrip)
	}
}
