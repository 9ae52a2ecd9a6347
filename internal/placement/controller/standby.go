package controller

import (
	"maps"
	"slices"
	"time"

	"sunkv/internal/placement/planner"
	"sunkv/internal/replication/staging"
	"sunkv/internal/shard"
)

const (
	// refusalLifetime is how long a shard plans without standby copies after one was refused. An attempt that fails
	// can cost two whole copies.
	refusalLifetime = 7 * 24 * time.Hour
	// copyValueLifetime is how long the value that a leader gave a copy counts.
	copyValueLifetime = planner.MoveWindow
)

// copyValue is what a leader's last request said that a copy on this node saves.
type copyValue struct {
	expectedReads float64
	requestedAt   time.Time
}

// findCopyBudget returns how the setting max_copies constrains a shard. A refusal under a lower setting is void.
func (s *Service) findCopyBudget(state *State, now time.Time) planner.CopyBudget {
	maxCopies, refusal := s.config.Topology.Settings().MaxCopies, state.GetRefusal()
	switch {
	case maxCopies == 0:
		return planner.CopiesUnlimited
	case refusal.GetMaxCopies() >= maxCopies && !isOutsideWindow(refusal.GetMinute(), uint32(now.Unix()/60), refusalLifetime):
		return planner.CopiesRefused
	}
	return planner.CopiesLimited
}

// recordRefusal records that region has no capacity for a standby copy of the shard.
func (s *Service) recordRefusal(led *ledShard, region string) {
	led.state.Refusal = &Refusal{Minute: uint32(s.config.Clock.Now().Unix() / 60), MaxCopies: s.config.Topology.Settings().MaxCopies}
	led.state.CopyRegions = slices.DeleteFunc(led.state.CopyRegions, func(name string) bool { return name == region })
}

// recordCopyValue keeps the value of a requested copy, which the node's own demand does not show for a quorum partner.
func (s *Service) recordCopyValue(id shard.ID, expectedReads float64) {
	s.copyValues[id] = copyValue{expectedReads: expectedReads, requestedAt: s.config.Clock.Now()}
}

// computeUsefulness values a copy on this node for eviction.
func (s *Service) computeUsefulness(retained staging.Copy) float64 {
	return max(s.config.Demand.EstimateReads(retained.Name), s.copyValues[retained.ID].expectedReads)
}

func (s *Service) expireCopyValues() {
	now := s.config.Clock.Now()
	maps.DeleteFunc(s.copyValues, func(_ shard.ID, value copyValue) bool { return now.Sub(value.requestedAt).Abs() > copyValueLifetime })
}
