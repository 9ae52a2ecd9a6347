package backupfile

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"

	"github.com/klauspost/compress/s2"

	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/version"
)

// Writer writes a backup.
type Writer struct {
	output     io.Writer
	checksum   uint32
	shardCount uint64
	// isIncomplete is set by WriteMissing and MarkIncomplete.
	isIncomplete bool
	// pending precedes the next frame.
	pending []byte
}

// NewWriter returns a Writer without sections.
func NewWriter(output io.Writer) *Writer { return &Writer{output: output} }

func (w *Writer) startSection() {
	w.checksum, w.pending = 0, binary.BigEndian.AppendUint32([]byte(magic), FormatVersion)
}

func (w *Writer) writeFrame(frameType byte, payload []byte) error {
	frame := append(binary.BigEndian.AppendUint32(append(w.pending, frameType), uint32(len(payload))), payload...)
	w.checksum, w.pending = crc32.Update(w.checksum, checksumTable, frame), frame[:0]
	_, err := w.output.Write(binary.BigEndian.AppendUint32(frame, w.checksum))
	return err
}

// WriteShard writes all of source as one section. After an error, only WriteFailure may be called.
func (w *Writer) WriteShard(source Source) error {
	if source.Header().Version > version.Initial {
		return w.writeSection(frameVersionedHeader, source)
	}
	return w.writeSection(frameHeader, source)
}

// WriteChanges is WriteShard for the records of AppendChange. Only Reader.StartChanges accepts the section.
func (w *Writer) WriteChanges(source Source) error { return w.writeSection(frameChangesHeader, source) }

func (w *Writer) writeSection(headerType byte, source Source) error {
	w.startSection()
	var block []byte
	if err := w.writeFrame(headerType, peer.Marshal(source.Header())); err != nil {
		return err
	}
	for {
		records, err := source.ReadRecords()
		if errors.Is(err, io.EOF) {
			w.shardCount++
			return w.writeFrame(frameEnd, nil)
		}
		if err == nil && len(records) > 0 {
			block = s2.Encode(block[:cap(block)], records)
			err = w.writeFrame(frameRecords, block)
		}
		if err != nil {
			return err
		}
	}
}

// CopySection appends a section that Verify has found in another file.
func (w *Writer) CopySection(file io.ReaderAt, section Section) error {
	w.shardCount++
	_, err := io.Copy(w.output, section.Open(file))
	return err
}

// WriteFailure tells the reader why WriteShard failed.
func (w *Writer) WriteFailure(cause error) error {
	return w.writeFrame(frameFailure, []byte(cause.Error()))
}

// WriteMissing records that the shard with this name exists, and why it could not be saved.
func (w *Writer) WriteMissing(name string, cause error) error {
	w.startSection()
	w.shardCount++
	w.isIncomplete = true
	if err := w.writeFrame(frameHeader, peer.Marshal(&Header{Name: []byte(name), Origin: &shard.Origin{}})); err != nil {
		return err
	}
	return w.WriteFailure(cause)
}

// WriteListingFailure records why the backup may lack shards whose names are unknown, in a section with an empty name.
func (w *Writer) WriteListingFailure(cause error) error { return w.WriteMissing("", cause) }

// MarkIncomplete keeps WriteFile from replacing a file by this backup.
func (w *Writer) MarkIncomplete() { w.isIncomplete = true }

// WriteTrailer completes the backup.
func (w *Writer) WriteTrailer() error {
	w.startSection()
	return w.writeFrame(frameTrailer, binary.BigEndian.AppendUint64(nil, w.shardCount))
}
