package controller

import (
	"maps"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/topology"
)

const (
	// A node gets its leaders back at once after its first outage. After each further one that could have cost it
	// leaders, it must first stay live for a hold-down that doubles from minHoldDown to maxHoldDown.
	minHoldDown = 10 * time.Second
	maxHoldDown = 10 * time.Minute
	// outageLifetime is how long a node must be live for its next outage to count as the first.
	outageLifetime = 15 * time.Minute
)

// outage is the latest silence of a peer, as this node saw it.
type outage struct {
	// endedAt is 0 while the outage lasts.
	startedAt, endedAt mono.Time
	holdDown           time.Duration
	// earlierCount is the number of outages that have led up to this one, each within outageLifetime of the next.
	earlierCount int
}

// outageLog holds the peers that are silent, or were so within outageLifetime.
type outageLog map[topology.NodeID]outage

// observe records the health of node, and returns its latest outage or the zero value.
func (l outageLog) observe(node topology.NodeID, health topology.Health, now mono.Time) outage {
	latest, isKnown := l[node]
	isSilent, wasSilent := health == topology.Suspect || health == topology.Lost, isKnown && latest.endedAt == 0
	switch uptime := now.Sub(latest.endedAt); {
	case isSilent == wasSilent:
		return latest
	case wasSilent:
		latest.endedAt = now
	case !isKnown || uptime >= outageLifetime:
		latest = outage{startedAt: now}
	case uptime < latest.holdDown:
		latest = outage{startedAt: now, holdDown: latest.holdDown, earlierCount: latest.earlierCount + 1}
	default:
		latest = outage{startedAt: now, holdDown: min(max(2*latest.holdDown, minHoldDown), maxHoldDown), earlierCount: latest.earlierCount + 1}
	}
	l[node] = latest
	return latest
}

func (s *Service) findOutage(node topology.NodeID) outage {
	return s.outages.observe(node, s.config.Topology.Health(node), s.config.Loop.Now())
}

// recordOutages follows a change of clusterView.nodes.
func (s *Service) recordOutages() {
	isMember := make(map[topology.NodeID]bool, len(s.view.nodes))
	for _, node := range s.view.nodes {
		isMember[node.id] = true
		s.outages.observe(node.id, node.health, s.config.Loop.Now())
	}
	maps.DeleteFunc(s.outages, func(node topology.NodeID, _ outage) bool { return !isMember[node] })
	maps.DeleteFunc(s.budgets, func(node topology.NodeID, _ *peerBudget) bool { return !isMember[node] })
}

// pollHoldDown reports whether a live node is within its hold-down. If so, led is planned again when that ends.
func (s *Service) pollHoldDown(led *ledShard, node topology.NodeID) bool {
	latest := s.findOutage(node)
	return latest.endedAt != 0 && !s.pollDeadline(led, latest.endedAt.Add(latest.holdDown))
}

// pollDeadline reports whether deadline has passed. If not, led is planned again then.
func (s *Service) pollDeadline(led *ledShard, deadline mono.Time) bool {
	remaining := deadline.Sub(s.config.Loop.Now())
	if remaining > 0 {
		s.schedule.Add(led.id, remaining)
	}
	return remaining <= 0
}
