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
	// rateWindow is the time constant of a session's moving average.
	rateWindow = time.Hour
	// ratePrior is added to the observed duration, so that a few close requests do not suggest a high rate.
	ratePrior = 4 * time.Minute
	// livePredictionInterval is the shortest time between two predictions that live demand causes.
	livePredictionInterval = 2 * time.Hour
	// Requests at a time with at least expectedPresence confirm the prediction, which then stands until minSilence after them.
	expectedPresence  = 0.5
	minSilence        = 30 * time.Minute
	minSampleDuration = time.Minute
)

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
	isUnexpected bool
	// decayedReads and decayedWrites weigh each request by its age at lastRequest.
	decayedReads, decayedWrites float64

	// unreported holds the requests since the last report.
	unreported    forecast.Sample
	reportedAt    time.Time
	reportedCount int
}

// Observe records requests. If needsUpdate is false, Update can wait until NextUpdate, which has not changed.
func (t *Tracker) Observe(now time.Time, reads, writes int) (needsUpdate bool) {
	silence := now.Sub(t.lastRequest)
	if t.requestCount == 0 || silence.Abs() > planner.SessionGap {
		t.sessionStart, t.requestCount, t.reportedCount, t.decayedReads, t.decayedWrites = now, 0, 0, 0, 0
		t.isUnexpected = max(t.prediction.At(now).Presence, t.prediction.At(now.Add(time.Hour)).Presence) < expectedPresence
	}
	decay := math.Exp(-max(silence, 0).Hours() / rateWindow.Hours())
	t.decayedReads, t.decayedWrites = t.decayedReads*decay+float64(reads), t.decayedWrites*decay+float64(writes)
	t.lastRequest, t.requestCount = now, min(t.requestCount+reads+writes, math.MaxInt32)
	if !t.hasUnreportedRequests() {
		t.unreported.Start, needsUpdate = now, true
	}
	t.unreported.Duration = min(max(now.Sub(t.unreported.Start), minSampleDuration), forecast.Step)
	t.unreported.Reads += float64(reads)
	t.unreported.Writes += float64(writes)
	return needsUpdate || t.hasGrown()
}

func (t *Tracker) hasUnreportedRequests() bool { return t.unreported.Reads+t.unreported.Writes > 0 }

func (t *Tracker) hasGrown() bool {
	return float64(t.requestCount) >= float64(t.reportedCount)*reportGrowth
}

// Changes names what the leader must be told.
type Changes struct {
	HasLive, HasPrediction bool
}

// Update does the work that is due at now. Call it again at NextUpdate.
func (t *Tracker) Update(region *forecast.Region, now time.Time) Changes {
	var changes Changes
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
	if due := t.reportedAt.Add(reportInterval); t.hasUnreportedRequests() && due.Before(t.refreshAt) {
		return due
	}
	return t.refreshAt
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
	age := max(t.lastRequest.Sub(t.sessionStart), 0)
	observedHours := rateWindow.Hours()*-math.Expm1(-age.Hours()/rateWindow.Hours()) + ratePrior.Hours()
	// The session is observed from a request to a request, which overstates its rate.
	scale := (1 - 0.5/(t.decayedReads+t.decayedWrites)) / observedHours
	return planner.Live{
		Start: t.sessionStart, LastRequest: t.lastRequest, RequestCount: t.requestCount,
		ReadsPerHour: t.decayedReads * scale, WritesPerHour: t.decayedWrites * scale,
	}
}
