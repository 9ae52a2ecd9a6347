package storage

import (
	"bytes"
	"cmp"
	"fmt"
)

const (
	// A scan is cheaper than lookups of more than one key per lookupCostBytes of the shard.
	lookupCostBytes = 1024
	// maxListingBytes bounds the part of a change index that is read at once, and the keys that it decodes to.
	maxListingBytes = 64 << 20
	// runProbeInterval is the number of lookups after which a scan tries whether the next keys are adjacent.
	runProbeInterval = 32
	// tombstonePageBytes bounds the tombstones that a scan holds in memory, in which each counts tombstoneOverheadBytes.
	tombstonePageBytes     = 64 << 10
	tombstoneOverheadBytes = 64
)

// RecordVisitor receives a record or a tombstone, whose memory is valid only during the call. It returns false to stop.
type RecordVisitor func(key []byte, record Record) bool

// ChangeScanner finds the records and tombstones of one shard that were written after an index. Without a successful
// ListChanges, it visits all of them.
type ChangeScanner struct {
	snapshot Reader
	shardID  uint64
	// If isListed, listed is at the first changed key that no visitor has accepted.
	isListed bool
	listed   changeDecoder
	// key and value are the buffers of lookups.
	key, value []byte
	err        error
	// hasMissingRecord reports a listed write without a record.
	hasMissingRecord bool
	// hasDamagedTombstone reports one that does not match its stored hash.
	hasDamagedTombstone bool
}

// NewChangeScanner returns a scanner of a Reader that does not change.
func NewChangeScanner(snapshot Reader, shardID uint64) *ChangeScanner {
	return &ChangeScanner{snapshot: snapshot, shardID: shardID}
}

// ListChanges limits s to the keys that changed after baseIndex in a shard of shardBytes. It has no effect if index
// lacks some of them or is damaged, if a scan is cheaper, or if they need more than maxMemoryBytes.
func (s *ChangeScanner) ListChanges(index ChangeIndex, baseIndex, shardBytes uint64, maxMemoryBytes int) error {
	if index.Start == 0 || index.Start-1 > baseIndex {
		return nil
	}
	var list changeList
	var entry changeDecoder
	readBytes, isCheap, lastIndex, hasUnchainedEntry := 0, true, baseIndex, false
	s.err = scanChangeIndex(s.snapshot, s.shardID, baseIndex+1, func(key, encoded []byte, highIndex uint64) bool {
		if isCheap = checkChangeEntry(key, encoded, lastIndex); !isCheap {
			return false
		}
		lastIndex, hasUnchainedEntry = highIndex, hasUnchainedEntry || isUnchainedEntry(key)
		for entry.rest, entry.highIndex = encoded, highIndex; len(list.arena) <= maxListingBytes && entry.advance(); {
			if entry.index > baseIndex {
				list.add(entry.key, entry.index, entry.isDeletion)
			}
		}
		readBytes += len(key) + len(encoded)
		isCheap = max(readBytes, len(list.arena)) <= maxListingBytes && uint64(len(list.changes))*lookupCostBytes <= shardBytes
		return isCheap && len(entry.rest) == 0
	})
	if isCheap && lastIndex >= index.High && len(entry.rest) == 0 && s.err == nil {
		if encoded := list.appendTo(nil, 0); len(encoded) <= max(maxMemoryBytes, 0) && (!hasUnchainedEntry || s.hasAllEntries(index, baseIndex, readBytes)) {
			s.isListed, s.listed = true, changeDecoder{rest: encoded, highIndex: list.highIndex}
			s.listed.advance()
		}
	}
	return s.wrapError()
}

// hasAllEntries reports whether the entries up to baseIndex are intact, and have the size of index together with the
// laterBytes after them. Only that reveals the loss of an entry that no other one names.
func (s *ChangeScanner) hasAllEntries(index ChangeIndex, baseIndex uint64, laterBytes int) bool {
	if index.SizeBytes > maxListingBytes {
		return false
	}
	sizeBytes := uint64(laterBytes)
	s.err = scanChangeIndex(s.snapshot, s.shardID, index.Start, func(key, list []byte, highIndex uint64) bool {
		if highIndex <= baseIndex && checkChangeEntry(key, list, highIndex) {
			sizeBytes += uint64(len(key) + len(list))
		}
		return highIndex <= baseIndex
	})
	return s.err == nil && sizeBytes >= index.SizeBytes
}

// IsListed reports whether Scan visits only the keys of ListChanges.
func (s *ChangeScanner) IsListed() bool { return s.isListed }

// HasMissingRecord reports whether Scan has visited a listed write as a tombstone, because its record is absent.
func (s *ChangeScanner) HasMissingRecord() bool { return s.hasMissingRecord }

// HasDamagedTombstone reports whether Scan has skipped a tombstone whose key or index has changed. No record sum reveals that.
func (s *ChangeScanner) HasDamagedTombstone() bool { return s.hasDamagedTombstone }

// MemoryBytes returns the size of the listed keys that remain.
func (s *ChangeScanner) MemoryBytes() int { return len(s.listed.rest) }

func (s *ChangeScanner) wrapError() error {
	if s.err != nil {
		return fmt.Errorf("scan changes of shard %x: %w", s.shardID, s.err)
	}
	return nil
}

// Scan visits records and tombstones in key order from startKey, which must be above every key that a visitor has accepted.
func (s *ChangeScanner) Scan(startKey []byte, visit RecordVisitor) error {
	if s.isListed {
		s.scanListed(startKey, visit)
		return s.wrapError()
	}
	for hasMore := true; hasMore && s.err == nil; {
		startKey, hasMore = s.scanPage(startKey, visit)
	}
	return s.wrapError()
}

func (s *ChangeScanner) scanListed(startKey []byte, visit RecordVisitor) {
	for s.listed.isValid && bytes.Compare(s.listed.key, startKey) < 0 {
		s.listed.advance()
	}
	for lookupCount := 1; s.listed.isValid; {
		visitNext := s.lookUpNext
		if !s.listed.isDeletion {
			if lookupCount++; lookupCount%runProbeInterval == 0 {
				visitNext = s.scanRun
			}
		}
		if !visitNext(visit) {
			return
		}
	}
}

// lookUpNext visits the next listed key. A deletion needs no lookup, which would search every level of the store.
func (s *ChangeScanner) lookUpNext(visit RecordVisitor) (isAccepted bool) {
	record := Record{Index: s.listed.index, IsTombstone: true}
	if !s.listed.isDeletion {
		s.key = AppendShardKey(s.key[:0], PrefixData, s.shardID, s.listed.key)
		var found bool
		if s.value, found, s.err = s.snapshot.Get(s.key, s.value[:0]); found {
			record.decodeStored(s.value)
		}
		s.hasMissingRecord = s.hasMissingRecord || !found
	}
	if isAccepted = s.err == nil && visit(s.listed.key, record); isAccepted {
		s.listed.advance()
	}
	return isAccepted
}

// scanRun visits the next listed keys up to the first unchanged record, which is several times faster than lookups.
func (s *ChangeScanner) scanRun(visit RecordVisitor) (isAccepted bool) {
	isAccepted = true
	err := ScanRecords(s.snapshot, s.shardID, s.listed.key, func(key []byte, record Record) bool {
		for isAccepted && s.listed.isValid && bytes.Compare(s.listed.key, key) < 0 {
			isAccepted = s.lookUpNext(visit)
		}
		if !isAccepted || !s.listed.isValid || !bytes.Equal(s.listed.key, key) {
			return false
		}
		isAccepted = visit(key, record)
		return isAccepted && s.listed.advance()
	})
	s.err = cmp.Or(s.err, err)
	return isAccepted && s.err == nil
}

type tombstone struct {
	key   []byte
	index uint64
}

// loadTombstones returns the first tombstones from startKey, and the key of the next one, or nil.
func (s *ChangeScanner) loadTombstones(startKey []byte) (page []tombstone, nextKey []byte) {
	pageBytes := 0
	s.err = ScanPrefix(s.snapshot, PrefixTombstone, s.shardID, startKey, nil, func(key []byte, record Record) bool {
		if pageBytes >= tombstonePageBytes {
			nextKey = bytes.Clone(key)
			return false
		}
		if pageBytes += len(key) + tombstoneOverheadBytes; record.IsDamagedTombstone(key) {
			s.hasDamagedTombstone = true
		} else {
			page = append(page, tombstone{bytes.Clone(key), record.Index})
		}
		return true
	})
	return page, nextKey
}

// scanPage merges one page of tombstones with the records in its range. A record replaces the tombstone of its key.
func (s *ChangeScanner) scanPage(startKey []byte, visit RecordVisitor) (nextKey []byte, hasMore bool) {
	page, nextKey := s.loadTombstones(startKey)
	if s.err != nil {
		return nil, false
	}
	isAccepted := true
	s.err = ScanPrefix(s.snapshot, PrefixData, s.shardID, startKey, nextKey, func(key []byte, record Record) bool {
		for ; isAccepted && len(page) > 0 && bytes.Compare(page[0].key, key) <= 0; page = page[1:] {
			isAccepted = bytes.Equal(page[0].key, key) || visit(page[0].key, Record{Index: page[0].index, IsTombstone: true})
		}
		isAccepted = isAccepted && visit(key, record)
		return isAccepted
	})
	for ; isAccepted && s.err == nil && len(page) > 0; page = page[1:] {
		isAccepted = visit(page[0].key, Record{Index: page[0].index, IsTombstone: true})
	}
	return nextKey, isAccepted && nextKey != nil
}
