package backuprepository

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"sunkv/internal/control/backupfile"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
)

const (
	mergedChunkBytes = 256 << 10
	// openLayerBytes is about what the connection and the decryption of one layer take.
	openLayerBytes = 192 << 10
	// assumedChunkBytes stands in for a missing Layer.MaxChunkBytes.
	assumedChunkBytes = 4 << 20
)

// measuringSource finds the size of the records of a Source, and of its largest chunk.
type measuringSource struct {
	backupfile.Source
	sizeBytes, maxChunkBytes uint64
}

func (s *measuringSource) ReadRecords() ([]byte, error) {
	records, err := s.Source.ReadRecords()
	s.maxChunkBytes = max(s.maxChunkBytes, uint64(len(records)))
	return records, cmp.Or(err, shard.VisitRecords(records, func(key, value []byte) { s.sizeBytes += uint64(len(key) + len(value)) }))
}

// WriteLayer stores all of source under key. An unencrypted layer that is not of changes is a valid backup file.
func (r *Repository) WriteLayer(ctx context.Context, key string, source backupfile.Source, hasChanges bool) (*Layer, error) {
	measured := &measuringSource{Source: source}
	storedBytes, err := r.writeObject(ctx, key, source.Header().SizeBytes, func(output io.Writer) error {
		writer := backupfile.NewWriter(output)
		writeSection := writer.WriteShard
		if hasChanges {
			writeSection = writer.WriteChanges
		}
		if err := writeSection(measured); err != nil {
			return err
		}
		if expected := source.Header().SizeBytes; !hasChanges && measured.sizeBytes != expected {
			return fmt.Errorf("its records have %d bytes, expected %d: run sunkv shard check", measured.sizeBytes, expected)
		}
		return writer.WriteTrailer()
	})
	return &Layer{Key: key, StoredBytes: storedBytes, OriginIndex: source.Header().Origin.Index, MaxChunkBytes: measured.maxChunkBytes}, err
}

// EstimateReaderBytes returns the memory of a ShardReader of s, which holds a chunk of each layer before and after decompression.
func (s *Shard) EstimateReaderBytes() (sum uint64) {
	for _, layer := range s.Layers {
		chunkBytes := cmp.Or(layer.MaxChunkBytes, min(s.Header.SizeBytes, assumedChunkBytes))
		sum += openLayerBytes + chunkBytes + min(chunkBytes, layer.StoredBytes)
	}
	return sum
}

// SumStoredBytes returns the size of layers.
func SumStoredBytes(layers []*Layer) (sum uint64) {
	for _, layer := range layers {
		sum += layer.StoredBytes
	}
	return sum
}

// SumWrittenBytes returns the size of the layers that the backup id has written.
func (s *Shard) SumWrittenBytes(id string) uint64 {
	return SumStoredBytes(slices.DeleteFunc(slices.Clone(s.Layers), func(layer *Layer) bool { return FindWriterID(layer.Key) != id }))
}

// layerCursor is a position in the sorted records of one layer.
type layerCursor struct {
	objectKey  string
	input      io.Closer
	reader     *backupfile.Reader
	hasChanges bool
	// unread holds the records of the current chunk after key.
	unread     []byte
	key, value []byte
	isDeletion bool
	isAtEnd    bool
}

func (c *layerCursor) advance() (err error) {
	for len(c.unread) == 0 {
		if c.unread, err = c.reader.ReadRecords(); errors.Is(err, io.EOF) {
			c.isAtEnd = true
			return c.checkTrailer()
		} else if err != nil {
			return err
		}
	}
	// The reader has validated the encoding.
	key, keyLength := protowire.ConsumeBytes(c.unread)
	value, valueLength := protowire.ConsumeBytes(c.unread[keyLength:])
	if c.key, c.value, c.unread = key, value, c.unread[keyLength+valueLength:]; c.hasChanges {
		c.value, c.isDeletion = backupfile.DecodeChange(value)
	}
	return nil
}

func (c *layerCursor) checkTrailer() error {
	if err := c.reader.StartShard(); !errors.Is(err, io.EOF) {
		return cmp.Or(err, fmt.Errorf("%w: it has more than one section", backupfile.ErrDamaged))
	}
	return nil
}

// ShardReader is the backupfile.Source of a Shard. It merges the layers, and returns io.EOF only if the result has the
// shard's size and record sum. Close it after use.
type ShardReader struct {
	ctx        context.Context
	repository *Repository
	saved      *Shard
	isOpen     bool
	// cursors are in the order of the layers.
	cursors []*layerCursor
	// matches is the memory of findFirstCursors.
	matches                         []*layerCursor
	records                         []byte
	sizeBytes, recordSum, readBytes uint64
}

// NewShardReader opens no object before the first call of ReadRecords.
func (r *Repository) NewShardReader(ctx context.Context, saved *Shard) *ShardReader {
	return &ShardReader{ctx: ctx, repository: r, saved: saved}
}

// Header implements backupfile.Source.
func (s *ShardReader) Header() *backupfile.Header { return s.saved.Header }

func (s *ShardReader) openLayer(layer *Layer) error {
	input, err := s.repository.openObject(s.ctx, layer.Key)
	if err != nil {
		return err
	}
	cursor := &layerCursor{objectKey: layer.Key, input: input, reader: backupfile.NewReader(input), hasChanges: len(s.cursors) > 0}
	s.cursors = append(s.cursors, cursor)
	startSection := cursor.reader.StartShard
	if cursor.hasChanges {
		startSection = cursor.reader.StartChanges
	}
	if err := startSection(); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if origin := cursor.reader.Header().GetOrigin(); origin.GetShardId() != s.saved.Header.Origin.GetShardId() || origin.GetIndex() != layer.OriginIndex {
		return fmt.Errorf("%w: it holds another shard or state than its manifest names", backupfile.ErrDamaged)
	}
	return cursor.advance()
}

// findFirstCursors returns the cursors at the lowest key, in the order of their layers.
func (s *ShardReader) findFirstCursors() []*layerCursor {
	s.matches = s.matches[:0]
	for _, cursor := range s.cursors {
		if cursor.isAtEnd {
			continue
		}
		if len(s.matches) > 0 {
			if order := bytes.Compare(cursor.key, s.matches[0].key); order > 0 {
				continue
			} else if order < 0 {
				s.matches = s.matches[:0]
			}
		}
		s.matches = append(s.matches, cursor)
	}
	return s.matches
}

// ReadRecords implements backupfile.Source.
func (s *ShardReader) ReadRecords() ([]byte, error) {
	for index := 0; !s.isOpen && index < len(s.saved.Layers); index++ {
		if err := s.openLayer(s.saved.Layers[index]); err != nil {
			return nil, s.repository.nameObject(s.saved.Layers[index].Key, err)
		}
	}
	for s.isOpen, s.records = true, s.records[:0]; len(s.records) < mergedChunkBytes; {
		cursors := s.findFirstCursors()
		if len(cursors) == 0 {
			break
		}
		if newest := cursors[len(cursors)-1]; !newest.isDeletion {
			s.records = shard.AppendRecord(s.records, newest.key, newest.value)
			s.sizeBytes += uint64(len(newest.key) + len(newest.value))
			s.recordSum += storage.HashRecord(newest.key, newest.value)
		}
		for _, cursor := range cursors {
			s.readBytes += uint64(len(cursor.key) + len(cursor.value))
			if err := cursor.advance(); err != nil {
				return nil, s.repository.nameObject(cursor.objectKey, err)
			}
		}
	}
	switch {
	case len(s.records) > 0:
		return s.records, nil
	case s.sizeBytes != s.saved.Header.SizeBytes || s.recordSum != s.saved.RecordSum:
		return nil, fmt.Errorf("%w: its %d layers yield %d bytes with the record sum %x, expected %d bytes with %x",
			backupfile.ErrDamaged, len(s.cursors), s.sizeBytes, s.recordSum, s.saved.Header.SizeBytes, s.saved.RecordSum)
	}
	return nil, io.EOF
}

// ReadBytes returns the size of the records that the merge has passed, including the outdated ones.
func (s *ShardReader) ReadBytes() uint64 { return s.readBytes }

// Close closes the layers' objects.
func (s *ShardReader) Close() {
	for _, cursor := range s.cursors {
		cursor.input.Close()
	}
}
