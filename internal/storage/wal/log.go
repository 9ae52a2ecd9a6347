// Package wal is a write-ahead log: a sequence of checksummed records in numbered, append-only segment files.
package wal

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// maxPendingBytes is the size from which appended records are written without waiting for a sync.
	maxPendingBytes = 1 << 20
	// maxReusedBufferBytes bounds the memory that a burst leaves behind.
	maxReusedBufferBytes = 16 << 20
)

var errClosed = errors.New("the write-ahead log is closed")

// Options locate a log.
type Options struct {
	FileSystem vfs.FS
	Directory  string
	// SegmentBytes is the size from which a segment is sealed. A record never spans segments.
	SegmentBytes int64
	// Salt is random and never changes, so that neither a payload nor another log's segment passes for records.
	Salt uint32
	// RewritesAllRecords makes Open write every record again, also those that later records report as synced.
	RewritesAllRecords bool
}

// Log is safe for concurrent use. A crash keeps a prefix of its records. After a failed write, every later one fails.
type Log struct {
	segments segmentSet

	// writeMutex is held during file writes, and taken before appendMutex.
	writeMutex sync.Mutex
	writer     *segmentWriter
	spare      []byte
	// The records before written are in the files, and those before synced are durable.
	written, synced atomic.Uint64

	appendMutex sync.Mutex
	// pending holds the records that end at end, and that no write has taken.
	pending []byte
	end     Position
	// err changes only under both mutexes.
	err error
}

// Append adds a record whose payload is the concatenation of parts, and returns the range of that payload. It does no
// I/O: the caller then calls Sync or WriteIfDue.
func (l *Log) Append(parts ...[]byte) (start, end Position, err error) {
	length := 0
	for _, part := range parts {
		length += len(part)
	}
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	if l.err != nil {
		return 0, 0, l.err
	}
	if l.end.offset()+int64(length) > maxPayloadBytes {
		return 0, 0, fmt.Errorf("a log record of %d bytes exceeds the segment limit of %d bytes", length, maxPayloadBytes)
	}
	l.pending = appendRecord(l.pending, l.segments.Salt, uint32(length), l.end, Position(l.synced.Load()), parts...)
	start = l.end + headerBytes
	l.end = start + Position(length)
	return start, l.end, nil
}

// End returns the position after the last record.
func (l *Log) End() Position {
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	return l.end
}

// Sync makes the records before end durable. Concurrent calls share one sync.
func (l *Log) Sync(end Position) error { return l.writeTo(end, &l.synced) }

// WriteIfDue bounds the memory of the records before end, and the size of their segment.
func (l *Log) WriteIfDue(end Position) error {
	if uint64(end) < l.written.Load()+maxPendingBytes && end.offset() < l.segments.SegmentBytes {
		return nil
	}
	return l.writeTo(end, &l.written)
}

// writeTo advances progress, which is written or synced, at least to end.
func (l *Log) writeTo(end Position, progress *atomic.Uint64) error {
	if progress.Load() >= uint64(end) {
		return nil
	}
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if progress.Load() >= uint64(end) {
		return nil
	} else if l.err != nil {
		return l.err
	}
	l.appendMutex.Lock()
	records, end := l.pending, l.end
	l.pending, l.spare = l.spare, nil
	l.appendMutex.Unlock()
	err := l.writeRecords(records, end, progress == &l.synced)
	if cap(records) <= maxReusedBufferBytes {
		l.spare = records[:0]
	}
	if err == nil && end.offset() < l.segments.SegmentBytes {
		return nil
	}
	return l.sealOrFail(err)
}

func (l *Log) writeRecords(records []byte, end Position, sync bool) error {
	if err := l.writer.write(records, sync); err != nil {
		return fmt.Errorf("write %s: %w", l.segments.formatPath(end.Segment()), err)
	}
	l.written.Store(uint64(end))
	if sync {
		l.synced.Store(uint64(end))
	}
	return nil
}

// Seal makes all records durable, and starts a new segment.
func (l *Log) Seal() error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	return l.sealOrFail(l.err)
}

// sealOrFail seals the last segment if err is nil, and records any failure. The caller holds writeMutex.
func (l *Log) sealOrFail(err error) error {
	var next *segmentWriter
	start := computeStart(Position(l.written.Load()).Segment() + 1)
	if err == nil {
		next, err = l.segments.create(start.Segment())
	}
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	if err == nil {
		records := appendRecord(l.pending, l.segments.Salt, sealLength, l.end, Position(l.synced.Load()))
		err = errors.Join(l.writeRecords(records, start, true), l.writer.close(), l.segments.countSealedBytes(l.end.Segment(), 1))
		l.writer, l.pending, l.end = next, records[:0], start
	}
	l.err = err
	return err
}

// Close makes all records durable. A final record says so, and damage to any other is then detected.
func (l *Log) Close() error {
	err := l.Sync(l.End())
	if _, end, appendErr := l.Append(); appendErr == nil {
		err = l.Sync(end)
	}
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	_ = l.sealOrFail(errClosed)
	return errors.Join(err, l.writer.close(), l.segments.close())
}
