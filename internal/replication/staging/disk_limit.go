package staging

import (
	"cmp"
	"math"
	"slices"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/bandwidth"
)

// diskLimit keeps transfers within Engine.ComputeCopyRateLimit. Final passes and classRepair are exempt, since commits may wait for them.
type diskLimit struct {
	// rate is the engine's last answer.
	rate float64
	tokenBucket
	// grantTimes holds when each link last got credit.
	grantTimes map[*bandwidth.Link]mono.Time
	// needsCheck is set if credit was granted since the engine was last asked.
	needsCheck bool
}

// pollBytes returns the credit that transfers may get at now. If that is 0, retryAfter says when to ask again.
func (l *diskLimit) pollBytes(now mono.Time) (byteCount int, retryAfter time.Duration) {
	if l.rate == 0 {
		return math.MaxInt, 0
	}
	return l.pollAtRate(now, l.rate)
}

func (l *diskLimit) appliesTo(t *transfer) bool {
	return l.rate > 0 && t.position.class > classRepair
}

// recordGrant charges byteCount, which includes the slack: that can be most of a copy whose size is unknown.
func (l *diskLimit) recordGrant(stream *incomingStream, byteCount int, now mono.Time) {
	l.grantTimes[stream.link], l.needsCheck = now, true
	l.chargeBytes(stream.transfer, byteCount)
}

// chargeBytes takes tokens for t. A negative byteCount returns unused credit.
func (l *diskLimit) chargeBytes(t *transfer, byteCount int) {
	if l.appliesTo(t) {
		l.tokens -= float64(byteCount)
	}
}

// orderLinks gives the tokens to the links in turn, so that one link's queue cannot starve a copy on another.
func (l *diskLimit) orderLinks(links []*bandwidth.Link) []*bandwidth.Link {
	if l.rate == 0 {
		return links
	}
	return slices.SortedStableFunc(slices.Values(links), func(a, b *bandwidth.Link) int { return cmp.Compare(l.grantTimes[a], l.grantTimes[b]) })
}
