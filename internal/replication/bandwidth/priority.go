package bandwidth

import (
	"time"

	"sunkv/internal/platform/mono"
)

// priorityShare is the part of a Link's rate that a PriorityPacer may take. The rest keeps repairs moving.
const priorityShare = 0.875

// PriorityPacer spaces the requests for small transfers that go ahead of all copies on a Link. Their sources send at once,
// so the requests themselves must be evenly spaced.
type PriorityPacer struct {
	link *Link
	// readyTime is when the charged bytes have been sent at the pacer's rate.
	readyTime mono.Time
}

// NewPriorityPacer returns a PriorityPacer of link, which must have no other.
func NewPriorityPacer(link *Link) *PriorityPacer { return &PriorityPacer{link: link} }

// Rate returns the pacer's rate in bytes per second.
func (p *PriorityPacer) Rate() float64 { return priorityShare * p.link.rate }

// Poll returns how long the next request must wait. A wait counts as demand for a larger share of the link, but not
// as a repair, whose floor in floorShares would displace live traffic.
func (p *PriorityPacer) Poll() (retryAfter time.Duration) {
	p.link.refill()
	if retryAfter = max(p.readyTime.Sub(p.link.refillTime), 0); retryAfter > 0 {
		p.link.recordRefusal(UrgencyDemand)
	}
	return retryAfter
}

// MeasureBacklog returns how far the charged bytes are ahead of the pacer's rate. Unlike Poll, it counts as no demand.
func (p *PriorityPacer) MeasureBacklog() time.Duration {
	return max(p.readyTime.Sub(p.link.budget.config.Loop.Now()), 0)
}

// Charge takes byteCount from the budget, so that copies get only what remains.
func (p *PriorityPacer) Charge(byteCount int) {
	p.link.Charge(byteCount)
	p.readyTime = max(p.readyTime, p.link.refillTime.Add(-maxSendLag)).Add(computeDuration(float64(byteCount), p.Rate()))
}
