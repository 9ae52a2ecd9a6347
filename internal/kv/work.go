package kv

// WorkEstimator is implemented by a StateMachine whose writes can cost much more than their size suggests.
type WorkEstimator interface {
	// MayRunLong reports whether Apply can take long enough for payload to delay other shards. It affects no result.
	MayRunLong(payload []byte) bool
}
