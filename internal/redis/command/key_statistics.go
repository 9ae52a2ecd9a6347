package command

import (
	"bytes"
	"math"

	"sunkv/internal/redis/spec"
)

// minUsageSampleCount is the least number of element records from which MEMORY USAGE extrapolates.
const minUsageSampleCount = 256

// maxListSampleCount bounds the work of MEMORY USAGE for a list.
const maxListSampleCount = 10_000

var errTooManyKeys = spec.Errorf("ERR DBSIZE reads more than the limit of %d bytes; count the keys with SCAN", maxWorkBytes)

// runDBSize visits all keys, since a shard does not count them.
func runDBSize(e *execution, _ [][]byte) error {
	e.observeKeyNames()
	var keyCount int64
	var expiringKeys [][]byte
	prefix, limitBytes := []byte{prefixObject}, e.computeHalfwayWork()
	e.scanRecords(prefix, computePrefixEnd(prefix), false, func(recordKey, record []byte) bool {
		current := decodeObjectRecord(recordKey, record)
		e.observeExpiry(current.expiry)
		if current.isExpired(e.now) || current.kind == typeExpiringHash {
			expiringKeys = append(expiringKeys, bytes.Clone(current.key))
		} else if current.exists() {
			keyCount++
		}
		return e.isWithinWork(limitBytes)
	})
	if !e.isWithinWork(limitBytes) {
		return errTooManyKeys
	}
	for _, key := range expiringKeys {
		if current := e.loadObject(key); current.exists() {
			keyCount++
		}
		if err := e.checkWork(); err != nil {
			return err
		}
	}
	return e.replyInteger(keyCount)
}

// runMemory runs MEMORY USAGE key [SAMPLES count], which estimates the size of a key's records before compression.
func runMemory(e *execution, arguments [][]byte) (err error) {
	sampleCount := int64(minUsageSampleCount)
	if !spec.IsKeyword(arguments[0], "usage") {
		return NewSubcommandError(e.spec.Name, arguments)
	} else if IsSubcommand(arguments[2:], "samples", 1) {
		if sampleCount, err = spec.ParseInteger(arguments[3]); err != nil {
			return err
		}
	} else if len(arguments) > 2 {
		return spec.ErrSyntax
	}
	if sampleCount == 0 {
		sampleCount = math.MaxInt64
	}
	current := e.loadObject(arguments[1])
	if !current.exists() {
		return e.replyNull()
	}
	sizeBytes := int64(len(current.key)+len(current.body)) + e.estimateElementBytes(current, max(sampleCount, minUsageSampleCount))
	if current.kind == typeList && e.exceedsWorkLimit() {
		return errTooMuchWork
	}
	return e.replyInteger(sizeBytes)
}

// estimateElementBytes reads up to sampleCount element records, or fewer at the work limit.
func (e *execution) estimateElementBytes(current object, sampleCount int64) int64 {
	id := current.collectionID()
	if id == 0 {
		return 0
	}
	lower, body := appendCollectionPrefix(nil, id), decoder{data: current.body}
	upper, _, recordCount := computePrefixEnd(lower), body.readUvarint(), int64(body.readUvarint())
	switch current.kind {
	case typeStream:
		s := decodeStream(current)
		lower, recordCount = appendEntryKey(nil, id, s.first), s.entryCount
	case typeList:
		l := e.decodeList(current)
		sampleCount = min(sampleCount, maxListSampleCount, int64(l.countElements()))
		return int64(l.sumValueBytes(0, int(sampleCount))) / sampleCount * int64(l.countElements())
	case typeSortedSet:
		// The rank tree holds each member a second time.
		index := e.decodeScoreIndex(current.body)
		lower = index.appendMemberPrefix(nil)
		upper, recordCount = computePrefixEnd(lower), 2*int64(index.countMembers())
	}
	var sampledCount, sampledBytes int64
	limitBytes := e.computeHalfwayWork()
	e.scanRecords(lower, upper, false, func(key, value []byte) bool {
		sampledCount, sampledBytes = sampledCount+1, sampledBytes+int64(len(key)+len(value))
		return sampledCount < sampleCount && e.isWithinWork(limitBytes)
	})
	return sampledBytes * recordCount / max(sampledCount, 1)
}
