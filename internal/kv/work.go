package kv

// WorkEstimator is implemented by a StateMachine that can classify a write before it is applied.
type WorkEstimator interface {
	// MayRunLong reports whether Apply can take long enough for payload to delay other shards. It affects no result.
	MayRunLong(payload []byte) bool
	// MayGrow reports whether Apply can store new user data for payload.
	MayGrow(payload []byte) bool
}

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
