package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// ShardPrefixBytes is the length of the prefix and shard id that start a record's key.
const ShardPrefixBytes = 9

// ErrCorruptRecord classifies a stored value that is not an encoded Record.
var ErrCorruptRecord = errors.New("record is corrupt")

// storedHashBytes is what its hash adds to a record: a zero byte that extends the varint of the header, which no earlier
// format has written, and 32 bits from Record.withHash.
const storedHashBytes = 5

// Record is a stored value under PrefixData, PrefixTombstone or PrefixSpool.
type Record struct {
	// Index is the Raft index of the entry that last wrote the key.
	Index       uint64
	IsTombstone bool
	// hasHash is false in transfers, for the records of a format before 5, and for the tombstones of one before IndexHashVersion.
	hasHash    bool
	storedHash uint32
	Value      []byte
}

// Append appends the encoding of r to buffer.
func (r Record) Append(buffer []byte) []byte {
	header := r.Index << 1
	if r.IsTombstone {
		header |= 1
	}
	if buffer = binary.AppendUvarint(buffer, header); r.hasHash {
		buffer[len(buffer)-1] |= 0x80
		buffer = binary.LittleEndian.AppendUint32(append(buffer, 0), r.storedHash)
	}
	return append(buffer, r.Value...)
}

// DecodeRecord parses an encoded record. The Value of the result aliases encoded.
func DecodeRecord(encoded []byte) (record Record, err error) {
	err = record.decode(encoded)
	return record, err
}

// decode is DecodeRecord without the copies of its result, which cost a scan as much as the hash.
func (r *Record) decode(encoded []byte) error {
	header, length := binary.Uvarint(encoded)
	if length <= 0 {
		return ErrCorruptRecord
	}
	r.Index, r.IsTombstone = header>>1, header&1 == 1
	if r.hasHash = length > 1 && encoded[length-1] == 0 && len(encoded) >= length+storedHashBytes-1; r.hasHash {
		r.storedHash, length = binary.LittleEndian.Uint32(encoded[length:]), length+storedHashBytes-1
	}
	r.Value = encoded[length:len(encoded):len(encoded)]
	return nil
}

// decodeStored is decode for a record in the engine. One without a valid header fails IsDamaged, like any other change.
func (r *Record) decodeStored(encoded []byte) {
	if r.decode(encoded) != nil {
		*r = Record{hasHash: true, Value: encoded}
	}
}

// AppendShardKey appends the engine key of a shard's key under prefix to buffer.
func AppendShardKey(buffer []byte, prefix byte, shardID uint64, key []byte) []byte {
	return append(binary.BigEndian.AppendUint64(append(buffer, prefix), shardID), key...)
}

// AppendShardLimit appends the lowest engine key above all of a shard's keys under prefix to buffer.
func AppendShardLimit(buffer []byte, prefix byte, shardID uint64) []byte {
	if shardID+1 == 0 {
		return append(buffer, prefix+1)
	}
	return AppendShardKey(buffer, prefix, shardID+1, nil)
}

// ScanRecords visits a shard's records in key order from startKey. Tombstones of format 2 may be among them.
func ScanRecords(reader Reader, shardID uint64, startKey []byte, visit RecordVisitor) error {
	return ScanPrefix(reader, PrefixData, shardID, startKey, nil, visit)
}

// ScanPrefix visits a shard's keys under prefix in order, from startKey and below limitKey unless that is nil.
func ScanPrefix(reader Reader, prefix byte, shardID uint64, startKey, limitKey []byte, visit RecordVisitor) error {
	lower, upper := AppendShardKey(nil, prefix, shardID, startKey), AppendShardLimit(nil, prefix, shardID)
	if limitKey != nil {
		upper = AppendShardKey(nil, prefix, shardID, limitKey)
	}
	err := reader.Scan(lower, upper, false, func(key, value []byte) bool {
		var record Record
		record.decodeStored(value)
		return visit(key[ShardPrefixBytes:], record)
	})
	if err != nil {
		return fmt.Errorf("scan records of shard %x: %w", shardID, err)
	}
	return nil
}
