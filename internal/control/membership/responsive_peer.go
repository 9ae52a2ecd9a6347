package membership

// HasNoResponsivePeer returns gossip.View.HasNoResponsivePeer. It is safe for concurrent use.
func (s *Service) HasNoResponsivePeer() bool { return s.gossip.View().HasNoResponsivePeer }
