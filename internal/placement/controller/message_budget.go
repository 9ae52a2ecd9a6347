package controller

import (
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/flow"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// Caches, requests for copies and steps all send messages on the connection that live writes use. Each is therefore charged
// to the flow.Budget of every node of another region that it concerns.

const (
	// These are the bytes that the leader sends to a node: for a cache, an invitation alone, a request for a copy, a step
	// to each member, and in addition to a new learner. Records have the budget of package bandwidth.
	cacheBytes, invitationBytes, stageBytes, stepBytes, learnerBytes = 512, 64, 384, 640, 1536
	// budgetInterval separates the checks of a budget for which shards wait.
	budgetInterval = 20 * time.Millisecond
	// maxResumedCount bounds the shards that one check resumes.
	maxResumedCount = 1024
	// followUpDuration is how long a shard's further work precedes the first work of other shards of its priority.
	followUpDuration = readyLifetime
	// A rank is twice a priority, plus 1 within followUpDuration.
	budgetRankCount = 2 * priorityCount
)

// messageCost is what some work sends to node.
type messageCost struct {
	node      topology.NodeID
	byteCount int
}

// peerBudget is the budget of one node, with the shards that wait for it.
type peerBudget struct {
	flow.Budget
	node topology.NodeID
	// waiting holds the shards of each rank in order of arrival. An entry is obsolete unless waitingRanks has that rank for it.
	waiting      [budgetRankCount][]budgetWaiter
	waitingRanks map[shard.ID]int
	timer        eventloop.Timer
}

type budgetWaiter struct {
	id        shard.ID
	byteCount int
}

// findHighestRank returns that of the waiting shards, or 0.
func (b *peerBudget) findHighestRank() int {
	rank := budgetRankCount - 1
	for rank > 0 && len(b.waiting[rank]) == 0 {
		rank--
	}
	return rank
}

// updateBudget returns the current budget of node, or nil if messages to node use no link between regions.
func (s *Service) updateBudget(node topology.NodeID, urgency flow.Urgency) *peerBudget {
	clusterView, now := s.config.Topology, s.config.Loop.Now()
	member, isKnown := clusterView.Node(node)
	if !isKnown || member.Region == s.self.Region || clusterView.Health(node).IsSilent() {
		return nil
	}
	budget := s.budgets[node]
	if budget == nil {
		budget = &peerBudget{node: node, waitingRanks: make(map[shard.ID]int)}
		budget.timer = s.config.Loop.NewTimer(func() { s.resumeBudgetWaiters(budget) })
		s.budgets[node] = budget
	}
	budget.RecordTraffic(s.countTrafficBytes(member.Region))
	budget.Update(flow.ReadLinkShare(clusterView), urgency, s.config.Links.MeasureQueueDelay(node), now)
	return budget
}

// countTrafficBytes returns the bytes that this node has exchanged with region. A queue in either direction delays an echo.
func (s *Service) countTrafficBytes(region string) (totalBytes uint64) {
	for class := range peer.MeteredClassCount {
		sentBytes, receivedBytes := s.config.Network.Traffic(region, class)
		totalBytes += sentBytes + receivedBytes
	}
	return totalBytes
}

func (s *Service) computeBudgetRank(led *ledShard, priority int) int {
	if led.chargedAt != 0 && s.config.Loop.Now().Sub(led.chargedAt) < followUpDuration {
		return 2*priority + 1
	}
	return 2 * priority
}

// findExhaustedBudget returns the first budget of costs that has nothing for work of rank, with its cost. It returns nil if all have.
func (s *Service) findExhaustedBudget(rank int, costs []messageCost) (exhausted *peerBudget, byteCount int) {
	urgency := findUrgency(rank / 2)
	for _, cost := range costs {
		if budget := s.updateBudget(cost.node, urgency); budget != nil && (budget.CountFreeBytes(urgency) == 0 || budget.findHighestRank() > rank) {
			return budget, cost.byteCount
		}
	}
	return nil, 0
}

func findUrgency(priority int) flow.Urgency {
	switch {
	case priority >= repairPriority:
		return flow.Repair
	case priority > idlePriority:
		return flow.Awaited
	default:
		return flow.Deferrable
	}
}

// pollBudgets reports whether the budgets allow work with costs now. If not, the shard is checked again once they may.
// Once a plan has been charged for a node, the rest of its work for that node follows at once.
func (s *Service) pollBudgets(current *reconcileState, priority int, costs ...messageCost) bool {
	var newCosts []messageCost
	for _, cost := range costs {
		if !current.chargedNodes[cost.node] {
			newCosts = append(newCosts, cost)
		}
	}
	id, rank := current.led.id, s.computeBudgetRank(current.led, priority)
	budget, byteCount := s.findExhaustedBudget(rank, newCosts)
	if budget == nil {
		return true
	}
	if len(budget.waitingRanks) == 0 {
		budget.timer.Reset(budgetInterval)
	}
	if waitingRank, isWaiting := budget.waitingRanks[id]; !isWaiting || rank > waitingRank {
		budget.waitingRanks[id], budget.waiting[rank] = rank, append(budget.waiting[rank], budgetWaiter{id, byteCount})
	}
	return false
}

// chargeBudgets accounts for work that has started.
func (s *Service) chargeBudgets(current *reconcileState, priority int, costs ...messageCost) {
	for _, cost := range costs {
		if budget := s.updateBudget(cost.node, findUrgency(priority)); budget != nil {
			budget.Charge(findUrgency(priority), cost.byteCount)
		}
		if current.chargedNodes == nil {
			current.chargedNodes = make(map[topology.NodeID]bool)
		}
		current.chargedNodes[cost.node] = true
	}
	current.led.chargedAt = s.config.Loop.Now()
}

// reserveBudget is pollBudgets, followed by chargeBudgets if that allows the work.
func (s *Service) reserveBudget(current *reconcileState, priority int, cost messageCost) bool {
	isAllowed := s.pollBudgets(current, priority, cost)
	if isAllowed {
		s.chargeBudgets(current, priority, cost)
	}
	return isAllowed
}

// resumeBudgetWaiters checks the waiting shards for which budget has bytes, highest rank first.
func (s *Service) resumeBudgetWaiters(budget *peerBudget) {
	isLimited, resumedBytes, resumedCount := s.updateBudget(budget.node, findUrgency(budget.findHighestRank()/2)) != nil, 0, 0
	for rank := budgetRankCount - 1; rank >= 0; rank-- {
		queue := &budget.waiting[rank]
		for ; len(*queue) > 0 && resumedCount < maxResumedCount && (!isLimited || resumedBytes < budget.CountFreeBytes(findUrgency(rank/2))); *queue = (*queue)[1:] {
			waiter := (*queue)[0]
			if waitingRank, isWaiting := budget.waitingRanks[waiter.id]; isWaiting && waitingRank == rank {
				delete(budget.waitingRanks, waiter.id)
				resumedBytes, resumedCount = resumedBytes+waiter.byteCount, resumedCount+1
				s.schedule.Add(waiter.id, 0)
			}
		}
	}
	if len(budget.waitingRanks) > 0 {
		budget.timer.Reset(budgetInterval)
	} else {
		clear(budget.waiting[:])
	}
}
