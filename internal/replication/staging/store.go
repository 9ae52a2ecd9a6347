package staging

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"sunkv/internal/shard"
	"sunkv/internal/storage"
)

// The last byte of a key under storage.PrefixCopy. These values are part of the stored format.
const (
	suffixCopy        = storage.PrefixData
	suffixSpool       = storage.PrefixSpool
	suffixHashedEpoch = 'h'
	suffixTombstones  = 't'
	suffixUnverified  = 'v'
)

const (
	// A range is deleted key by key up to maxPointDeletionCount keys and maxPointDeletionBytes.
	maxPointDeletionCount = 2048
	maxPointDeletionBytes = 1 << 20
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
	if err := s.sweeper.loadUnmigrated(); err != nil {
		return err
	}
	var decodeErr error
	err := s.config.Engine.Scan([]byte{storage.PrefixCopy}, []byte{storage.PrefixCopy + 1}, false, func(key, value []byte) bool {
		if decodeErr = s.restoreProgress(key, value); decodeErr != nil {
			decodeErr = fmt.Errorf("copy progress at key %x is corrupt: %w", key, decodeErr)
		}
		return decodeErr == nil
	})
	if err != nil {
		return fmt.Errorf("load copy progress: %w", err)
	} else if decodeErr != nil {
		return decodeErr
	}
	return s.expireUnreliableTombstones()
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
	case suffixUnverified:
		return restoreNumber(s.unverifiedIndexes, id, value)
	case suffixHashedEpoch:
		return restoreNumber(s.hasher.epochs, id, value)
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
	s.copies.update(s.transfers[id])
	return err
}

func putNumber(batch storage.Writer, id shard.ID, suffix byte, number uint64) {
	batch.Put(encodeProgressKey(id, suffix), binary.BigEndian.AppendUint64(nil, number))
}

// restoreNumber adds a value of putNumber to numbers.
func restoreNumber(numbers map[shard.ID]uint64, id shard.ID, value []byte) error {
	if len(value) != 8 {
		return fmt.Errorf("number has %d bytes, expected 8", len(value))
	}
	numbers[id] = binary.BigEndian.Uint64(value)
	return nil
}

// recordPrefixes lists where a replica or a copy has its records and what describes them.
var recordPrefixes = []byte{storage.PrefixData, storage.PrefixTombstone, storage.PrefixChanges, storage.PrefixUnmigrated}

// deleteKeys adds the deletion of all keys of a shard under prefixes to batch, in bounded memory.
func deleteKeys(reader storage.Reader, batch storage.Batch, id shard.ID, prefixes ...byte) error {
	for _, prefix := range prefixes {
		lower, upper := encodeBounds(prefix, id, nil)
		var keys [][]byte
		var valueSizes []int
		totalBytes, isLarge := 0, false
		if err := reader.Scan(lower, upper, false, func(key, value []byte) bool {
			keys, valueSizes, totalBytes = append(keys, bytes.Clone(key)), append(valueSizes, len(value)), totalBytes+len(key)+len(value)
			isLarge = len(keys) > maxPointDeletionCount || totalBytes > maxPointDeletionBytes
			return !isLarge
		}); err != nil {
			return err
		}
		if isLarge {
			batch.DeleteRange(lower, upper)
			continue
		}
		for position, key := range keys {
			batch.DeleteSized(key, valueSizes[position])
		}
	}
	return nil
}

// writeBatch commits what fill writes, without a sync, unless fill fails.
func writeBatch(engine storage.Engine, fill func(storage.Batch) error) error {
	return commitBatch(engine, false, fill)
}

func commitBatch(engine storage.Engine, needsSync bool, fill func(storage.Batch) error) error {
	batch := engine.NewBatch()
	if err := fill(batch); err != nil {
		batch.Discard()
		return err
	}
	return batch.Commit(needsSync)
}

// deleteArea deletes a copy or a spool atomically.
func deleteArea(engine storage.Engine, prefix byte, id shard.ID, needsSync bool) error {
	return commitBatch(engine, needsSync, func(batch storage.Batch) error {
		batch.Delete(encodeProgressKey(id, prefix))
		if prefix == storage.PrefixSpool {
			return deleteKeys(engine, batch, id, prefix)
		}
		batch.Delete(encodeProgressKey(id, suffixTombstones))
		batch.Delete(encodeProgressKey(id, suffixHashedEpoch))
		return deleteKeys(engine, batch, id, recordPrefixes...)
	})
}
