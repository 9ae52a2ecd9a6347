package membership

import "sunkv/internal/control/membership/clusterstate"

// State implements upgrade.Membership. It is safe for concurrent use.
func (s *Service) State() *clusterstate.State { return s.gossip.View().State }

// SubmitUpdate implements upgrade.Membership.
func (s *Service) SubmitUpdate(edit func(*clusterstate.Editor) error, done func(error)) {
	s.submitUpdate(edit, done)
}

// ObserveState implements upgrade.Membership.
func (s *Service) ObserveState(observer func()) {
	s.stateObservers = append(s.stateObservers, observer)
}
