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

// minReturnMargin is the number of requests by which the failback region must exceed the leader's.
const minReturnMargin = 3

// userReturn holds the request counts of the failback region and of the leader's region at sampledAt.
type userReturn struct {
	sampledAt                 mono.Time
	failbackCount, localCount int
	// hasHappened reports that the failback region has had more requests since then, and isComplete that it has had all.
	hasHappened, isComplete bool
}

// pollUserReturn reports whether most users of the shard are back in region.
func (s *Service) pollUserReturn(current *reconcileState, region int) bool {
	led, now := current.led, s.config.Loop.Now()
	latest := &userReturn{sampledAt: now, failbackCount: current.input.Regions[region].Live.RequestCount, localCount: s.config.Demand.CountSessionRequests(led.name)}
	if led.userReturn == nil {
		led.userReturn = latest
	}
	sample := led.userReturn
	failbackCount, localCount := latest.failbackCount-sample.failbackCount, latest.localCount-sample.localCount
	switch {
	case sample.hasHappened:
	case failbackCount < localCount || localCount < 0:
		led.userReturn = latest
	// The local requests are counted once per TimerResolution.
	case failbackCount >= localCount+minReturnMargin && s.pollDeadline(led, sample.sampledAt.Add(eventloop.TimerResolution)):
		sample.hasHappened, sample.isComplete = true, localCount == 0
	}
	return sample.hasHappened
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
