package controller

import (
	"slices"
	"time"

	"sunkv/internal/placement/planner"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	// burstWindow is the mean age of the reads in shard.CacheRequest.ForwardedReadCount. Those of a younger session count as
	// spread over its age, and at least minBurstWindow.
	burstWindow, minBurstWindow = 15 * time.Second, time.Second
	// cacheTrialDuration is the scenario time for which a new cache stays open whatever the plan. Demand reports then
	// show whether its first reads were the start of a session.
	cacheTrialDuration = 10 * time.Second
	// cacheTrialInterval is the scenario time after the plan has closed a cache in which a burst of reads opens none.
	cacheTrialInterval = 10 * time.Minute
	// recentRequestAge is the real time after a region's last request in which its node is invited to open a cache.
	recentRequestAge = 2 * time.Second
	// invitationInterval is below the time after which a cache without reads closes.
	invitationInterval = 30 * time.Second
	// invitationPresence is the forecast presence from which a region has a cache before its first read.
	invitationPresence = 0.5
	// maxArrivalWait is the real age up to which a cache defers a handoff. A replica replaces that of a small shard sooner.
	maxArrivalWait = 5 * time.Second
)

// CacheHost is the part of leasecache.Manager that controls the leased caches of the shards that this node leads.
type CacheHost interface {
	SetCachePolicy(func(shard.CacheRequest) bool)
	ListCaches(shard.ID) []shard.CacheInfo
	CloseCache(shard.ID, topology.NodeID)
	InviteCache(shard.ID, topology.NodeID)
}

// Links is the part of replica.Links that measures queues.
type Links interface {
	MeasureQueueDelay(topology.NodeID) time.Duration
	HasRecentQueue(topology.NodeID) bool
}

// describeCaches fills in the regions with a cache.
func (s *Service) describeCaches(current *reconcileState) {
	current.caches = s.config.Caches.ListCaches(current.led.id)
	for _, cache := range current.caches {
		current.input.Caches = current.input.Caches.With(s.view.findRegion(cache.Region))
	}
}

// admitCache decides a node's request for a cache, which precedes the demand report of its first reads.
func (s *Service) admitCache(request shard.CacheRequest) bool {
	led := s.shards[request.ID]
	if led == nil {
		return request.IsResumption
	}
	if index := slices.Index(led.invitedNodes, request.Node); index >= 0 {
		led.invitedNodes = slices.Delete(led.invitedNodes, index, index+1)
		return request.IsResumption || s.isCacheUseful(request)
	}
	cost := messageCost{request.Node, cacheBytes}
	if exhausted, _ := s.findExhaustedBudget(2*cachePriority+1, []messageCost{cost}); exhausted != nil || !request.IsResumption && !s.isCacheUseful(request) {
		return false
	}
	s.chargeBudgets(&reconcileState{led: led}, cachePriority, cost)
	return true
}

// isCacheUseful reports whether the plan has a use for a new cache, or would have one if its first reads continued.
func (s *Service) isCacheUseful(request shard.CacheRequest) bool {
	led, region := s.shards[request.ID], s.view.findRegion(request.Region)
	status, ok := s.config.Host.Status(request.ID)
	if !ok || status.Term != led.term || status.Config.IsJoint() || led.isSystem() || region == planner.NoRegion {
		return false
	}
	current := s.planShard(led, status)
	if current == nil || s.hasCaughtUpMember(current, region) {
		return false
	}
	return current.plan.Caches.Has(region) || s.admitsTrial(current, region, request.ForwardedReadCount)
}

// admitsTrial reports whether region would hold a lease if it kept the rate of its last readCount reads. A single read has no rate.
func (s *Service) admitsTrial(current *reconcileState, region int, readCount uint32) bool {
	input := current.input
	if input.Now.Sub(time.Unix(current.led.cacheClosedSecond, 0)).Abs() < cacheTrialInterval {
		return false
	}
	// The region's forecast is on the leader that has failed.
	if current.led.state.FailbackRegion == s.view.regions[region] {
		return true
	}
	input.Regions, input.Available, input.IsHeld = slices.Clone(input.Regions), input.Available.With(region)&input.Eligible, false
	live := &input.Regions[region].Live
	if input.Now.Sub(live.LastRequest).Abs() > planner.SessionGap {
		*live = planner.Live{Start: input.Now}
	}
	live.LastRequest, live.RequestCount = input.Now, max(live.RequestCount, int(readCount))
	windowHours := min(max(input.Now.Sub(live.Start).Hours()/input.Speed, minBurstWindow.Hours()), burstWindow.Hours())
	live.ReadsPerHour = max(live.ReadsPerHour, (float64(readCount)-1)/windowHours/input.Speed)
	return s.planner.ComputePlan(&input).Caches.Has(region)
}

// hasCaughtUpMember reports whether a replica in region could get a lease as soon as a cache.
func (s *Service) hasCaughtUpMember(current *reconcileState, region int) bool {
	return slices.ContainsFunc(current.status.Config.Members, func(member *shard.Member) bool {
		return member.Region == s.view.regions[region] && s.isCaughtUp(current.led.id, member)
	})
}

func (s *Service) isCaughtUp(id shard.ID, member *shard.Member) bool {
	return member.Node() == s.self.ID || s.config.Host.Progress(id, member.Node()).IsCaughtUp
}

// updateCaches closes the caches that the plan has no use for, and invites those that it lacks.
func (s *Service) updateCaches(current *reconcileState) {
	led, input := current.led, &current.input
	for _, cache := range current.caches {
		if input.IsHeld || current.plan.Caches.With(input.Leader).Has(s.view.findRegion(cache.Region)) {
			continue
		}
		if remaining := s.computeRealDelay(input.Now.Add(cacheTrialDuration)) - cache.Age; remaining > 0 {
			s.schedule.Add(led.id, remaining)
			continue
		}
		led.cacheClosedSecond = input.Now.Unix()
		s.config.Caches.CloseCache(led.id, cache.Node)
	}
	for region := range (current.plan.Caches &^ input.Caches).Without(input.Leader).All() {
		if !led.isSystem() && input.Now.Sub(input.Regions[region].Live.LastRequest).Seconds() < recentRequestAge.Seconds()*input.Speed {
			s.inviteCache(current, region, false)
		}
	}
	for region := range (current.plan.Caches & input.Available &^ input.Members()).All() {
		if prediction := input.Regions[region].Prediction; prediction != nil && prediction.At(input.Now.Add(presentWindow)).Presence >= invitationPresence {
			s.inviteCache(current, region, true)
			s.schedule.Add(led.id, invitationInterval)
		}
	}
}

// inviteCache asks the node that takes the region's clients to open a cache, unless a replica can serve them.
func (s *Service) inviteCache(current *reconcileState, region int, hasSlack bool) {
	node := current.regions[region].target
	if s.readHealth(node) != topology.Live {
		node = s.config.Topology.SlotSubstitute(s.view.regions[region], current.led.slot)
	}
	// Behind a queue, a cache would delay the catch-up of the node's own replica.
	if node == 0 || s.hasCaughtUpMember(current, region) || current.status.Config.FindNode(node) != nil && s.config.Links.HasRecentQueue(node) {
		return
	}
	led, cost := current.led, messageCost{node, invitationBytes}
	isNew := !current.input.Caches.Has(region)
	if isNew {
		cost.byteCount += cacheBytes
	}
	if s.reserveBudget(current, computeLivePriority(current, hasSlack), cost) {
		if isNew && !slices.Contains(led.invitedNodes, node) {
			led.invitedNodes = append(led.invitedNodes, node)
		}
		s.config.Caches.InviteCache(led.id, node)
	}
}

// awaitsArrival reports whether a handoff that only demand causes waits for a region's new cache to be replaced by a replica.
// The handoff would close that cache for two round trips, and withdraw the region's copy.
func (s *Service) awaitsArrival(current *reconcileState) bool {
	input := &current.input
	followsDemand := current.plan.Leader != input.Leader && input.Pin == nil && input.Available.Has(input.Leader) && !current.isFailback && !current.avoidsBrokenPath
	return followsDemand && slices.ContainsFunc(current.caches, func(cache shard.CacheInfo) bool { return cache.Age < maxArrivalWait })
}
