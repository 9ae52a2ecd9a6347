package controller

import (
	"slices"
	"time"

	"sunkv/internal/placement/planner"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
)

// Users who have moved to the interim leader's region during an outage come back at a time that no forecast knows. Their
// reads then wait for each conflicting write for a round trip, until their region leads. Rates need seconds to show
// that return, so the leader compares request counts instead.

const (
	// minReturnMargin is the number of requests by which the failback region must exceed the leader's.
	minReturnMargin = 3
	// If it has completeReturnFactor times as many, the handoff does not wait for a lease in the leader's region.
	completeReturnFactor = 4
	// minSampleAge is about the time that one report covers. The leader's own count must cover as much.
	minSampleAge = eventloop.TimerResolution * 3 / 4
)

// userReturn holds the request counts of the failback region and of the leader's region at sampledAt.
type userReturn struct {
	sampledAt                 mono.Time
	failbackCount, localCount int
	// hasHappened reports that the failback region has had more requests since then, and isComplete that it has had nearly all.
	hasHappened, isComplete bool
	// reportedCount is the failback region's latest count.
	reportedCount int
	// isServed reports that the last plan has left that region to its returning holder.
	isServed bool
}

// pollUserReturn reports whether most users of the shard are back in State.FailbackRegion.
func (s *Service) pollUserReturn(led *ledShard) bool {
	now := s.config.Loop.Now()
	reportedCount, ownCount := led.subscription.FindRegion(led.state.FailbackRegion).Live.RequestCount, s.config.Demand.CountSessionRequests(led.name)
	if led.userReturn == nil {
		led.userReturn = &userReturn{sampledAt: now, failbackCount: reportedCount, localCount: ownCount}
	}
	sample := led.userReturn
	sample.reportedCount = reportedCount
	switch failbackCount, localCount := reportedCount-sample.failbackCount, ownCount-sample.localCount; {
	case sample.hasHappened:
	case failbackCount < localCount || localCount < 0:
		sample.sampledAt, sample.failbackCount, sample.localCount = now, reportedCount, ownCount
	case failbackCount >= localCount+minReturnMargin && now.Sub(sample.sampledAt) >= minSampleAge:
		sample.hasHappened, sample.isComplete = true, localCount*completeReturnFactor <= failbackCount
	}
	return sample.hasHappened
}

// absorbsReport reports whether the last report of demand needs no plan, because it comes from a region that its returning
// holder serves, and does not decide the users' return. A new session has dozens of reports in its first seconds.
func (s *Service) absorbsReport(led *ledShard) bool {
	sample := led.userReturn
	if sample == nil || !sample.isServed || led.subscription.FindRegion(led.state.FailbackRegion).Live.RequestCount == sample.reportedCount {
		return false
	}
	hadHappened := sample.hasHappened
	return s.pollUserReturn(led) == hadHappened
}

// assumeUserReturn changes the input of a failback, so that the outdated rates of interimRegion do not prevent it.
func assumeUserReturn(input *planner.Input, interimRegion int, observed *userReturn) {
	input.LastHandoff = input.Now
	if observed.isComplete {
		input.Regions = slices.Clone(input.Regions)
		input.Regions[interimRegion].Live = planner.Live{}
	}
}

// holdReturnedLeader keeps those rates from reversing a failback, while the session of the users who have returned is new.
func (s *Service) holdReturnedLeader(current *reconcileState) {
	input := &current.input
	live := &input.Regions[input.Leader].Live
	holdEnd := live.Start.Add(time.Duration(float64(returnWindow) * input.Speed))
	if current.led.hasFailedBack && live.RequestCount > 0 && input.Now.Before(holdEnd) {
		input.LastHandoff = input.Now
		s.schedule.Add(current.led.id, s.computeRealDelay(holdEnd))
	}
}
