package forecast

import "math"

const (
	rateBinCount   = 8
	rateBinMinutes = 24 * 60 / rateBinCount
	// rateMemoryHours is the presence over which rates are averaged.
	rateMemoryHours = 80
	// The prior is worth priorHours of presence, and serves pairs with only a hint or a first request.
	priorHours           = 0.1
	priorRequestsPerHour = 20
	priorWriteShare      = 0.05
	// burstMinutes is the usual pause between bursts of requests, however high the rate.
	burstMinutes = 5
)

// rateProfile holds requests and hours of presence by UTC time of day, with exponential forgetting.
type rateProfile struct {
	Requests, Hours [rateBinCount]float32
	Writes          float32
}

// spreadOverBins adds amount to bins, in proportion to their share of the interval's last day.
func spreadOverBins(bins *[rateBinCount]float32, start, end int32, amount float64) {
	start = max(start, end-24*60)
	for minute := start; minute < end; {
		next := min((minute/rateBinMinutes+1)*rateBinMinutes, end)
		bins[minute/rateBinMinutes%rateBinCount] += float32(amount * float64(next-minute) / float64(end-start))
		minute = next
	}
}

func sumBins(bins *[rateBinCount]float32) (sum float64) {
	for _, value := range bins {
		sum += float64(value)
	}
	return sum
}

func (p *rateProfile) addRequests(start, end int32, sample Sample) {
	spreadOverBins(&p.Requests, start, end, sample.Reads+sample.Writes)
	p.Writes += float32(sample.Writes)
}

func (p *rateProfile) addPresence(start, end int32) {
	spreadOverBins(&p.Hours, start, end, float64(end-start)/60)
	if factor := float32(rateMemoryHours / sumBins(&p.Hours)); factor < 1 {
		p.Writes *= factor
		for bin := range rateBinCount {
			p.Requests[bin] *= factor
			p.Hours[bin] *= factor
		}
	}
}

func (p *rateProfile) meanRequestsPerHour() float64 {
	return (sumBins(&p.Requests) + priorHours*priorRequestsPerHour) / (sumBins(&p.Hours) + priorHours)
}

// meanGapMinutes is the mean time between requests while users are present.
func (p *rateProfile) meanGapMinutes() float64 { return 60 / p.meanRequestsPerHour() }

// meanBurstGapMinutes allows for requests that come in bursts, so that a short silence never proves absence.
func (p *rateProfile) meanBurstGapMinutes() float64 { return p.meanGapMinutes() + burstMinutes }

// computeBridgeMinutes returns the longest silence within one period of presence. It is generous while the rate rests
// on few requests: sparse ones would otherwise pass for short bursts, and keep the estimated rate high.
func (p *rateProfile) computeBridgeMinutes() float64 {
	const bridgedGaps, maxBridgeMinutes, minRequestCount = 8, 360, 10
	minutes := min(bridgedGaps*p.meanBurstGapMinutes(), maxBridgeMinutes)
	if sumBins(&p.Requests) < minRequestCount {
		return max(minutes, sessionGapMinutes)
	}
	return minutes
}

func (p *rateProfile) writeShare() float64 {
	return min((float64(p.Writes)+priorWriteShare)/(sumBins(&p.Requests)+1), 1)
}

// computeWriteAllowance returns how many writes beyond the reads are learned from minuteCount minutes of live demand.
// The learned rate thus grows only as long as it is sustained, and a bulk import is not expected to recur.
func (p *rateProfile) computeWriteAllowance(minuteCount int32) float64 {
	const maxRateFactor = 4
	if minuteCount <= 0 {
		return 0
	}
	return 1 + maxRateFactor*p.writeShare()*p.meanRequestsPerHour()*float64(minuteCount)/60
}

// estimateRequestsPerHour returns the rate at a time of day, shrunk toward the mean by one hour's worth.
func (p *rateProfile) estimateRequestsPerHour(minute int32) float64 {
	bin := minute / rateBinMinutes % rateBinCount
	return (float64(p.Requests[bin]) + p.meanRequestsPerHour()) / (float64(p.Hours[bin]) + 1)
}

// findMiddayStep returns the step of the UTC day at the circular mean of presence.
func (p *rateProfile) findMiddayStep() int32 {
	var x, y float64
	for bin, hours := range p.Hours {
		x, y = x+float64(hours)*binDirections[bin][1], y+float64(hours)*binDirections[bin][0]
	}
	return int32((math.Atan2(y, x)/(2*math.Pi)+1)*stepsPerDay) % stepsPerDay
}

// binDirections holds the sine and the cosine of the middle of each bin.
var binDirections = func() (table [rateBinCount][2]float64) {
	for bin := range table {
		table[bin][0], table[bin][1] = math.Sincos(2 * math.Pi * (float64(bin) + 0.5) / rateBinCount)
	}
	return table
}()

func (p *rateProfile) isValid() bool {
	for bin := range rateBinCount {
		if !(min(p.Requests[bin], p.Hours[bin], p.Writes) >= 0 && max(p.Requests[bin], p.Hours[bin], p.Writes) <= math.MaxFloat32) {
			return false
		}
	}
	return true
}
