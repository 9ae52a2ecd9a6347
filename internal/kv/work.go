package kv

// WorkEstimator is implemented by a StateMachine that can classify a write before it is applied.
type WorkEstimator interface {
	// MayRunLong reports whether Apply can take long enough for payload to delay other shards. It affects no result.
	MayRunLong(payload []byte) bool
	// EstimateGrowth describes what Apply can add to the records for payload.
	EstimateGrowth(payload []byte) Growth
}

// ProgramDetector is implemented by a StateMachine whose payloads can contain programs.
type ProgramDetector interface {
	// RunsProgram reports whether payload can take long even without records.
	RunsProgram(payload []byte) bool
}

// PopDetector is implemented by a StateMachine that has pops.
type PopDetector interface {
	// IsPop returns Request.IsPop for payload. It affects no result.
	IsPop(payload []byte) bool
}

// Growth describes what a write can add to the records of its shard.
type Growth struct {
	// AddsData reports that the write can store new user data, or a copy of some.
	AddsData bool
	// AmplifiedBytes bounds the part of that data which the size of the payload does not bound.
	AmplifiedBytes int
	// ShardSizeFactor, unless it is 0, also bounds AmplifiedBytes, as a multiple of the size of the shard's records and pending payloads.
	ShardSizeFactor int
	// MetadataBytes estimates the records that it can store even without AddsData, such as timers and tokens.
	MetadataBytes int
	// RewrittenBytes bounds the data that it can write again. Only a compaction frees the old version.
	RewrittenBytes int
	// RecordCount estimates the records that its payload adds, such as the elements of a collection.
	RecordCount int
	// IsPop is Request.IsPop.
	IsPop bool
}

// WorkCounter is implemented by a Txn whose shard limits the work of its unapplied entries.
type WorkCounter interface {
	// AddWork reports the work of an Apply: the record bytes that it accessed, plus a charge for its processor time. Whether
	// later entries are applied depends on it, so it must be as deterministic as the effects.
	AddWork(workBytes int)
}

// UnloggedTxn is a Txn of no log entry. No replica repeats its Apply, which may therefore draw random numbers.
type UnloggedTxn interface{ MarkUnlogged() }

// Prefetcher is implemented by a StateMachine whose records can be read before an entry is applied.
type Prefetcher interface {
	// Prefetch accesses the records that Apply would. txn lacks the effects of some earlier entries, and is discarded.
	Prefetch(txn Txn, payload []byte)
}

// LargeReadBytes is the size of its records and its result together from which a read is large.
const LargeReadBytes = 512 << 10

// LargeReadLimiter bounds the large reads that run at once, since a read's size is known only while it runs. If a Reader
// implements it, StateMachine.Read calls it once, before the read exceeds LargeReadBytes by more than one record.
type LargeReadLimiter interface {
	// AdmitLargeRead reports whether the read may continue. If not, the read ends early and its result is invalid.
	AdmitLargeRead() bool
}

// SmallReadLimiter is a LargeReadLimiter that refuses every large read.
type SmallReadLimiter struct{}

// AdmitLargeRead implements LargeReadLimiter.
func (SmallReadLimiter) AdmitLargeRead() bool { return false }
