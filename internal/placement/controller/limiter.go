package controller

import (
	"math"
	"slices"
	"time"

	"sunkv/internal/platform/flow"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	// Steps with slack start only while fewer than maxSlackChangeCount changes run, which spreads a wave over the time
	// that it has.
	maxSlackChangeCount = 32
	// For returnDuration after an outage of a member's region, a step starts only while the running ones, at changeBytes each, take less than
	// maxReturnChangeDelay of the node's share of a link. More would delay revocations until node leases expire, which undoes
	// the earlier steps. See journal/return-congestion.md.
	changeBytes, maxReturnChangeDelay, returnDuration = 1 << 10, 100 * time.Millisecond, 2 * time.Minute
	// Priority slackPriority is that of a step with slack, and idlePriority that of another for which no reads wait.
	slackPriority, idlePriority = 0, 1
	// Priority brokenPathPriority replaces idlePriority if the plan avoids a cut link. One cut affects all such shards at
	// once, so their limit is at most maxBrokenPathChangeCount. Each doubling of the waiting reads adds 1 to this priority.
	brokenPathPriority       = 2
	maxBrokenPathChangeCount = 256
	// Priority shutdownPriority is that of a step that takes a lease from a node that is shutting down. DrainTimeout bounds
	// their time, so their limit is at least minShutdownChangeCount.
	shutdownPriority       = 32
	minShutdownChangeCount = 256
	priorityCount          = shutdownPriority + 1
)

// changeLimiter bounds a node's concurrent changes.
type changeLimiter struct {
	// maxChangeCount follows topology.Settings.MaxConcurrentChanges.
	changeCount, maxChangeCount int
	// waiting holds the waiting shards of each priority in order of arrival. An entry is obsolete unless its priority is
	// the shard's waitingPriority.
	waiting [priorityCount][]*ledShard
}

func (l *changeLimiter) findLimit(priority int) int {
	if priority == slackPriority {
		return min(l.maxChangeCount, maxSlackChangeCount)
	}
	if priority == brokenPathPriority {
		return min(l.maxChangeCount, maxBrokenPathChangeCount)
	}
	if priority == shutdownPriority {
		return max(l.maxChangeCount, minShutdownChangeCount)
	}
	return l.maxChangeCount
}

func computePriority(current *reconcileState, next step) int {
	if next.hasSlack {
		return slackPriority
	}
	input := &current.input
	var remoteReadsPerHour float64
	for region := range (input.Eligible &^ input.Readers).Without(input.Leader).All() {
		remoteReadsPerHour += estimatePresentReads(input, region)
	}
	priority := int(min(brokenPathPriority+math.Log2(1+remoteReadsPerHour/2), shutdownPriority-1))
	if priority == brokenPathPriority && !current.avoidsBrokenPath {
		return idlePriority
	}
	return priority
}

// admitChange reports whether the node has capacity for another change. If not, the shard is checked again once it has.
func (s *Service) admitChange(current *reconcileState, next step) bool {
	led, priority := current.led, computePriority(current, next)
	if s.drain.isShuttingDown || slices.ContainsFunc(current.status.Config.GetSettings().GetReaderNodes(), func(node uint64) bool { return s.IsShuttingDown(topology.NodeID(node)) }) {
		priority = shutdownPriority
	}
	if s.limiter.changeCount < s.limiter.findLimit(priority) && (priority == shutdownPriority || !s.exceedsReturnLimit(current)) {
		return true
	}
	if !led.isWaiting || priority > led.waitingPriority {
		led.isWaiting, led.waitingPriority = true, priority
		s.limiter.waiting[priority] = append(s.limiter.waiting[priority], led)
	}
	// The step may have become urgent by then.
	s.schedule.Add(led.id, urgentSlack/2)
	return false
}

func (s *Service) exceedsReturnLimit(current *reconcileState) bool {
	isReturning := slices.ContainsFunc(current.status.Config.Members, func(member *shard.Member) bool {
		returnTime := s.regionReturnTimes[member.Region]
		return returnTime != 0 && s.config.Loop.Now().Sub(returnTime) < returnDuration
	})
	return isReturning && s.limiter.changeCount*changeBytes >= flow.LimitToLinkShare(s.config.Topology, math.MaxInt32, maxReturnChangeDelay)
}

func (s *Service) releaseLimit(led *ledShard) {
	if led.isChanging {
		led.isChanging = false
		s.limiter.changeCount--
		s.resumeWaitingShards(1)
	}
}

// resumeWaitingShards checks up to count waiting shards for which there is capacity, highest priority first.
func (s *Service) resumeWaitingShards(count int) {
	limiter, resumedCount := &s.limiter, 0
	for priority := priorityCount - 1; priority >= 0; priority-- {
		queue := &limiter.waiting[priority]
		for ; len(*queue) > 0 && resumedCount < min(count, limiter.findLimit(priority)-limiter.changeCount); *queue = (*queue)[1:] {
			if led := (*queue)[0]; led.isWaiting && led.waitingPriority == priority && s.shards[led.id] == led {
				led.isWaiting = false
				resumedCount++
				s.schedule.Add(led.id, 0)
			}
		}
	}
}
