// Package kv is the contract between command layers and the replicated store. A shard is an ordered map of records,
// changed by a deterministic state machine. Nothing below this contract knows the Redis protocol.
package kv

import "sunkv/internal/version"

// Reader is a consistent view of one shard's records. A storage error is recorded by the implementation and makes
// the caller discard the result, so the methods return none.
type Reader interface {
	// ShardID tells a shard from its predecessors under the same name. It is 0 for a shard that does not exist.
	ShardID() uint64
	// TermEpoch is 0 before an accepted loss. It differs between a lost entry and the one that has its index afterwards.
	TermEpoch() uint32
	// Get returns the value of key. The value is valid until the state machine call returns and must not be modified.
	Get(key []byte) (value []byte, found bool)
	// Scan visits the records in [lower, upper) in key order, or in descending order if reverse is set, until visit
	// returns false. A nil bound is unbounded. The arguments of visit are valid only during that call, and visit
	// must not write.
	Scan(lower, upper []byte, reverse bool, visit func(key, value []byte) bool)
}

// Txn is the atomic update of one log entry. It reads its own writes, and copies its arguments.
type Txn interface {
	Reader
	Put(key, value []byte)
	// Insert is Put for a key that is absent. It saves a lookup.
	Insert(key, value []byte)
	Delete(key []byte)
	// Index returns the log index of the entry. It increases with every entry of the shard.
	Index() uint64
	// Version returns the version whose effects the entry has. It never falls within a shard, and is 0 before version 5.
	Version() version.Number
	// TimestampMs returns the entry's cluster time in Unix milliseconds. Within a shard, only a TimeResetter lowers it.
	TimestampMs() int64
	// HasClusterTime reports whether the entry's leader knew cluster time. If not, TimestampMs is that of an earlier entry.
	HasClusterTime() bool
	// ElapsedMs returns the monotonic time that the shard's leaders have counted up to the entry. It omits the time
	// around a change of leader, ignores wall clocks, and restarts from 0 in a restored shard.
	ElapsedMs() int64
	// MaintenanceDue returns the timestamp from which the leader calls PlanMaintenance, or 0 for never.
	MaintenanceDue() int64
	// SetMaintenanceDue replaces that timestamp.
	SetMaintenanceDue(timestampMs int64)
}

// LatestTimeReporter is implemented by a Txn whose leader compares the cluster times of regions.
type LatestTimeReporter interface {
	// LatestTimestampMs returns the later of two times that differ, of which Txn.TimestampMs is the earlier. Otherwise it returns 0.
	LatestTimestampMs() int64
}

// ReadStatus tells the store what to do with the result of StateMachine.Read.
type ReadStatus uint8

const (
	// ReadDone means that the result is the answer.
	ReadDone ReadStatus = iota
	// ReadEmpty means that the result is a valid answer, and that a request with BlockFor may wait for a better one.
	ReadEmpty
	// ReadNeedsWrite means that only a log entry can answer, for example because a key seems to have expired. The
	// store then submits the same payload and keys as a write.
	ReadNeedsWrite
	// ReadConflict means that the read must wait for the writes that were passed to ConflictTester.ReadBefore.
	ReadConflict
)

// StateMachine interprets payloads. Its methods are safe for concurrent use, keep no state between calls, and never
// panic on any payload.
//
// Lease holders serve a read while writes to other keys are in flight. An entry must therefore change only what reads
// of its declared Keys can observe; an advancing timestamp alone must not change the answer of any read.
type StateMachine interface {
	// Apply executes a write. Its effects and its result depend only on txn and payload. It must not modify payload,
	// which shares the memory of a log entry that followers may still need.
	Apply(txn Txn, payload []byte) (result []byte)
	// Read executes a read and appends the result to buffer. now is the later of the node's cluster time and the
	// shard's last timestamp, in Unix milliseconds. It is the former if that would cause a reset: see TimeResetter.
	Read(reader Reader, now int64, payload, buffer []byte) (result []byte, status ReadStatus)
	// PlanMaintenance returns writeCount consecutive writes that do work due at now, such as expiry.
	PlanMaintenance(reader Reader, now int64, writeCount int) []MaintenanceWrite
}

// MaintenanceWrite has a bounded cost. Applying it must update the maintenance timestamp, and returns an empty result
// unless it reached its bound.
type MaintenanceWrite struct {
	Payload []byte
	Keys    Keys
}

// MaintenanceTimerCount is the number of expired keys and tokens that one MaintenanceWrite deletes.
const MaintenanceTimerCount = 512

// TimeResetter is implemented by a StateMachine whose shards follow a correction of cluster time into the past.
type TimeResetter interface {
	// EncodeTimeReset returns a write to all keys. It is applied at the shard's last timestamp, which then becomes timestampMs.
	EncodeTimeReset(timestampMs int64) (payload []byte)
}

// TokenImporter is implemented by a StateMachine whose shards pass the tokens of their requests to the shard that replaces them.
type TokenImporter interface {
	// FindTokenRange returns the keys of the tokens' records.
	FindTokenRange() (lower, upper []byte)
	// AppendToken adds record[start:end] of one of those records to payload, an idempotent write or nil. Its fragments must be applied in order.
	AppendToken(payload, key, record []byte, start, end int) []byte
	// IsTokenImport reports whether payload is a result of AppendToken.
	IsTokenImport(payload []byte) bool
}

// TokenFinder is implemented by a TokenImporter whose tokens outlast a drop of their shard.
type TokenFinder interface {
	// FindTokenKey returns the key of the record of payload's token, or nil if it has no token.
	FindTokenKey(payload []byte) []byte
	// EncodeDroppedTokenResult returns the result of a write whose token a dropped shard has had.
	EncodeDroppedTokenResult() []byte
}

// VersionChecker is implemented by a StateMachine whose payloads can differ between versions.
type VersionChecker interface {
	// FindMinVersion returns the version that introduced the newest operation of payload, 0 if all predate version 6, or
	// version.Unknown if this binary lacks one.
	FindMinVersion(payload []byte) version.Number
}
