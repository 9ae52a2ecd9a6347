package router

import (
	"sunkv/internal/platform/flow"
	"sunkv/internal/topology"
)

// The read window bounds replies, but a small result can come with the fill of a large record. Fills beyond
// exemptFillBytes and maxFillAmplification times their result therefore share one budget per region instead.
const exemptFillBytes, maxFillAmplification = 4 << 10, 2

// countExcessBytes returns the part of a fill that is charged to that budget.
func countExcessBytes(resultBytes, fillBytes int) int {
	return max(fillBytes-exemptFillBytes-maxFillAmplification*resultBytes, 0)
}

// reserveFillBytes reports whether a reply to node, with a result of resultBytes, may carry a fill of fillBytes.
func (s *server) reserveFillBytes(node topology.NodeID, resultBytes, fillBytes int) bool {
	excessBytes, config := countExcessBytes(resultBytes, fillBytes), &s.router.config
	if excessBytes == 0 || s.router.isInOwnRegion(node) {
		return true
	}
	member, _ := config.Topology.Node(node)
	if s.fillBudgets == nil {
		s.fillBudgets = make(map[string]*flow.Budget)
	}
	budget := s.fillBudgets[member.Region]
	if budget == nil {
		budget = &flow.Budget{IsBounded: true}
		s.fillBudgets[member.Region] = budget
	}
	// Fills yield at the delay from which the requester's read window shrinks.
	delay := (config.Liveness.RoundTrip(node) - config.Liveness.BaseRoundTrip(node)) + flow.MaxQueueDelay - congestionDelay
	budget.Update(flow.ReadLinkShare(config.Topology), flow.Deferrable, delay, s.router.loop.Now())
	if budget.CountFreeBytes(flow.Deferrable) == 0 {
		return false
	}
	budget.Charge(flow.Deferrable, excessBytes)
	return true
}
