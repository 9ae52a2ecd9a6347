package backupfile

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/klauspost/compress/s2"

	"sunkv/internal/shard"
)

// Reader reads a backup, and returns nothing that has not passed its checksum. It is the Source of its current section.
type Reader struct {
	input    *bufio.Reader
	offset   int64
	checksum uint32
	header   *Header
	// userBytes is the size of the keys and values of the current section so far.
	userBytes  uint64
	shardCount uint64
	// verifiedOffset is the end of the last frame that passed its checksum.
	verifiedOffset int64
	// trailerCount is the number of sections in the trailer, if the last call of StartShard read one.
	trailerCount uint64
	// hasChanges reports that StartChanges started the current section.
	hasChanges bool
	// frame and records are the memory of the last frame, before and after decompression.
	frame, records []byte
}

// NewReader returns a Reader before the first section.
func NewReader(input io.Reader) *Reader { return &Reader{input: bufio.NewReader(input)} }

func (r *Reader) reportDamage(format string, arguments ...any) error {
	location := fmt.Sprintf("at byte %d", r.offset)
	if r.header != nil {
		location += fmt.Sprintf(", in shard %q", r.header.Name)
	}
	return fmt.Errorf("%w: %s (%s)", ErrDamaged, fmt.Sprintf(format, arguments...), location)
}

func (r *Reader) readBytes(buffer []byte, count int) ([]byte, error) {
	data := slices.Grow(buffer[:0], count)[:count]
	readCount, err := io.ReadFull(r.input, data)
	r.offset += int64(readCount)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, r.reportDamage("it is truncated")
	}
	return data, err
}

func (r *Reader) readFrame() (frameType byte, payload []byte, err error) {
	header, err := r.readBytes(nil, frameHeaderBytes)
	if err != nil {
		return 0, nil, err
	}
	length := binary.BigEndian.Uint32(header[1:])
	if length > MaxChunkBytes {
		return 0, nil, r.reportDamage("a frame has %d bytes, and the limit is %d", length, MaxChunkBytes)
	}
	body, err := r.readBytes(r.frame, int(length)+checksumBytes)
	if err != nil {
		return 0, nil, err
	}
	r.frame, payload = body, body[:length]
	r.checksum = crc32.Update(crc32.Update(r.checksum, checksumTable, header), checksumTable, payload)
	if r.checksum != binary.BigEndian.Uint32(body[length:]) {
		return 0, nil, r.reportDamage("a checksum does not match")
	}
	r.verifiedOffset = r.offset
	if header[0] == frameFailure {
		return 0, nil, fmt.Errorf("%w: %s", ErrAborted, payload)
	}
	return header[0], payload, nil
}

func (r *Reader) readPreamble() error {
	preamble, err := r.readBytes(nil, len(magic)+4)
	if err != nil {
		return err
	}
	if string(preamble[:len(magic)]) != magic {
		return r.reportDamage("found %q, expected %q", preamble[:len(magic)], magic)
	}
	if version := binary.BigEndian.Uint32(preamble[len(magic):]); version != FormatVersion {
		return r.reportDamage("its format version is %d, and this program reads version %d", version, FormatVersion)
	}
	r.checksum = crc32.Checksum(preamble, checksumTable)
	return nil
}

// StartShard starts the next section, once ReadRecords has ended the one before. It returns io.EOF at a valid trailer.
func (r *Reader) StartShard() error { return r.startSection(frameHeader) }

// StartChanges is StartShard for a section of Writer.WriteChanges.
func (r *Reader) StartChanges() error { return r.startSection(frameChangesHeader) }

func (r *Reader) startSection(headerType byte) error {
	r.header, r.userBytes, r.trailerCount, r.hasChanges = nil, 0, 0, headerType == frameChangesHeader
	if err := r.readPreamble(); err != nil {
		return err
	}
	frameType, payload, err := r.readFrame()
	if err != nil {
		return err
	}
	if frameType == frameTrailer && len(payload) == 8 {
		return r.checkTrailer(binary.BigEndian.Uint64(payload))
	}
	header := &Header{}
	if frameType == frameVersionedHeader {
		frameType = frameHeader
	}
	if frameType != headerType || header.UnmarshalVT(payload) != nil || header.Origin == nil {
		return r.reportDamage("a frame of type %q is not a shard header", frameType)
	}
	r.header = header
	r.shardCount++
	return nil
}

func (r *Reader) checkTrailer(expectedCount uint64) error {
	if r.trailerCount = expectedCount; r.shardCount != expectedCount {
		return r.reportDamage("it holds %d shards, expected %d", r.shardCount, expectedCount)
	}
	_, err := r.input.ReadByte()
	if err == nil {
		return r.reportDamage("data follows its trailer")
	}
	return err
}

// Header implements Source.
func (r *Reader) Header() *Header { return r.header }

// ReadRecords implements Source.
func (r *Reader) ReadRecords() ([]byte, error) {
	frameType, payload, err := r.readFrame()
	switch {
	case err != nil:
		return nil, err
	case frameType == frameEnd && (r.hasChanges || r.userBytes == r.header.SizeBytes):
		return nil, io.EOF
	case frameType == frameEnd:
		return nil, r.reportDamage("the records have %d bytes, expected %d", r.userBytes, r.header.SizeBytes)
	case frameType != frameRecords:
		return nil, r.reportDamage("a frame has the unexpected type %q", frameType)
	}
	records, err := Decompress(r.records, payload)
	if r.records = records; err == nil {
		err = shard.VisitRecords(records, func(key, value []byte) { r.userBytes += uint64(len(key) + len(value)) })
	}
	if err != nil {
		return nil, r.reportDamage("%v", err)
	}
	return records, nil
}

// Decompress decodes an S2 block of at most MaxChunkBytes, into the memory of buffer if it fits.
func Decompress(buffer, block []byte) ([]byte, error) {
	if length, err := s2.DecodedLen(block); err == nil && length > MaxChunkBytes {
		return nil, fmt.Errorf("a block expands to %d bytes, and the limit is %d", length, MaxChunkBytes)
	}
	return s2.Decode(buffer, block)
}
