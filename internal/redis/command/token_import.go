package command

import (
	"bytes"
	"encoding/binary"
	"slices"

	"sunkv/internal/kv"
	"sunkv/internal/redis/spec"
)

var _ kv.TokenImporter = Machine{}

// partialTokenPrefix starts the token under which an incomplete record grows. That is longer than any client's.
var partialTokenPrefix = bytes.Repeat([]byte{1}, spec.MaxTokenBytes)

// FindTokenRange implements kv.TokenImporter.
func (Machine) FindTokenRange() (lower, upper []byte) {
	return []byte{prefixToken}, []byte{prefixToken + 1}
}

// AppendToken implements kv.TokenImporter.
func (Machine) AppendToken(payload, key, record []byte, start, end int) []byte {
	if len(payload) == 0 {
		payload = append(payload, payloadTokenImport|payloadVersionBits)
	}
	payload = binary.AppendUvarint(binary.AppendUvarint(appendChunk(payload, key[1:]), uint64(len(record))), uint64(start))
	return appendChunk(payload, record[start:end])
}

// IsTokenImport implements kv.TokenImporter.
func (Machine) IsTokenImport(payload []byte) bool {
	return len(payload) > 0 && payload[0]&payloadKindMask == payloadTokenImport
}

func (e *execution) runTokenImport(body []byte) {
	for input := (decoder{data: body}); input.hasMore(); {
		token, recordBytes, start, fragment := input.readChunk(), input.readUvarint(), input.readUvarint(), input.readChunk()
		switch {
		case input.failed:
		case uint64(len(fragment)) == recordBytes:
			e.storeToken(token, fragment)
		default:
			e.importFragment(token, recordBytes, start, fragment)
		}
	}
}

// importFragment ignores what it already has, because several replicas can send one record at once, in fragments of different sizes.
func (e *execution) importFragment(token []byte, recordBytes, start uint64, fragment []byte) {
	partialToken := slices.Concat(partialTokenPrefix, token)
	partial, _ := e.getRecord(encodeTokenKey(partialToken))
	if start == 0 && !bytes.HasPrefix(partial, fragment) && !bytes.HasPrefix(fragment, partial) {
		partial = nil
	}
	if length := uint64(len(partial)); length < start || length >= start+uint64(len(fragment)) {
		return
	}
	if partial = slices.Concat(partial[:start], fragment); uint64(len(partial)) < recordBytes {
		e.storeToken(partialToken, partial)
		return
	}
	e.deleteRecord(encodeTokenKey(partialToken))
	e.storeToken(token, partial)
}

// storeToken gives a new token a whole lifetime.
func (e *execution) storeToken(token, record []byte) {
	key := encodeTokenKey(token)
	if _, found := e.getRecord(key); found {
		e.putRecord(key, record)
	} else {
		e.insertRecord(key, record)
		e.retainToken(token)
	}
}
