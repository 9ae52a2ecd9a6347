package staging

import (
	"maps"
	"math"
	"slices"
	"time"

	"sunkv/internal/platform/diskspace"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
)

// DefaultTombstoneLifetime lets a retained copy outlast a long weekend. A tombstone is kept for one to two lifetimes,
// unless the tombstones of its shard or of its node take too much space.
const DefaultTombstoneLifetime = 4 * 24 * time.Hour

const (
	// tombstoneBytes is the assumed size of a tombstone without its key.
	tombstoneBytes = 32
	// While a node's tombstones exceed minNodeLimitBytes and the inverse of nodeLimitDivisor of its data, each shard keeps
	// only that share, or minSharedLimitBytes.
	nodeLimitDivisor                       = 20
	minNodeLimitBytes, minSharedLimitBytes = 4 << 20, 4 << 10
	// minTombstoneLimitBytes is the volume of tombstones that even the smallest shard keeps.
	minTombstoneLimitBytes = 256 << 10
	// While a pass was served within passProtection, a shard keeps passLimitFactor times its usual volume.
	passProtection  = 5 * time.Minute
	passLimitFactor = 8
	// listInterval is the shortest time between two checks of one shard, and checkCount the checks in one round.
	listInterval = 10 * time.Second
	checkCount   = 256
	// migrationBytesPerSecond limits the scan for tombstones of format 2.
	migrationBytesPerSecond = 128 << 20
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
	// nodeBytes is the size of the tombstones of the shards of the last list, and checkedBytes of those checked since.
	nodeBytes, checkedBytes uint64
	// unmigrated holds the shards that were under storage.PrefixUnmigrated at the start, and may still be.
	unmigrated map[shard.ID]bool
	// damaged holds the shards in which a damaged tombstone was found since the last round.
	damaged []shard.ID
}

func (s *sweeper) initialize(service *Service) {
	s.service, s.passTimes = service, make(map[shard.ID]mono.Time)
}

func (s *sweeper) recordPass(id shard.ID) { s.passTimes[id] = s.service.config.Loop.Now() }

// reportDamage makes the sweeper delete all tombstones of id. If the replica has other work then, the next reader reports it again.
func (s *sweeper) reportDamage(id shard.ID) {
	if !slices.Contains(s.damaged, id) {
		s.damaged = append(s.damaged, id)
	}
}

func (s *sweeper) repairShard(id shard.ID) {
	status, ok := s.findStatus(id)
	if !ok {
		return
	}
	s.service.config.Logger.Error("deleting the tombstones of a shard, because one does not match its hash", "shard", string(status.Config.Name))
	var next *Tombstones
	s.isRunning = true
	s.service.submitJob(s.service.ensureTransfer(id), eventloop.QueueApply, func() (err error) {
		next, err = deleteAllTombstones(s.service.config.Engine, id)
		return err
	}, func() {
		if s.isRunning = false; next != nil {
			s.service.tombstones[id] = next
		}
	})
}

func (s *sweeper) checkShards() {
	for ; len(s.damaged) > 0 && !s.isRunning; s.damaged = s.damaged[1:] {
		s.repairShard(s.damaged[0])
	}
	now := s.service.config.Loop.Now()
	if len(s.unchecked) == 0 && now.Sub(s.listTime) >= listInterval {
		s.unchecked, s.listTime = s.service.host.ListShardsWithDeletions(), now
		s.nodeBytes, s.checkedBytes = s.checkedBytes, 0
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
	if s.unmigrated[id] {
		s.migrateShard(id)
		return
	}
	now := s.service.config.Liveness.ClusterTime()
	sizeBytes := (status.DeletionCount-current.GetSweptCount())*tombstoneBytes + subtractSaturating(status.DeletedKeyBytes, current.GetSweptKeyBytes())
	s.checkedBytes += sizeBytes
	if current.GetMarkIndex() == 0 {
		next := &Tombstones{
			Horizon: current.GetHorizon(), SweptCount: current.GetSweptCount(), SweptKeyBytes: current.GetSweptKeyBytes(),
			MarkIndex: status.AppliedIndex, MarkCount: status.DeletionCount, MarkKeyBytes: status.DeletedKeyBytes, MarkTime: now.UnixMilli(),
		}
		s.storeState(id, next, func() {})
		return
	}
	limitBytes := max(status.UserBytes/2, minTombstoneLimitBytes)
	isExpired := now.Sub(time.UnixMilli(current.MarkTime)) > s.service.config.TombstoneLifetime
	if _, isServing := s.passTimes[id]; isServing && s.service.config.DiskSpace.ComputeHeadroom(diskspace.GrowthFactor) >= 0 {
		limitBytes, isExpired = passLimitFactor*limitBytes, false
	} else if max(s.nodeBytes, s.checkedBytes) > max(s.service.host.ReplicaBytes()/nodeLimitDivisor, minNodeLimitBytes) {
		limitBytes = max(status.UserBytes/nodeLimitDivisor, minSharedLimitBytes)
	}
	if isExpired || sizeBytes > limitBytes {
		// The horizon is stored first. The mark stays until the sweep ends, so that a restart repeats it.
		next := current.CloneVT()
		next.Horizon = max(current.Horizon, current.MarkIndex)
		s.storeState(id, next, func() {
			s.runSweep(&tombstoneSweep{id: id, prefix: storage.PrefixTombstone, horizon: next.Horizon}, func() {
				s.storeState(id, &Tombstones{Horizon: next.Horizon, SweptCount: next.MarkCount, SweptKeyBytes: next.MarkKeyBytes}, func() {})
			})
		})
	}
}

// runJob runs work as a job of the shard, and then next, unless the replica is gone or has other work.
func (s *sweeper) runJob(id shard.ID, queue eventloop.Queue, work func() error, next func()) {
	s.isRunning = true
	s.service.submitJob(s.service.ensureTransfer(id), queue, work, func() {
		s.service.config.Loop.Defer(func() { s.resume(id, next) })
	})
}

func (s *sweeper) resume(id shard.ID, next func()) {
	s.isRunning = false
	if _, ok := s.findStatus(id); ok {
		next()
	}
	s.checkShards()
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

// runSweep finds tombstones without delaying applies, and then removes them between two applies.
func (s *sweeper) runSweep(sweep *tombstoneSweep, done func()) {
	engine, scannedBytes := s.service.config.Engine, 0
	s.runJob(sweep.id, eventloop.QueueScan, func() (err error) {
		scannedBytes, err = sweep.findKeys(engine)
		return err
	}, func() {
		s.runJob(sweep.id, eventloop.QueueApply, func() error { return sweep.removeKeys(engine) }, func() {
			switch {
			case sweep.hasDamage:
				s.reportDamage(sweep.id)
			case sweep.nextKey == nil:
				done()
			case sweep.prefix == storage.PrefixTombstone:
				s.runSweep(sweep, done)
			default:
				s.isRunning = true
				timer := s.service.config.Loop.NewTimer(func() { s.resume(sweep.id, func() { s.runSweep(sweep, done) }) })
				timer.Reset(time.Duration(scannedBytes) * time.Second / migrationBytesPerSecond)
			}
		})
	})
}

func (s *sweeper) loadUnmigrated() error {
	shardIDs, err := storage.ListShards(s.service.config.Engine, storage.PrefixUnmigrated)
	s.unmigrated = make(map[shard.ID]bool, len(shardIDs))
	for _, id := range shardIDs {
		s.unmigrated[shard.ID(id)] = true
	}
	return err
}

// migrateShard moves the tombstones of format 2 out of a replica's records. A restart repeats it.
func (s *sweeper) migrateShard(id shard.ID) {
	s.runSweep(&tombstoneSweep{id: id, prefix: storage.PrefixData, horizon: math.MaxUint64}, func() {
		s.runJob(id, eventloop.QueueBulk, func() error {
			return writeBatch(s.service.config.Engine, func(batch storage.Batch) error {
				batch.Delete(storage.AppendShardKey(nil, storage.PrefixUnmigrated, uint64(id), nil))
				return nil
			})
		}, func() { delete(s.unmigrated, id) })
	})
}
