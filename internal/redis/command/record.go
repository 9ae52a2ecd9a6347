package command

import (
	"cmp"
	"encoding/binary"
	"math"

	"sunkv/internal/kv"
)

// The records of a shard, by the first byte of their key. This is the stored format; integers in keys are big-endian.
//
//	c                       the last collection id
//	e id position field     the value of a hash field, or nothing for a member of a set
//	e id m position member  the score of a member of a scoreIndex, and the name of a long one: see referenceBytes
//	e id n node             a node of a rankTree
//	e id milliseconds seq   the fields and values of a stream entry, as chunks
//	e id record             a node of a listTree, or the value of a large element
//	e id g|r ...            the consumer groups of a stream: see infixGroup
//	f                       the lowest milliseconds of a new stream's generated id, and optionally its lowest sequence number
//	k position key          an object: its type, version, expiry and body
//	m                       the key of the first timer that maintenance has not passed
//	o token                 the fingerprint and the reply of a block with ONCE
//	t due kind name         a timer
//	w                       a watchMarkRecord of version 4
//
// position is 4 bytes of the name's hash. It is the cursor of SCAN and HSCAN, which clients require to be a number.
// Elements are stored under a collection id that is never reused, so deleting or renaming a key does not touch them.
const (
	prefixCounter     = 'c'
	prefixElement     = 'e'
	prefixIDFloor     = 'f'
	prefixObject      = 'k'
	prefixTimerCursor = 'm'
	prefixToken       = 'o'
	prefixTimer       = 't'
	prefixWatchMark   = 'w'

	infixMember = 'm'
	infixNode   = 'n'

	positionBytes = 4
)

// objectType is the first byte of an object's record, without objectHasExpiry.
type objectType uint8

const (
	// typeNone is a missing key. It is stored only to carry a version for WATCH.
	typeNone objectType = iota
	// typeString has the value as its body.
	typeString
	// typeInlineHash has alternating fields and values as chunks, in insertion order.
	typeInlineHash
	// typeHash has the collection id and the field count, as varints.
	typeHash
	// typeStream has the collection id, the entry count, the first id, the last id and, after any removal,
	// the last trimmed id, the removed count and the highest deleted id, as varints. With consumer groups it has all
	// of these, their collection id and their number.
	typeStream
	// typeInlineSet and typeSet are hashes with empty values.
	typeInlineSet
	typeSet
	// typeSortedSet has the collection id and the last node id as varints, and the root node.
	typeSortedSet
	// typeExpiringHash has an expiringHashBody.
	typeExpiringHash
	// typeList has the collection id and the last record id as varints, and the root node.
	typeList

	objectHasExpiry = 0x80
)

func (t objectType) String() string {
	switch t {
	case typeNone:
		return "none"
	case typeString:
		return "string"
	case typeInlineHash, typeHash, typeExpiringHash:
		return "hash"
	case typeInlineSet, typeSet:
		return "set"
	case typeSortedSet:
		return "zset"
	case typeStream:
		return "stream"
	case typeList:
		return "list"
	}
	return "unknown"
}

// object is the decoded record of one user key.
type object struct {
	key  []byte
	kind objectType
	// version changes with every modification. It is 0 if there is no record.
	version uint64
	// expiry is the timestamp from which the key is expired, or 0 for never.
	expiry int64
	body   []byte
}

func (o *object) exists() bool { return o.kind != typeNone }

// liveExpiry returns the expiry that a modification of the key preserves.
func (o *object) liveExpiry() int64 {
	if !o.exists() {
		return 0
	}
	return o.expiry
}

// isExpired reports whether the expiry of the key, or those of all its fields, have passed.
func (o *object) isExpired(now int64) bool {
	expiry := o.expiry
	if o.kind == typeExpiringHash {
		expiry = findEarlier(expiry, decodeExpiringHash(o.body).lastExpiry)
	}
	return expiry != 0 && expiry <= now
}

// computeTimerDue returns the timestamp of the key's timer, or 0 if it has none.
func (o *object) computeTimerDue() int64 {
	if o.kind == typeExpiringHash {
		return findEarlier(o.expiry, decodeExpiringHash(o.body).timerDue)
	}
	return o.expiry
}

// findEarlier returns the earlier of two timestamps, where 0 is never.
func findEarlier(a, b int64) int64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// collectionID returns the id under which the object's elements are stored, or 0 if it has no element records.
func (o *object) collectionID() uint64 {
	if o.kind <= typeInlineHash || o.kind == typeInlineSet {
		return 0
	}
	id, _ := binary.Uvarint(o.body)
	return id
}

func appendObject(buffer []byte, o *object) []byte {
	if o.expiry == 0 {
		buffer = append(buffer, byte(o.kind))
	} else {
		buffer = binary.AppendUvarint(append(buffer, byte(o.kind)|objectHasExpiry), uint64(o.expiry))
	}
	return append(binary.AppendUvarint(buffer, o.version), o.body...)
}

func decodeObject(key, record []byte) object {
	if len(record) == 0 {
		return object{key: key}
	}
	decoded := object{key: key, kind: objectType(record[0] &^ objectHasExpiry)}
	input := decoder{data: record[1:]}
	if record[0]&objectHasExpiry != 0 {
		decoded.expiry = int64(input.readUvarint())
	}
	decoded.version = input.readUvarint()
	decoded.body = input.data
	return decoded
}

func computePosition(name []byte) uint32 { return uint32(kv.HashKey(name) >> 32) }

// appendPositionedName appends name after its position.
func appendPositionedName(buffer, name []byte) []byte {
	return append(binary.BigEndian.AppendUint32(buffer, computePosition(name)), name...)
}

func appendObjectKey(buffer, key []byte) []byte {
	return appendPositionedName(append(buffer, prefixObject), key)
}

// appendCollectionPrefix appends the prefix of a collection's element keys. Varints are prefix-free.
func appendCollectionPrefix(buffer []byte, collectionID uint64) []byte {
	return binary.AppendUvarint(append(buffer, prefixElement), collectionID)
}

// MeasureCollectionPrefix returns the length of the result of appendCollectionPrefix with which key starts, or 0.
func MeasureCollectionPrefix(key []byte) int {
	if len(key) > 0 && key[0] == prefixElement {
		if _, idBytes := binary.Uvarint(key[1:]); idBytes > 0 {
			return 1 + idBytes
		}
	}
	return 0
}

// computePrefixEnd returns a bound above every key that starts with prefix, whose last byte is below 0xff.
func computePrefixEnd(prefix []byte) []byte {
	end := append([]byte(nil), prefix...)
	end[len(end)-1]++
	return end
}

// addSaturating returns the sum of two non-negative numbers, or math.MaxInt64 if it overflows.
func addSaturating(a, b int64) int64 { return a + min(b, math.MaxInt64-a) }
