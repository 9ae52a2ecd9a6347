package pubsub_test

import (
	"slices"
	"testing"
	"time"
)

func TestCutLinksOfOtherRegionsLoseNoMessage(t *testing.T) {
	f := newFixture(t, 0, "singapore", "oregon")
	f.RunFor(35 * time.Second) // The heartbeats of the initialization end.
	for _, from := range f.Nodes {
		for _, to := range f.Nodes {
			if from.Description.Region == "frankfurt" && slices.Contains([]string{"tokyo", "singapore"}, to.Description.Region) {
				f.SetBlocked(from.ID(), to.ID(), true)
				f.SetBlocked(to.ID(), from.ID(), true)
			}
		}
	}
	f.RunFor(10 * time.Second)
	names := []string{"virginia-1", "virginia-2", "virginia-3", "frankfurt-1", "frankfurt-2", "frankfurt-3"}
	f.subscribe(names...)
	for _, name := range names {
		f.publisher = f.Node(name)
		f.expectSubscriberCount(len(names))
		f.expectDelivery(24)
	}
}
