package bandwidth

import (
	"time"

	"sunkv/internal/platform/flow"
	"sunkv/internal/platform/mono"
	"sunkv/internal/topology"
)

const (
	// burstDuration is how much of its rate a Link grants at once.
	burstDuration = 50 * time.Millisecond
	minBurstBytes = 4 << 10
	// A bulk message may occupy a whole link for messageLinkDuration, and a node's share of it for messageShareDuration.
	// A larger one would need a window that fills the queue of a link that has become slower.
	messageLinkDuration  = 300 * time.Microsecond
	messageShareDuration = 70 * time.Millisecond
	maxMessageBytes      = 8 << 10
	// windowMargin is added to the round trip, so that grants continue while earlier ones are being sent.
	windowMargin   = 125 * time.Millisecond
	maxWindowBytes = 32 << 20
	// urgencyLifetime is how long a refused reservation counts as demand.
	urgencyLifetime = 200 * time.Millisecond
)

// Urgency weighs the nodes that compete for a link.
type Urgency uint32

const (
	// UrgencyBackground is copying that nobody waits for.
	UrgencyBackground Urgency = iota + 1
	// UrgencyDemand is copying that users or an operator wait for.
	UrgencyDemand
	// UrgencyRepair restores redundancy.
	UrgencyRepair
)

// Link is this node's share of the bulk budget from one region. It limits both the rate of reservations and the bytes
// in flight, so that copying slows down by itself when the link does.
type Link struct {
	budget *Budget
	region string
	meter  meter
	// sustainedDelayNs is this node's last measurement, and meanDelayNs that of its region.
	sustainedDelayNs, meanDelayNs int64
	// rate is in bytes per second.
	rate float64
	// tokens may be negative after an urgent reservation or a Charge.
	tokens        float64
	refillTime    mono.Time
	inFlightBytes int
	flows         map[topology.NodeID]*Flow
	// activeFlows holds the Flows that have a share.
	activeFlows []*Flow
	// requestedBytes is the total that was reserved or charged, and not cancelled.
	requestedBytes int64
	// refusalTimes holds when a reservation of each Urgency was last cut short.
	refusalTimes [UrgencyRepair + 1]mono.Time
}

// Region returns the region that sends on the link.
func (l *Link) Region() string { return l.region }

// Rate returns this node's share in bytes per second. It is positive.
func (l *Link) Rate() float64 { return l.rate }

// RoundTrip returns the link's round trip without queueing.
func (l *Link) RoundTrip() time.Duration {
	clusterView := l.budget.config.Topology
	return clusterView.RoundTrip(clusterView.Self().Region, l.region)
}

// ComputeMessageBytes returns a size of bulk messages that hardly delays other traffic, for one of many senders on a link.
// rate is that sender's, in bytes per second. The result is 0 if the link's capacity is unknown.
func ComputeMessageBytes(clusterView topology.Topology, rate float64) float64 {
	return min(flow.ReadLinkRate(clusterView).ComputeBytes(messageLinkDuration), rate*messageShareDuration.Seconds(), maxMessageBytes)
}

func (l *Link) burstBytes() float64 {
	return max(l.rate*burstDuration.Seconds(), minBurstBytes, 2*ComputeMessageBytes(l.budget.config.Topology, l.rate))
}

func (l *Link) refill() {
	now := l.budget.config.Loop.Now()
	l.tokens = min(l.tokens+l.rate*now.Sub(l.refillTime).Seconds(), l.burstBytes())
	l.refillTime = now
}

func (l *Link) setRate(rate float64) {
	l.refill()
	l.rate = rate
}

// Poll returns what Reserve would, and counts as demand like it, but reserves nothing. Each Urgency can overdraw by one
// burst more than the one below it. A small urgent reservation thus waits for no other, and does not take the other
// nodes' shares by being refused.
func (l *Link) Poll(maxBytes int, urgency Urgency) (availableBytes int, retryAfter time.Duration) {
	l.refill()
	burst := l.burstBytes()
	window := min(max(l.rate*(l.RoundTrip()+windowMargin).Seconds(), 2*burst), maxWindowBytes)
	// Each further source holds one more grant that it has not sent yet.
	window += float64(max(len(l.activeFlows)-1, 0)) * burst / 2
	if urgency == UrgencyRepair {
		window += burst
	}
	available := min(l.tokens+burst*float64(urgency-UrgencyBackground), window-float64(l.inFlightBytes))
	if available < float64(maxBytes) {
		l.recordRefusal(urgency)
	}
	if missing := min(float64(maxBytes), burst/2, window/2) - available; missing > 0 {
		return 0, min(computeDuration(missing, l.rate), messageShareDuration) + time.Millisecond
	}
	return min(maxBytes, int(available)), 0
}

// Reserve grants up to maxBytes, which stay in flight until Complete. If it grants nothing, retryAfter says when to ask again.
func (l *Link) Reserve(maxBytes int, urgency Urgency) (grantedBytes int, retryAfter time.Duration) {
	grantedBytes, retryAfter = l.Poll(maxBytes, urgency)
	l.tokens -= float64(grantedBytes)
	l.inFlightBytes += grantedBytes
	l.requestedBytes += int64(grantedBytes)
	return grantedBytes, retryAfter
}

// Complete records the arrival of reserved bytes.
func (l *Link) Complete(byteCount int) { l.inFlightBytes -= byteCount }

func (l *Link) cancel(byteCount int) {
	l.inFlightBytes -= byteCount
	l.requestedBytes -= int64(byteCount)
	l.tokens += float64(byteCount)
	l.refill()
}

// ExpectReplication records that byteCount reserved bytes will arrive as replication. They would otherwise count as live
// traffic, and reduce the budget that they came from.
func (l *Link) ExpectReplication(byteCount int) {
	l.meter.expectedBytes += uint64(byteCount)
	l.meter.expectedUntil = l.budget.config.Loop.Now().Add(sampleLifetime)
}

// Charge records the arrival of bytes that were not reserved.
func (l *Link) Charge(byteCount int) {
	l.refill()
	l.tokens -= float64(byteCount)
	l.requestedBytes += int64(byteCount)
}

// isStarved reports whether the bytes in flight take twice as long as the window allows, at the rate of usage. That confirms
// one late heartbeat: the next one waits in the same queue.
func (l *Link) isStarved(usage *Usage) bool {
	return float64(l.inFlightBytes) > 2*float64(usage.BulkRate)*(l.RoundTrip()+windowMargin).Seconds()
}

func (l *Link) recordRefusal(urgency Urgency) {
	if urgency > l.findUrgency() {
		l.budget.scheduleReport()
	}
	l.refusalTimes[urgency] = l.refillTime
}

// findUrgency returns the highest Urgency that was refused recently, or 0.
func (l *Link) findUrgency() Urgency {
	now := l.budget.config.Loop.Now()
	urgency := UrgencyRepair
	for urgency > 0 && (l.refusalTimes[urgency] == 0 || now.Sub(l.refusalTimes[urgency]) > urgencyLifetime) {
		urgency--
	}
	return urgency
}
