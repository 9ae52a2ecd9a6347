package wal

import (
	"errors"
	"fmt"

	"sunkv/internal/storage"
)

// Visitor receives a payload, which is valid only during the call, and the position at which it starts.
type Visitor func(start Position, payload []byte) error

// Create durably creates an empty log. It fails with storage.ErrCorruptStore if a log with records exists.
func Create(options Options) error {
	segments, err := options.listSegments()
	if err != nil {
		return err
	}
	for _, segment := range segments {
		path := options.formatPath(segment)
		if info, err := options.FileSystem.Stat(path); err != nil {
			return err
		} else if info.Size() > 0 || segment != FirstPosition.Segment() {
			return fmt.Errorf("%w: it lacks the tables that %s belongs to", storage.ErrCorruptStore, path)
		}
	}
	return options.createFile(FirstPosition.Segment())
}

// Open visits the records of the newest consecutive segments, and passes their range to verify. Only if that succeeds
// does it change files: it erases a torn tail and the segments before a gap, and makes all visited records durable.
//
// An invalid record is a torn tail if no later record says that it was synced. Otherwise, and if the newest segment is
// missing, the error is storage.ErrCorruptStore.
func Open(options Options, visit Visitor, verify func(start, end Position) error) (*Log, error) {
	l := &Log{segments: segmentSet{Options: options}}
	if err := l.recoverRecords(visit, verify); err != nil {
		return nil, errors.Join(err, l.segments.close())
	}
	l.written.Store(uint64(l.end))
	l.synced.Store(uint64(l.end))
	return l, nil
}

func (l *Log) recoverRecords(visit Visitor, verify func(start, end Position) error) error {
	s := &l.segments
	obsolete, err := s.openNewest()
	if err != nil {
		return err
	}
	var contents []byte
	last, synced := s.first+uint32(len(s.files))-1, computeStart(s.first)
	visitRecord := func(next record, position Position) error {
		if !s.RewritesAllRecords {
			synced = max(synced, next.synced)
		}
		return next.passTo(visit, position)
	}
	for segment, isSealed := s.first, true; isSealed; segment++ {
		if segment > last {
			return fmt.Errorf("%w: %s is missing", storage.ErrCorruptStore, s.formatPath(segment))
		}
		if contents, err = s.read(segment, contents); err != nil {
			return err
		}
		if l.end, isSealed, err = s.visitRecords(segment, contents, visitRecord); err != nil {
			return err
		} else if isSealed {
			s.sealedBytes.Add(int64(len(contents)))
		}
	}
	if s.isSyncedBeyond(l.end, contents) {
		return s.newDamageError(l.end)
	}
	if l.end.Segment() < last {
		// A crash before the seal leaves one further segment, which is empty.
		if next, err := s.read(last, nil); err != nil {
			return err
		} else if len(next) > 0 || l.end.Segment()+1 < last {
			return s.newDamageError(l.end)
		}
		err = s.files[len(s.files)-1].Close()
		s.files, obsolete = s.files[:len(s.files)-1], append(obsolete, last)
	}
	if err = errors.Join(err, verify(computeStart(s.first), l.end)); err != nil {
		return err
	}
	for _, segment := range obsolete {
		if err := s.FileSystem.Remove(s.formatPath(segment)); err != nil {
			return err
		}
	}
	if err := s.rewriteTail(synced, l.end, contents); err != nil {
		return err
	}
	l.writer, err = s.openWriter(l.end)
	return err
}

// openNewest opens the segments after the last gap, and returns the others.
func (s *segmentSet) openNewest() (obsolete []uint32, err error) {
	segments, err := s.listSegments()
	if err != nil {
		return nil, err
	} else if len(segments) == 0 {
		return nil, fmt.Errorf("%w: all its %s files are missing", storage.ErrCorruptStore, segmentSuffix)
	}
	index := len(segments) - 1
	for index > 0 && segments[index-1]+1 == segments[index] {
		index--
	}
	s.first = segments[index]
	for _, segment := range segments[index:] {
		if err := s.open(segment); err != nil {
			return nil, err
		}
	}
	return segments[:index], nil
}

// visitRecords returns the position of the seal, or of the first invalid record.
func (o Options) visitRecords(segment uint32, contents []byte, visit func(record, Position) error) (end Position, isSealed bool, err error) {
	for end = computeStart(segment); err == nil; {
		next, isValid := decodeRecord(contents[end.offset():], o.Salt, end)
		if !isValid || next.isSeal {
			return end, isValid, nil
		}
		err = visit(next, end)
		end += Position(headerBytes + len(next.payload))
	}
	return end, false, err
}

// isSyncedBeyond reports whether a record of contents says that the log was durable beyond end.
func (o Options) isSyncedBeyond(end Position, contents []byte) bool {
	for position := end + 1; position.offset() < int64(len(contents)); position++ {
		if later, isValid := decodeRecord(contents[position.offset():], o.Salt, position); isValid && later.synced > end {
			return true
		}
	}
	return false
}

// rewriteTail makes the records from synced to end durable. It overwrites the bytes after end with zeros, since they
// could otherwise pass for the successors of new records. It uses the memory of buffer.
//
// The records may be only in the page cache. A sync alone does not write them, because Linux marks the pages of a failed
// sync clean.
func (s *segmentSet) rewriteTail(synced, end Position, buffer []byte) (err error) {
	for start := synced; start.Segment() <= end.Segment(); start = computeStart(start.Segment() + 1) {
		if buffer, err = s.read(start.Segment(), buffer); err != nil {
			return err
		}
		if start.Segment() == end.Segment() {
			clear(buffer[end.offset():])
		}
		if err := s.overwriteSegment(start, buffer[start.offset():]); err != nil {
			return fmt.Errorf("write %s: %w", s.formatPath(start.Segment()), err)
		}
	}
	return nil
}
