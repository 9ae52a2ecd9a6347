package shard

// FindReplacement returns the shard whose name this one has taken, and the backup from which it was loaded, even if it
// has been recovered since. It returns 0 and nil for any other shard.
func (s *Settings) FindReplacement() (replacedID uint64, origin *Origin) {
	if s.GetReplacedId() != 0 {
		return s.ReplacedId, s.Origin
	}
	return s.GetInheritedReplacedId(), s.GetInheritedOrigin()
}
