package services

import (
	"sunkv/internal/placement/warmup"
	"sunkv/internal/topology"
)

func (s *Services) createWarmup() {
	config := warmup.Config{
		Loop: s.config.Loop, Network: s.config.Network, Liveness: s.Liveness, Versions: s.config.Versions, Host: s.Host, Self: s.config.Self.ID,
		EstimateReads: func(string) float64 { return 0 }, OnAnswer: s.Router.OnShardChange, OnSettled: func() {},
	}
	if s.Demand != nil {
		s.Demand.DeferForecasts()
		config.EstimateReads, config.OnSettled = s.Demand.EstimatePresentReads, s.Demand.ResumeForecasts
	}
	s.Warmup = warmup.New(config)
	s.Router.SetWarmup(s.Warmup)
}

// resolveReportLeader is resolveLeader, but needs no probe if the local replica or a summary names another node as the leader.
func (s *Services) resolveReportLeader(shardName string, done func(topology.NodeID, error)) {
	id, _ := s.Host.FindShard(shardName)
	status, _ := s.Host.Status(id)
	leader := status.Leader
	if leader == 0 {
		leader, _, _ = s.Warmup.FindLeader(id)
	}
	if leader != 0 && s.Liveness.IsResponsive(leader) {
		done(leader, nil)
	} else {
		s.resolveLeader(shardName, done)
	}
}
