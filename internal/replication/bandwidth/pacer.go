package bandwidth

import (
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
)

const (
	// maxBurstAge is how long ago live traffic can have been sent and still wait in the link's queue.
	maxBurstAge = 100 * time.Millisecond
	// maxYield is how long a burst of live traffic can hold back bulk traffic.
	maxYield = 50 * time.Millisecond
	// maxSendLag is how much of a late timer a Pacer makes up for.
	maxSendLag = 4 * time.Millisecond
)

// Pacer spaces a node's bulk messages to one region. It keeps the sum of bulk and live traffic to that region steady,
// so that a burst of live traffic finds an empty queue. The budget cannot do that: it reacts a round trip later.
type Pacer struct {
	loop    eventloop.Loop
	network peer.Network
	region  string
	// liveBytes is the total of live traffic to region at sampleTime, and liveRate its recent average.
	liveBytes  uint64
	liveRate   float64
	sampleTime mono.Time
	// totalRate is the rate of bulk plus live traffic, and excessBytes by how much they were ahead of it at sampleTime.
	totalRate   float64
	excessBytes float64
}

// NewPacer returns a Pacer for region.
func NewPacer(loop eventloop.Loop, network peer.Network, region string) *Pacer {
	return &Pacer{loop: loop, network: network, region: region}
}

// Update accounts for the live traffic since the last call. bulkRate is the positive average to keep from now on, in
// bytes per second.
func (p *Pacer) Update(bulkRate float64) {
	now := p.loop.Now()
	var liveBytes uint64
	for class := range peer.ClassBulk {
		sentBytes, _ := p.network.Traffic(p.region, class)
		liveBytes += sentBytes
	}
	if elapsed, addedBytes := now.Sub(p.sampleTime), float64(liveBytes-p.liveBytes); p.sampleTime != 0 {
		p.liveRate += (addedBytes - p.liveRate*elapsed.Seconds()) / max(liveSmoothing, elapsed).Seconds()
		p.excessBytes -= p.totalRate * elapsed.Seconds()
		if elapsed < maxBurstAge {
			p.excessBytes = max(p.excessBytes, min(p.excessBytes+addedBytes, p.totalRate*maxYield.Seconds()))
		}
		p.excessBytes = max(p.excessBytes, -(bulkRate+p.liveRate)*maxSendLag.Seconds())
	}
	p.totalRate, p.sampleTime, p.liveBytes = bulkRate+p.liveRate, now, liveBytes
}

// Delay returns how long after the last Update the next message may be sent.
func (p *Pacer) Delay() time.Duration { return max(computeDuration(p.excessBytes, p.totalRate), 0) }

// RecordSend accounts for a bulk message.
func (p *Pacer) RecordSend(byteCount int) { p.excessBytes += float64(byteCount) }
