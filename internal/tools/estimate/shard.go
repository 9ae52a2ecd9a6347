package estimate

import (
	"math"
	"slices"
	"time"

	"sunkv/internal/placement/demand"
	"sunkv/internal/placement/planner"
	"sunkv/internal/shard"
	"sunkv/internal/tools/scenario"
)

// The round trips between the leader and the other region that each step takes.
const (
	stageRoundTrips    = 2
	learnerRoundTrips  = 1.5
	swapRoundTrips     = 2
	transferRoundTrips = 3
	// handoffPauseRoundTrips is the part of a transfer during which writes wait.
	handoffPauseRoundTrips = 2.5
	// bulkLinkShare is the share of a link that a copy gets. From minStripedBytes on, it uses the link of each voter.
	bulkLinkShare   = 0.7
	minStripedBytes = 384 << 10
	// collectMs is how long a node collects requests before it reports them.
	collectMs = 15
)

// regionState is a shard's demand and copy in one region.
type regionState struct {
	tracker  *demand.Tracker
	updateAt time.Time
	// leaseAt is when the region last held a lease.
	leaseAt time.Time
	// stagedAt is when the copy that is being staged is ready, or the zero value.
	stagedAt time.Time
	// cachedAt is when the region's cache got or gets its lease.
	cachedAt time.Time
	// copiedWriteCount is the shard's writeCount that the region's copy includes.
	copiedWriteCount int
	// lastArrivalNumber is that of the last arrival read.
	lastArrivalNumber int32
}

// shardState models one shard's placement. input is what its leader knows.
type shardState struct {
	partition *partition
	name      string
	arrivals  scenario.ArrivalDetector
	regions   []regionState
	input     planner.Input
	plan      planner.Plan

	wakeAt, busyUntil, pausedUntil        time.Time
	handoffTimes, swapTimes, learnerTimes []time.Time
	// recentWrites holds the writes that may still block reads.
	recentWrites []request
	writeCount   int
	totals       shardTotals
}

func (p *partition) addShard(definition scenario.Shard) *shardState {
	home := slices.Index(p.source.Regions, definition.HomeRegion)
	s := &shardState{partition: p, name: definition.Name, regions: make([]regionState, len(p.source.Regions))}
	s.input = planner.Input{
		Speed: p.speed, Policy: p.options.Policy, RoundTripMs: p.source.RTTMillis, Eligible: p.allRegions, Available: p.allRegions,
		HasBoundedClocks: p.options.HasBoundedClocks,
		Leader:           home, Home: home, SizeBytes: uint64(definition.SizeBytes), Regions: make([]planner.Region, len(p.source.Regions)),
	}
	for _, region := range p.sortByRoundTrip(home)[:shard.VoterCount] {
		s.input.Voters = s.input.Voters.With(region)
	}
	for region := range s.input.Regions {
		s.input.Regions[region].Load.BytesPerSecond = p.source.LinkMbitS * 1e6 / 8 * bulkLinkShare
	}
	p.shards = append(p.shards, s)
	return s
}

func (s *shardState) ensureTracker(region int) *demand.Tracker {
	if s.regions[region].tracker == nil {
		s.regions[region].tracker = &demand.Tracker{}
	}
	return s.regions[region].tracker
}

func (s *shardState) start() {
	s.busyUntil = s.partition.addRealMs(500)
	s.scheduleWake(s.busyUntil)
	for region := range s.regions {
		if s.regions[region].tracker != nil {
			s.updateTracker(region)
		}
	}
}

func (s *shardState) serveRequest(next request) {
	p, region := s.partition, int(next.region)
	tracker, outcome := s.ensureTracker(region), causeNone
	if next.isWrite {
		s.writeCount, s.recentWrites = s.writeCount+1, append(s.recentWrites, next)
		tracker.Observe(p.now, 0, 1)
	} else {
		outcome = s.classifyRead(next)
		s.observeRead(region, outcome)
	}
	if !p.now.Before(p.source.MeasureStart) {
		s.measureRequest(next, outcome)
	}
	s.updateTracker(region)
}

func (s *shardState) observeRead(region int, outcome cause) {
	now, tracker := s.partition.now, s.regions[region].tracker
	var waitCount, missCount int
	if outcome == causeWriteWait {
		waitCount = 1
	} else if outcome != causeNone {
		missCount = 1
	}
	tracker.Observe(now, 1, 0)
	tracker.ObserveMisses(missCount)
	if region != s.input.Leader {
		tracker.ObserveWaits(1-missCount, waitCount)
	}
}

// updateTracker does what the region's demand service does.
func (s *shardState) updateTracker(region int) {
	p, state := s.partition, &s.regions[region]
	changes := state.tracker.Update(&p.regions[region], p.now)
	if due := state.tracker.NextUpdate(); due.Before(state.updateAt) || !state.updateAt.After(p.now) {
		state.updateAt = due
		p.schedule(due, func() {
			if state.updateAt.Equal(due) {
				s.updateTracker(region)
			}
		})
	}
	if changes == (demand.Changes{}) {
		return
	}
	prediction, live := *state.tracker.Prediction(), state.tracker.Live(p.now)
	p.schedule(p.addRealMs(collectMs+p.source.RTTMillis[region][s.input.Leader]/2), func() {
		known := &s.input.Regions[region]
		if known.Prediction = &prediction; prediction.IsEmpty() {
			known.Prediction = nil
		}
		known.Live = live
		known.Live.ReportedAt, known.Live.SilenceKnownAt = p.now, p.now.Add(demand.ComputeReportDelay(p.speed))
		s.reconcile()
	})
}

func (s *shardState) scheduleWake(at time.Time) {
	if at.Before(s.wakeAt) || !s.wakeAt.After(s.partition.now) {
		s.wakeAt = at
		s.partition.schedule(at, func() {
			if s.wakeAt.Equal(at) {
				s.reconcile()
			}
		})
	}
}

func countRecentMoves(times []time.Time, now time.Time, window time.Duration) (count int) {
	for _, instant := range times {
		if now.Sub(instant) <= window {
			count++
		}
	}
	return count
}

func (s *shardState) updateRecentHolders() {
	input := &s.input
	input.RecentHolders = 0
	for region := range s.regions {
		if input.Readers.With(input.Leader).Has(region) {
			s.regions[region].leaseAt = input.Now
		}
		if input.Now.Sub(s.regions[region].leaseAt) <= planner.MoveWindow {
			input.RecentHolders = input.RecentHolders.With(region)
		}
	}
}

// reconcile takes the same steps in the same order as the placement service.
func (s *shardState) reconcile() {
	p, input := s.partition, &s.input
	if p.now.Before(s.busyUntil) {
		s.scheduleWake(s.busyUntil)
		return
	}
	input.Now, input.HandoffCount, input.SwapCount = p.now, countRecentMoves(s.handoffTimes, p.now, planner.MoveWindow), countRecentMoves(s.swapTimes, p.now, planner.MoveWindow)
	input.LearnerChangeCount = countRecentMoves(s.learnerTimes, p.now, planner.MoveWindow)
	input.BurstSwapCount = countRecentMoves(s.swapTimes, p.now, planner.SwapBurstWindow)
	s.updateRecentHolders()
	s.plan = p.planner.ComputePlan(input)
	s.totals.planCount++
	plan := s.plan
	if !plan.WakeAt.IsZero() {
		s.scheduleWake(plan.WakeAt)
	}
	s.updateCaches()
	learners := s.updateStages()
	readers := plan.Readers & (input.Voters | learners)
	if readers != 0 || input.Readers.Has(plan.Leader) {
		readers = readers.With(plan.Leader).Without(input.Leader)
	}
	promoted := slices.IndexFunc(plan.Additions, func(added planner.Requirement) bool { return input.Learners.Has(added.Region) })
	switch {
	case readers != input.Readers || learners != input.Learners:
		s.changeMembers(readers, learners)
	case plan.Leader != input.Leader:
		s.transferLeader(plan)
	case promoted >= 0 && plan.Removals[0] != input.Leader:
		s.swapVoter(plan.Additions[promoted].Region, plan.Removals[0])
	}
}

// changeMembers changes the readers and the learners. A new reader's lease does not wait for the commit.
func (s *shardState) changeMembers(readers, learners planner.RegionSet) {
	p, input := s.partition, &s.input
	realMs := s.buildWritePath().CommitMs()
	for region := range (readers &^ input.Readers).All() {
		leaseMs := s.computeGrantMs(region)
		if !input.Members().Has(region) {
			leaseMs = max(s.buildWritePath().CommitMs()+leaseMs, learnerRoundTrips*input.RoundTripMs[input.Leader][region])
		}
		realMs = max(realMs, leaseMs)
		p.schedule(p.addRealMs(leaseMs), func() { input.Readers = input.Readers.With(region) })
	}
	for region := range (learners &^ input.Learners).All() {
		s.regions[region].stagedAt, s.learnerTimes = time.Time{}, append(s.learnerTimes, p.now)
		s.totals.findDay(p.findDay()).learnerCount++
	}
	for region := range (input.Learners &^ learners).All() {
		if s.regions[region].copiedWriteCount = s.writeCount; !p.options.DiscardCopies {
			input.Copies = input.Copies.With(region)
		}
	}
	s.startStep(realMs, func() { input.Readers, input.Learners, input.Copies = readers, learners, input.Copies&^learners })
}

// computeGrantMs returns the time until region has the grants of the leader and of one other voter.
func (s *shardState) computeGrantMs(region int) float64 {
	pathMs := math.Inf(1)
	for voter := range s.input.Voters.Without(s.input.Leader).All() {
		pathMs = min(pathMs, s.input.RoundTripMs[s.input.Leader][voter]+s.input.RoundTripMs[voter][region])
	}
	return pathMs / 2
}

func (s *shardState) startStep(realMs float64, finish func()) {
	s.busyUntil = s.partition.addRealMs(realMs + 5)
	s.partition.schedule(s.busyUntil, func() {
		finish()
		s.reconcile()
	})
}

func (s *shardState) transferLeader(plan planner.Plan) {
	p, input := s.partition, &s.input
	roundTripMs := input.RoundTripMs[input.Leader][plan.Leader]
	s.pausedUntil = p.addRealMs(handoffPauseRoundTrips * roundTripMs)
	s.startStep(transferRoundTrips*roundTripMs, func() {
		input.Leader, input.Readers, input.LastHandoff = plan.Leader, plan.Readers&input.Members(), p.now
		s.handoffTimes = append(s.handoffTimes, p.now)
		s.totals.findDay(p.findDay()).handoffCount++
		s.busyUntil = p.addRealMs(s.findFarthestMs(p.allRegions))
	})
}

func (s *shardState) swapVoter(incoming, outgoing int) {
	p, input := s.partition, &s.input
	s.startStep(s.buildWritePath().CommitMs()+swapRoundTrips*input.RoundTripMs[input.Leader][incoming], func() {
		input.Voters, input.Learners = input.Voters.Without(outgoing).With(incoming), input.Learners.Without(incoming).With(outgoing)
		s.swapTimes = append(s.swapTimes, p.now)
		s.totals.findDay(p.findDay()).swapCount++
	})
}

// updateStages starts the plan's copies, and returns the planned learners that exist or whose copy is ready.
func (s *shardState) updateStages() (learners planner.RegionSet) {
	p, input := s.partition, &s.input
	input.Staging = 0
	for index, required := range slices.Concat(s.plan.Additions, s.plan.Learners, s.plan.Copies) {
		state := &s.regions[required.Region]
		if !input.Learners.Has(required.Region) && (state.stagedAt.IsZero() || p.now.Sub(state.stagedAt) > time.Hour) {
			s.startCopy(required.Region)
		}
		if state.stagedAt.After(p.now) {
			input.Staging = input.Staging.With(required.Region)
			s.scheduleWake(state.stagedAt)
		} else if index < len(s.plan.Additions)+len(s.plan.Learners) {
			learners = learners.With(required.Region)
		}
	}
	return learners
}

func (s *shardState) startCopy(region int) {
	p, input, state := s.partition, &s.input, &s.regions[region]
	byteCount := float64(input.SizeBytes)
	if input.Copies.Has(region) {
		byteCount = float64((s.writeCount - state.copiedWriteCount) * p.source.ValueBytes)
	}
	realMs := stageRoundTrips * input.RoundTripMs[input.Leader][region]
	if rate := input.Regions[region].Load.BytesPerSecond; rate > 0 {
		if byteCount >= minStripedBytes {
			rate *= shard.VoterCount
		}
		realMs += 1000 * byteCount / rate
	}
	state.stagedAt, state.copiedWriteCount = p.addRealMs(realMs), s.writeCount
	s.totals.findDay(p.findDay()).stagedBytes += byteCount
	p.schedule(state.stagedAt, func() { input.Copies = input.Copies.With(region) &^ input.Members() })
}

func (s *shardState) findFarthestMs(regions planner.RegionSet) (roundTripMs float64) {
	for region := range regions.All() {
		roundTripMs = max(roundTripMs, s.input.RoundTripMs[s.input.Leader][region])
	}
	return roundTripMs
}

func (s *shardState) buildWritePath() *planner.WritePath {
	return new(s.input.NewWritePath(s.input.Leader, s.input.Voters, s.input.Readers|s.input.Caches))
}
