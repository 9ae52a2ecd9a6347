package gossip

import "time"

// recentExchangeAge is the age up to which an exchange shows that a neighbor is connected.
const recentExchangeAge = idleGossipInterval + 5*time.Second

// CountRegionsWithoutLaterState counts this node's region, and those in which a recent exchange with a neighbor that still
// responds has shown no later State than this node's.
func (s *Service) CountRegionsWithoutLaterState() int {
	regions := map[string]bool{s.config.Self.Region: true}
	for _, n := range s.gossip.neighbors {
		isRecent := n.lastExchange != 0 && s.config.Loop.Now().Sub(n.lastExchange) < recentExchangeAge
		if member := s.layout.State.FindMember(n.id); member != nil && isRecent && s.config.Liveness.SilentFor(n.id) == 0 && n.version <= s.layout.State.Version {
			regions[member.Region] = true
		}
	}
	return len(regions)
}
