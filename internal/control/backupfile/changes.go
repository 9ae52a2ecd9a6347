package backupfile

import (
	"google.golang.org/protobuf/encoding/protowire"

	"sunkv/internal/shard"
)

// writeMarker precedes the value of a written record in a section of changes. A deletion has an empty value.
const writeMarker = 1

// AppendChange appends the write or the deletion of key to records, in the format of shard.AppendRecord.
func AppendChange(records, key, value []byte, isDeletion bool) []byte {
	if isDeletion {
		return shard.AppendRecord(records, key, nil)
	}
	records = protowire.AppendVarint(protowire.AppendBytes(records, key), uint64(1+len(value)))
	return append(append(records, writeMarker), value...)
}

// DecodeChange returns the arguments of AppendChange from the value of its record.
func DecodeChange(encoded []byte) (value []byte, isDeletion bool) {
	if len(encoded) == 0 {
		return nil, true
	}
	return encoded[1:], false
}
