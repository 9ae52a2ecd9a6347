package demand

import (
	"math"
	"time"

	"sunkv/internal/placement/forecast"
	"sunkv/internal/placement/planner"
)

const (
	// reportInterval is the longest scenario time for which a request stays unreported. A leader that hears nothing for
	// longer knows that the region has been silent.
	reportInterval = 10 * time.Minute
	// reportGrowth is the factor by which a session's requests must grow to be reported sooner.
	reportGrowth = 1.3
	// shareMemory is the number of reads over which their shares of waits and misses are averaged. That of waits is reported
	// from minHolderReads on.
	minHolderReads = 100
	shareMemory    = 500
	// cacheWarmup is the time after a region starts or resumes reading in which its cache is still being filled.
	cacheWarmup = 10 * time.Second
	// livePredictionInterval is the shortest time between two predictions that live demand causes.
	livePredictionInterval = 2 * time.Hour
	// Requests at a time with at least expectedPresence confirm the prediction, which then stands until minSilence after them.
	expectedPresence  = 0.5
	minSilence        = 30 * time.Minute
	minSampleDuration = time.Minute
)

// readShare is a moving average of the share of reads with some property.
type readShare struct{ readCount, matchCount float64 }

func (s *readShare) add(readCount, matchCount int) {
	decay := math.Exp(-float64(readCount) / shareMemory)
	s.readCount, s.matchCount = s.readCount*decay+float64(readCount), s.matchCount*decay+float64(matchCount)
}

func (s *readShare) value() float64 { return s.matchCount / max(s.readCount, 1) }

// Tracker turns the requests for one shard in one region into the forecast and the live session that its leader
// plans with. It has no clock: every time is a parameter, on the scenario's clock. The zero value is ready to use.
type Tracker struct {
	// Model is the part that is stored. Call InvalidatePrediction after changing it.
	Model forecast.Model

	// prediction is the last prediction that was worth reporting.
	prediction             forecast.Prediction
	predictedAt, refreshAt time.Time
	isInvalid              bool

	sessionStart, lastRequest time.Time
	requestCount              int
	// isUnexpected reports that the latest session was not forecast, so that its habit may be changing.
	isUnexpected  bool
	reads, writes rateEstimator
	// hasEndedRate reports that one of them has restarted since the last report.
	hasEndedRate bool
	// waits outlives the session, and misses does not.
	waits, misses readShare

	// unreported holds the requests since the last report.
	unreported    forecast.Sample
	reportedAt    time.Time
	reportedCount int
	// reportedWeight is the result of sumWeights at the last report.
	reportedWeight float64
}

// Observe records requests. If needsUpdate is false, Update can wait until NextUpdate.
func (t *Tracker) Observe(now time.Time, reads, writes int) (needsUpdate bool) {
	silence := now.Sub(t.lastRequest)
	if t.requestCount == 0 || silence.Abs() > planner.SessionGap {
		t.sessionStart, t.requestCount, t.reportedCount, t.reads, t.writes = now, 0, 0, rateEstimator{}, rateEstimator{}
		t.misses = readShare{}
		t.isUnexpected = max(t.prediction.At(now).Presence, t.prediction.At(now.Add(time.Hour)).Presence) < expectedPresence
	}
	t.detectEndedRates(now)
	if t.sumWeights() == 0 {
		// The pause before these requests says nothing of their rate.
		age := now.Sub(t.sessionStart)
		t.reads = rateEstimator{start: age, blockStart: age}
		t.writes, t.reportedWeight = t.reads, 0
	}
	decay := math.Exp(-max(silence, 0).Hours() / rateWindow.Hours())
	t.reads.add(decay, reads)
	t.writes.add(decay, writes)
	t.lastRequest, t.requestCount = now, min(t.requestCount+reads+writes, math.MaxInt32)
	t.addMisses(reads, 0)
	if !t.hasUnreportedRequests() {
		t.unreported.Start, needsUpdate = now, true
	}
	t.unreported.Duration = min(max(now.Sub(t.unreported.Start), minSampleDuration), forecast.Step)
	t.unreported.Reads += float64(reads)
	t.unreported.Writes += float64(writes)
	return needsUpdate || t.hasEndedRate || t.hasGrown()
}

// ObserveWaits records that waitCount of readCount reads at a lease holder other than the leader waited for a write.
func (t *Tracker) ObserveWaits(readCount, waitCount int) { t.waits.add(readCount, waitCount) }

// ObserveMisses records that missCount of the observed reads have left the region.
func (t *Tracker) ObserveMisses(missCount int) { t.addMisses(0, missCount) }

func (t *Tracker) addMisses(readCount, missCount int) {
	if t.lastRequest.Sub(t.sessionStart)-t.reads.start >= cacheWarmup {
		t.misses.add(readCount, missCount)
	}
}

func (t *Tracker) sumWeights() float64 { return t.reads.count + t.writes.count }

func (t *Tracker) estimateRates() (readsPerHour, writesPerHour float64) {
	lastRequest := t.lastRequest.Sub(t.sessionStart)
	return t.reads.estimate(lastRequest, t.sumWeights()), t.writes.estimate(lastRequest, t.sumWeights())
}

func (t *Tracker) detectEndedRates(now time.Time) {
	if now.Sub(t.lastRequest) > planner.SessionGap {
		t.reads, t.writes = rateEstimator{}, rateEstimator{}
		return
	}
	readsPerHour, writesPerHour := t.estimateRates()
	age, lastRequest := now.Sub(t.sessionStart), t.lastRequest.Sub(t.sessionStart)
	haveReadsEnded := t.reads.detectEnd(age, lastRequest, readsPerHour, minReadBlock)
	if haveReadsEnded && age-lastRequest >= minReadBlock {
		t.writes.count = 0
	}
	t.hasEndedRate = t.writes.detectEnd(age, lastRequest, writesPerHour, minWriteBlock) || haveReadsEnded || t.hasEndedRate
}

func (t *Tracker) hasUnreportedRequests() bool { return t.unreported.Reads+t.unreported.Writes > 0 }

func (t *Tracker) hasGrown() bool {
	return float64(t.requestCount) >= float64(t.reportedCount)*reportGrowth || t.sumWeights() >= t.reportedWeight*reportGrowth+1
}

// Changes names what the leader must be told.
type Changes struct {
	HasLive, HasPrediction bool
}

// Update does the work that is due at now. Call it again at NextUpdate.
func (t *Tracker) Update(region *forecast.Region, now time.Time) Changes {
	t.detectEndedRates(now)
	changes := Changes{HasLive: t.hasEndedRate}
	if t.hasUnreportedRequests() && (t.hasGrown() || now.Sub(t.reportedAt).Abs() >= reportInterval) {
		t.Model.ObserveLive(region, t.unreported)
		t.unreported, t.reportedAt, t.reportedCount = forecast.Sample{}, now, t.requestCount
		changes.HasLive = true
		if silentAt := now.Add(minSilence); t.refreshAt.Before(silentAt) && !t.isInvalid && !t.isUnexpected && t.prediction.At(now).Presence >= expectedPresence {
			t.refreshAt = silentAt
		}
		if due := t.predictedAt.Add(livePredictionInterval); due.Before(t.refreshAt) {
			t.refreshAt = due
		}
	}
	if changes.HasLive {
		t.hasEndedRate, t.reportedWeight = false, t.sumWeights()
	}
	if !now.Before(t.refreshAt) || now.Before(t.predictedAt.Add(-reportInterval)) {
		var prediction forecast.Prediction
		prediction, t.refreshAt = t.Model.Predict(region, now)
		t.predictedAt = now
		if lastDemand := t.Model.LastDemand(); !t.isUnexpected {
			// Every model is due at the start of a step. The offset spreads a node's predictions over that step.
			t.refreshAt = t.refreshAt.Add(lastDemand.Sub(lastDemand.Truncate(forecast.Step)))
		}
		isDifferent := prediction != t.prediction && (!prediction.IsEmpty() || !t.prediction.IsEmpty())
		if t.isInvalid && isDifferent || prediction.Supersedes(&t.prediction) {
			t.prediction, changes.HasPrediction = prediction, true
		}
		t.isInvalid = false
	}
	return changes
}

// NextUpdate returns when Update has work to do, if no request comes before.
func (t *Tracker) NextUpdate() time.Time {
	next := t.refreshAt
	if due := t.reportedAt.Add(reportInterval); t.hasUnreportedRequests() && due.Before(next) {
		next = due
	}
	readsPerHour, writesPerHour := t.estimateRates()
	length := min(computeBlockLength(readsPerHour, minReadBlock), computeBlockLength(writesPerHour, minWriteBlock))
	if due := t.lastRequest.Add(length); length < rateWindow && due.Before(next) {
		next = due
	}
	return next
}

// InvalidatePrediction makes the next Update predict again, and report even a small difference.
func (t *Tracker) InvalidatePrediction() { t.refreshAt, t.isInvalid = time.Time{}, true }

// Prediction returns the forecast as of the last Update.
func (t *Tracker) Prediction() *forecast.Prediction { return &t.prediction }

// Live returns the current session, or the zero value if there is none. The times of the report are left to its receiver.
func (t *Tracker) Live(now time.Time) planner.Live {
	if t.requestCount == 0 || now.Sub(t.lastRequest).Abs() > planner.SessionGap {
		return planner.Live{}
	}
	live := planner.Live{Start: t.sessionStart, LastRequest: t.lastRequest, RequestCount: t.requestCount, MissShare: t.misses.value()}
	if t.waits.readCount >= minHolderReads {
		live.WaitShare = max(t.waits.value(), planner.MinWaitShare)
	}
	live.ReadsPerHour, live.WritesPerHour = t.estimateRates()
	return live
}
