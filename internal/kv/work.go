package kv

// WorkEstimator is implemented by a StateMachine that can classify a write before it is applied.
type WorkEstimator interface {
	// MayRunLong reports whether Apply can take long enough for payload to delay other shards. It affects no result.
	MayRunLong(payload []byte) bool
	// MayGrow reports whether Apply can store new user data for payload.
	MayGrow(payload []byte) bool
}
