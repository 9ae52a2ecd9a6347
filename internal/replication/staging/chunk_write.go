package staging

import (
	"errors"

	"sunkv/internal/platform/bufferpool"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
)

var (
	errChunkExceedsDisk = errors.New("the chunk does not fit on the nearly full disk")
	errWrongRecordSum   = errors.New("the records do not match the record sum of their source")
)

// chunkLimit bounds the records of a chunk, and the size of the shard at its source.
type chunkLimit struct{ recordBytes, shardBytes uint64 }

// chunkWrite is the job that checks one chunk and stores it with the new cursor.
type chunkWrite struct {
	id         shard.ID
	prefix     byte
	encoded    []byte
	cursor     *Cursor
	updateTime int64
	sync       bool
	// bulk, if set, takes the chunk in place of a new batch. minBulkBytes is Config.MinBulkBytes.
	bulk         storage.BulkBatch
	minBulkBytes int
	// limit is nil unless the disk is nearly full.
	limit *chunkLimit

	// rejection says why the chunk was not stored. Otherwise the remaining fields are set.
	rejection error
	next      *Cursor
	// userBytes is the size of the chunk's live records, and shardBytes that of the source's.
	userBytes, shardBytes uint64
	isBulkCommitted       bool
	// state is set if the chunk carried it and the records are now exactly that state.
	state *shard.State
}

func (w *chunkWrite) run(engine storage.Engine) error {
	chunk, buffer, err := decodeChunk(w.encoded)
	if w.rejection = err; w.rejection == nil {
		defer bufferpool.Release(buffer)
		w.rejection = w.accept(chunk)
	}
	if w.rejection != nil {
		return nil
	}
	if w.next.RecordSum != nil {
		change, err := chunk.computeSumChange(engine, w.prefix)
		if err != nil {
			return err
		}
		*w.next.RecordSum += change
	}
	switch {
	case w.next.hasWrongSum():
		w.rejection = errWrongRecordSum
		return nil
	case w.bulk != nil:
		return w.storeInBulk(engine, chunk)
	}
	return w.store(engine, chunk)
}

// accept checks chunk, and sets the results.
func (w *chunkWrite) accept(chunk *Chunk) (err error) {
	chunk.trimOverlap(w.cursor)
	if err := w.cursor.checkContinues(w.id, chunk); err != nil {
		return err
	}
	if w.userBytes, err = chunk.checkRecords(); err != nil {
		return err
	}
	w.next, w.shardBytes = w.cursor.advance(chunk, w.userBytes), chunk.UserBytes
	if w.limit != nil && (uint64(len(chunk.Records)) > w.limit.recordBytes || w.shardBytes > w.limit.shardBytes) {
		return errChunkExceedsDisk
	}
	if w.next.UpdateTime = w.updateTime; w.next.isExact() {
		w.state, err = chunk.decodeState()
	}
	return err
}

func (w *chunkWrite) store(engine storage.Engine, chunk *Chunk) error {
	batch := engine.NewBatch()
	if err := w.addChunk(engine, batch, chunk); err != nil {
		batch.Discard()
		return err
	}
	return batch.Commit(w.sync)
}

// storeInBulk commits a full batch, unless the rest of the pass would be too small for another.
func (w *chunkWrite) storeInBulk(reader storage.Reader, chunk *Chunk) error {
	if err := w.addChunk(reader, w.bulk, chunk); err != nil {
		return err
	}
	limitBytes := bulkSizeFactor * w.minBulkBytes
	if w.shardBytes < w.next.SizeBytes+uint64(w.minBulkBytes) {
		limitBytes *= 2
	}
	if w.isBulkCommitted = len(w.next.NextKey) == 0 || w.bulk.SizeBytes() >= limitBytes; w.isBulkCommitted {
		return w.bulk.Commit()
	}
	return nil
}

// addChunk writes the records and the cursor, and gives the results this node's change index. A spool leaves none.
func (w *chunkWrite) addChunk(reader storage.Reader, batch storage.Writer, chunk *Chunk) (err error) {
	var index storage.ChangeIndex
	if w.prefix == storage.PrefixSpool {
		chunk.spoolRecords(batch)
	} else {
		// The entries of a copy have no order, so each is written without a predecessor.
		index, err = chunk.copyRecords(reader, batch, w.cursor)
		index.High = max(index.High, w.cursor.ChangeIndexHigh)
	}
	if w.next.ChangeIndexStart, w.next.ChangeIndexBytes, w.next.ChangeIndexHigh = index.Start, index.SizeBytes, index.High; w.state != nil {
		w.state.SetChangeIndex(index)
	}
	batch.Put(encodeProgressKey(w.id, w.prefix), peer.Marshal(w.next))
	return err
}
