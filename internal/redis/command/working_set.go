package command

import (
	"bytes"
	"encoding/binary"
	"iter"

	"sunkv/internal/kv"
)

// These estimates hold until a part has been read. journal/working-set.md has the measurements behind the shares in this file.
const (
	estimatedKeySpaceBytes = 64 << 10
	estimatedRecordBytes   = 400
	estimatedMemberBytes   = 40
)

var _ kv.WorkingSet = Machine{}

// appendElementParts appends the parts that hold the elements of a key, whose reads are readShare of all. It is the only
// rule that a type needs.
func appendElementParts(parts []kv.Part, current object, readShare float64) []kv.Part {
	id := current.collectionID()
	if id == 0 {
		return parts
	}
	prefix, input := appendCollectionPrefix(nil, id), decoder{data: current.body}
	switch input.readUvarint(); current.kind {
	case typeHash:
		return append(parts, newHashedPart(prefix, readShare, float64(input.readUvarint())*estimatedRecordBytes))
	case typeSet:
		return append(parts, newHashedPart(prefix, readShare, float64(input.readUvarint())*estimatedMemberBytes))
	case typeExpiringHash:
		parts = appendScoreIndexParts(parts, decodeExpiringHash(current.body).expiries, readShare/4)
		return append(parts, newHashedPart(prefix, readShare, float64(input.readUvarint())*estimatedRecordBytes))
	case typeSortedSet:
		parts = appendScoreIndexParts(parts, current.body, readShare/4)
		return append(parts, rankPage{current.key, true, 0}.buildPart(readShare/2), rankPage{current.key, false, 0}.buildPart(readShare/4))
	case typeList:
		return append(parts, rankPage{current.key, false, 0}.buildPart(readShare/2), rankPage{current.key, true, 0}.buildPart(readShare/2))
	case typeStream:
		s := decodeStream(current)
		if s.groupCount > 0 {
			groups := recordPage{keyRange: keyRange{s.encodeGroupKey(nil), computePrefixEnd(appendCollectionPrefix(nil, s.groupsID))}}
			parts = append(parts, groups.buildPart(readShare/8, pageRecordCount*estimatedMemberBytes))
		}
		newest := recordPage{keyRange{appendEntryKey(nil, id, s.first), computePrefixEnd(prefix)}, true, 0}
		return append(parts, newest.buildPart(readShare, float64(min(s.entryCount+1, pageRecordCount))*estimatedRecordBytes))
	}
	return parts
}

// appendScoreIndexParts appends all nodes and all member records of the scoreIndex with body.
func appendScoreIndexParts(parts []kv.Part, body []byte, readShare float64) []kv.Part {
	index := new(execution).decodeScoreIndex(body)
	if index.id == 0 {
		return parts
	}
	sizeBytes := float64(index.countMembers()) * estimatedMemberBytes
	nodePrefix := append(appendCollectionPrefix(nil, index.id), infixNode)
	return append(parts, newHashedPart(nodePrefix, readShare, sizeBytes), newHashedPart(index.appendMemberPrefix(nil), readShare, sizeBytes))
}

// decodeObjectRecord returns an object of typeNone for any other record.
func decodeObjectRecord(recordKey, value []byte) object {
	if len(recordKey) <= positionBytes || recordKey[0] != prefixObject {
		return object{}
	}
	return decodeObject(recordKey[1+positionBytes:], value)
}

// ListRootParts implements kv.WorkingSet. Few reads need the counter or the watch mark, but they are small.
func (Machine) ListRootParts() []kv.Part {
	return []kv.Part{
		newHashedPart([]byte{prefixObject}, 0.5, estimatedKeySpaceBytes),
		newHashedPart([]byte{prefixCounter}, 0.001, estimatedMemberBytes),
		newHashedPart([]byte{prefixWatchMark}, 0.001, estimatedMemberBytes),
	}
}

// FindKeyPart implements kv.WorkingSet. For a sorted set, the infix counts as the first byte of the position.
func (Machine) FindKeyPart(keyPrefix kv.KeyPrefix, readShare float64) (part kv.Part, found bool) {
	key, prefixBytes := binary.BigEndian.AppendUint64(make([]byte, 0, 8), uint64(keyPrefix)), 1
	if _, idBytes := binary.Uvarint(key[1:6]); key[0] == prefixElement && idBytes > 0 {
		prefixBytes += idBytes
	} else if key[0] != prefixObject {
		return part, false
	}
	position := decodePosition(key[prefixBytes:])
	if isSequential := key[0] == prefixElement && position < 1<<16; isSequential {
		return part, false // The part of its key leads to the newest page of a stream, and to both ends of a list.
	}
	unknownBytes := max(prefixBytes+positionBytes-len(key), 0)
	return hashedRange{key[:prefixBytes], position, position + 1<<(8*unknownBytes)}.buildPart(readShare, estimatedRecordBytes), true
}

// ListNeighborParts implements kv.WorkingSet: the elements of each key, and the pages around the entries of a stream.
func (Machine) ListNeighborParts(records iter.Seq2[[]byte, []byte], readShare float64) (parts []kv.Part) {
	readRanges := make(map[uint64]keyRange)
	for key, value := range records {
		if len(key) > 0 && key[0] == prefixElement {
			id, _ := binary.Uvarint(key[1:])
			read, isKnown := readRanges[id]
			if read.upper = key; !isKnown {
				read.lower = key
			}
			readRanges[id] = read
			continue
		}
		current := decodeObjectRecord(key, value)
		parts = appendElementParts(parts, current, readShare/2)
		if read, isKnown := readRanges[current.collectionID()]; isKnown && current.kind == typeStream {
			s := decodeStream(current)
			older := recordPage{keyRange{appendEntryKey(nil, s.id, s.first), read.lower}, true, 0}
			newer := recordPage{keyRange{append(bytes.Clone(read.upper), 0), appendKeyAfterEntry(nil, s.id, s.last)}, false, 0}
			parts = append(parts, older.buildPart(readShare/8, estimatedPageBytes), newer.buildPart(readShare/8, estimatedPageBytes))
		}
	}
	return parts
}
