package staging

import (
	"encoding/binary"
	"fmt"

	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
)

// The last byte of a key under storage.PrefixCopy. These values are part of the stored format.
const (
	suffixCopy       = storage.PrefixData
	suffixSpool      = storage.PrefixSpool
	suffixTombstones = 't'
)

const (
	// maxPointDeletionCount is the number of records up to which a range is deleted key by key.
	maxPointDeletionCount = 2048
	// mergeBatchBytes bounds one batch of a spool's merge.
	mergeBatchBytes = 1 << 20
)

func encodeProgressKey(id shard.ID, suffix byte) []byte {
	return storage.AppendShardKey(nil, storage.PrefixCopy, uint64(id), []byte{suffix})
}

// encodeBounds returns the range of a shard's records under prefix.
func encodeBounds(prefix byte, id shard.ID, startKey []byte) (lower, upper []byte) {
	return storage.AppendShardKey(nil, prefix, uint64(id), startKey), storage.AppendShardLimit(nil, prefix, uint64(id))
}

// loadMessage reads a key under storage.PrefixCopy into message, which stays empty if there is none.
func loadMessage(reader storage.Reader, id shard.ID, suffix byte, message interface{ UnmarshalVT([]byte) error }) error {
	value, _, err := reader.Get(encodeProgressKey(id, suffix), nil)
	if err == nil {
		err = message.UnmarshalVT(value)
	}
	if err != nil {
		return fmt.Errorf("load copy progress %q of shard %x: %w", suffix, id, err)
	}
	return nil
}

// loadProgress restores the cursors and the tombstone horizons.
func (s *Service) loadProgress() error {
	var decodeErr error
	err := s.config.Engine.Scan([]byte{storage.PrefixCopy}, []byte{storage.PrefixCopy + 1}, false, func(key, value []byte) bool {
		if decodeErr = s.restoreProgress(key, value); decodeErr != nil {
			decodeErr = fmt.Errorf("copy progress at key %x is corrupt: %w", key, decodeErr)
		}
		return decodeErr == nil
	})
	if err != nil {
		return fmt.Errorf("load copy progress: %w", err)
	}
	return decodeErr
}

func (s *Service) restoreProgress(key, value []byte) error {
	if len(key) != storage.ShardPrefixBytes+1 {
		return fmt.Errorf("key has %d bytes", len(key))
	}
	id, cursor := shard.ID(binary.BigEndian.Uint64(key[1:])), &Cursor{}
	switch suffix := key[storage.ShardPrefixBytes]; suffix {
	case suffixTombstones:
		s.tombstones[id] = &Tombstones{}
		return s.tombstones[id].UnmarshalVT(value)
	case suffixCopy:
		t := s.ensureTransfer(id)
		if t.copy.cursor = cursor; len(value) == 0 {
			t.copy.discard()
			s.config.Loop.Defer(func() { s.advance(t) })
		}
	case suffixSpool:
		s.ensureTransfer(id).spool.cursor = cursor
	default:
		return fmt.Errorf("suffix %q is unknown", suffix)
	}
	err := cursor.UnmarshalVT(value)
	s.transfers[id].isInstalling = s.transfers[id].isInstalling || cursor.IsInstalling
	return err
}

// deleteRecords adds the deletion of all records of a shard under prefix to batch, in bounded memory.
func deleteRecords(reader storage.Reader, batch storage.Batch, prefix byte, id shard.ID) error {
	lower, upper := encodeBounds(prefix, id, nil)
	recordCount := 0
	return reader.Scan(lower, upper, false, func(key, _ []byte) bool {
		if recordCount++; recordCount > maxPointDeletionCount {
			batch.DeleteRange(key, upper)
			return false
		}
		batch.Delete(key)
		return true
	})
}

// writeBatch commits what fill writes, without a sync, unless fill fails.
func writeBatch(engine storage.Engine, fill func(storage.Batch) error) error {
	batch := engine.NewBatch()
	if err := fill(batch); err != nil {
		batch.Discard()
		return err
	}
	return batch.Commit(false)
}

// deleteArea deletes a copy or a spool atomically.
func deleteArea(engine storage.Engine, prefix byte, id shard.ID) error {
	return writeBatch(engine, func(batch storage.Batch) error {
		batch.Delete(encodeProgressKey(id, prefix))
		if prefix == storage.PrefixData {
			batch.Delete(encodeProgressKey(id, suffixTombstones))
		}
		return deleteRecords(engine, batch, prefix, id)
	})
}

// mergeSpool moves one batch of a spool into the replica's records. It returns the new cursor, or nil after the last.
func mergeSpool(engine storage.Engine, id shard.ID, cursor *Cursor) (next *Cursor, err error) {
	err = writeBatch(engine, func(batch storage.Batch) error {
		if cursor.OriginIndex == 0 {
			if err := deleteRecords(engine, batch, storage.PrefixData, id); err != nil {
				return err
			}
		}
		lower, upper := encodeBounds(storage.PrefixSpool, id, cursor.NextKey)
		var dataKey []byte
		movedBytes := 0
		err := engine.Scan(lower, upper, false, func(key, value []byte) bool {
			if movedBytes >= mergeBatchBytes {
				// The replica's old records are gone now, so the rest merges like any changes.
				next = &Cursor{NextKey: append([]byte(nil), key[storage.ShardPrefixBytes:]...), OriginIndex: 1, IsInstalling: true}
				return false
			}
			dataKey = append(append(dataKey[:0], storage.PrefixData), key[1:]...)
			batch.Put(dataKey, value)
			movedBytes += len(key) + len(value)
			return true
		})
		if err != nil || next != nil {
			batch.Put(encodeProgressKey(id, suffixSpool), peer.Marshal(next))
			return err
		}
		batch.Delete(encodeProgressKey(id, suffixSpool))
		return deleteRecords(engine, batch, storage.PrefixSpool, id)
	})
	return next, err
}
