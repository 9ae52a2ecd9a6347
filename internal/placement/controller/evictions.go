package controller

import (
	"slices"
	"time"

	"sunkv/internal/topology"
)

// evictionLifetime lets a node delete the copy that its removed learner leaves. A later request then waits for its quota.
const evictionLifetime = time.Minute

// recordEviction records that node has no capacity for its learner of the shard.
func (s *Service) recordEviction(led *ledShard, node topology.NodeID) {
	led.state.Evictions = slices.DeleteFunc(led.state.Evictions, func(eviction *Eviction) bool { return eviction.Node == uint64(node) })
	led.state.Evictions = append(led.state.Evictions, &Eviction{Node: uint64(node), TimestampMs: s.config.Clock.ClusterTime().UnixMilli()})
}

// omitEvictedLearners leaves pinned learners and incoming voters in the plan.
func (s *Service) omitEvictedLearners(current *reconcileState) {
	state := current.led.state
	state.Evictions = slices.DeleteFunc(state.Evictions, func(eviction *Eviction) bool {
		return state.Pin != nil || s.config.Clock.ClusterTime().Sub(time.UnixMilli(eviction.TimestampMs)).Abs() >= evictionLifetime
	})
	if len(state.Evictions) == 0 {
		return
	}
	current.learners = slices.DeleteFunc(current.learners, func(learner replacement) bool {
		return slices.ContainsFunc(state.Evictions, func(eviction *Eviction) bool { return eviction.Node == uint64(learner.node) })
	})
	s.omitReadersWithoutReplica(current)
	s.schedule.Add(current.led.id, evictionLifetime)
}
