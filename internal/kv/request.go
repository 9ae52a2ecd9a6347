package kv

import (
	"errors"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"sunkv/internal/platform/mono"
)

// MaxPayloadBytes limits a request's payload, and MaxResultBytes its result.
const (
	MaxPayloadBytes = 4 << 20
	MaxResultBytes  = 16 << 20
)

// MaxShardNameBytes limits a shard's name, which is the hash tag of its keys.
const MaxShardNameBytes = 128

// Keys declares which user keys a request reads or changes. A read waits only for in-flight writes that overlap it.
type Keys struct {
	// Hashes holds HashKey of each key. With All it is empty, or holds in ascending order every key whose write can end a blocked read.
	Hashes []uint64
	// All stands for every key of the shard.
	All bool
}

// HashKey returns the hash that represents key in Keys. It is part of the stored format.
func HashKey(key []byte) uint64 { return xxhash.Sum64(key) }

// Request is one atomic read or write of one shard.
type Request struct {
	// Shard is the shard's name. The first write creates it; a read of a missing shard sees no records.
	Shard   string
	Write   bool
	Keys    Keys
	Payload []byte
	// Deadline is when the request fails if it has no result yet.
	Deadline mono.Time
	// DeadlineExtension is the part of the time to Deadline that exceeds the node's command deadline.
	DeadlineExtension time.Duration
	// BlockFor lets a read whose status is ReadEmpty wait up to this long for a write to Keys. It can return the
	// empty result earlier, and must be well below the time to Deadline.
	BlockFor time.Duration
	// WaitID, unless it is 0, is random and identifies the consecutive requests of one blocked read. They must have the
	// same keys and payload, which nobody may modify. A result can then be from any time since the first of them.
	WaitID uint64
	// Limiter, unless it is nil, makes TryRead fail for a large read that it does not admit.
	Limiter LargeReadLimiter
	// Caller, unless it is nil, decides whether a write that has waited may still be sent.
	Caller Caller
	// ResolveUntil, if it is after Deadline, replaces that for a pop with a Caller once the pop may have been applied.
	ResolveUntil mono.Time
	// MergedReadCount is the number of a client's reads that share this request, or 0 if it is not merged.
	// RepeatedReadCount is the number of its reads that an earlier request has included.
	MergedReadCount, RepeatedReadCount uint32
	// IsBackground marks the request of an indexer or a worker, which is no demand and changes no placement.
	IsBackground bool
	// CreatesNoShard fails a read of a missing shard with ErrWouldCreateShard if its status is ReadNeedsWrite.
	CreatesNoShard bool
	// IsOrderedRead marks a read that has Write set only to keep its order. It counts as a read.
	IsOrderedRead bool
	// IsPop marks a write whose result can be the only copy of data that it removes.
	IsPop bool
	// HasToken marks a write whose shard stores its result for repeats. It outlasts Deadline only while that result is in transit.
	HasToken bool
	// DirectCause is an output of TryRead, which sets it to CauseCache if a leased cache has answered.
	DirectCause ReadCause
}

// Caller is the client that waits for a write. Its methods are safe for concurrent use, and do not block.
type Caller interface {
	// IsConnected reports whether the client's connection appears to be open.
	IsConnected() bool
	// FindInputTime returns when that connection last had input.
	FindInputTime() mono.Time
	// CheckStart returns why the write must not start now, or nil.
	CheckStart() error
	// EncodeRefusal returns a payload that changes nothing, and whose result tells the client that its write was not applied.
	EncodeRefusal(cause error) []byte
}

// CountNewCommands returns what the request adds to its shard's demand.
func (r *Request) CountNewCommands() uint32 {
	if r.IsBackground {
		return 0
	}
	return max(r.MergedReadCount, 1) - r.RepeatedReadCount
}

// Response is the outcome of a Request.
type Response struct {
	Result []byte
	// Empty reports that a read's status was ReadEmpty.
	Empty bool
	// IsCongested reports that a full queue delayed or refused the request, so that its sender should send less.
	IsCongested bool
	// Cause classifies a read, also a failed one.
	Cause ReadCause
	// Err is nil, or wraps ErrUnavailable or ErrOutcomeUnknown and names the cause.
	Err error
}

var (
	// ErrUnavailable classifies a request that was not applied and never will be.
	ErrUnavailable = errors.New("request was not applied")
	// ErrWouldCreateShard is the error of Request.CreatesNoShard.
	ErrWouldCreateShard = fmt.Errorf("%w: it would create its shard", ErrUnavailable)
	// ErrOutcomeUnknown classifies a write that may have been applied, or may still be.
	ErrOutcomeUnknown = errors.New("write may have been applied")
	// ErrResultLost is the cause of ErrOutcomeUnknown for a write that its shard has answered without the result. The Go client recognizes its text.
	ErrResultLost = errors.New("its result was lost")
	// ErrAttemptRefused starts the UNKNOWN reply to a refused block whose ONCE token the node could not look up.
	ErrAttemptRefused = errors.New("this attempt was refused, but an earlier block with its ONCE token may have been applied")
)

// Executor runs requests from any goroutine, wherever their shard is.
type Executor interface {
	// TryRead serves a read on the calling goroutine if this node holds the shard's lease and no write in flight can
	// change its result. It appends the result to buffer and retains nothing of request. If ok is false, call Submit.
	TryRead(request *Request, buffer []byte) (result []byte, ok bool)
	// Submit takes ownership of request and calls done exactly once, by Deadline or ResolveUntil. done runs on the event loop or
	// within Submit, and must not block. Writes to one shard take effect in the order of their Submit calls, each at
	// most once. Reads are not ordered with writes that are still in flight.
	Submit(request *Request, done func(Response))
}

// ReadCanceler is implemented by an Executor that can end a blocked read early.
type ReadCanceler interface {
	// CancelRead makes a submitted read fail soon, unless it has ended. It neither blocks nor calls done itself.
	CancelRead(request *Request)
}
