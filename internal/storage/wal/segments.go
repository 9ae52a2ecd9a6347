package wal

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sunkv/internal/platform/bufferpool"
	"sunkv/internal/storage"
)

const (
	segmentSuffix   = ".wal"
	scanBufferBytes = 256 << 10

	// WriteCategory is the category with which segments are opened for writing.
	WriteCategory vfs.DiskWriteCategory = "wal-segment"
)

// segmentSet holds consecutive segments open for reading.
type segmentSet struct {
	Options
	mutex sync.Mutex
	// first is the number of files[0].
	first uint32
	files []vfs.File
	// sealedBytes is the size of all files but the last.
	sealedBytes atomic.Int64
}

func (o Options) formatPath(segment uint32) string {
	return o.FileSystem.PathJoin(o.Directory, fmt.Sprintf("%010d%s", segment, segmentSuffix))
}

// listSegments returns the numbers of the segments in ascending order.
func (o Options) listSegments() (segments []uint32, err error) {
	names, err := o.FileSystem.List(o.Directory)
	for _, name := range names {
		digits, isSegment := strings.CutSuffix(name, segmentSuffix)
		if number, err := strconv.ParseUint(digits, 10, 32); isSegment && err == nil {
			segments = append(segments, uint32(number))
		}
	}
	slices.Sort(segments)
	return segments, err
}

// createFile durably creates an empty segment.
func (o Options) createFile(segment uint32) error {
	file, err := o.FileSystem.Create(o.formatPath(segment), WriteCategory)
	if err != nil {
		return err
	}
	directory, err := o.FileSystem.OpenDir(o.Directory)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	return errors.Join(file.Close(), directory.Sync(), directory.Close())
}

func (o Options) openWriter(end Position) (*segmentWriter, error) {
	file, err := o.FileSystem.OpenReadWrite(o.formatPath(end.Segment()), WriteCategory)
	if err != nil {
		return nil, err
	}
	return &segmentWriter{file: file, offset: end.offset(), allocationBytes: o.SegmentBytes/allocationsPerSegment + 1}, nil
}

// overwriteSegment durably replaces the bytes of a segment from start on with data.
func (o Options) overwriteSegment(start Position, data []byte) (err error) {
	file, err := o.FileSystem.OpenReadWrite(o.formatPath(start.Segment()), WriteCategory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	// The cached pages of a failed sync may describe blocks as initialized that are not, so the write must not reuse them.
	if err := file.SyncData(); err != nil {
		return err
	}
	evictPages(file)
	// A large write is cached in large units, which every later sync would rewrite.
	defer evictPages(file)
	if _, err := file.WriteAt(data, start.offset()); err != nil {
		return err
	}
	return file.SyncData()
}

// open adds the segment after the last one.
func (s *segmentSet) open(segment uint32) error {
	file, err := s.FileSystem.Open(s.formatPath(segment))
	if err == nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.files = append(s.files, file)
	}
	return err
}

func (s *segmentSet) create(segment uint32) (*segmentWriter, error) {
	if err := s.createFile(segment); err != nil {
		return nil, err
	}
	if err := s.open(segment); err != nil {
		return nil, err
	}
	return s.openWriter(computeStart(segment))
}

// countSealedBytes adds sign times the size of a sealed segment to sealedBytes.
func (s *segmentSet) countSealedBytes(segment uint32, sign int64) error {
	info, err := s.findFile(segment).Stat()
	if err == nil {
		s.sealedBytes.Add(sign * info.Size())
	}
	return err
}

func (s *segmentSet) findFile(segment uint32) vfs.File {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.files[segment-s.first]
}

// read returns the contents of a segment in the memory of buffer.
func (s *segmentSet) read(segment uint32, buffer []byte) ([]byte, error) {
	file := s.findFile(segment)
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return buffer[:0], err
	}
	buffer = slices.Grow(buffer[:0], int(info.Size()))[:info.Size()]
	_, err = file.ReadAt(buffer, 0)
	return buffer, err
}

func (s *segmentSet) close() (err error) {
	for _, file := range s.files {
		err = errors.Join(err, file.Close())
	}
	return err
}

// FirstSegment returns the number of the oldest segment.
func (l *Log) FirstSegment() uint32 {
	l.segments.mutex.Lock()
	defer l.segments.mutex.Unlock()
	return l.segments.first
}

// SealedBytes returns the size of the files of all sealed segments.
func (l *Log) SealedBytes() int64 { return l.segments.sealedBytes.Load() }

// SizeBytes returns SealedBytes plus the size of the records in the open segment.
func (l *Log) SizeBytes() int64 { return l.End().offset() + l.SealedBytes() }

// EstimateBytesBefore returns the size of the log before position.
func (l *Log) EstimateBytesBefore(position Position) uint64 {
	return uint64(int64(position.Segment()-l.FirstSegment())*l.segments.SegmentBytes + position.offset())
}

// RemoveFirstSegment deletes a sealed segment that nothing reads any more. A crash may bring it back.
func (l *Log) RemoveFirstSegment() error {
	s := &l.segments
	if err := s.countSealedBytes(l.FirstSegment(), -1); err != nil {
		return err
	}
	s.mutex.Lock()
	file, path := s.files[0], s.formatPath(s.first)
	s.files, s.first = s.files[1:], s.first+1
	s.mutex.Unlock()
	return errors.Join(file.Close(), s.FileSystem.Remove(path))
}

// Read returns the bytes of extent in the memory of buffer.
func (l *Log) Read(extent Extent, buffer []byte) ([]byte, error) {
	buffer = slices.Grow(buffer[:0], int(extent.length))[:extent.length]
	if err := l.writeTo(extent.Start+Position(extent.length), &l.written); err != nil || extent.length == 0 {
		return buffer, err
	}
	_, err := l.segments.findFile(extent.Start.Segment()).ReadAt(buffer, extent.Start.offset())
	if errors.Is(err, io.EOF) || err == nil && crc32.Checksum(buffer, checksumTable) != extent.checksum {
		err = l.segments.newDamageError(extent.Start)
	}
	return buffer, err
}

func (o Options) newDamageError(position Position) error {
	return fmt.Errorf("%w: %s is damaged at offset %d", storage.ErrCorruptStore, o.formatPath(position.Segment()), position.offset())
}

// scannedRecordBytes holds the record of a copied chunk.
const scannedRecordBytes = 2 << 20

// ScanSegment visits the records of a segment, which must be sealed unless nothing was appended since Open.
func (l *Log) ScanSegment(segment uint32, visit Visitor) error {
	reader := bufio.NewReaderSize(io.NewSectionReader(l.segments.findFile(segment), 0, math.MaxInt64), scanBufferBytes)
	data := bytes.NewBuffer(bufferpool.Take(scannedRecordBytes))
	defer func() { bufferpool.Release(data.Bytes()) }()
	for position, end := computeStart(segment), l.End(); position != end; position += Position(data.Len()) {
		data.Reset()
		_, err := io.CopyN(data, reader, headerBytes)
		if err == nil {
			_, err = io.CopyN(data, reader, decodePayloadLength(data.Bytes()))
		}
		next, isValid := decodeRecord(data.Bytes(), l.segments.Salt, position)
		switch {
		case err != nil && !errors.Is(err, io.EOF):
			return err
		case !isValid:
			return l.segments.newDamageError(position)
		case next.isSeal:
			return nil
		}
		if err := next.passTo(visit, position); err != nil {
			return err
		}
	}
	return nil
}
