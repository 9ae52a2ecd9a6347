package kv

import "sunkv/internal/version"

// PendingWrite is a logged write that another replica may have applied.
type PendingWrite struct {
	Payload []byte
	// TimestampMs is what Txn.TimestampMs will return for it.
	TimestampMs int64
	// Version is what Txn.Version will return for it.
	Version version.Number
}

// ConflictTester is implemented by a StateMachine that can answer a read while writes to its keys are pending.
type ConflictTester interface {
	// AlwaysConflicts reports, without reading records, that reads of the keys of a write must wait for it.
	AlwaysConflicts(payload []byte) bool
	// ReadBefore is Read, except that its status is ReadConflict if applying any subsequence of pending to reader could
	// change the result. Any subsequence, because reader may include some writes, and others are duplicates or never commit.
	ReadBefore(pending []PendingWrite, reader Reader, now int64, payload, buffer []byte) (result []byte, status ReadStatus)
}
