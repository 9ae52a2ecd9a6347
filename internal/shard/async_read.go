package shard

// Holder is the kind of a lease holder.
type Holder uint8

// The kinds of holders. HolderFollower includes learners.
const (
	HolderLeader Holder = iota
	HolderFollower
	HolderCache
)

// ReadReport is the end of a read of Host.StartRead.
type ReadReport struct {
	// Outcome is OutcomeDone or OutcomeEmpty with a Result, and OutcomeRedirect if another node should serve the read.
	// With OutcomeUnknown, the caller repeats the read on the event loop.
	Outcome Outcome
	Result  []byte
	Holder  Holder
}

// HasResult reports whether the read has succeeded.
func (r *ReadReport) HasResult() bool { return r.Outcome == OutcomeDone || r.Outcome == OutcomeEmpty }
