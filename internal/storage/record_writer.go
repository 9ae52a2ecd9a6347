package storage

import (
	"encoding/binary"
	"sync"

	"github.com/cespare/xxhash/v2"
)

const (
	// minIndexedShardBytes is the size from which a shard's changes are listed. A smaller shard is cheap to scan.
	minIndexedShardBytes = 256 << 10
	// A change index takes up to the inverse of changeIndexDivisor of its shard's size. Older changes need a scan.
	changeIndexDivisor = 32
	// maxTrimSlackBytes bounds the excess from which a change index is trimmed, and so the work of doing that.
	maxTrimSlackBytes = 64 << 10
	// The key of an entry of a change index ends with the highest index in its changeList, and a hash of that list.
	// From IndexHashVersion on, the ChangeIndex.High before the entry is between the two, and the hash covers the key too.
	changeKeyBytes, chainedChangeKeyBytes = ShardPrefixBytes + 16, ShardPrefixBytes + 24
)

// These values stand for the size of the value that a write replaces.
const (
	// SizeAbsent means that the key has no record.
	SizeAbsent = -1
	// SizeUnknown means that it may have one.
	SizeUnknown = -2
)

// ChangeIndex describes a shard's keys under PrefixChanges on one node. It is stored in the batch that changes them.
type ChangeIndex struct {
	// Every stored record or tombstone whose index is at least Start is listed. 0 means that none is.
	Start     uint64
	SizeBytes uint64
	// High is the highest index in the key of an entry of IndexHashVersion, or 0. Each such entry names the one before,
	// so that a missing entry shows.
	High uint64
}

func isChangeKey(key []byte) bool {
	return len(key) == changeKeyBytes || len(key) == chainedChangeKeyBytes
}

// hashChangeEntry returns the hash that follows keyStart in the key of the entry with list.
func hashChangeEntry(keyStart, list []byte) uint64 {
	if len(keyStart)+8 == changeKeyBytes {
		return xxhash.Sum64(list)
	}
	return HashRecord(keyStart[ShardPrefixBytes:], list)
}

// checkChangeEntry reports whether an entry matches its hash, and the entry before it is not above previousIndex.
func checkChangeEntry(key, list []byte, previousIndex uint64) bool {
	keyStart, hash := key[:len(key)-8], binary.BigEndian.Uint64(key[len(key)-8:])
	return hashChangeEntry(keyStart, list) == hash &&
		(len(key) == changeKeyBytes || binary.BigEndian.Uint64(keyStart[ShardPrefixBytes+8:]) <= previousIndex)
}

// isUnchainedEntry reports whether key is that of an entry of IndexHashVersion that names no entry before it, as those of a copy.
func isUnchainedEntry(key []byte) bool {
	return len(key) == chainedChangeKeyBytes && binary.BigEndian.Uint64(key[ShardPrefixBytes+8:]) == 0
}

func appendChangeKey(buffer []byte, shardID, index uint64) []byte {
	return binary.BigEndian.AppendUint64(AppendShardKey(buffer, PrefixChanges, shardID, nil), index)
}

// scanChangeIndex visits the entries of a change index that have a change from minIndex on, oldest first.
func scanChangeIndex(reader Reader, shardID, minIndex uint64, visit func(key, list []byte, highIndex uint64) bool) error {
	isCorrupt := false
	err := reader.Scan(appendChangeKey(nil, shardID, minIndex), AppendShardLimit(nil, PrefixChanges, shardID), false, func(key, list []byte) bool {
		isCorrupt = !isChangeKey(key)
		return !isCorrupt && visit(key, list, binary.BigEndian.Uint64(key[ShardPrefixBytes:]))
	})
	if isCorrupt {
		return ErrCorruptRecord
	}
	return err
}

// RecordWriter adds records and tombstones of one shard to a batch, and maintains the shard's change index.
type RecordWriter struct {
	batch   Writer
	shardID uint64
	index   ChangeIndex
	// Unless isListing, each write moves the start of the index past it.
	isListing  bool
	changes    changeList
	key, value []byte
	// version is the argument of TrackVersion, or nil.
	version *uint32
}

var recordWriterPool = sync.Pool{New: func() any { return new(RecordWriter) }}

// NewRecordWriter returns a writer that leaves the change index alone, unless TrackChanges is called.
func NewRecordWriter(batch Writer, shardID uint64) *RecordWriter {
	writer := recordWriterPool.Get().(*RecordWriter)
	writer.batch, writer.shardID = batch, shardID
	return writer
}

// Release returns w and its buffers to a pool. The batch stays open.
func (w *RecordWriter) Release() {
	*w = w.recycleBuffers()
	recordWriterPool.Put(w)
}

// recycleBuffers returns an empty writer with the memory of w.
func (w *RecordWriter) recycleBuffers() RecordWriter {
	writer := RecordWriter{key: recycleBuffer(w.key), value: recycleBuffer(w.value)}
	if cap(w.changes.arena) <= maxPooledBytes {
		writer.changes = changeList{arena: w.changes.arena[:0], changes: w.changes.changes[:0]}
	}
	return writer
}

// TrackChanges precedes the writes to a shard of shardBytes. If index lists nothing, it begins after lastIndex, which
// no stored record may exceed.
func (w *RecordWriter) TrackChanges(index ChangeIndex, lastIndex, shardBytes uint64) {
	if w.index, w.isListing = index, index.SizeBytes > 0 || shardBytes >= minIndexedShardBytes; index.Start == 0 {
		w.index.Start = lastIndex + 1
	}
}

// TrackVersion makes each later write use the format of *version. Without it, w writes format 5.
func (w *RecordWriter) TrackVersion(version *uint32) { w.version = version }

// AdoptStoreVersion is TrackVersion with the format of the store that reader reads.
func (w *RecordWriter) AdoptStoreVersion(reader Reader) error {
	formatVersion, err := ReadFormatVersion(reader)
	w.version = new(uint32(formatVersion))
	return err
}

func (w *RecordWriter) hashesIndexes() bool {
	return w.version != nil && *w.version >= IndexHashVersion
}

// WriteRecord stores record under key, with its hash. replacedBytes is the size of the key's value, SizeAbsent or SizeUnknown.
func (w *RecordWriter) WriteRecord(key []byte, record Record, replacedBytes int) {
	if !record.hasHash && (!record.IsTombstone || w.hashesIndexes()) {
		record = record.withHash(HashRecord(key, record.Value), w.hashesIndexes())
	}
	w.key, w.value = AppendShardKey(w.key[:0], PrefixData, w.shardID, key), record.Append(w.value[:0])
	if record.IsTombstone {
		if replacedBytes == SizeUnknown {
			w.batch.Delete(w.key)
		} else if replacedBytes != SizeAbsent {
			// The indexes of the record and of its tombstone almost always have the same length.
			headerBytes := len(w.value)
			if !record.hasHash {
				headerBytes += storedHashBytes
			}
			w.batch.DeleteSized(w.key, headerBytes+replacedBytes)
		}
		w.key[0] = PrefixTombstone
	}
	w.batch.Put(w.key, w.value)
	switch {
	case record.Index < w.index.Start:
	case w.isListing:
		w.changes.add(key, record.Index, record.IsTombstone)
	default:
		w.index.Start = record.Index + 1
	}
}

// FinishChanges follows the writes, after which the shard has shardBytes. reader must have the stored change index.
func (w *RecordWriter) FinishChanges(reader Reader, shardBytes uint64) (ChangeIndex, error) {
	if len(w.changes.changes) == 0 {
		return w.index, nil
	}
	err := w.trimIndex(reader, shardBytes/changeIndexDivisor)
	if w.value = w.changes.appendTo(w.value[:0], w.index.Start); len(w.value) > 0 {
		highIndex := w.changes.highIndex
		if w.key = appendChangeKey(w.key[:0], w.shardID, highIndex); w.hashesIndexes() {
			var previousIndex uint64
			if highIndex > w.index.High { // The entries of a copy have no order.
				previousIndex, w.index.High = w.index.High, highIndex
			}
			w.key = binary.BigEndian.AppendUint64(w.key, previousIndex)
		}
		w.key = binary.BigEndian.AppendUint64(w.key, hashChangeEntry(w.key, w.value))
		w.batch.Put(w.key, w.value)
		w.index.SizeBytes += uint64(len(w.key) + len(w.value))
	}
	return w.index, err
}

// trimIndex deletes some of the oldest entries if the index exceeds limitBytes.
func (w *RecordWriter) trimIndex(reader Reader, limitBytes uint64) error {
	index := &w.index
	if index.SizeBytes <= limitBytes+min(limitBytes/4, maxTrimSlackBytes) {
		return nil
	}
	// A shard that has shrunk loses its excess over several calls.
	targetBytes := index.SizeBytes - min(index.SizeBytes-limitBytes, 2*(maxTrimSlackBytes+uint64(len(w.changes.arena))))
	isExhausted := true
	err := scanChangeIndex(reader, w.shardID, index.Start, func(key, list []byte, highIndex uint64) bool {
		// Entries with the same index go together, since the next scan starts after it.
		if index.SizeBytes <= targetBytes && highIndex >= index.Start {
			isExhausted = false
			return false
		}
		w.batch.DeleteSized(key, len(list))
		index.Start, index.SizeBytes = highIndex+1, index.SizeBytes-min(uint64(len(key)+len(list)), index.SizeBytes)
		return true
	})
	if isExhausted {
		index.SizeBytes = 0 // An entry that was written twice was counted twice.
	}
	return err
}
