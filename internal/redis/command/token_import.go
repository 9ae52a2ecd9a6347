package command

import (
	"slices"

	"sunkv/internal/kv"
	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/spec"
)

// maxImportedRecordBytes leaves space for other tokens within kv.MaxPayloadBytes.
const maxImportedRecordBytes = 3 << 20

const errReplyNotImported = spec.Error("ERR a block with this ONCE token was applied before its shard was replaced, and its reply was too large to keep")

var _ kv.TokenImporter = Machine{}

// FindTokenRange implements kv.TokenImporter.
func (Machine) FindTokenRange() (lower, upper []byte) {
	return []byte{prefixToken}, []byte{prefixToken + 1}
}

// AppendToken implements kv.TokenImporter.
func (Machine) AppendToken(payload, key, record []byte) []byte {
	if len(payload) == 0 {
		payload = append(payload, payloadTokenImport|payloadVersionBits)
	}
	if len(record) > maxImportedRecordBytes {
		record = resp.AppendError(slices.Clone(record[:fingerprintBytes]), errReplyNotImported.Error())
	}
	return appendChunk(appendChunk(payload, key[1:]), record)
}

// IsTokenImport implements kv.TokenImporter.
func (Machine) IsTokenImport(payload []byte) bool {
	return len(payload) > 0 && payload[0]&payloadKindMask == payloadTokenImport
}

// runTokenImport gives each new token a whole lifetime.
func (e *execution) runTokenImport(body []byte) {
	for input := (decoder{data: body}); input.hasMore(); {
		token, record := input.readChunk(), input.readChunk()
		if input.failed {
			return
		}
		key := encodeTokenKey(token)
		if _, found := e.getRecord(key); found {
			e.putRecord(key, record)
		} else {
			e.insertRecord(key, record)
			e.retainToken(token)
		}
	}
}
