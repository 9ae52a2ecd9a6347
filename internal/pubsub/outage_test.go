package pubsub_test

import (
	"testing"
	"time"

	"sunkv/internal/testing/virtualcluster"
)

// cutRegion blocks all links between region and the others for duration.
func (f *fixture) cutRegion(region string, duration time.Duration) {
	isInside := func(node *virtualcluster.Node) bool { return node.Description.Region == region }
	for _, from := range f.Nodes {
		for _, to := range f.Nodes {
			f.SetBlocked(from.ID(), to.ID(), isInside(from) != isInside(to))
		}
	}
	f.After(duration, f.UnblockAll)
}

func TestPartitionJustBelowTenSecondsLosesNoMessage(t *testing.T) {
	for _, region := range []string{"tokyo", "frankfurt"} {
		f := newFixture(t, 0)
		f.subscribe("frankfurt-1")
		f.publishFor(time.Second)
		f.cutRegion(region, 9900*time.Millisecond)
		f.publishFor(13 * time.Second)
		f.expectAcceptedMessages(region, len(f.sendTimes))
	}
}
