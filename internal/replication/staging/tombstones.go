package staging

import (
	"bytes"

	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/recordstream"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
)

// sweepBatchCount bounds the tombstones that one job removes while applies wait.
const sweepBatchCount = 256

// tombstoneSweep removes a replica's tombstones up to horizon from prefix. Those under storage.PrefixData, which are
// of format 2, move to storage.PrefixTombstone. Its methods run on workers.
type tombstoneSweep struct {
	id      shard.ID
	prefix  byte
	horizon uint64
	// keys holds the tombstones that were found last. nextKey is where the search continues, or nil at both ends.
	keys    [][]byte
	nextKey []byte
	// hasDamage reports a damaged tombstone, which stays because it may be from after horizon.
	hasDamage bool
}

func (s *tombstoneSweep) matches(record storage.Record) bool {
	return record.IsTombstone && record.Index <= s.horizon
}

// findKeys returns the size of what it has scanned.
func (s *tombstoneSweep) findKeys(reader storage.Reader) (scannedBytes int, err error) {
	startKey := s.nextKey
	s.keys, s.nextKey = nil, nil
	err = storage.ScanPrefix(reader, s.prefix, uint64(s.id), startKey, nil, func(key []byte, record storage.Record) bool {
		if scannedBytes >= recordstream.MaxScanBytes || len(s.keys) >= sweepBatchCount {
			s.nextKey = bytes.Clone(key)
			return false
		}
		if scannedBytes += recordstream.RecordScanBytes + len(key) + len(record.Value); s.prefix == storage.PrefixTombstone && record.IsDamagedTombstone(key) {
			s.hasDamage = true
		} else if s.matches(record) {
			s.keys = append(s.keys, bytes.Clone(key))
		}
		return true
	})
	return scannedBytes, err
}

// removeKeys checks each key again, because an entry may have rewritten it since findKeys.
func (s *tombstoneSweep) removeKeys(engine storage.Engine) error {
	lock := engine.FindShardLock(uint64(s.id))
	lock.Lock()
	defer lock.Unlock()
	return writeBatch(engine, func(batch storage.Batch) error {
		for _, key := range s.keys {
			engineKey := storage.AppendShardKey(nil, s.prefix, uint64(s.id), key)
			value, found, err := engine.Get(engineKey, nil)
			if err != nil {
				return err
			}
			if record, err := storage.DecodeRecord(value); !found || err != nil || !s.matches(record) {
				continue
			}
			batch.DeleteSized(engineKey, len(value))
			if s.prefix == storage.PrefixData {
				batch.Put(storage.AppendShardKey(nil, storage.PrefixTombstone, uint64(s.id), key), value)
			}
		}
		return nil
	})
}

// deleteAllTombstones raises the horizon of the replica of id to its applied index. It must run on eventloop.QueueApply.
func deleteAllTombstones(engine storage.Engine, id shard.ID) (*Tombstones, error) {
	lock := engine.FindShardLock(uint64(id))
	lock.Lock()
	defer lock.Unlock()
	state, err := shard.LoadState(engine, id)
	if state == nil || err != nil {
		return nil, err
	}
	next := &Tombstones{Horizon: state.Index, SweptCount: state.DeletionCount, SweptKeyBytes: state.DeletedKeyBytes}
	return next, writeBatch(engine, func(batch storage.Batch) error {
		batch.Put(encodeProgressKey(id, suffixTombstones), peer.Marshal(next))
		return deleteKeys(engine, batch, id, storage.PrefixTombstone)
	})
}

// expireUnreliableTombstones raises the horizon of each replica and copy with tombstones to its index, if the store has
// storage.UnreliableTombstonesKey. An older copy elsewhere is then replaced whole, and cannot miss a deletion.
func (s *Service) expireUnreliableTombstones() error {
	engine, markKey := s.config.Engine, []byte(storage.UnreliableTombstonesKey)
	if _, isMarked, err := engine.Get(markKey, nil); err != nil || !isMarked {
		return err
	}
	return writeBatch(engine, func(batch storage.Batch) error {
		batch.Delete(markKey)
		shardIDs, err := storage.ListShards(engine, storage.PrefixTombstone)
		for _, shardID := range shardIDs {
			id := shard.ID(shardID)
			state, err := shard.LoadState(engine, id)
			if err != nil {
				return err
			}
			horizon := max(s.tombstones[id].GetHorizon(), state.GetIndex())
			if t := s.transfers[id]; t != nil {
				horizon = max(horizon, t.copy.cursor.GetHighIndex())
			}
			s.tombstones[id] = &Tombstones{Horizon: horizon}
			batch.Put(encodeProgressKey(id, suffixTombstones), peer.Marshal(s.tombstones[id]))
		}
		return err
	})
}

// LoadTombstoneHorizon returns the index after which every deletion has its tombstone in snapshot. state is the result
// of LoadExactState. The tombstones of a copy are not relied on.
func LoadTombstoneHorizon(snapshot storage.Reader, state *shard.State) (uint64, error) {
	if len(state.Config.Members) == 0 {
		return state.Index, nil
	}
	var tombstones Tombstones
	err := loadMessage(snapshot, state.Config.ShardID(), suffixTombstones, &tombstones)
	return tombstones.Horizon, err
}
