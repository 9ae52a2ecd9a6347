package staging

import (
	"testing"
	"time"

	"sunkv/internal/testing/virtualtime"
)

// buildLargeRegionOptions gives each node the share of the link that it has among 160 nodes on 196 Mbit/s.
func buildLargeRegionOptions() stormOptions {
	return stormOptions{
		duration: 5 * time.Second, linkMbitS: 1.225 * float64(*stormNodeCount), roundTrip: 160 * time.Millisecond, nodesPerRegion: *stormNodeCount,
		copyCount: 8, valueBytes: 600, watchesOnlyCounterparts: true, hasQueuePerSender: true,
	}
}

func TestStormInALargeRegionLeavesLiveTrafficAlone(t *testing.T) {
	t.Parallel()
	for _, miss := range runStorm(t, buildLargeRegionOptions()) {
		t.Error("missed a target: ", miss)
	}
}

func TestStormInALargeRegionToleratesOverloadedSenders(t *testing.T) {
	t.Parallel()
	options := buildLargeRegionOptions()
	s := startStorm(t, options)
	s.queueCopies()
	s.world.RunFor(2 * time.Second)
	s.world.SetFilter(func(packet *virtualtime.Packet) bool {
		isOverloaded := int(packet.From) <= options.nodesPerRegion/5
		if isOverloaded {
			s.world.After(400*time.Millisecond, func() { s.world.Deliver(packet) })
		}
		return !isOverloaded
	})
	s.world.RunFor(3 * time.Second)
	share := s.measure(2*time.Second, options.linkMbitS).spareShare
	t.Logf("with a fifth of the senders 400ms late, bulk uses %.2f of the spare capacity", share)
	if share < 0.62 {
		t.Error("expected at least 0.62")
	}
}
