package storage

import (
	"errors"
	"fmt"
	"sync"

	"sunkv/internal/kv"
)

// maxPooledBytes limits the capacity of a buffer that returns to a pool.
const maxPooledBytes = 64 << 10

// ErrLargeReadRefused means that the Limiter of a ShardReader has ended its read.
var ErrLargeReadRefused = errors.New("too many large reads are running")

// ErrDamagedRecord means that a record does not match its stored hash.
var ErrDamagedRecord = errors.New("a record does not match its hash")

var shardReaderPool = sync.Pool{New: func() any { return new(ShardReader) }}

// ShardReader is the kv.Reader of one shard's live records. It is as consistent as the Reader below it, and is not
// safe for concurrent use.
type ShardReader struct {
	// Limiter may be nil.
	Limiter kv.LargeReadLimiter
	// AcceptedIndex is the argument of Record.IsDamaged.
	AcceptedIndex uint64
	// RequiresHashes makes a record count as damaged if it LacksHash.
	RequiresHashes bool
	// Epoch is the result of TermEpoch.
	Epoch uint32

	reader  Reader
	shardID uint64
	// arena holds the keys and values that are in use. It only grows or is replaced, so earlier slices of it stay valid.
	arena          []byte
	operationCount int
	err            error
	// A damaged record sets hasReadDamage. With toleratesDamage it is returned, and otherwise it is ErrDamagedRecord.
	hasReadDamage, toleratesDamage bool
	// visit is that of the innermost Scan. visitRecord is bound once, so that a scan allocates nothing.
	visit, boundVisitRecord func(key, value []byte) bool
	// firstPrefix and lastPrefix are those of the keys of the first and the last Get.
	firstPrefix, lastPrefix kv.KeyPrefix
}

// NewShardReader returns a reader of the records of shardID. Values that it returns are valid until Release.
func NewShardReader(reader Reader, shardID uint64) *ShardReader {
	result := shardReaderPool.Get().(*ShardReader)
	result.reader, result.shardID = reader, shardID
	return result
}

// Release returns r and its buffers to a pool.
func (r *ShardReader) Release() {
	*r = ShardReader{arena: recycleBuffer(r.arena), boundVisitRecord: r.boundVisitRecord}
	shardReaderPool.Put(r)
}

func recycleBuffer(buffer []byte) []byte {
	if cap(buffer) > maxPooledBytes {
		return nil
	}
	return buffer[:0]
}

// Err returns the first storage error. If it is not nil, every result must be discarded.
func (r *ShardReader) Err() error { return r.err }

// ShardID implements kv.Reader.
func (r *ShardReader) ShardID() uint64 { return r.shardID }

// TermEpoch implements kv.Reader.
func (r *ShardReader) TermEpoch() uint32 { return r.Epoch }

// OperationCount returns the number of Get and Scan calls.
func (r *ShardReader) OperationCount() int { return r.operationCount }

// LookedUpPrefixes describes the keys of the first and the last Get. Both are 0 if there was none.
func (r *ShardReader) LookedUpPrefixes() (first, last kv.KeyPrefix) {
	return r.firstPrefix, r.lastPrefix
}

// AdmitLargeRead implements kv.LargeReadLimiter. A refusal sets Err.
func (r *ShardReader) AdmitLargeRead() bool {
	if r.Limiter != nil && !r.Limiter.AdmitLargeRead() {
		r.recordError(ErrLargeReadRefused)
	}
	return r.err == nil
}

func (r *ShardReader) recordError(err error) {
	if err != nil && r.err == nil {
		r.err = fmt.Errorf("records of shard %x: %w", r.shardID, err)
	}
}

func (r *ShardReader) encodeKey(key []byte) []byte {
	if len(r.arena) > maxPooledBytes {
		r.arena = nil // Growing it would copy and retain values that are no longer in use.
	}
	start := len(r.arena)
	r.arena = AppendShardKey(r.arena, PrefixData, r.shardID, key)
	return r.arena[start:]
}

// Get implements kv.Reader.
func (r *ShardReader) Get(key []byte) (value []byte, found bool) {
	r.operationCount++
	if r.lastPrefix = kv.NewKeyPrefix(key); r.firstPrefix == 0 {
		r.firstPrefix = r.lastPrefix
	}
	value, _, found = r.getLive(r.encodeKey(key))
	return value, found
}

// getLive returns the results of decodeLive for the record at engineKey.
func (r *ShardReader) getLive(engineKey []byte) (value []byte, hash uint64, found bool) {
	start := len(r.arena)
	arena, found, err := r.reader.Get(engineKey, r.arena)
	if err != nil || !found {
		r.recordError(err)
		return nil, 0, false
	}
	r.arena = arena
	return r.decodeLive(engineKey[ShardPrefixBytes:], arena[start:])
}

// decodeLive verifies the encoded record of key. hash is its HashRecord, or 0 if it has no stored hash to compare.
func (r *ShardReader) decodeLive(key, encoded []byte) (value []byte, hash uint64, isLive bool) {
	var record Record
	if record.decodeStored(encoded); record.hasHash {
		hash = HashRecord(key, record.Value)
	}
	if record.IsDamaged(hash, r.AcceptedIndex) || r.RequiresHashes && record.LacksHash() {
		if r.recordDamage(ErrDamagedRecord); !r.toleratesDamage {
			return nil, 0, false
		}
	}
	if record.IsTombstone {
		return nil, 0, false
	}
	return record.Value, hash, true
}

func (r *ShardReader) recordDamage(err error) {
	if r.hasReadDamage = true; !r.toleratesDamage {
		r.recordError(err)
	}
}

// RunMachine returns the result of kv.CatchRecordPanic for run, which reads through r. Such a panic also sets Err.
func (r *ShardReader) RunMachine(run func()) error {
	err := kv.CatchRecordPanic(run)
	r.recordError(err)
	return err
}

// Scan implements kv.Reader.
func (r *ShardReader) Scan(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) {
	r.operationCount++
	lower = r.encodeKey(lower)
	if upper != nil {
		upper = r.encodeKey(upper)
	} else {
		start := len(r.arena)
		r.arena = AppendShardLimit(r.arena, PrefixData, r.shardID)
		upper = r.arena[start:]
	}
	if r.boundVisitRecord == nil {
		r.boundVisitRecord = r.visitRecord
	}
	outerVisit := r.visit
	r.visit = visit
	r.recordError(r.reader.Scan(lower, upper, reverse, r.boundVisitRecord))
	r.visit = outerVisit
}

func (r *ShardReader) visitRecord(engineKey, encoded []byte) bool {
	key := engineKey[ShardPrefixBytes:]
	if value, _, isLive := r.decodeLive(key, encoded); isLive {
		return r.visit(key, value)
	}
	return r.err == nil
}
