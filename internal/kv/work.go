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
