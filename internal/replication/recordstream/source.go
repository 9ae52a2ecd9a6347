// Package recordstream moves the records of a shard between nodes. A Source scans them, a Reader encodes them as chunks,
// and the node's Sender sends those at the rate and up to the credit that each receiver grants.
// docs/internals/record-streams.md describes the protocol.
package recordstream

import (
	"bytes"
	"errors"
	"fmt"
	"math"

	"sunkv/internal/shard"
	"sunkv/internal/storage"
)

const (
	// MaxScanBytes bounds the work of one Scan, in which each record counts RecordScanBytes beyond its size.
	MaxScanBytes = 16 << 20
	// RecordScanBytes is the fixed cost of visiting a record, as a number of bytes.
	RecordScanBytes = 100
)

// ErrMissingTombstones reports that a Source cannot list all deletions after the requested index.
var ErrMissingTombstones = errors.New("the source lacks tombstones")

// KeyRange is the keys from Start on and below End. An empty End is unbounded.
type KeyRange struct{ Start, End []byte }

// Source is one state of a shard's records. It is not safe for concurrent use.
type Source struct {
	// scan visits records from startKey on, among them all that were written after sinceIndex.
	scan func(startKey []byte, sinceIndex uint64, visit storage.RecordVisitor) error
	// Tombstones up to tombstoneHorizon may be missing.
	tombstoneHorizon uint64
	memoryBytes      int
	// hasDamagedTombstone is the result of HasDamagedTombstone.
	hasDamagedTombstone bool
}

// NewReplicaSource returns the records and tombstones of the replica or the copy that has state in snapshot. It uses up to
// maxMemoryBytes for a list of changed keys, with which a Scan after a recent index reads only those.
func NewReplicaSource(snapshot storage.Reader, state *shard.State, tombstoneHorizon uint64, maxMemoryBytes int) *Source {
	source := &Source{tombstoneHorizon: tombstoneHorizon}
	var scanner *storage.ChangeScanner
	var listedIndex uint64
	var lastKey []byte
	runScanner := func(scanner *storage.ChangeScanner, startKey []byte, visit storage.RecordVisitor) error {
		err := scanner.Scan(startKey, visit)
		source.hasDamagedTombstone = source.hasDamagedTombstone || scanner.HasDamagedTombstone()
		return err
	}
	source.scan = func(startKey []byte, sinceIndex uint64, visit storage.RecordVisitor) error {
		if sinceIndex == 0 {
			return runScanner(storage.NewChangeScanner(snapshot, state.Config.Id), startKey, visit)
		}
		if sinceIndex >= state.Index {
			return nil
		}
		// A scanner consumes its list up to lastKey.
		if sinceIndex != listedIndex || bytes.Compare(startKey, lastKey) < 0 {
			scanner, listedIndex = storage.NewChangeScanner(snapshot, state.Config.Id), sinceIndex
			if err := scanner.ListChanges(state.ChangeIndex(), sinceIndex, state.UserBytes, maxMemoryBytes); err != nil {
				return err
			}
			source.memoryBytes = scanner.MemoryBytes()
		}
		lastKey = append(lastKey[:0], startKey...)
		return runScanner(scanner, startKey, func(key []byte, record storage.Record) bool {
			if !visit(key, record) {
				return false
			}
			lastKey = append(append(lastKey[:0], key...), 0)
			return true
		})
	}
	return source
}

// NewLiveSource returns a Source without tombstones, such as an archive. scanRecords visits its records in order from startKey on.
func NewLiveSource(scanRecords func(startKey []byte, visit storage.RecordVisitor) error) *Source {
	return &Source{
		tombstoneHorizon: math.MaxUint64,
		scan: func(startKey []byte, _ uint64, visit storage.RecordVisitor) error {
			return scanRecords(startKey, visit)
		},
	}
}

// HasDamagedTombstone reports whether a Scan has skipped a damaged tombstone, so that it may have missed a deletion at any index.
func (s *Source) HasDamagedTombstone() bool { return s.hasDamagedTombstone }

// MemoryBytes returns the size of the list of changed keys.
func (s *Source) MemoryBytes() int { return s.memoryBytes }

// Scan visits, in key order, the records and tombstones in keys that were written after sinceIndex, or all if that is 0.
// It stops after visit returns false, or after a bounded amount of work. nextKey is then the Start of the remaining keys.
func (s *Source) Scan(keys KeyRange, sinceIndex uint64, visit storage.RecordVisitor) (nextKey []byte, err error) {
	if sinceIndex > 0 && sinceIndex < s.tombstoneHorizon {
		return nil, fmt.Errorf("%w after index %d", ErrMissingTombstones, sinceIndex)
	}
	scannedBytes, mayContinue := 0, true
	err = s.scan(keys.Start, sinceIndex, func(key []byte, record storage.Record) bool {
		if len(keys.End) > 0 && bytes.Compare(key, keys.End) >= 0 {
			return false
		}
		if !mayContinue || scannedBytes >= MaxScanBytes {
			nextKey = bytes.Clone(key)
			return false
		}
		scannedBytes += RecordScanBytes + len(key) + len(record.Value)
		if record.Index > sinceIndex || sinceIndex == 0 {
			mayContinue = visit(key, record)
		}
		return true
	})
	return nextKey, err
}
