package pebblestore

import (
	"context"
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"sunkv/internal/storage"
)

const snapshotPollInterval = 50 * time.Millisecond

type pebbleSnapshot struct {
	pebbleReader
	engine *pebbleEngine
	// shardID is that of the first key of a shard that was read, or 0.
	shardID atomic.Uint64
}

func (e *pebbleEngine) NewSnapshot() storage.Snapshot {
	snapshot := &pebbleSnapshot{pebbleReader: pebbleReader{e.db.NewSnapshot(), e.reclaimer}, engine: e}
	e.snapshots.Store(snapshot, nil)
	return snapshot
}

func (s *pebbleSnapshot) recordShard(key []byte) {
	if s.shardID.Load() == 0 && len(key) >= storage.ShardPrefixBytes && (key[0] == storage.PrefixReplica || slices.Contains(storage.ShardPrefixes, key[0])) {
		s.shardID.Store(binary.BigEndian.Uint64(key[1:]))
	}
}

// mayReadShard is false only once s has read another shard. See storage.Engine.NewSnapshot.
func (s *pebbleSnapshot) mayReadShard(shardID uint64) bool {
	return s.shardID.Load() == 0 || s.shardID.Load() == shardID
}

func (s *pebbleSnapshot) Get(key, buffer []byte) ([]byte, bool, error) {
	s.recordShard(key)
	return s.pebbleReader.Get(key, buffer)
}

func (s *pebbleSnapshot) Scan(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) error {
	s.recordShard(lower)
	return s.pebbleReader.Scan(lower, upper, reverse, visit)
}

func (s *pebbleSnapshot) Close() {
	if _, isOpen := s.engine.snapshots.LoadAndDelete(s); isOpen {
		_ = s.source.Close() // Pebble's storage.Snapshot.Close always returns nil.
	}
}

func (s *pebbleSnapshot) isOpen() bool {
	_, isOpen := s.engine.snapshots.Load(s)
	return isOpen
}

func (e *pebbleEngine) listSnapshots() (open []*pebbleSnapshot) {
	for snapshot := range e.snapshots.Range {
		open = append(open, snapshot.(*pebbleSnapshot))
	}
	return open
}

// waitForSnapshots returns when snapshots are closed. Until then compactions keep what they see.
func waitForSnapshots(ctx context.Context, snapshots []*pebbleSnapshot) error {
	for slices.ContainsFunc(snapshots, (*pebbleSnapshot).isOpen) {
		if !receive(ctx, time.After(snapshotPollInterval)) {
			return ctx.Err()
		}
	}
	return nil
}
