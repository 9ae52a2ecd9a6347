// Package backupfile reads and writes backup files. A file is one section per shard, and then a trailer. Each of them
// starts with the magic string and the format version, and continues with frames:
//
//	type (1 byte) | payload length (4) | payload | CRC-32C (4)
//
// Integers are big-endian. A checksum covers all earlier bytes of its section except other checksums, so it also
// reveals a frame that was lost, repeated or moved.
package backupfile

import (
	"errors"
	"hash/crc32"
)

// FormatVersion is the version that this program writes, and the highest that it reads.
const FormatVersion = 1

const (
	magic            = "sunkv-backup"
	frameHeaderBytes = 5
	checksumBytes    = 4
	// TrailerBytes is the size of a backup beyond its sections.
	TrailerBytes = int64(len(magic)) + 4 + frameHeaderBytes + 8 + checksumBytes
	// MaxChunkBytes limits a frame's payload, compressed or not. A record of data format 3 can have 28 MiB.
	MaxChunkBytes = 32 << 20
)

// The frame types. These values are part of the format.
const (
	// frameHeader starts a section, and holds a Header.
	frameHeader = 'H'
	// frameVersionedHeader is frameHeader for a Header.version above version.Initial. The releases before that version
	// ignore the field, and refuse this type.
	frameVersionedHeader = 'V'
	// frameChangesHeader is frameHeader for a section of changes, whose size is unrelated to Header.size_bytes.
	frameChangesHeader = 'C'
	// frameRecords holds records in the format of shard.AppendRecord, compressed as one S2 block.
	frameRecords = 'R'
	// frameEnd ends a section.
	frameEnd = 'E'
	// frameTrailer ends the file, and holds the number of sections as 8 bytes.
	frameTrailer = 'T'
	// frameFailure ends a section whose shard could not be saved, and holds the reason.
	frameFailure = 'F'
)

var (
	// ErrDamaged classifies input that is not a complete backup of a known version.
	ErrDamaged = errors.New("not a valid backup")
	// ErrAborted classifies a section that its writer could not complete.
	ErrAborted = errors.New("the backup could not save it")

	checksumTable = crc32.MakeTable(crc32.Castagnoli)
)

// Source yields the records of one shard.
type Source interface {
	Header() *Header
	// ReadRecords returns some records in the format of shard.AppendRecord, possibly none, or io.EOF after the last.
	// They are valid until the next call.
	ReadRecords() ([]byte, error)
}
