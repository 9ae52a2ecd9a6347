package staging

import (
	"bytes"

	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
)

// mergeBatchBytes bounds an ordinary batch of a spool's merge.
const mergeBatchBytes = 1 << 20

// mergeSpool moves one batch of a spool into the replica's records. It returns the new cursor, or nil after the last.
// A full spool is ingested between the batch that deletes the old records and the one that deletes the cursor.
// The merged part of the spool is deleted with the new cursor or after it, so that its space can be reused.
func mergeSpool(engine storage.Engine, id shard.ID, cursor *Cursor, minBulkBytes int) (next *Cursor, err error) {
	isFirst, isFull := len(cursor.NextKey) == 0, cursor.OriginIndex == 0
	if isFull && !isFirst && cursor.SizeBytes >= uint64(minBulkBytes) {
		batch := engine.NewBulkBatch()
		if next, _, err = copySpooledRecords(engine, batch, id, cursor, bulkSizeFactor*minBulkBytes); err != nil {
			batch.Discard()
			return nil, err
		}
		if err := batch.Commit(); err != nil {
			return nil, err
		}
		deletion := engine.NewBatch()
		deleteMergedRecords(deletion, id, cursor, next)
		return next, deletion.Commit(false)
	}
	err = writeBatch(engine, func(batch storage.Batch) (err error) {
		var replacedPrefixes []byte
		if isFirst && isFull {
			replacedPrefixes = recordPrefixes
		} else if isFirst {
			replacedPrefixes = []byte{storage.PrefixChanges}
		}
		if err := deleteKeys(engine, batch, id, replacedPrefixes...); err != nil {
			return err
		}
		var hasMore bool
		if next, hasMore, err = copySpooledRecords(engine, batch, id, cursor, mergeBatchBytes); err != nil {
			return err
		} else if hasMore {
			deleteMergedRecords(batch, id, cursor, next)
			return nil
		}
		next = nil
		batch.Delete(encodeProgressKey(id, suffixSpool))
		return deleteKeys(engine, batch, id, storage.PrefixSpool)
	})
	return next, err
}

func deleteMergedRecords(batch storage.Batch, id shard.ID, previous, next *Cursor) {
	lower, _ := encodeBounds(storage.PrefixSpool, id, previous.NextKey)
	if upper, _ := encodeBounds(storage.PrefixSpool, id, next.NextKey); !bytes.Equal(lower, upper) {
		batch.DeleteRange(lower, upper)
	}
}

// freeMergedRecords frees the disk space of a spool before cursor.
func freeMergedRecords(engine storage.Engine, id shard.ID, cursor *Cursor) error {
	if len(cursor.NextKey) == 0 {
		return nil
	}
	lower, _ := encodeBounds(storage.PrefixSpool, id, nil)
	upper, _ := encodeBounds(storage.PrefixSpool, id, cursor.NextKey)
	return engine.FreeRange(lower, upper)
}

// copySpooledRecords adds about limitBytes of records, and the cursor after them, to batch.
func copySpooledRecords(reader storage.Reader, batch storage.Writer, id shard.ID, cursor *Cursor, limitBytes int) (next *Cursor, hasMore bool, err error) {
	writer, initialBytes, replacedBytes := storage.NewRecordWriter(batch, uint64(id)), batch.SizeBytes(), storage.SizeUnknown
	defer writer.Release()
	if err := writer.AdoptStoreVersion(reader); err != nil {
		return nil, false, err
	}
	if next = cursor.CloneVT(); cursor.OriginIndex == 0 {
		replacedBytes = storage.SizeAbsent
	}
	err = storage.ScanPrefix(reader, storage.PrefixSpool, uint64(id), cursor.NextKey, nil, func(key []byte, record storage.Record) bool {
		if hasMore = batch.SizeBytes()-initialBytes >= limitBytes; !hasMore {
			writer.WriteRecord(key, record, replacedBytes)
			next.NextKey, next.SizeBytes = append(append(next.NextKey[:0], key...), 0), subtractSaturating(next.SizeBytes, uint64(len(key)+len(record.Value)))
		}
		return !hasMore
	})
	if !hasMore {
		next.SizeBytes = 0
	}
	batch.Put(encodeProgressKey(id, suffixSpool), peer.Marshal(next))
	return next, hasMore, err
}
