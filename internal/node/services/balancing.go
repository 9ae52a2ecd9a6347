package services

import "sunkv/internal/control/balancing"

func (s *Services) createBalancing() {
	s.Balancing = balancing.New(balancing.Config{
		Loop: s.config.Loop, Network: s.config.Network, Membership: s.Membership, Host: s.Host, DiskSpace: &s.DiskSpace, Logger: s.config.Logger,
		Versions: s.config.Versions, CountCopyBytes: func() uint64 { return s.Staging.Stats().RetainedBytes },
	})
	if !s.config.DisablePlanner {
		s.Demand.OnRequests = s.Balancing.CountRequests
		s.Balancing.ScheduleRound()
	}
}

// RemoveNode is balancing.Service.RemoveNodes for one name.
func (s *Services) RemoveNode(name string, done func(error)) {
	s.Balancing.RemoveNodes([]string{name}, done)
}
