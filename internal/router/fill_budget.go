package router

import (
	"time"

	"sunkv/internal/platform/flow"
	"sunkv/internal/platform/mono"
	"sunkv/internal/topology"
)

// The read window bounds replies, but a small result can come with the fill of a large record. Fills beyond
// exemptFillBytes and maxFillAmplification times their result therefore share one budget per region.
const (
	exemptFillBytes, maxFillAmplification = 4 << 10, 2
	// fillLinkShare is that budget, as a share of this node's part of the configured capacity of a link.
	fillLinkShare = 0.25
	// maxFillBacklog is how far the fills may be ahead of their budget.
	maxFillBacklog = 400 * time.Millisecond
)

// reserveFillBytes reports whether a reply to node, with a result of resultBytes, may carry a fill of fillBytes.
func (s *server) reserveFillBytes(node topology.NodeID, resultBytes, fillBytes int) bool {
	excessBytes, config := fillBytes-exemptFillBytes-maxFillAmplification*resultBytes, &s.router.config
	if excessBytes <= 0 || s.router.isInOwnRegion(node) {
		return true
	}
	member, _ := config.Topology.Node(node)
	now := s.router.loop.Now()
	startTime := max(now, s.fillEndTimes[member.Region])
	if startTime.Sub(now) > maxFillBacklog || config.Liveness.IsCongested(node) {
		return false
	}
	if s.fillEndTimes == nil {
		s.fillEndTimes = make(map[string]mono.Time)
	}
	rate := fillLinkShare * flow.ReadLinkRate(config.Topology) / flow.Rate(flow.CountLinkUsers(config.Topology))
	s.fillEndTimes[member.Region] = startTime.Add(rate.ComputeTransferTime(excessBytes))
	return true
}
