package kv

// WakeLister is implemented by a ConflictTester that can narrow Keys.All for blocked reads.
type WakeLister interface {
	// ListWokenKeys returns the keys whose reads may stop being ReadEmpty when payload is applied. If All is set, those are
	// Hashes and the keys that Apply passes to a KeyRecorder.
	ListWokenKeys(payload []byte) Keys
}

// KeyRecorder is implemented by a Txn that needs the keys that a program's writes name.
type KeyRecorder interface {
	RecordKey(hash uint64)
}
