package wal

import (
	"bytes"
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
// does it change files: it erases a torn tail, and the segments before a gap.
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
	last := s.first + uint32(len(s.files)) - 1
	for segment, isSealed := s.first, true; isSealed; segment++ {
		if segment > last {
			return fmt.Errorf("%w: %s is missing", storage.ErrCorruptStore, s.formatPath(segment))
		}
		if contents, err = s.read(segment, contents); err != nil {
			return err
		}
		if l.end, isSealed, err = s.visitRecords(segment, contents, visit); err != nil {
			return err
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
	if err := s.eraseRemains(obsolete, l.end, len(bytes.TrimRight(contents[l.end.offset():], "\x00"))); err != nil {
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
func (o Options) visitRecords(segment uint32, contents []byte, visit Visitor) (end Position, isSealed bool, err error) {
	for end = computeStart(segment); err == nil; {
		next, isValid := decodeRecord(contents[end.offset():], o.Salt, end)
		if !isValid || next.isSeal {
			return end, isValid, nil
		}
		err = next.passTo(visit, end)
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

// eraseRemains overwrites tornBytes after end, which could otherwise pass for the successors of new records. It also
// syncs the records, which a killed process may have left in the page cache.
func (o Options) eraseRemains(obsolete []uint32, end Position, tornBytes int) error {
	for _, segment := range obsolete {
		if err := o.FileSystem.Remove(o.formatPath(segment)); err != nil {
			return err
		}
	}
	writer, err := o.openWriter(end)
	if err != nil {
		return err
	}
	return errors.Join(writer.write(make([]byte, tornBytes), true), writer.close())
}
