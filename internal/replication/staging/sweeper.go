package staging

import (
	"bytes"
	"maps"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
)

// DefaultTombstoneLifetime lets a retained copy outlast a long weekend. A tombstone is kept for one to two lifetimes,
// unless the shard's tombstones outweigh its data.
const DefaultTombstoneLifetime = 4 * 24 * time.Hour

const (
	// tombstoneBytes is the assumed size of a tombstone.
	tombstoneBytes = 48
	// minTombstoneLimitBytes is the volume of tombstones that even the smallest shard keeps.
	minTombstoneLimitBytes = 256 << 10
	// While a pass was served within passProtection, a shard keeps passLimitFactor times its usual volume.
	passProtection  = 5 * time.Minute
	passLimitFactor = 8
	// listInterval is the shortest time between two checks of one shard, and checkCount the checks in one round.
	listInterval = 10 * time.Second
	checkCount   = 256
	// sweepBatchCount bounds the tombstones that one job deletes while applies wait, and sweepScanCount one scan.
	sweepBatchCount = 256
	sweepScanCount  = 64 << 10
)

// sweeper deletes the old tombstones of replicas, one shard at a time. It marks a shard's applied index, and later
// makes that index the horizon, below which the replica serves no changes.
type sweeper struct {
	service *Service
	// unchecked is the rest of the list of shards that was taken at listTime.
	unchecked []shard.ID
	listTime  mono.Time
	passTimes map[shard.ID]mono.Time
	isRunning bool
}

func (s *sweeper) initialize(service *Service) {
	s.service, s.passTimes = service, make(map[shard.ID]mono.Time)
}

func (s *sweeper) recordPass(id shard.ID) { s.passTimes[id] = s.service.config.Loop.Now() }

func (s *sweeper) checkShards() {
	now := s.service.config.Loop.Now()
	if len(s.unchecked) == 0 && now.Sub(s.listTime) >= listInterval {
		s.unchecked, s.listTime = s.service.host.ListShardsWithDeletions(), now
		maps.DeleteFunc(s.passTimes, func(_ shard.ID, passTime mono.Time) bool { return now.Sub(passTime) > passProtection })
	}
	for remaining := checkCount; remaining > 0 && len(s.unchecked) > 0 && !s.isRunning; remaining-- {
		id := s.unchecked[0]
		s.unchecked = s.unchecked[1:]
		s.checkShard(id)
	}
}

// findStatus returns false unless id has a replica, and the Service has no other work on it.
func (s *sweeper) findStatus(id shard.ID) (shard.Status, bool) {
	status, exists := s.service.host.Status(id)
	return status, exists && s.service.transfers[id] == nil
}

func (s *sweeper) checkShard(id shard.ID) {
	status, ok := s.findStatus(id)
	current := s.service.tombstones[id]
	if !ok || status.DeletionCount <= current.GetSweptCount() {
		return
	}
	now := s.service.config.Liveness.ClusterTime()
	if current.GetMarkIndex() == 0 {
		next := &Tombstones{
			Horizon: current.GetHorizon(), SweptCount: current.GetSweptCount(),
			MarkIndex: status.AppliedIndex, MarkCount: status.DeletionCount, MarkTime: now.UnixMilli(),
		}
		s.storeState(id, next, func() {})
		return
	}
	limitBytes := max(status.UserBytes/2, minTombstoneLimitBytes)
	isExpired := now.Sub(time.UnixMilli(current.MarkTime)) > s.service.config.TombstoneLifetime
	if _, isServing := s.passTimes[id]; isServing {
		limitBytes, isExpired = passLimitFactor*limitBytes, false
	}
	if isExpired || (status.DeletionCount-current.SweptCount)*tombstoneBytes > limitBytes {
		// The horizon is stored first. The mark stays until the sweep ends, so that a restart repeats it.
		next := current.CloneVT()
		next.Horizon = max(current.Horizon, current.MarkIndex)
		s.storeState(id, next, func() { s.sweepFrom(id, next, nil) })
	}
}

// runJob runs work as a job of the shard, and then next, unless the replica is gone or has other work.
func (s *sweeper) runJob(id shard.ID, queue eventloop.Queue, work func() error, next func()) {
	s.isRunning = true
	s.service.submitJob(s.service.ensureTransfer(id), queue, work, func() {
		s.service.config.Loop.Defer(func() {
			s.isRunning = false
			if _, ok := s.findStatus(id); ok {
				next()
			}
			s.checkShards()
		})
	})
}

func (s *sweeper) storeState(id shard.ID, state *Tombstones, next func()) {
	s.service.tombstones[id] = state
	s.runJob(id, eventloop.QueueApply, func() error {
		return writeBatch(s.service.config.Engine, func(batch storage.Batch) error {
			batch.Put(encodeProgressKey(id, suffixTombstones), peer.Marshal(state))
			return nil
		})
	}, next)
}

// sweepFrom finds tombstones without delaying applies, and then deletes them between two applies.
func (s *sweeper) sweepFrom(id shard.ID, state *Tombstones, startKey []byte) {
	engine := s.service.config.Engine
	var keys [][]byte
	var nextKey []byte
	continueSweep := func() {
		if nextKey != nil {
			s.sweepFrom(id, state, nextKey)
		} else {
			s.storeState(id, &Tombstones{Horizon: state.Horizon, SweptCount: state.MarkCount}, func() {})
		}
	}
	s.runJob(id, eventloop.QueueScan, func() (err error) {
		keys, nextKey, err = findTombstones(engine, id, startKey, state.Horizon)
		return err
	}, func() {
		s.runJob(id, eventloop.QueueApply, func() error {
			lock := storage.FindShardLock(uint64(id))
			lock.Lock()
			defer lock.Unlock()
			return deleteTombstones(engine, keys, state.Horizon)
		}, continueSweep)
	})
}

func isExpiredTombstone(record storage.Record, horizon uint64) bool {
	return record.IsTombstone && record.Index <= horizon
}

// findTombstones returns the engine keys of some tombstones up to horizon, and the key at which to continue, or nil.
func findTombstones(reader storage.Reader, id shard.ID, startKey []byte, horizon uint64) (keys [][]byte, nextKey []byte, err error) {
	recordCount := 0
	err = storage.ScanRecords(reader, uint64(id), startKey, func(key []byte, record storage.Record) bool {
		if recordCount++; recordCount > sweepScanCount || len(keys) >= sweepBatchCount {
			nextKey = bytes.Clone(key)
			return false
		}
		if isExpiredTombstone(record, horizon) {
			keys = append(keys, storage.AppendShardKey(nil, storage.PrefixData, uint64(id), key))
		}
		return true
	})
	return keys, nextKey, err
}

// deleteTombstones checks each key again, because an entry may have rewritten it since the scan.
func deleteTombstones(engine storage.Engine, keys [][]byte, horizon uint64) error {
	return writeBatch(engine, func(batch storage.Batch) error {
		for _, key := range keys {
			value, _, err := engine.Get(key, nil)
			if err != nil {
				return err
			}
			if record, err := storage.DecodeRecord(value); err == nil && isExpiredTombstone(record, horizon) {
				batch.Delete(key)
			}
		}
		return nil
	})
}
