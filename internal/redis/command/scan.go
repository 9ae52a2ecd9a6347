package command

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"strconv"

	"sunkv/internal/redis/resp"
)

const (
	defaultScanCount = 10
	// scanPageBytes ends a page early, so that large values keep it below MaxReplyBytes.
	scanPageBytes = 2 << 20
	// maxPatternBytes bounds the cost of MatchGlob.
	maxPatternBytes = 256
)

// scanOptions are the arguments of SCAN and its variants from the cursor on.
type scanOptions struct {
	cursor     uint64
	count      int
	pattern    []byte
	hasPattern bool
	// typeName and shard are options of SCAN, and omitsValues is one of HSCAN and ZSCAN.
	typeName    string
	shard       []byte
	omitsValues bool
}

func (e *execution) matchesPattern(options *scanOptions, name []byte) bool {
	if !options.hasPattern {
		return true
	}
	isMatch, stepCount := MatchGlob(options.pattern, name)
	e.charge(stepCount)
	return isMatch
}

func parseCursor(argument []byte) (uint64, error) {
	cursor, err := strconv.ParseUint(string(argument), 10, 64)
	if err != nil {
		return 0, Error("ERR invalid cursor")
	}
	return cursor, nil
}

// parseScanOptions takes the type of the scanned key, or typeNone for SCAN.
func parseScanOptions(arguments [][]byte, kind objectType) (options scanOptions, err error) {
	options.count = defaultScanCount
	if options.cursor, err = parseCursor(arguments[0]); err != nil {
		return options, err
	}
	for arguments = arguments[1:]; len(arguments) > 0 && err == nil; {
		if omitsScores := IsKeyword(arguments[0], "noscores"); omitsScores || IsKeyword(arguments[0], "novalues") {
			if omitsScores && kind != typeSortedSet {
				return options, errNoScores
			} else if !omitsScores && kind != typeHash {
				return options, Error("ERR NOVALUES option can only be used in HSCAN")
			}
			options.omitsValues, arguments = true, arguments[1:]
			continue
		}
		if len(arguments) < 2 {
			return options, ErrSyntax
		}
		err = options.add(arguments[0], arguments[1], kind)
		arguments = arguments[2:]
	}
	return options, err
}

func (o *scanOptions) add(name, value []byte, kind objectType) error {
	switch {
	case IsKeyword(name, "count"):
		count, err := parseInteger(value)
		if err == nil && count < 1 {
			err = ErrSyntax
		}
		o.count = int(min(count, maxScanCount))
		return err
	case IsKeyword(name, "match"):
		o.pattern, o.hasPattern = value, true
		return checkLength("pattern", len(value), maxPatternBytes)
	case IsKeyword(name, "type") && kind == typeNone:
		o.typeName = string(bytes.ToLower(value))
		if !slices.Contains([]string{"string", "hash", "stream", "list", "set", "zset"}, o.typeName) {
			return Errorf("ERR unknown type name '%.64s'", value)
		}
		return nil
	case IsKeyword(name, "shard") && kind == typeNone:
		o.shard = value
		return nil
	}
	return ErrSyntax
}

// findScanShard returns the shard that the arguments of SCAN select.
func findScanShard(arguments [][]byte) ([]byte, error) {
	options, err := parseScanOptions(arguments, typeNone)
	if err != nil {
		return nil, err
	}
	if len(options.shard) > 0 {
		if bytes.IndexByte(options.shard, '}') >= 0 {
			return nil, Errorf("ERR invalid shard name %.64q: no hash tag contains '}'", options.shard)
		}
		return options.shard, nil
	}
	literal := options.pattern
	if end := bytes.IndexAny(literal, globCharacters); end >= 0 {
		literal = literal[:end]
	}
	if tag := findHashTag(literal); tag != nil {
		return tag, nil
	}
	return nil, Error("ERR SCAN covers one shard: start the MATCH pattern with a hash tag, as in {acme}*, or add SHARD " + DefaultShard)
}

// scanPage visits about options.count positioned records under prefix, and returns the next cursor, or 0 at the end.
// A page never ends between two records of the same position.
func (e *execution) scanPage(prefix []byte, options *scanOptions, visit func(name, value []byte)) (nextCursor uint32) {
	if options.cursor > math.MaxUint32 {
		return 0
	}
	lower := binary.BigEndian.AppendUint32(bytes.Clone(prefix), uint32(options.cursor))
	byteLimit := e.workBytes() + scanPageBytes
	var lastPosition uint32
	visitedCount := 0
	e.scanRecords(lower, computePrefixEnd(prefix), false, func(key, value []byte) bool {
		position := binary.BigEndian.Uint32(key[len(prefix):])
		if visitedCount > 0 && position != lastPosition && (visitedCount >= options.count || e.workBytes() > byteLimit) {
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
	options, err := parseScanOptions(arguments, typeNone)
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
		case options.typeName == "" || options.typeName == current.kind.String():
			keys = append(keys, bytes.Clone(key))
		}
	})
	if e.pending != nil && cursor != 0 {
		e.scanPage([]byte{prefixObject}, &scanOptions{cursor: uint64(cursor), count: 1}, e.observeScannedKey)
	}
	for _, key := range expiredKeys {
		e.loadObject(key)
	}
	return e.replyPage(cursor, keys)
}

func runHScan(e *execution, arguments [][]byte) error { return e.scanTable(arguments, typeHash) }

func runSScan(e *execution, arguments [][]byte) error { return e.scanTable(arguments, typeSet) }

func (e *execution) scanTable(arguments [][]byte, kind objectType) error {
	if _, err := parseCursor(arguments[1]); err != nil {
		return err
	}
	h, err := e.loadTable(arguments[0], kind)
	if err != nil {
		return err
	}
	if !h.object.exists() {
		return e.replyPage(0, nil)
	}
	options, err := parseScanOptions(arguments[1:], kind)
	if err != nil {
		return err
	}
	itemsPerField := 2
	if options.omitsValues || kind == typeSet {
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
