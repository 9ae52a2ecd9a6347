package membership

// SilenceDigest returns gossip.View.SilenceDigest. It is safe for concurrent use.
func (s *Service) SilenceDigest() uint64 { return s.gossip.View().SilenceDigest }
