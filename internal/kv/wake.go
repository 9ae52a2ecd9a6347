package kv

// WakeLister is implemented by a ConflictTester that can narrow Keys.All for blocked reads.
type WakeLister interface {
	// ListWokenKeys returns the keys whose reads may stop being ReadEmpty when payload is applied.
	ListWokenKeys(payload []byte) Keys
}
