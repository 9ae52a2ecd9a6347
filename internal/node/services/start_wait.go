package services

import (
	"sunkv/internal/node/readiness"
	"sunkv/internal/placement/controller"
)

// createStartWait leaves out a node that has no cluster on its disk, and so no replica.
func (s *Services) createStartWait() {
	if s.Membership.ClusterID() == 0 {
		return
	}
	s.Liveness.SetStarting(s.config.Versions.IsActive(7))
	s.StartWait = readiness.NewStartWait(readiness.StartWaitConfig{
		Loop: s.config.Loop, Logger: s.config.Logger, RejoinDelay: controller.RejoinDelay, CanServe: s.IsReady,
		HasLeases: s.Warmup.IsComplete, ReadUnleasedShare: s.Warmup.UnleasedShare,
		HasEarlierRegion: s.Liveness.HasEarlierRegion, OnEnd: func() { s.Liveness.SetStarting(false) },
	})
}
