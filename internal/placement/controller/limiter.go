package controller

import (
	"math"
	"slices"

	"sunkv/internal/replication/staging"
	"sunkv/internal/topology"
)

const (
	// Steps with slack start only while fewer than maxSlackChangeCount changes run, which spreads a wave over the time
	// that it has.
	maxSlackChangeCount = 32
	// Priority slackPriority is that of a step with slack, and idlePriority that of another for which no reads wait.
	slackPriority, idlePriority = 0, 1
	// Priority brokenPathPriority replaces idlePriority if the plan avoids a cut link. One cut affects all such shards at
	// once, so their limit is at most maxBrokenPathChangeCount. Each doubling of the waiting reads adds 1 to this priority.
	brokenPathPriority       = 2
	maxBrokenPathChangeCount = 256
	// At a budget, a shard that lacks a voter has repairPriority. A requested cache has cachePriority: it is the cheapest way
	// to end forwarded reads, and the busiest shards ask most often.
	repairPriority, cachePriority = shutdownPriority - 1, shutdownPriority - 2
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

func computePriority(current *reconcileState, hasSlack bool) int {
	if hasSlack {
		return slackPriority
	}
	input := &current.input
	var remoteReadsPerHour float64
	for region := range (input.Eligible &^ input.Readers).Without(input.Leader).All() {
		remoteReadsPerHour += estimatePresentReads(input, region)
	}
	priority := int(min(brokenPathPriority+math.Log2(1+remoteReadsPerHour/2), cachePriority))
	if priority == brokenPathPriority && !current.avoidsBrokenPath {
		return idlePriority
	}
	return priority
}

// computeLivePriority is computePriority for the reads that are being forwarded, without those of forecasts and hints.
func computeLivePriority(current *reconcileState, hasSlack bool) int {
	priority, input := computePriority(current, hasSlack), &current.input
	for region := range (input.Eligible &^ input.Readers).Without(input.Leader).All() {
		if input.Now.Sub(input.Regions[region].Live.LastRequest) < presentWindow {
			return priority
		}
	}
	if current.avoidsBrokenPath || input.Pin != nil {
		return max(priority, brokenPathPriority)
	}
	return min(priority, idlePriority)
}

// computeBudgetPriority is computeLivePriority, except that repairs and the catalog precede all other work.
func computeBudgetPriority(current *reconcileState, hasSlack bool) int {
	if current.led.isSystem() || slices.ContainsFunc(current.replacements, func(added replacement) bool { return added.priority == staging.PriorityRepair }) {
		return repairPriority
	}
	return computeLivePriority(current, hasSlack)
}

// estimateStepCosts returns the messages of next.
func (s *Service) estimateStepCosts(current *reconcileState, next step) (costs []messageCost) {
	for _, member := range current.status.Config.Members {
		costs = append(costs, messageCost{member.Node(), stepBytes})
	}
	if next.kind == stepReconfigure {
		for _, node := range s.planMemberChange(current).added {
			costs = append(costs, messageCost{node.ID, stepBytes + learnerBytes})
		}
	}
	return costs
}

// admitChange reports whether the node and its links have capacity for another change. If not, the shard is checked again once they have.
func (s *Service) admitChange(current *reconcileState, next step, costs []messageCost) bool {
	led, priority := current.led, computePriority(current, next.hasSlack)
	if s.drain.isShuttingDown || slices.ContainsFunc(current.status.Config.GetSettings().GetReaderNodes(), func(node uint64) bool { return s.IsShuttingDown(topology.NodeID(node)) }) {
		priority = shutdownPriority
	}
	if s.limiter.changeCount < s.limiter.findLimit(priority) {
		if priority == shutdownPriority || s.pollBudgets(current, computeBudgetPriority(current, next.hasSlack), costs...) {
			return true
		}
	} else if !led.isWaiting || priority > led.waitingPriority {
		led.isWaiting, led.waitingPriority = true, priority
		s.limiter.waiting[priority] = append(s.limiter.waiting[priority], led)
	}
	// The step may have become urgent by then.
	s.schedule.Add(led.id, urgentSlack/2)
	return false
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
