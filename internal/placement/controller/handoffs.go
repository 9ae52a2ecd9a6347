package controller

import (
	"maps"
	"slices"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/topology"
)

const (
	handoffWindow = time.Hour
	handoffBucket = 5 * time.Minute
)

type handoffKey struct {
	bucketStart time.Time
	region      string
}

// handoffLog holds a node's latest handoffs for the dashboard, and their counts within handoffWindow.
type handoffLog struct {
	recent []adminapi.Handoff
	counts map[handoffKey]int
}

func (l *handoffLog) expireCounts(now time.Time) {
	maps.DeleteFunc(l.counts, func(key handoffKey, _ int) bool { return now.Sub(key.bucketStart).Abs() > handoffWindow })
}

func (s *Service) logHandoff(led *ledShard, successor topology.NodeID) {
	target, isKnown := s.config.Topology.Node(successor)
	if !isKnown || led.isSystem() {
		return
	}
	log, now := &s.handoffs, s.config.Clock.Now().UTC()
	log.recent = slices.Insert(log.recent[:min(len(log.recent), adminapi.MaxListedShardCount-1)], 0, adminapi.Handoff{Shard: led.name, To: target.Region, At: now})
	if log.counts == nil {
		log.counts = make(map[handoffKey]int)
	}
	key := handoffKey{now.Truncate(handoffBucket), target.Region}
	if log.counts[key]++; log.counts[key] == 1 {
		log.expireCounts(now)
	}
}

// SummarizeHandoffs returns this node's latest handoffs, newest first, and the last hour's counts by target region.
func (s *Service) SummarizeHandoffs() (recent []adminapi.Handoff, countByRegion map[string]int) {
	s.handoffs.expireCounts(s.config.Clock.Now())
	countByRegion = make(map[string]int)
	for key, count := range s.handoffs.counts {
		countByRegion[key.region] += count
	}
	return slices.Clone(s.handoffs.recent), countByRegion
}
