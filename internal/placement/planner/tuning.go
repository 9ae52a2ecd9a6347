package planner

import "time"

// Tuning holds the planner's weights. Every cost is in slow reads. journal/planner.md has the measurements behind
// the defaults.
type Tuning struct {
	// ArrivalWeight is the extra cost of a slow read in the first hour of a session.
	ArrivalWeight float64
	// ArrivalRateFloor is added to the reads per hour of an arriving session, so that quiet shards are ready too.
	ArrivalRateFloor float64
	// WriteCostPerMs is the cost of one millisecond of one write's latency.
	WriteCostPerMs float64
	// LeaseCostPerHour is the cost of holding a read lease that delays no write.
	LeaseCostPerHour float64
	// LeaseHysteresis multiplies the value of a read lease that is already held.
	LeaseHysteresis float64
	// ConflictShare is the assumed probability that a given write changes the reply to a given read. Measured waits
	// only raise it, because a region may have been measured while nobody else wrote.
	ConflictShare float64
	// These are the costs of a shard's first moves of a day. They rise toward the daily limits.
	HandoffCost, SwapCost, LearnerCost float64
	// SwapHysteresisMs is the latency that a swap must save each write of an hour at the present rate. For a busy shard,
	// SwapCost is less than the noise of its rates.
	SwapHysteresisMs float64
	// LearnerCostPerWrite is the cost of replicating a write to a learner that holds no lease.
	LearnerCostPerWrite float64
	// LinkCostPerSecond and CopiedBytesPerRead price a copy while links and disks are idle: by the real time for which it
	// occupies a link, and by the bytes that cost as much as a slow read.
	LinkCostPerSecond, CopiedBytesPerRead float64
	// MinCopyPresence is the forecast presence below which a region without live demand gets no replica.
	MinCopyPresence float64
	// SessionHours is the mean remaining duration of a session that the forecast does not know.
	SessionHours float64
	// SilenceWeight discounts the evidence of silence, because requests come in bursts.
	SilenceWeight float64
	// LeaseLeadSeconds and SwapLeadSeconds are the real durations of granting a lease and of replacing a voter.
	LeaseLeadSeconds, SwapLeadSeconds float64
	// NewTeamProbability is the probability that a shard with teams in several regions gains one in a given other
	// region, within the lifetime of a copy.
	NewTeamProbability float64
	// WorkingSetBytes is about what a cache fetches. Unannounced demand gets a smaller copy at once.
	WorkingSetBytes float64
	// RateCredibilityHours is the age at which a session's rates have half their weight against a habit, because requests come in bursts.
	RateCredibilityHours float64
}

// DefaultTuning returns the weights that a node uses under policy.
func DefaultTuning(policy Policy) Tuning {
	tuning := Tuning{
		ArrivalWeight:        10,
		ArrivalRateFloor:     5,
		WriteCostPerMs:       0.03,
		LeaseCostPerHour:     0.3,
		LeaseHysteresis:      1.5,
		HandoffCost:          3,
		SwapCost:             5,
		SwapHysteresisMs:     50,
		LearnerCost:          1,
		LearnerCostPerWrite:  0.01,
		ConflictShare:        0.03,
		LinkCostPerSecond:    2,
		CopiedBytesPerRead:   3e6,
		MinCopyPresence:      0.1,
		NewTeamProbability:   0.02,
		SessionHours:         2.5,
		SilenceWeight:        0.7,
		LeaseLeadSeconds:     0.6,
		SwapLeadSeconds:      3,
		WorkingSetBytes:      4e6,
		RateCredibilityHours: 0.25,
	}
	if policy == Reactive {
		// Without a forecast, any request may start a daily session, and what is given up must be fetched while users wait.
		tuning.SessionHours = 8
		tuning.HandoffCost, tuning.LeaseCostPerHour = 16, 0.02
		tuning.WriteCostPerMs, tuning.SwapCost = 0.02, 2.5
	}
	return tuning
}

func fromSeconds(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
