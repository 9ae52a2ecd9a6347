package controller

import (
	"cmp"
	"slices"
	"time"

	"sunkv/internal/placement/planner"
	"sunkv/internal/platform/mono"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// partitionDelay is how long a topology.BrokenPath must last to count. The first reports of a failed node look the same.
const partitionDelay = 750 * time.Millisecond

// brokenPathState is what this node has seen of a topology.BrokenPath.
type brokenPathState struct {
	since       mono.Time
	isConfirmed bool
}

// pollBrokenPaths reports whether the set of confirmed paths has changed.
func (s *Service) pollBrokenPaths() (isChanged bool) {
	previous, now := s.view.brokenPaths, s.config.Loop.Now()
	s.view.brokenPaths = nil
	if paths := s.config.Topology.BrokenPaths(); len(paths) > 0 {
		s.view.brokenPaths = make(map[topology.BrokenPath]brokenPathState, len(paths))
		for _, path := range paths {
			since := cmp.Or(previous[path].since, now)
			state := brokenPathState{since: since, isConfirmed: now.Sub(since) >= partitionDelay}
			s.view.brokenPaths[path], isChanged = state, isChanged || state.isConfirmed != previous[path].isConfirmed
			delete(previous, path)
		}
	}
	for _, state := range previous {
		isChanged = isChanged || state.isConfirmed
	}
	return isChanged
}

// avoidBrokenPaths replaces a planned leader that cannot reach a region with users by a voter that reaches them all.
// Above all, every region must be within one relay of the leader, because a request passes no more.
func (s *Service) avoidBrokenPaths(current *reconcileState) {
	if len(s.view.brokenPaths) == 0 {
		return
	}
	input, plan := &current.input, &current.plan
	isBroken := func(from, to int) bool {
		return s.view.brokenPaths[topology.BrokenPath{FromRegion: s.view.regions[from], To: current.regions[to].target}].isConfirmed
	}
	isCut := func(first, second int) bool { return isBroken(first, second) || isBroken(second, first) }
	// A region that only this node cannot hear is unavailable, but can relay for others.
	relays := slices.DeleteFunc(slices.Collect(input.Eligible.All()), func(region int) bool {
		return !input.Available.Has(region) && !isBroken(input.Leader, region)
	})
	var partitioned, unreachable planner.RegionSet
	for region := range s.view.regions {
		hasUsers := estimatePresentReads(input, region) > 0 || input.Now.Sub(input.Regions[region].Live.LastRequest) < presentWindow ||
			input.Pin != nil && input.Pin.Readers.With(input.Pin.Leader).Has(region)
		for voter := range input.Voters.All() {
			// A new leader does not know the users yet, and must not hand back meanwhile.
			if isCut(voter, region) && (hasUsers || input.IsHeld && voter != input.Leader) {
				partitioned = partitioned.With(voter)
			}
			if isCut(voter, region) && !slices.ContainsFunc(relays, func(relay int) bool { return !isCut(region, relay) && !isCut(relay, voter) }) {
				unreachable = unreachable.With(voter)
			}
		}
	}
	candidates, mustLeave := input.Voters&input.Available, false
	for _, avoided := range []planner.RegionSet{unreachable, partitioned} {
		if candidates&^avoided != 0 {
			candidates, mustLeave = candidates&^avoided, mustLeave || avoided.Has(plan.Leader)
		}
	}
	if mustLeave {
		leader := input.Leader
		if !candidates.Has(leader) {
			roundTrips := input.RoundTripMs[plan.Leader]
			leader = slices.MinFunc(slices.Collect(candidates.All()), func(a, b int) int { return cmp.Compare(roundTrips[a], roundTrips[b]) })
		}
		current.overrideLeader(leader)
		current.avoidsBrokenPath = true
	}
}

// awaitsLinkConfirmation reports whether a swap must wait for proof that the link to its incoming voter still works. In a split
// that no heartbeat has revealed yet, the old voters would commit a joint configuration that has a quorum on neither side.
func (s *Service) awaitsLinkConfirmation(led *ledShard, incoming *shard.Member) bool {
	// On a congested link every echo is late, and after maxWait a split has shown as silence.
	const maxEchoAge, maxWait = busyRetryDelay + 20*time.Millisecond, time.Second
	now := s.config.Loop.Now()
	sentAt := now.Add(-maxEchoAge - s.config.Topology.RoundTrip(s.self.Region, incoming.Region))
	if led.confirmingSince = cmp.Or(led.confirmingSince, now); s.config.Host.ConfirmLink(incoming.Node(), sentAt) || now.Sub(led.confirmingSince) >= maxWait {
		led.confirmingSince = 0
	}
	return led.confirmingSince != 0
}
