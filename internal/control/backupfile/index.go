package backupfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"
)

// ErrUnconfirmed marks an intact section between two damaged parts of a file. A stored value can contain a backup, so
// the section may be part of a damaged shard's records.
var ErrUnconfirmed = errors.New("it lies between two damaged parts of the file, and may be part of another shard's value")

// Section locates one shard, or one damaged part, in a file.
type Section struct {
	// Header is nil for damage outside the records of a shard.
	Header         *Header
	Offset, Length int64
	// Err is nil, ErrUnconfirmed, or wraps ErrDamaged or ErrAborted.
	Err error
}

func (s Section) isDamaged() bool { return errors.Is(s.Err, ErrDamaged) }

// Open returns the bytes of the section in file.
func (s Section) Open(file io.ReaderAt) io.Reader {
	return io.NewSectionReader(file, s.Offset, s.Length)
}

// Verify checks all frames of the section in file.
func (s Section) Verify(file io.ReaderAt) error {
	reader := NewReader(s.Open(file))
	reader.offset = s.Offset
	return reader.readSection(reader.verifyRecords).Err
}

// readSection reads a header, and then calls finish. Section.Err is io.EOF at a valid trailer.
func (r *Reader) readSection(finish func() error) Section {
	offset := r.offset
	err := r.StartShard()
	if err == nil {
		err = finish()
	}
	return Section{Header: r.header, Offset: offset, Length: r.offset - offset, Err: err}
}

func (r *Reader) verifyRecords() error {
	for {
		if _, err := r.ReadRecords(); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// Verify reads a whole backup, and returns its sections or the first error.
func Verify(input io.Reader) (sections []Section, err error) {
	for reader := NewReader(input); ; {
		section := reader.readSection(reader.verifyRecords)
		if errors.Is(section.Err, io.EOF) {
			return sections, nil
		} else if section.Err != nil {
			return nil, section.Err
		}
		sections = append(sections, section)
	}
}

// scanner is a Reader of a file, in which it can seek.
type scanner struct {
	*Reader
	file *io.SectionReader
}

func newScanner(file *io.SectionReader) scanner {
	s := scanner{Reader: NewReader(nil), file: file}
	s.seek(0)
	return s
}

func (s scanner) seek(offset int64) {
	if distance := offset - s.offset; distance > 0 && distance <= int64(s.input.Buffered()) {
		_, _ = s.input.Discard(int(distance)) // Buffered bytes need no read.
	} else {
		s.input.Reset(io.NewSectionReader(s.file, offset, max(s.file.Size()-offset, 0)))
	}
	s.offset = offset
}

// skipRecords reads only the frame headers of the current section, and its last frame.
func (s scanner) skipRecords() error {
	for {
		header, _ := s.input.Peek(frameHeaderBytes)
		if len(header) < frameHeaderBytes || header[0] != frameRecords {
			_, _, err := s.readFrame()
			return err
		}
		s.seek(s.offset + frameHeaderBytes + int64(binary.BigEndian.Uint32(header[1:])))
		checksum, err := s.readBytes(nil, checksumBytes)
		if err != nil {
			return err
		}
		s.checksum = binary.BigEndian.Uint32(checksum)
	}
}

// seekMagic advances to the next occurrence of the magic string, or returns io.EOF.
func (s scanner) seekMagic() error {
	for {
		window, err := s.input.Peek(s.input.Size())
		if index := bytes.Index(window, []byte(magic)); index >= 0 {
			s.seek(s.offset + int64(index))
			return nil
		}
		if err != nil {
			return err
		}
		s.seek(s.offset + int64(len(window)-len(magic)))
	}
}

// Index is Scan without reading the records, unless the structure of file is damaged. Call Section.Verify before use.
func Index(file *io.SectionReader) (sections []Section, err error) {
	for s := newScanner(file); ; {
		section := s.readSection(s.skipRecords)
		if errors.Is(section.Err, io.EOF) {
			return sections, nil
		} else if section.Err != nil && !errors.Is(section.Err, ErrAborted) {
			return Scan(file)
		}
		sections = append(sections, section)
	}
}

// Scan checks all of file, and returns its intact and its damaged sections. After damage it continues at the next magic
// string. Its error is a failure to read file.
func Scan(file *io.SectionReader) (sections []Section, err error) {
	s := newScanner(file)
	for err == nil {
		section := s.readSection(s.verifyRecords)
		isDamaged := section.isDamaged()
		if section.Err != nil && !isDamaged && !errors.Is(section.Err, ErrAborted) && !errors.Is(section.Err, io.EOF) {
			return nil, section.Err
		}
		if section.Offset == file.Size()-TrailerBytes {
			return finishScan(sections, section, s.trailerCount), nil
		}
		if sections = append(sections, section); isDamaged {
			s.seek(max(s.verifiedOffset, section.Offset+1))
			err = s.seekMagic()
		}
	}
	if !errors.Is(err, io.EOF) {
		return nil, err
	}
	markUnconfirmed(sections)
	return sections, nil
}

// finishScan completes the sections that precede trailer. trailerCount is 0 if the trailer is unreadable.
func finishScan(sections []Section, trailer Section, trailerCount uint64) []Section {
	// Sections inside a value would exceed the count.
	if errors.Is(trailer.Err, io.EOF) && len(sections) == 0 || trailerCount > 0 && trailerCount == uint64(len(sections)) {
		return sections
	}
	if runStart := len(sections) - int(min(trailerCount, uint64(len(sections)))); trailerCount > 0 && !slices.ContainsFunc(sections[runStart:], Section.isDamaged) {
		// A trailer that counts no damaged section can itself be inside one, at the end of a truncated file.
		sections = append(sections, trailer)
		markUnconfirmed(sections)
		return sections
	}
	markUnconfirmed(sections)
	if trailer.isDamaged() {
		sections = append(sections, trailer)
	}
	return sections
}

// markUnconfirmed marks each run of sections that lies between two damaged ones, and is short enough to fit in a frame.
func markUnconfirmed(sections []Section) {
	runStart := 0
	for index, section := range sections {
		if !section.isDamaged() {
			continue
		}
		if runStart > 0 && section.Offset-sections[runStart].Offset <= MaxChunkBytes {
			for inner := runStart; inner < index; inner++ {
				sections[inner].Err = ErrUnconfirmed
			}
		}
		runStart = index + 1
	}
}
