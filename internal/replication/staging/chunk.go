package staging

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/encoding/protowire"

	"sunkv/internal/platform/bufferpool"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/recordstream"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
)

const (
	checksumBytes = 8
	// maxChunkBytes bounds a chunk, compressed or not: its target size plus the largest record.
	maxChunkBytes = 32 << 20
)

var errChunkCorrupt = errors.New("chunk is corrupt")

// encodeChunk returns the length-prefixed chunk without its records, the compressed records, and a checksum of both before
// compression. The caller may pass the result to bufferpool.Release.
func encodeChunk(chunk *Chunk) []byte {
	records := chunk.Records
	chunk.Records = nil
	header := peer.Marshal(chunk)
	chunk.Records = records
	encoded := protowire.AppendBytes(bufferpool.Take(protowire.SizeBytes(len(header))+s2.MaxEncodedLen(len(records))+checksumBytes), header)
	if chunk.IsUncompressed {
		encoded = append(encoded, records...)
	} else {
		encoded = encoded[:len(encoded)+len(s2.Encode(encoded[len(encoded):cap(encoded)], records))]
	}
	return binary.LittleEndian.AppendUint64(encoded, computeChecksum(header, records))
}

func computeChecksum(header, records []byte) uint64 {
	digest := xxhash.NewWithSeed(xxhash.Sum64(header))
	_, _ = digest.Write(records) // A hash never fails.
	return digest.Sum64()
}

// decodeChunk returns a chunk whose Records share the memory of encoded or of buffer, which the caller may release.
func decodeChunk(encoded []byte) (chunk *Chunk, buffer []byte, err error) {
	header, headerBytes := protowire.ConsumeBytes(encoded)
	if chunk = new(Chunk); headerBytes < 0 || len(encoded) < headerBytes+checksumBytes || chunk.UnmarshalVT(header) != nil {
		return nil, nil, errChunkCorrupt
	}
	checksumOffset := len(encoded) - checksumBytes
	if chunk.Records = encoded[headerBytes:checksumOffset]; !chunk.IsUncompressed {
		length, lengthErr := s2.DecodedLen(chunk.Records)
		if lengthErr != nil || length > maxChunkBytes {
			return nil, nil, errChunkCorrupt
		}
		buffer, err = s2.Decode(bufferpool.Take(length), chunk.Records)
		chunk.Records = buffer
	}
	if err != nil || computeChecksum(header, chunk.Records) != binary.LittleEndian.Uint64(encoded[checksumOffset:]) {
		return nil, nil, errChunkCorrupt
	}
	return chunk, buffer, nil
}

// fillRecords reads the chunk's records in one recordstream.Source.Scan, until they reach targetBytes, and sets NextKey.
// It returns storage.ErrDamagedRecord for a damaged record of state, whose hash the receiver would compute anew.
func (c *Chunk) fillRecords(source *recordstream.Source, targetBytes int, state *shard.State) (err error) {
	var header []byte
	isDamaged := false
	c.NextKey, err = source.Scan(recordstream.KeyRange{Start: c.StartKey}, c.BaseIndex, func(key []byte, record storage.Record) bool {
		isDamaged = state.IsDamagedRecord(&record, record.Hash(key))
		header = storage.Record{Index: record.Index, IsTombstone: record.IsTombstone}.Append(header[:0])
		c.Records = protowire.AppendVarint(protowire.AppendBytes(c.Records, key), uint64(len(header)+len(record.Value)))
		c.Records = append(append(c.Records, header...), record.Value...)
		return len(c.Records) < targetBytes && !isDamaged
	})
	if isDamaged {
		return storage.ErrDamagedRecord
	}
	return err
}

// checkRecords returns the size of the live keys and values. It fails unless all records are valid, in order, and
// within the chunk's range.
func (c *Chunk) checkRecords() (userBytes uint64, err error) {
	previousKey, minOrder := c.StartKey, 0
	for records := c.Records; len(records) > 0; minOrder = 1 {
		key, encoded, rest, ok := cutRecord(records)
		record, err := storage.DecodeRecord(encoded)
		if !ok || err != nil || record.Index > c.Index || bytes.Compare(key, previousKey) < minOrder {
			return 0, errChunkCorrupt
		}
		if records, previousKey = rest, key; !record.IsTombstone {
			userBytes += uint64(len(key) + len(record.Value))
		}
	}
	if len(c.NextKey) > 0 && bytes.Compare(c.NextKey, previousKey) < minOrder {
		return 0, errChunkCorrupt
	}
	return userBytes, nil
}

// spoolRecords adds the checked records to a spool.
func (c *Chunk) spoolRecords(batch storage.Writer) {
	var engineKey []byte
	for key, encoded, rest, ok := cutRecord(c.Records); ok; key, encoded, rest, ok = cutRecord(rest) {
		engineKey = storage.AppendShardKey(engineKey[:0], storage.PrefixSpool, c.ShardId, key)
		batch.Put(engineKey, encoded)
	}
}

// copyRecords adds the checked records to the copy with cursor, and returns its new change index.
func (c *Chunk) copyRecords(reader storage.Reader, batch storage.Writer, cursor *Cursor) (storage.ChangeIndex, error) {
	index, replacedBytes := storage.ChangeIndex{Start: cursor.ChangeIndexStart, SizeBytes: cursor.ChangeIndexBytes}, storage.SizeUnknown
	if cursor.BaseIndex == 0 {
		if replacedBytes = storage.SizeAbsent; len(cursor.NextKey) == 0 {
			index.Start = cmp.Or(c.ChangeIndexStart, c.Index+1)
		}
	}
	writer := storage.NewRecordWriter(batch, c.ShardId)
	defer writer.Release()
	if err := writer.AdoptStoreVersion(reader); err != nil {
		return index, err
	}
	writer.TrackChanges(index, cursor.HighIndex, c.UserBytes)
	for key, encoded, rest, ok := cutRecord(c.Records); ok; key, encoded, rest, ok = cutRecord(rest) {
		record, _ := storage.DecodeRecord(encoded)
		writer.WriteRecord(key, record, replacedBytes)
	}
	if cursor.BaseIndex == 0 {
		// A trim would miss the entries in an open bulk batch. They list no more than the source does.
		return writer.FinishChanges(reader, math.MaxInt64)
	}
	return writer.FinishChanges(reader, c.UserBytes)
}

// trimOverlap drops the records that a first pass already has, because a stripe starts before the previous one ends.
func (c *Chunk) trimOverlap(cursor *Cursor) {
	if cursor.BaseIndex > 0 || bytes.Compare(c.StartKey, cursor.NextKey) >= 0 {
		return
	}
	if c.StartKey = cursor.NextKey; len(c.NextKey) > 0 && bytes.Compare(c.NextKey, c.StartKey) < 0 {
		c.NextKey = c.StartKey
	}
	for key, _, rest, ok := cutRecord(c.Records); ok && bytes.Compare(key, c.StartKey) < 0; key, _, rest, ok = cutRecord(rest) {
		c.Records = rest
	}
}

// cutRecord splits the first key and encoded storage.Record off records.
func cutRecord(records []byte) (key, encoded, rest []byte, ok bool) {
	key, keyLength := protowire.ConsumeBytes(records)
	if keyLength < 0 {
		return nil, nil, nil, false
	}
	encoded, recordLength := protowire.ConsumeBytes(records[keyLength:])
	if recordLength < 0 {
		return nil, nil, nil, false
	}
	return key, encoded, records[keyLength+recordLength:], true
}

// decodeState returns the State that the chunk carries, or nil.
func (c *Chunk) decodeState() (*shard.State, error) {
	if len(c.State) == 0 {
		return nil, nil
	}
	state := &shard.State{}
	if state.UnmarshalVT(c.State) != nil || state.Index != c.Index || state.Config.GetId() != c.ShardId {
		return nil, errChunkCorrupt
	}
	return state, nil
}

// checkContinues returns an error unless chunk is the next one for the cursor. These conditions alone make a copy
// correct, whatever was lost, duplicated or reordered on the way.
func (c *Cursor) checkContinues(id shard.ID, chunk *Chunk) error {
	switch {
	case chunk.ShardId != uint64(id) || chunk.BaseIndex != c.BaseIndex || !bytes.Equal(chunk.StartKey, c.NextKey):
		return fmt.Errorf("chunk after index %d does not continue the pass after index %d", chunk.BaseIndex, c.BaseIndex)
	case c.BaseIndex > 0 && chunk.Index < c.HighIndex:
		// A first pass writes each key once, so no record goes backward there.
		return fmt.Errorf("chunk at index %d is older than the copy at index %d", chunk.Index, c.HighIndex)
	case c.BaseIndex > 0 && chunk.Horizon > c.BaseIndex:
		return fmt.Errorf("chunk lacks the tombstones from index %d to %d", c.BaseIndex, chunk.Horizon)
	}
	return nil
}

// advance returns the cursor after chunk, whose live records have userBytes.
func (c *Cursor) advance(chunk *Chunk, userBytes uint64) *Cursor {
	next := c.CloneVT()
	next.WrittenBytes += uint64(max(len(chunk.Records), 1))
	if next.NextKey = chunk.NextKey; chunk.Index >= c.HighIndex {
		next.HighIndex, next.IsLoading, next.IndexOffset = chunk.Index, chunk.IsLoading, chunk.IndexOffset
		next.Term, next.Incarnation, next.TimestampMs, next.ExpectedSum = chunk.Term, chunk.Incarnation, chunk.TimestampMs, chunk.RecordSum
		next.Residency = chunk.Residency
	}
	if len(c.NextKey) == 0 || chunk.Index < c.PassIndex {
		next.PassIndex = chunk.Index
	}
	if c.BaseIndex == 0 {
		next.SizeBytes += userBytes
		next.Horizon = max(c.Horizon, chunk.Horizon)
	}
	if len(chunk.NextKey) == 0 {
		next.BaseIndex, next.SizeBytes = next.PassIndex, chunk.UserBytes
	}
	return next
}

// isExact reports whether the records are the shard's state at HighIndex: the last pass read only that index.
func (c *Cursor) isExact() bool { return len(c.NextKey) == 0 && c.BaseIndex == c.HighIndex }
