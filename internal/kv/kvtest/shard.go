// Package kvtest implements the contracts of package kv in memory, for tests of the layers above them.
package kvtest

import (
	"bytes"
	"fmt"

	"github.com/google/btree"

	"sunkv/internal/kv"
	"sunkv/internal/version"
)

type record struct {
	key, value  []byte
	isTombstone bool
}

// Cost counts the work of state machine calls.
type Cost struct {
	// Gets counts lookups, and Writes counts puts and deletions.
	Gets, Writes int
	// Scanned counts the records that scans passed, including tombstones.
	Scanned int
}

// Shard is one shard's records. Like the real store, it keeps a tombstone for each deletion. It is not safe for
// concurrent use.
type Shard struct {
	// Cost accumulates until the caller resets it.
	Cost Cost
	// ID is the result of ShardID.
	ID uint64
	// Epoch is the result of TermEpoch.
	Epoch uint32
	// ClockStepMs is the part of the timestamps that is not elapsed time.
	ClockStepMs int64

	records        *btree.BTreeG[record]
	index          uint64
	timestampMs    int64
	maintenanceDue int64
	isScanning     bool
	hasClusterTime bool
}

var _ kv.Txn = (*Shard)(nil)

// NewShard returns an empty shard.
func NewShard() *Shard {
	return &Shard{records: btree.NewG(16, func(a, b record) bool { return bytes.Compare(a.key, b.key) < 0 })}
}

// Clone returns an independent copy.
func (s *Shard) Clone() *Shard {
	clone := *s
	clone.records = s.records.Clone()
	return &clone
}

// ShardID implements kv.Reader.
func (s *Shard) ShardID() uint64 { return s.ID }

// TermEpoch implements kv.Reader.
func (s *Shard) TermEpoch() uint32 { return s.Epoch }

// Apply executes payload as the next log entry, stamped with now or the previous timestamp, whichever is later.
// A now of 0 stands for a leader without cluster time. Apply panics if machine modifies payload.
func (s *Shard) Apply(machine kv.StateMachine, now int64, payload []byte) []byte {
	s.index, s.timestampMs, s.hasClusterTime = s.index+1, max(s.timestampMs, now), now != 0
	original := bytes.Clone(payload)
	result := machine.Apply(s, payload)
	if !bytes.Equal(payload, original) {
		panic(fmt.Sprintf("Apply changed its payload from %q to %q", original, payload))
	}
	return result
}

// ResetTime applies the entry that lowers the timestamp to now. machine must be a kv.TimeResetter.
func (s *Shard) ResetTime(machine kv.StateMachine, now int64) {
	s.Apply(machine, now, machine.(kv.TimeResetter).EncodeTimeReset(now))
	s.LowerTimestamp(now)
}

// LowerTimestamp is the part of ResetTime that follows its entry.
func (s *Shard) LowerTimestamp(now int64) {
	s.ClockStepMs, s.timestampMs = s.ClockStepMs-(s.timestampMs-now), now
}

// Maintain applies one entry of maintenance if that is due at now, and reports whether it did.
func (s *Shard) Maintain(machine kv.StateMachine, now int64) bool {
	if s.maintenanceDue == 0 || s.maintenanceDue > now {
		return false
	}
	s.Apply(machine, now, machine.PlanMaintenance(s, now, 1)[0].Payload)
	return true
}

// Get implements kv.Reader.
func (s *Shard) Get(key []byte) ([]byte, bool) {
	s.Cost.Gets++
	stored, found := s.records.Get(record{key: key})
	return stored.value, found && !stored.isTombstone
}

// Scan implements kv.Reader.
func (s *Shard) Scan(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) {
	s.isScanning = true
	defer func() { s.isScanning = false }()
	step := func(stored record) bool {
		if upper != nil && bytes.Compare(stored.key, upper) >= 0 {
			return reverse
		}
		if bytes.Compare(stored.key, lower) < 0 {
			return false
		}
		s.Cost.Scanned++
		if stored.isTombstone {
			return true
		}
		// The arguments are overwritten afterwards, so that a visitor that retains them fails its tests.
		key, value := bytes.Clone(stored.key), bytes.Clone(stored.value)
		defer clear(key)
		defer clear(value)
		return visit(key, value)
	}
	switch {
	case !reverse:
		s.records.AscendGreaterOrEqual(record{key: lower}, step)
	case upper == nil:
		s.records.Descend(step)
	default:
		s.records.DescendLessOrEqual(record{key: upper}, step)
	}
}

func (s *Shard) write(written record) {
	if s.isScanning {
		panic("kvtest: write within Scan")
	}
	s.Cost.Writes++
	s.records.ReplaceOrInsert(written)
}

// Put implements kv.Txn.
func (s *Shard) Put(key, value []byte) {
	s.write(record{key: bytes.Clone(key), value: bytes.Clone(value)})
}

// Insert implements kv.Txn. It panics if key exists.
func (s *Shard) Insert(key, value []byte) {
	if stored, found := s.records.Get(record{key: key}); found && !stored.isTombstone {
		panic(fmt.Sprintf("inserted key %q exists", key))
	}
	s.Put(key, value)
}

// Delete implements kv.Txn.
func (s *Shard) Delete(key []byte) { s.write(record{key: bytes.Clone(key), isTombstone: true}) }

// Index implements kv.Txn.
func (s *Shard) Index() uint64 { return s.index }

// TimestampMs implements kv.Txn.
func (s *Shard) TimestampMs() int64 { return s.timestampMs }

// HasClusterTime implements kv.Txn.
func (s *Shard) HasClusterTime() bool { return s.hasClusterTime }

// ElapsedMs implements kv.Txn.
func (s *Shard) ElapsedMs() int64 { return s.timestampMs - s.ClockStepMs }

// MaintenanceDue implements kv.Txn.
func (s *Shard) MaintenanceDue() int64 { return s.maintenanceDue }

// SetMaintenanceDue implements kv.Txn.
func (s *Shard) SetMaintenanceDue(timestampMs int64) { s.maintenanceDue = timestampMs }

// Version implements kv.Txn.
func (s *Shard) Version() version.Number { return version.Max }
