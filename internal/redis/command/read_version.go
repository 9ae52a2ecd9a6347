package command

import (
	"encoding/binary"
	"slices"
)

// ReadVersion describes the state that an XREAD BLOCK has read, by values that never decrease within a history.
type ReadVersion struct {
	historyID        uint64
	lastCollectionID uint64
	// keyVersions has 0 for a key that is not a stream.
	keyVersions []uint64
}

// IsAfter reports whether v is certain to be of a later state than other, which is of a read of the same keys.
func (v ReadVersion) IsAfter(other ReadVersion) bool {
	if v.historyID != other.historyID || len(v.keyVersions) != len(other.keyVersions) {
		return false
	}
	for index, otherVersion := range other.keyVersions {
		if otherVersion != 0 && v.keyVersions[index] > otherVersion {
			return true
		}
	}
	return v.lastCollectionID > other.lastCollectionID
}

// insertReadVersion inserts a ReadVersion at the index start of the reply.
func (e *execution) insertReadVersion(start int, keyVersions []uint64) {
	encoded := binary.AppendUvarint(binary.AppendUvarint(nil, e.computeHistoryID()), e.loadLastCollectionID())
	for _, version := range keyVersions {
		// The term epoch would fall in a restored shard.
		encoded = binary.AppendUvarint(encoded, version%(1<<versionEpochShift))
	}
	e.reply = slices.Insert(e.reply, start, appendChunk([]byte{versionedResultMarker}, encoded)...)
}

// cutReadVersion returns the zero ReadVersion if result has none.
func cutReadVersion(result []byte) (version ReadVersion, rest []byte) {
	if len(result) == 0 || result[0] != versionedResultMarker {
		return version, result
	}
	input := decoder{data: result[1:]}
	fields := decoder{data: input.readChunk()}
	version.historyID, version.lastCollectionID = fields.readUvarint(), fields.readUvarint()
	for fields.hasMore() {
		version.keyVersions = append(version.keyVersions, fields.readUvarint())
	}
	return version, input.data
}

// SplitBlockedResult returns the client's reply in a result of XREAD BLOCK, or nil if the read must wait. version is set
// in that case, and for the entries that a resumed read has found.
func SplitBlockedResult(result []byte) (version ReadVersion, reply []byte) {
	if version, reply = cutReadVersion(result); len(reply) > 0 && reply[0] == internalResultMarker {
		return version, nil
	}
	return version, reply
}
