package pubsub_test

import (
	"slices"
	"testing"
	"time"
)

func TestCutLinksOfOtherRegionsLoseNoMessage(t *testing.T) {
	t.Run("minority", func(t *testing.T) { checkCutLinks(t, "tokyo", "singapore") })
	t.Run("majority", func(t *testing.T) { checkCutLinks(t, "tokyo", "singapore", "oregon", "mumbai") })
}

// checkCutLinks cuts the links between frankfurt and cutRegions.
func checkCutLinks(t *testing.T, cutRegions ...string) {
	f := newFixture(t, 0, "singapore", "oregon", "mumbai")
	f.RunFor(35 * time.Second) // The heartbeats of the initialization end.
	for _, from := range f.Nodes {
		for _, to := range f.Nodes {
			if from.Description.Region == "frankfurt" && slices.Contains(cutRegions, to.Description.Region) {
				f.SetBlocked(from.ID(), to.ID(), true)
				f.SetBlocked(to.ID(), from.ID(), true)
			}
		}
	}
	f.RunFor(10 * time.Second)
	names := []string{"virginia-1", "virginia-2", "virginia-3", "frankfurt-1", "frankfurt-2", "frankfurt-3", "tokyo-1", "tokyo-2"}
	f.subscribe(names...)
	for _, name := range names {
		f.publisher = f.Node(name)
		f.expectSubscriberCount(len(names))
		f.expectDelivery(24)
	}
}
