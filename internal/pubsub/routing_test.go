package pubsub_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/pubsub"
	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/topology"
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

func TestCutLinkWithinRegionLosesNoMessage(t *testing.T) {
	f := newFixture(t, 0)
	var names []string
	for _, node := range f.Nodes {
		names = append(names, node.Description.Name)
	}
	f.subscribe(names...)
	first, second := f.Node("tokyo-1").ID(), f.Node("tokyo-2").ID()
	for _, isBlocked := range []bool{true, false} {
		f.SetBlocked(first, second, isBlocked)
		f.SetBlocked(second, first, isBlocked)
		f.RunFor(4 * time.Second)
		for _, f.publisher = range f.Nodes {
			f.expectDelivery(24)
		}
	}
}

func TestShortPauseWithinRegionLosesNoMessage(t *testing.T) {
	f := newFixture(t, 0)
	f.publisher = f.Node("tokyo-3")
	// A publisher would wait for a paused directory.
	f.channels = slices.DeleteFunc(f.channels, func(channel pubsub.Topic) bool {
		view, slot, paused := f.publisher.Topology, topology.ComputeSlot(channel.Shard), f.Node("tokyo-2").ID()
		return view.SlotOwner("tokyo", slot) == paused || view.SlotSubstitute("tokyo", slot) == paused
	})
	f.subscribe("tokyo-2")
	for duration := 300 * time.Millisecond; duration <= 1400*time.Millisecond; duration += 100 * time.Millisecond {
		f.received["tokyo-2"] = nil
		f.Node("tokyo-2").Pause()
		f.After(duration, f.Node("tokyo-2").Resume)
		f.publish(300, 5*time.Millisecond)
		if received := f.received["tokyo-2"]; len(received) != 300 {
			t.Errorf("tokyo-2 received %d of 300 messages with a pause of %v", len(received), duration)
		}
	}
}

// In a region of six nodes, the second and the fifth are not ring neighbors, and exchange no heartbeats.
func TestCutLinkWithoutHeartbeatsLosesNoMessage(t *testing.T) {
	f := &fixture{t: t, received: make(map[string][]int), Cluster: virtualcluster.Start(t, virtualcluster.Options{
		Regions: []string{"tokyo", "frankfurt", "virginia"}, NodesPerRegion: 6, RoundTrip: roundTrip,
	})}
	f.publisher, f.channels = f.Node("tokyo-2"), []pubsub.Topic{{Shard: "acme", Name: "{acme}news"}}
	f.subscribe("tokyo-5")
	f.RunFor(35 * time.Second) // The heartbeats of the initialization end.
	f.expectDelivery(24)
	f.SetBlocked(f.publisher.ID(), f.Node("tokyo-5").ID(), true)
	f.SetBlocked(f.Node("tokyo-5").ID(), f.publisher.ID(), true)
	f.publish(10, time.Second)
	f.accepted, f.received["tokyo-5"] = nil, nil
	f.publish(24, time.Millisecond)
	knownbug.ExpectFailure(t, "journal/bugs/pubsub/cut_link_within_region_loses_messages.md", func() error {
		if received := f.received["tokyo-5"]; len(received) != 24 {
			return fmt.Errorf("tokyo-5 received %d of 24 messages, of which %d were accepted", len(received), len(f.accepted))
		}
		return nil
	})
}

func TestFloodAroundCutLinkWithinRegionDoesNotFillOtherLinks(t *testing.T) {
	f := newFixture(t, 20)
	f.publisher, f.padding = f.Node("tokyo-1"), strings.Repeat(" ", 10_000)
	f.subscribe("tokyo-2")
	f.SetBlocked(f.publisher.ID(), f.Node("tokyo-2").ID(), true)
	f.SetBlocked(f.Node("tokyo-2").ID(), f.publisher.ID(), true)
	f.RunFor(4 * time.Second)
	var maxBacklog time.Duration
	for range 2000 {
		f.publishNext()
		f.RunFor(time.Millisecond)
		for _, node := range f.Nodes {
			if region := node.Description.Region; region != "tokyo" {
				maxBacklog = max(maxBacklog, f.LinkBacklog("tokyo", region))
			}
		}
	}
	f.RunFor(10 * time.Second)
	if count := len(f.accepted); count < 100 || !slices.Equal(f.received["tokyo-2"], f.accepted) || maxBacklog > roundTrip {
		t.Errorf("%d of 2000 messages were accepted and %d received, with a link backlog of %v", count, len(f.received["tokyo-2"]), maxBacklog)
	}
}
