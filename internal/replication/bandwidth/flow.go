package bandwidth

import (
	"slices"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/topology"
)

const (
	// A Link is divided among at most maxFlowCount sources, each with at least minFlowRate bytes per second.
	maxFlowCount = 8
	minFlowRate  = 8e3
	// A source has used its credit once the bytes in flight take at most the round trip plus switchMargin, or minSwitchDuration.
	switchMargin      = 2 * time.Millisecond
	minSwitchDuration = 25 * time.Millisecond
)

// Flow is the traffic of one source on a Link. The shares of a Link's Flows add up to at most 1, so that their sources
// together never exceed its rate.
type Flow struct {
	link *Link
	// share is the part of the link's rate that the source may be using, and rate what it was last assigned.
	share, rate   float64
	inFlightBytes int
	// sendEndTime is when a source without lag has sent all reserved bytes.
	sendEndTime mono.Time
}

// Flow returns the Flow of source.
func (l *Link) Flow(source topology.NodeID) *Flow {
	flow := l.flows[source]
	if flow == nil {
		flow = &Flow{link: l, rate: l.rate}
		l.flows[source] = flow
	}
	return flow
}

// MaxFlowCount returns how many Flows may be passed to PickFlow.
func (l *Link) MaxFlowCount() int { return int(min(max(l.rate/minFlowRate, 1), maxFlowCount)) }

// PickFlow divides the rate equally among waitingFlows, and returns the one that gets the next reservation. While
// other sources still use the rate, it returns nil and when to ask again.
func (l *Link) PickFlow(waitingFlows []*Flow, urgency Urgency) (picked *Flow, retryAfter time.Duration) {
	freeShare, retryAfter := l.releaseShares(waitingFlows)
	equalShare := 1 / float64(len(waitingFlows))
	for _, flow := range waitingFlows {
		if (flow.share > 0 || freeShare >= equalShare/2) && (picked == nil || flow.inFlightBytes < picked.inFlightBytes) {
			picked = flow
		}
	}
	if picked == nil {
		l.refill()
		l.recordRefusal(urgency)
		return nil, retryAfter
	}
	if picked.share == 0 {
		l.activeFlows = append(l.activeFlows, picked)
	}
	picked.share = min(picked.share+freeShare, equalShare)
	picked.rate = picked.share * l.rate
	return picked, 0
}

// releaseShares frees the share of each Flow that has used its credit and is not among waitingFlows. It returns the
// total free share, and when it can next grow.
func (l *Link) releaseShares(waitingFlows []*Flow) (freeShare float64, retryAfter time.Duration) {
	freeShare, retryAfter = 1, burstDuration
	l.activeFlows = slices.DeleteFunc(l.activeFlows, func(flow *Flow) bool {
		if !slices.Contains(waitingFlows, flow) {
			if sendDuration := flow.estimateSendDuration(); sendDuration > 0 {
				retryAfter = min(retryAfter, sendDuration+time.Millisecond)
			} else {
				flow.share = 0
			}
		}
		freeShare -= flow.share
		return flow.share == 0
	})
	return max(freeShare, 0), retryAfter
}

// estimateSendDuration returns how long the source still sends. It is not positive if all its credit is on the link.
func (f *Flow) estimateSendDuration() time.Duration {
	link := f.link
	flightDuration := max(link.RoundTrip()+switchMargin, minSwitchDuration)
	linkDuration := computeDuration(float64(link.inFlightBytes), link.rate) - flightDuration
	ownDuration := computeDuration(float64(f.inFlightBytes), f.rate) - flightDuration
	if f.inFlightBytes > 0 {
		ownDuration = max(ownDuration, f.sendEndTime.Sub(link.budget.config.Loop.Now()))
	}
	return min(linkDuration, ownDuration)
}

// Rate returns the bytes per second at which the source may send. It is positive.
func (f *Flow) Rate() float64 { return f.rate }

// Reserve is Link.Reserve for this source.
func (f *Flow) Reserve(maxBytes int, urgency Urgency) (grantedBytes int, retryAfter time.Duration) {
	grantedBytes, retryAfter = f.link.Reserve(maxBytes, urgency)
	f.inFlightBytes += grantedBytes
	f.sendEndTime = max(f.sendEndTime, f.link.refillTime).Add(computeDuration(float64(grantedBytes), f.rate))
	return grantedBytes, retryAfter
}

// Complete records the arrival of reserved bytes.
func (f *Flow) Complete(byteCount int) {
	f.inFlightBytes -= byteCount
	f.link.Complete(byteCount)
}

// Cancel returns reserved bytes that will not be sent.
func (f *Flow) Cancel(byteCount int) {
	f.inFlightBytes -= byteCount
	f.sendEndTime = f.sendEndTime.Add(-computeDuration(float64(byteCount), f.rate))
	f.link.cancel(byteCount)
}

// computeDuration returns how long byteCount bytes take at rate, which is in bytes per second.
func computeDuration(byteCount, rate float64) time.Duration {
	return time.Duration(byteCount / rate * float64(time.Second))
}
