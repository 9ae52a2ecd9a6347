package wal

import (
	"encoding/binary"
	"hash/crc32"
	"math"
)

// Position is a byte of the log: its segment's number in the high half, and its offset in the low one.
type Position uint64

// FirstPosition is the end of an empty log.
const FirstPosition = Position(1 << 32)

func computeStart(segment uint32) Position { return Position(segment) << 32 }

// Segment returns the number of the segment that holds p.
func (p Position) Segment() uint32 { return uint32(p >> 32) }

func (p Position) offset() int64 { return int64(uint32(p)) }

// A record is a header and a payload. These are the offsets of the header's little-endian fields.
const (
	// The checksum covers the rest of the record, and starts from Options.Salt.
	checksumOffset = 0
	lengthOffset   = 4
	// A record's own position lets a reader find it after a damaged one.
	positionOffset = 8
	// The log was durable up to the synced position when the record was appended.
	syncedOffset = 16
	headerBytes  = 24

	// sealLength marks the last record of a segment, which has no payload. The next segment exists before it is written.
	sealLength = math.MaxUint32
	// maxPayloadBytes keeps the offsets of a segment within a Position.
	maxPayloadBytes = 2 << 30
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

type record struct {
	payload []byte
	synced  Position
	isSeal  bool
}

func appendRecord(buffer []byte, salt, length uint32, position, synced Position, parts ...[]byte) []byte {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint32(append(buffer, 0, 0, 0, 0), length)
	buffer = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer, uint64(position)), uint64(synced))
	for _, part := range parts {
		buffer = append(buffer, part...)
	}
	binary.LittleEndian.PutUint32(buffer[start+checksumOffset:], crc32.Update(salt, checksumTable, buffer[start+lengthOffset:]))
	return buffer
}

// passTo calls visit for the record at position, unless its payload is empty.
func (r record) passTo(visit Visitor, position Position) error {
	if len(r.payload) == 0 {
		return nil
	}
	return visit(position+headerBytes, r.payload)
}

func isSeal(header []byte) bool {
	return binary.LittleEndian.Uint32(header[lengthOffset:]) == sealLength
}

func decodePayloadLength(header []byte) int64 {
	if isSeal(header) {
		return 0
	}
	return int64(binary.LittleEndian.Uint32(header[lengthOffset:]))
}

// decodeRecord returns the record with which data starts, given that the log holds data at position.
func decodeRecord(data []byte, salt uint32, position Position) (decoded record, isValid bool) {
	if len(data) < headerBytes || Position(binary.LittleEndian.Uint64(data[positionOffset:])) != position {
		return record{}, false
	}
	end := headerBytes + decodePayloadLength(data)
	if end > int64(len(data)) || crc32.Update(salt, checksumTable, data[lengthOffset:end]) != binary.LittleEndian.Uint32(data[checksumOffset:]) {
		return record{}, false
	}
	return record{data[headerBytes:end:end], Position(binary.LittleEndian.Uint64(data[syncedOffset:])), isSeal(data)}, true
}

// Extent is a part of a payload.
type Extent struct {
	Start            Position
	length, checksum uint32
}

// NewExtent describes data, which the log holds from start on.
func NewExtent(start Position, data []byte) Extent {
	return Extent{start, uint32(len(data)), crc32.Checksum(data, checksumTable)}
}
