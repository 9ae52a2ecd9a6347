package pubsub

import (
	"time"

	"sunkv/internal/platform/flow"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

const (
	minWindowBytes, maxWindowBytes = 64 << 10, 8 << 20
	// minSharedWindowBytes replaces minWindowBytes on a shared link. It exceeds what the transport delivers before it acknowledges.
	minSharedWindowBytes = 12 << 10
	// burstBytes pass at once on an idle link of unknown capacity.
	burstBytes = 256 << 10
	// minSampleInterval stands in for a shorter round trip, and covers the delay of acknowledgements.
	minSampleInterval = 50 * time.Millisecond
	// The nodes that share a link with a queue use it in bursts, so their samples span sharedSampleFactor round trips.
	sharedSampleFactor = 4
	// An acknowledgment shows such a queue if it takes 1/lateDivisor of a round trip longer than that.
	lateDivisor = 4
)

// window limits the bytes in flight to one node, so that a flood of messages leaves a link's queue short.
type window struct {
	// The limit is this node's share of regionBytes, or measuredBytes if that is more.
	regionBytes, measuredBytes int
	// sampleBytes were in flight at sampleTime, or have been sent since.
	sampleBytes int
	sampleTime  mono.Time
	// maxAckTime is the longest time from a message to its acknowledgment since sampleTime, or 0 before the first.
	maxAckTime time.Duration
}

// updateLimit allows half of a link whose capacity is known, and otherwise 1.5 times what the last round trip delivered.
func (w *window) updateLimit(now mono.Time, queuedBytes int, link flow.Link, isShared bool) {
	roundTrip := max(link.RoundTrip, minSampleInterval)
	elapsed, isTimely := now.Sub(w.sampleTime), w.maxAckTime > 0 && w.maxAckTime < roundTrip+roundTrip/lateDivisor
	if elapsed < roundTrip || isShared && !isTimely && elapsed < sharedSampleFactor*roundTrip {
		return
	}
	w.regionBytes, w.measuredBytes = burstBytes, int(1.5*float64(w.sampleBytes-queuedBytes)*roundTrip.Seconds()/elapsed.Seconds())
	if link.IsKnown() {
		w.regionBytes, w.measuredBytes = int(link.ComputeBytes(roundTrip)/2), 0
	}
	w.sampleBytes, w.sampleTime, w.maxAckTime = queuedBytes, now, 0
}

// recordAckTime records that destination has acknowledged a message that was queued at queueTime.
func (o *outbox) recordAckTime(destination topology.NodeID, queueTime mono.Time) {
	if w := o.windows[o.routes.findNextHop(destination)]; w != nil {
		w.maxAckTime = max(w.maxAckTime, o.Loop.Now().Sub(queueTime))
	}
}

// isWindowFull reports whether unacknowledgedBytes, or the bytes in the transport's queue, fill the window to destination.
func (o *outbox) isWindowFull(destination topology.NodeID, unacknowledgedBytes int) bool {
	queuedBytes := max(o.Network.QueuedBytes(destination, peer.ClassPubSub), unacknowledgedBytes)
	nextHop := o.routes.findNextHop(destination)
	now, w := o.Loop.Now(), o.windows[nextHop]
	if w == nil {
		w = &window{regionBytes: burstBytes}
		o.windows[nextHop] = w
	}
	target, _ := o.Topology.Node(destination)
	region := target.Region
	// The bypass of a cut link within this region uses the link to its forwarder.
	if forwarder, isKnown := o.Topology.Node(nextHop); isKnown && region == o.Topology.Self().Region {
		region = forwarder.Region
	}
	limitBytes := maxWindowBytes
	if region != o.Topology.Self().Region {
		userCount := o.linkUsers.countUsers(region, queuedBytes)
		w.updateLimit(now, queuedBytes, flow.EstimateLink(o.Topology, region), userCount > 1)
		shareBytes := max(w.regionBytes, minWindowBytes)
		if userCount > 1 {
			shareBytes = max(shareBytes/(userCount+1), minSharedWindowBytes) // Each node can exceed its share by one message.
		}
		limitBytes = min(max(shareBytes, w.measuredBytes), maxWindowBytes)
	}
	return queuedBytes >= limitBytes
}
