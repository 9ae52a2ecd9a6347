package services

import "time"

// ForwardingGrace lets peers finish the requests that they forwarded here before the last lease moved.
const ForwardingGrace = 500 * time.Millisecond

// Drain hands off this node's leases, and calls done once other nodes' requests no longer depend on it.
func (s *Services) Drain(done func()) {
	s.Host.Caches.StopCaches()
	s.Placement.Drain(func() {
		s.Router.AnnounceStop()
		s.config.Loop.NewTimer(done).Reset(ForwardingGrace)
	})
}
