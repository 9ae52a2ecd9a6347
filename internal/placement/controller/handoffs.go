package controller

import (
	"maps"
	"slices"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	handoffWindow = time.Hour
	// maxLoggedHandoffCount bounds the memory of a handoffLog, whose window is shorter beyond it.
	maxLoggedHandoffCount = 1 << 16
)

// handoffLog holds the handoffs that a node gave and the failovers that it won. The overview and the description of a
// shard both count from it, so they agree.
type handoffLog struct {
	// recent is sorted from the newest on, and window from the oldest within handoffWindow on.
	recent, window []adminapi.Handoff
	// countByTarget and failoverCount sum window.
	countByTarget map[string]int
	failoverCount int
}

func (l *handoffLog) addToCounts(handoff adminapi.Handoff, sign int) {
	if l.countByTarget == nil {
		l.countByTarget = make(map[string]int)
	}
	if handoff.IsFailover {
		l.failoverCount += sign
	} else {
		l.countByTarget[handoff.To] += sign
	}
}

func (l *handoffLog) expireEntries(now time.Time) {
	for len(l.window) > maxLoggedHandoffCount || len(l.window) > 0 && now.Sub(l.window[0].At).Abs() > handoffWindow {
		l.addToCounts(l.window[0], -1)
		l.window = l.window[1:]
	}
}

func (l *handoffLog) addEntry(handoff adminapi.Handoff) {
	l.recent = slices.Insert(l.recent[:min(len(l.recent), adminapi.MaxListedShardCount-1)], 0, handoff)
	l.window = append(l.window, handoff)
	l.addToCounts(handoff, 1)
	l.expireEntries(handoff.At)
}

func (l *handoffLog) countShardEntries(name string, now time.Time) (counts adminapi.LeaderChanges) {
	l.expireEntries(now)
	for index := range l.window {
		if handoff := &l.window[index]; handoff.Shard == name && handoff.IsFailover {
			counts.FailoverCount++
		} else if handoff.Shard == name {
			counts.HandoffCount++
		}
	}
	return counts
}

func (s *Service) logHandoff(led *ledShard, successor topology.NodeID) {
	if target, isKnown := s.config.Topology.Node(successor); isKnown && !led.isSystem() {
		s.handoffs.addEntry(adminapi.Handoff{Shard: led.name, From: s.self.Region, To: target.Region, At: s.config.Clock.Now().UTC()})
	}
}

// logFailover runs at the start of each term that this node leads.
func (s *Service) logFailover(led *ledShard, status shard.Status) {
	if predecessor, isKnown := s.config.Topology.Node(status.Predecessor); status.IsFailover && isKnown && predecessor.ID != s.self.ID && !led.isSystem() {
		s.handoffs.addEntry(adminapi.Handoff{Shard: led.name, From: predecessor.Region, To: s.self.Region, At: s.config.Clock.Now().UTC(), IsFailover: true})
	}
}

// SummarizeHandoffs fills in the handoffs and the failovers of activity.
func (s *Service) SummarizeHandoffs(activity *adminapi.Activity) {
	log := &s.handoffs
	log.expireEntries(s.config.Clock.Now())
	activity.RecentHandoffs, activity.HandoffCounts, activity.FailoverCount = slices.Clone(log.recent), maps.Clone(log.countByTarget), log.failoverCount
}
