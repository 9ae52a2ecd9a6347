// Package history records the requests that clients sent and the replies that they got, and checks the record for
// linearizability, session order and durability. It uses no sockets and no clock for the record, so a simulator and a
// load generator share it.
//
// The model has two kinds of keys: strings (Get, Set) and append-only streams (Append, ReadTail). Every write to a
// key carries a value that no other write to that key carries. A client that resends a write under the same
// deduplication token records it once, from the first call to the last reply.
package history

import (
	"cmp"
	"fmt"
	"time"
)

// Key identifies a string or a stream. The caller chooses the numbering.
type Key struct {
	Shard, Index uint32
}

// Compare orders keys by shard, then by index.
func (k Key) Compare(other Key) int {
	return cmp.Or(cmp.Compare(k.Shard, other.Shard), cmp.Compare(k.Index, other.Index))
}

// Kind is the type of a request.
type Kind uint8

const (
	// Get reads a string.
	Get Kind = iota
	// Set writes a string.
	Set
	// ReadTail reads the newest entries of a stream, as XREVRANGE key + - COUNT Limit does.
	ReadTail
	// Append adds an entry to a stream, as XADD key * does.
	Append
)

// IsWrite reports whether the request changes its key.
func (k Kind) IsWrite() bool { return k == Set || k == Append }

// IsStream reports whether the request addresses a stream.
func (k Kind) IsStream() bool { return k == ReadTail || k == Append }

func (k Kind) String() string { return [...]string{"GET", "SET", "XREVRANGE", "XADD"}[k] }

// Outcome is what the client learned about a request.
type Outcome uint8

const (
	// Succeeded requests have a reply.
	Succeeded Outcome = iota
	// Refused requests were not sent, or got an error which promises that they are never applied.
	Refused
	// Unknown requests may take effect at any time after their call, or never.
	Unknown
	// Corrupt requests got a reply that is malformed, or has bytes that no client wrote to the key.
	Corrupt
)

// Absent is the value that a Get returns for a missing key. No write carries it.
const Absent = 0

// EntryID is the id of a stream entry.
type EntryID struct {
	Milliseconds, Sequence uint64
}

// Compare orders ids as a stream does.
func (id EntryID) Compare(other EntryID) int {
	return cmp.Or(cmp.Compare(id.Milliseconds, other.Milliseconds), cmp.Compare(id.Sequence, other.Sequence))
}

func (id EntryID) String() string { return fmt.Sprintf("%d-%d", id.Milliseconds, id.Sequence) }

// Entry is one entry of a stream.
type Entry struct {
	ID    EntryID
	Value uint64
}

// Operation is one request and its outcome.
type Operation struct {
	// Call is a time before the request was sent, and Return a time after its outcome was known. Operations that
	// share an instant are concurrent.
	Call, Return time.Duration
	Key          Key
	// Value is what a Set or an Append wrote, or what a Get returned.
	Value uint64
	// Entries is the reply to a ReadTail, newest first. For an acknowledged Append it holds the added entry.
	Entries []Entry
	// Limit is the greatest number of entries that a ReadTail asked for.
	Limit uint32
	// Session is nonzero for operations that one client issued one after another. It is scoped to one Log.
	Session uint32
	Kind    Kind
	Outcome Outcome
	// Region is the index of the region that served the request. It appears only in messages.
	Region uint8
	// Final marks a read after all writes had returned. A final ReadTail must have a Limit above the number of
	// Append operations on its key, so that it covers them all.
	Final bool
}

func (o *Operation) String() string {
	value := o.Value
	if o.Kind == ReadTail && len(o.Entries) > 0 {
		value = o.Entries[0].Value
	}
	outcome := [...]string{"", ", refused", ", outcome unknown", ", corrupt reply"}[o.Outcome]
	return fmt.Sprintf("%v of value %#x (region %d, %v to %v%s)", o.Kind, value, o.Region, o.Call, o.Return, outcome)
}
