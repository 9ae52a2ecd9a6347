package membership

// SilenceDigest returns gossip.View.SilenceDigest. It is safe for concurrent use.
func (s *Service) SilenceDigest() uint64 { return s.gossip.View().SilenceDigest }

// HasNoResponsivePeer returns gossip.View.HasNoResponsivePeer. It is safe for concurrent use.
func (s *Service) HasNoResponsivePeer() bool { return s.gossip.View().HasNoResponsivePeer }
