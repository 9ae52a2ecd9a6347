package command

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"strconv"

	"sunkv/internal/redis/glob"
	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/spec"
)

const (
	// scanPageBytes ends a page early, so that large values keep it below spec.MaxReplyBytes.
	scanPageBytes = 2 << 20
)

func (e *execution) matchesPattern(options *spec.ScanOptions, name []byte) bool {
	if !options.HasPattern {
		return true
	}
	// Only a long member of a sorted set can take maxWorkBytes steps.
	isMatch, stepCount := glob.MatchWithin(options.Pattern, name, maxWorkBytes)
	e.charge(stepCount)
	return isMatch
}

// scanPage visits about options.Count positioned records under prefix, and returns the next cursor, or 0 at the end.
// A page never ends between two records of the same position.
func (e *execution) scanPage(prefix []byte, options *spec.ScanOptions, visit func(name, value []byte)) (nextCursor uint32) {
	if options.Cursor > math.MaxUint32 {
		return 0
	}
	lower := binary.BigEndian.AppendUint32(bytes.Clone(prefix), uint32(options.Cursor))
	byteLimit := e.workBytes() + scanPageBytes
	var lastPosition uint32
	visitedCount := 0
	e.scanRecords(lower, computePrefixEnd(prefix), false, func(key, value []byte) bool {
		position := binary.BigEndian.Uint32(key[len(prefix):])
		if visitedCount > 0 && position != lastPosition && (visitedCount >= options.Count || e.workBytes() > byteLimit) {
			nextCursor = position
			return false
		}
		visitedCount, lastPosition = visitedCount+1, position
		visit(key[len(prefix)+positionBytes:], value)
		return true
	})
	return nextCursor
}

func (e *execution) replyPage(cursor uint32, items [][]byte) error {
	e.reply = resp.AppendBulk(resp.AppendArray(e.reply, 2), strconv.FormatUint(uint64(cursor), 10))
	e.reply = resp.AppendArray(e.reply, len(items))
	return e.replyBulks(items)
}

func runScan(e *execution, arguments [][]byte) error {
	options, err := spec.ParseScanOptions(arguments, typeNone.String())
	if err != nil {
		return err
	}
	e.observeKeyNames()
	var keys, expiredKeys [][]byte
	cursor := e.scanPage([]byte{prefixObject}, &options, func(key, record []byte) {
		current := decodeObject(key, record)
		e.observeScannedKey(key, record)
		switch {
		case !current.exists() || !e.matchesPattern(&options, key):
		case current.isExpired(e.now):
			expiredKeys = append(expiredKeys, bytes.Clone(key))
		case options.TypeName == "" || options.TypeName == current.kind.String():
			keys = append(keys, bytes.Clone(key))
		}
	})
	if e.pending != nil && cursor != 0 {
		e.scanPage([]byte{prefixObject}, &spec.ScanOptions{Cursor: uint64(cursor), Count: 1}, e.observeScannedKey)
	}
	for _, key := range expiredKeys {
		e.loadObject(key)
	}
	return e.replyPage(cursor, keys)
}

func runHScan(e *execution, arguments [][]byte) error { return e.scanTable(arguments, typeHash) }

func runSScan(e *execution, arguments [][]byte) error { return e.scanTable(arguments, typeSet) }

func (e *execution) scanTable(arguments [][]byte, kind objectType) error {
	if _, err := spec.ParseCursor(arguments[1]); err != nil {
		return err
	}
	h, err := e.loadTable(arguments[0], kind)
	if err != nil {
		return err
	}
	if !h.object.exists() {
		return e.replyPage(0, nil)
	}
	options, err := spec.ParseScanOptions(arguments[1:], kind.String())
	if err != nil {
		return err
	}
	itemsPerField := 2
	if options.OmitsValues || kind == typeSet {
		itemsPerField = 1
	}
	var items [][]byte
	collect := func(field, value []byte) {
		if !e.matchesPattern(&options, field) {
			return
		}
		if items = append(items, bytes.Clone(field)); itemsPerField == 2 {
			e.observeElement(arguments[0], field)
			items = append(items, bytes.Clone(value))
		}
	}
	if h.id != 0 {
		cursor := e.scanPage(appendCollectionPrefix(nil, h.id), &options, collect)
		liveItems := items[:0]
		for field := range slices.Chunk(items, itemsPerField) {
			if !h.isExpired(field[0]) {
				liveItems = append(liveItems, field...)
			}
		}
		return e.replyPage(cursor, liveItems)
	}
	for index := 0; index+1 < len(h.pairs); index += 2 {
		collect(h.pairs[index], h.pairs[index+1])
	}
	return e.replyPage(0, items)
}
