package demand

import (
	"math"
	"time"
)

const (
	// rateWindow is the time constant of a session's moving average.
	rateWindow = time.Hour
	// ratePrior is added to the observed duration, so that a few close requests do not suggest a high rate. It halves
	// at ratePriorCount requests.
	ratePrior      = 4 * time.Minute
	ratePriorCount = 8
	// A rate has ended if a block of time in which it would give blockRequestCount requests or more has less than
	// endedRateShare of them. For a steady rate, that has a probability of 2 in a million.
	blockRequestCount = 16
	endedRateShare    = 1.0 / 8
	// The shortest blocks. Stale writes withhold leases, so they are forgotten quickly. Reads come in bursts, and a
	// pause between those must not cost a lease.
	minWriteBlock = 3 * time.Second
	minReadBlock  = 20 * time.Minute
)

// rateEstimator is a moving average that restarts when its rate has ended, as that of a bulk import does. Its times are
// offsets from the start of the session.
type rateEstimator struct {
	// count weighs each request since start by its age at the session's last request.
	count      float64
	start      time.Duration
	blockCount float64
	blockStart time.Duration
}

// estimate returns the requests per hour, given the session's last request and its weighted count of all requests.
func (e *rateEstimator) estimate(lastRequest time.Duration, totalCount float64) float64 {
	if e.count == 0 {
		return 0
	}
	observedHours := rateWindow.Hours()*-math.Expm1(-max(lastRequest-e.start, 0).Hours()/rateWindow.Hours()) +
		ratePrior.Hours()/(1+totalCount/ratePriorCount)
	// The session is observed from a request to a request, which overstates its rate.
	return e.count * (1 - 0.5/max(totalCount, 1)) / observedHours
}

// computeBlockLength returns the time in which ratePerHour can prove to have ended, or more than a session's gap.
func computeBlockLength(ratePerHour float64, minLength time.Duration) time.Duration {
	const maxBlockHours = 24
	return max(time.Duration(min(blockRequestCount/ratePerHour, maxBlockHours)*float64(time.Hour)), minLength)
}

// detectEnd restarts the average if the silence since lastRequest, or a complete block, disproves ratePerHour.
func (e *rateEstimator) detectEnd(now, lastRequest time.Duration, ratePerHour float64, minLength time.Duration) (hasEnded bool) {
	length := computeBlockLength(ratePerHour, minLength)
	switch {
	case e.count == 0:
	case now-lastRequest >= length:
		e.count, e.start, hasEnded = 0, now, true
	case now-e.blockStart < length:
		return false
	case e.blockCount < endedRateShare*ratePerHour*(now-e.blockStart).Hours():
		e.count, e.start, hasEnded = e.blockCount, e.blockStart, true
	}
	e.blockCount, e.blockStart = 0, now
	return hasEnded
}

func (e *rateEstimator) add(decay float64, count int) {
	e.count, e.blockCount = e.count*decay+float64(count), e.blockCount+float64(count)
}
