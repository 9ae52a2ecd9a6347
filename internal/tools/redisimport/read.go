package redisimport

import (
	"context"
	"fmt"
	"slices"
)

const (
	// missingType is the reply of TYPE, and missingExpiry that of PEXPIRETIME or HPEXPIRETIME, for a missing key or field.
	missingType, missingExpiry = "none", -2
	// firstPageElementCount and maxPageElementCount bound the COUNT of a command that reads a part of a large collection.
	// Between them, it follows the size of the elements, for pages of about maxRangeBytes.
	firstPageElementCount, maxPageElementCount = 4, 2000
	// maxReadCount limits the reads of a key whose type, fields or consumer groups keep changing.
	maxReadCount = 10
)

// valueKind describes how a type is read and written.
type valueKind struct {
	typeName string
	// readCommand, with the key after its first word, reads a whole value. scanName, if set, reads one above maxRangeBytes in pages.
	readCommand []any
	scanName    string
	// isOrdered reports that the commands that build a value must be applied in order.
	isOrdered bool
}

var (
	stringKind    = &valueKind{typeName: "string", readCommand: []any{"get"}}
	hashKind      = &valueKind{typeName: "hash", readCommand: []any{"hgetall"}, scanName: "hscan"}
	setKind       = &valueKind{typeName: "set", readCommand: []any{"smembers"}, scanName: "sscan"}
	sortedSetKind = &valueKind{typeName: "zset", readCommand: []any{"zrange", 0, -1, "withscores"}, scanName: "zscan"}
	// Pages of a list are addressed by index, so a concurrent push or pop would make them repeat or omit other elements.
	listKind   = &valueKind{typeName: "list", readCommand: []any{"lrange", 0, -1}, isOrdered: true}
	streamKind = &valueKind{typeName: "stream", isOrdered: true}

	kindsByType = map[string]*valueKind{"string": stringKind, "hash": hashKind, "set": setKind, "zset": sortedSetKind, "list": listKind, "stream": streamKind}
)

// sourceValue is the first or only read of a key.
type sourceValue struct {
	key      string
	typeName string
	// kind is nil for an unsupported type.
	kind *valueKind
	// expiryMs is the reply to PEXPIRETIME.
	expiryMs int64
	// reply is that of buildReadCommand. If isScanned is set, it is the first page.
	reply     any
	isScanned bool
	// pageElementCount is the COUNT of the last page.
	pageElementCount int64
	// fieldExpiries has one reply of HPEXPIRETIME for each field of a hash's reply, or none.
	fieldExpiries []any
}

func (v *sourceValue) buildReadCommand(streamCount int64) []any {
	switch {
	case v.kind == streamKind:
		return []any{"xinfo", "stream", v.key, "full", "count", streamCount}
	case v.isScanned:
		return []any{v.kind.scanName, v.key, "0", "count", v.pageElementCount}
	}
	return slices.Insert(slices.Clone(v.kind.readCommand), 1, any(v.key))
}

// elements returns those of a collection's reply.
func (v *sourceValue) elements() []any {
	if v.isScanned {
		return asArray(getElement(v.reply, 1))
	}
	return asArray(v.reply)
}

// readKeys reads keys in one pipeline, and calls visit for each that still exists.
func (s *source) readKeys(ctx context.Context, keys []sourceKey, visit func(*sourceValue) error) error {
	values, blocks := make([]*sourceValue, len(keys)), make([][][]any, len(keys))
	for index, key := range keys {
		values[index] = &sourceValue{key: key.name, kind: key.kind, isScanned: key.sizeBytes > maxRangeBytes && key.kind.scanName != ""}
		if values[index].pageElementCount = maxPageElementCount; key.sizeBytes > maxRangeBytes {
			values[index].pageElementCount = firstPageElementCount
		}
		blocks[index] = values[index].buildReadBlock(values[index].pageElementCount)
	}
	replies, err := s.runBlocks(ctx, blocks...)
	for index := 0; index < len(values) && err == nil; index++ {
		err = s.completeRead(ctx, values[index], replies[index])
	}
	if err == nil {
		err = s.readFieldExpiries(ctx, values)
	}
	for index := 0; index < len(values) && err == nil; index++ {
		if err = s.rereadChangedHash(ctx, values[index]); err == nil && values[index].typeName != missingType {
			err = visit(values[index])
		}
	}
	return err
}

// rereadChangedHash repeats the read of a whole hash that has lost a field before its expiries were read. The other fields alone
// can be a state that it never had.
func (s *source) rereadChangedHash(ctx context.Context, value *sourceValue) error {
	for readCount := 1; !value.isScanned && slices.Contains(value.fieldExpiries, any(int64(missingExpiry))); readCount++ {
		if readCount == maxReadCount {
			return s.wrapError(fmt.Errorf("hash %.200q lost a field during each of %d reads: stop its writers", value.key, maxReadCount))
		}
		value.fieldExpiries = nil
		replies, err := s.runBlocks(ctx, value.buildReadBlock(value.pageElementCount))
		if err == nil {
			err = s.completeRead(ctx, value, replies[0])
		}
		if err == nil {
			err = s.readFieldExpiries(ctx, []*sourceValue{value})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// buildReadBlock returns the commands that read the type, the expiry and the value.
func (v *sourceValue) buildReadBlock(streamCount int64) [][]any {
	return [][]any{{"type", v.key}, {"pexpiretime", v.key}, v.buildReadCommand(streamCount)}
}

// completeRead stores the replies to a read block in value. It reads again if the type has changed, or the reply omits pending entries.
func (s *source) completeRead(ctx context.Context, value *sourceValue, reply any) error {
	streamCount := value.pageElementCount
	for range maxReadCount {
		expectedKind := value.kind
		value.typeName, value.expiryMs, value.reply = asText(getElement(reply, 0)), asInteger(getElement(reply, 1)), getElement(reply, 2)
		value.kind = kindsByType[value.typeName]
		switch err, isError := value.reply.(error); {
		case value.kind == nil:
			return nil
		case value.kind != expectedKind:
			value.isScanned = value.isScanned && value.kind.scanName != ""
		case isError:
			return s.wrapError(fmt.Errorf("read key %.200q: %w", value.key, err))
		case value.kind == streamKind && findMaxPendingCount(value.reply) > streamCount:
			streamCount = findMaxPendingCount(value.reply) * 5 / 4
		default:
			return nil
		}
		replies, err := s.runBlocks(ctx, value.buildReadBlock(streamCount))
		if err != nil {
			return err
		}
		reply = replies[0]
	}
	return s.wrapError(fmt.Errorf("key %.200q changed its type or its pending entries during %d reads", value.key, maxReadCount))
}

// readFieldExpiries sets fieldExpiries of the hashes among values.
func (s *source) readFieldExpiries(ctx context.Context, values []*sourceValue) error {
	var hashes []*sourceValue
	var blocks [][][]any
	for _, value := range values {
		if pairs := value.elements(); s.hasFieldExpiry && value.kind == hashKind && len(pairs) > 0 {
			arguments := append(make([]any, 0, 4+len(pairs)/2), "hpexpiretime", value.key, "fields", len(pairs)/2)
			for index := 0; index < len(pairs); index += 2 {
				arguments = append(arguments, pairs[index])
			}
			// In a block, WRONGTYPE is an element of the reply.
			hashes, blocks = append(hashes, value), append(blocks, [][]any{arguments})
		}
	}
	replies, err := s.runBlocks(ctx, blocks...)
	for index := 0; index < len(hashes) && err == nil; index++ {
		value := hashes[index]
		if value.fieldExpiries = asArray(getElement(replies[index], 0)); value.fieldExpiries == nil { // The hash is gone.
			value.fieldExpiries = slices.Repeat([]any{int64(missingExpiry)}, len(value.elements())/2)
		}
	}
	return err
}

// readPage adds COUNT to a command that continues the read of value after previousPage, and runs it. It returns nil, and sets
// missingExpiry, if the key has been deleted or has another type.
func (s *source) readPage(ctx context.Context, value *sourceValue, previousPage any, arguments ...any) (any, error) {
	fittingCount := value.pageElementCount * maxRangeBytes / max(countTextBytes(previousPage), 1)
	value.pageElementCount = max(min(fittingCount, 2*value.pageElementCount, maxPageElementCount), 1)
	replies, err := s.runBlocks(ctx, [][]any{{"type", value.key}, append(arguments, "count", value.pageElementCount)})
	if err != nil {
		return nil, err
	}
	if asText(getElement(replies[0], 0)) != value.typeName {
		value.expiryMs = missingExpiry
		return nil, nil
	}
	err, _ = getElement(replies[0], 1).(error)
	return getElement(replies[0], 1), s.wrapError(err)
}
