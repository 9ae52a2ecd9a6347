package shard

// TermEpochShift is the position of the term epoch in a Raft term. A voter that serves after an accepted loss moves its
// shard to a higher epoch. Entries of the lost history then share no term with those that reuse their indexes.
const TermEpochShift = 32

// ComputeTermEpoch returns the term epoch of term, which is 0 in a shard without an accepted loss.
func ComputeTermEpoch(term uint64) uint32 { return uint32(term >> TermEpochShift) }

// WithTermEpoch returns c, or a copy of it, with termEpoch as its TermEpoch.
func (c *Config) WithTermEpoch(termEpoch uint32) *Config {
	if c.TermEpoch != termEpoch {
		c = c.CloneVT()
		c.TermEpoch = termEpoch
	}
	return c
}
