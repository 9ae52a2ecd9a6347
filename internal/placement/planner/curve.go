package planner

import (
	"math"
	"time"

	"sunkv/internal/placement/forecast"
)

// The planning horizon is a day: fine steps for the decisions that are due, then coarse ones.
const (
	fineStep      = 5 * time.Minute
	fineStepCount = 18
	stepCount     = fineStepCount + int((24*time.Hour-fineStepCount*fineStep)/forecast.Step)
)

const (
	// SessionGap is the silence that ends a session.
	SessionGap = 3 * time.Hour
	// A forecast expects any live session to go on for a while. For this long, its presence is no sign of a habit.
	minSessionForecast = 2 * time.Hour
	maxSessionForecast = 6 * time.Hour
	// arrivalHours is the mean time for which a session counts as arriving.
	arrivalHours = 0.75
	// overtimePresence bounds how fast users are believed to leave when the forecast falls to zero.
	overtimePresence = 0.02
	// forecastRequestWeight is the number of live requests whose rate is as credible as the forecast's.
	forecastRequestWeight = 6
	// A session without a write may not have shown one yet. It is taken to have one in its requests and priorRequestCount more.
	priorRequestCount = 50
	// earlyValueShare is the share of a region's lease value that may precede the deadline of its copy.
	earlyValueShare = 0.02
)

// stepOffsets holds the start of each step, and the end of the last, relative to Input.Now.
var stepOffsets = func() (offsets [stepCount + 1]time.Duration) {
	for step := 1; step <= stepCount; step++ {
		offsets[step] = offsets[step-1] + forecast.Step
		if step <= fineStepCount {
			offsets[step] = offsets[step-1] + fineStep
		}
	}
	return offsets
}()

// stepHours and stepEndHours hold the length and the end of each step.
var stepHours, stepEndHours = func() (lengths, ends [stepCount]float64) {
	for step := range stepCount {
		lengths[step], ends[step] = (stepOffsets[step+1] - stepOffsets[step]).Hours(), stepOffsets[step+1].Hours()
	}
	return lengths, ends
}()

// findStep returns the last step that starts at or before offset.
func findStep(offset time.Duration) int {
	if fineEnd := stepOffsets[fineStepCount]; offset > fineEnd {
		return min(fineStepCount+int((offset-fineEnd)/forecast.Step), stepCount-1)
	}
	return int(offset / fineStep)
}

// demandCurve is one region's expected demand in each step.
type demandCurve struct {
	// leaseValue is the cost per hour of having no lease in the region.
	leaseValue    [stepCount]float64
	writesPerHour [stepCount]float64
	// totalValue and totalReads are sums over the horizon.
	totalValue, totalReads float64
	// peakPresence is the forecast's highest presence apart from the live session.
	peakPresence float64
	waitShare    float64
	// peakRate is the forecast's highest reads per hour.
	peakRate float64
	// isAnnounced reports a hint without a volume. Its copy is made whatever the guess of that volume.
	isAnnounced bool
}

// findArrivalStep returns the step in which the value from firstStep on exceeds earlyValueShare, or else firstStep.
func (c *demandCurve) findArrivalStep(firstStep int) int {
	var value float64
	for step := firstStep; step < stepCount; step++ {
		if value += c.leaseValue[step] * stepHours[step]; value > earlyValueShare*c.totalValue {
			return step
		}
	}
	return firstStep
}

// presenceFilter is a two-state hidden Markov model of whether a region's users are at work. The forecast supplies
// the transition probabilities, and requests and silence are the observations.
type presenceFilter struct {
	// present is the probability that users are at work, and arriving that they also started recently.
	present, arriving float64
	// prior is the forecast's presence at the filter's current time.
	prior float64
}

// advance moves the filter forward by hours, to a time at which the forecast's presence is prior.
func (f *presenceFilter) advance(prior, hours, sessionHours float64) {
	mixing := hours / (hours + sessionHours)
	stay, arrive := 1-mixing*(1-prior), mixing*prior
	if prior < f.prior {
		stay *= (prior + overtimePresence) / (f.prior + overtimePresence)
	} else {
		arrive += (1 - arrive) * (prior - f.prior) / (1 - f.prior)
	}
	arrived := (1 - f.present) * arrive
	f.present = f.present*stay + arrived
	f.arriving = f.arriving*stay*arrivalHours/(arrivalHours+hours) + arrived
	f.prior = prior
}

// observeSilence conditions the filter on an interval in which users at work would have sent expectedRequests.
func (f *presenceFilter) observeSilence(expectedRequests float64) {
	likelihood := math.Exp(-min(expectedRequests, 30))
	scale := likelihood / (f.present*likelihood + 1 - f.present)
	f.present, f.arriving = min(f.present*scale, 1), f.arriving*scale
}

// readForecast returns the region's forecast. Before the prediction's start it returns the first point.
func readForecast(prediction *forecast.Prediction, instant time.Time) forecast.Point {
	if prediction == nil {
		return forecast.Point{}
	}
	if start := prediction.Start(); instant.Before(start) {
		instant = start
	}
	return prediction.At(instant)
}

// blendRates returns the reads and writes per hour while users are present, hours after the last live request.
func blendRates(point forecast.Point, live *Live, liveWeight, hours float64) (reads, writes float64) {
	liveWeight /= 1 + hours*hours
	totalWeight := liveWeight + forecastRequestWeight*point.Presence
	if totalWeight == 0 {
		return 0, 0
	}
	reads = (liveWeight*live.ReadsPerHour + forecastRequestWeight*point.ReadsPerHour) / totalWeight
	liveWrites := max(live.WritesPerHour, live.ReadsPerHour/(float64(live.RequestCount)+priorRequestCount))
	writes = (liveWeight*liveWrites + forecastRequestWeight*point.WritesPerHour) / totalWeight
	return reads, writes
}

// selectDemand returns the parts of a region's demand that the policy uses and that are still current.
func (p *Planner) selectDemand(region int) (*forecast.Prediction, Live) {
	prediction, live := p.input.Regions[region].Prediction, p.input.Regions[region].Live
	if !p.input.Policy.UsesForecast() {
		prediction = nil
	}
	// A session from the future is left over from before the clock was set back.
	if silence := p.input.Now.Sub(live.LastRequest); silence > SessionGap || silence < -SessionGap {
		live = Live{}
	}
	return prediction, live
}

// estimatePresence runs the filter over the recent past, up to Input.Now.
func (p *Planner) estimatePresence(prediction *forecast.Prediction, live *Live, liveWeight float64) presenceFilter {
	now := p.input.Now
	instant, isSilent := live.LastRequest, now.After(live.SilenceKnownAt)
	if live.RequestCount == 0 {
		instant = now.Add(-time.Hour)
	}
	filter := presenceFilter{prior: readForecast(prediction, instant).Presence}
	filter.present = filter.prior
	if live.RequestCount > 0 {
		filter.present, filter.arriving = 1, math.Exp(-instant.Sub(live.Start).Hours()/arrivalHours)
	}
	for instant.Before(now) {
		duration := min(now.Sub(instant), 2*fineStep)
		if instant.Before(live.ReportedAt) {
			duration = min(duration, live.ReportedAt.Sub(instant))
		}
		instant = instant.Add(duration)
		point := readForecast(prediction, instant)
		if isSilent || !instant.After(live.ReportedAt) {
			reads, writes := blendRates(point, live, liveWeight, 0)
			filter.observeSilence((reads + writes) * duration.Hours() * p.tuning.SilenceWeight)
		}
		filter.advance(point.Presence, duration.Hours(), p.tuning.SessionHours)
	}
	if live.RequestCount == 0 {
		filter.arriving = filter.present
	}
	return filter
}

// projectDemand fills the region's curve.
func (p *Planner) projectDemand(region int) {
	curve := &p.curves[region]
	prediction, live := p.selectDemand(region)
	hasUnsizedHint := prediction != nil && prediction.HasUnsizedHint()
	if hasUnsizedHint {
		prediction = new(prediction.SizeHints(p.input.FindPeakReadRate()))
	}
	p.fillCurve(curve, prediction, live)
	curve.isAnnounced = hasUnsizedHint && prediction.MaxPresence() >= RegularPresence
	if prediction != nil && live.RequestCount > 0 && curve.peakPresence < RegularPresence {
		// The forecast takes any unexpected session for a short visit.
		p.fillCurve(&p.liveCurve, nil, live)
		if p.liveCurve.totalValue > curve.totalValue {
			p.liveCurve.isAnnounced, p.liveCurve.peakPresence = curve.isAnnounced, curve.peakPresence
			*curve = p.liveCurve
		}
	}
}

// FindPeakReadRate returns the highest reads per hour of any region, forecast or live. It is the volume of a hint
// that states none.
func (input *Input) FindPeakReadRate() (rate float64) {
	for _, region := range input.Regions {
		if rate = max(rate, region.Live.ReadsPerHour); region.Prediction != nil {
			rate = max(rate, region.Prediction.MaxReadsPerHour())
		}
	}
	return rate
}

// fillCurve projects one region's demand. prediction may be nil.
func (p *Planner) fillCurve(curve *demandCurve, prediction *forecast.Prediction, live Live) {
	*curve = demandCurve{}
	var sessionEnd time.Duration
	if live.RequestCount > 0 {
		sessionEnd = min(minSessionForecast+2*live.LastRequest.Sub(live.Start), maxSessionForecast)
	}
	var points [stepCount]forecast.Point
	if prediction != nil {
		nowPosition := prediction.ComputePosition(p.input.Now)
		for step := range points {
			points[step] = prediction.AtPosition(max(nowPosition+stepEndHours[step]*float64(time.Hour/forecast.Step), 0))
			if curve.peakRate = max(curve.peakRate, points[step].ReadsPerHour); stepOffsets[step+1] >= sessionEnd {
				curve.peakPresence = max(curve.peakPresence, points[step].Presence)
			}
		}
	}
	liveWeight := min(float64(live.RequestCount), 4*forecastRequestWeight)
	if curve.peakPresence >= RegularPresence {
		ageHours := max(live.LastRequest.Sub(live.Start), time.Second).Hours()
		liveWeight *= ageHours / (ageHours + p.tuning.RateCredibilityHours)
	}
	filter := p.estimatePresence(prediction, &live, liveWeight)
	for step, point := range &points {
		hours, before := stepHours[step], filter
		filter.advance(point.Presence, hours, p.tuning.SessionHours)
		present, arriving := (before.present+filter.present)/2, (before.arriving+filter.arriving)/2
		reads, writes := blendRates(point, &live, liveWeight, stepEndHours[step])
		curve.leaseValue[step] = present*reads + arriving*p.tuning.ArrivalWeight*(reads+min(p.tuning.ArrivalRateFloor, 20*reads))
		curve.writesPerHour[step] = present * writes
		curve.totalValue += curve.leaseValue[step] * hours
		curve.totalReads += present * reads * hours
	}
	p.applyLeaseLead(curve)
}

// applyLeaseLead gives each step the highest value within the time that a grant takes.
func (p *Planner) applyLeaseLead(curve *demandCurve) {
	lead := p.toScenarioDuration(fromSeconds(p.tuning.LeaseLeadSeconds)) + fineStep/2
	for step := range stepCount {
		for later := step + 1; later < stepCount && stepOffsets[later]-stepOffsets[step] <= lead; later++ {
			curve.leaseValue[step] = max(curve.leaseValue[step], curve.leaseValue[later])
		}
	}
}
