package bandwidth

import (
	"time"

	"sunkv/internal/eventloop"
	"sunkv/internal/mono"
	"sunkv/internal/peer"
)

const (
	// maxBurstAge is how long ago live traffic can have been sent and still wait in the link's queue.
	maxBurstAge = 100 * time.Millisecond
	// maxYield is how long a burst of live traffic can hold back bulk traffic.
	maxYield = 50 * time.Millisecond
	// maxSendLag is how much of a late timer a Pacer makes up for.
	maxSendLag = 4 * time.Millisecond
)

// Pacer spaces a node's bulk messages to one peer. It keeps the sum of bulk and live traffic to the peer's region
// steady, so that a burst of live traffic finds an empty queue. The budget cannot do that: it reacts a round trip later.
type Pacer struct {
	loop    eventloop.Loop
	network peer.Network
	region  string
	// liveBytes is the total of live traffic to region at sampleTime, and liveRate its recent average.
	liveBytes  uint64
	liveRate   float64
	sampleTime mono.Time
	// totalRate is the rate of this Pacer's bulk traffic plus its part of the live traffic.
	totalRate    float64
	nextSendTime mono.Time
}

// NewPacer returns a Pacer for a peer in region.
func NewPacer(loop eventloop.Loop, network peer.Network, region string) *Pacer {
	return &Pacer{loop: loop, network: network, region: region}
}

// Update accounts for the live traffic since the last call. bulkRate is the positive average to keep, in bytes per
// second, and pacerCount the number of busy Pacers for the region, which divide the live traffic among them.
func (p *Pacer) Update(bulkRate float64, pacerCount int) {
	now := p.loop.Now()
	var liveBytes uint64
	for class := range peer.ClassBulk {
		sentBytes, _ := p.network.Traffic(p.region, class)
		liveBytes += sentBytes
	}
	elapsed, addedBytes := now.Sub(p.sampleTime), float64(liveBytes-p.liveBytes)
	if p.sampleTime != 0 {
		p.liveRate += (addedBytes - p.liveRate*elapsed.Seconds()) / max(liveSmoothing, elapsed).Seconds()
	}
	p.totalRate = bulkRate + p.liveRate/float64(pacerCount)
	if p.sampleTime != 0 && elapsed < maxBurstAge {
		yielded := p.nextSendTime.Add(p.computeDuration(addedBytes / float64(pacerCount)))
		p.nextSendTime = max(p.nextSendTime, min(yielded, now.Add(maxYield)))
	}
	p.nextSendTime = max(p.nextSendTime, now.Add(-maxSendLag))
	p.sampleTime, p.liveBytes = now, liveBytes
}

func (p *Pacer) computeDuration(byteCount float64) time.Duration {
	return time.Duration(byteCount / p.totalRate * float64(time.Second))
}

// Delay returns how long after the last Update the next message may be sent.
func (p *Pacer) Delay() time.Duration { return max(p.nextSendTime.Sub(p.sampleTime), 0) }

// RecordSend accounts for a bulk message.
func (p *Pacer) RecordSend(byteCount int) {
	p.nextSendTime = p.nextSendTime.Add(p.computeDuration(float64(byteCount)))
}
