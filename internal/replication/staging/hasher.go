package staging

import (
	"bytes"
	"time"

	"sunkv/internal/platform/diskspace"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/replication/recordstream"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
)

// A record from before data format 5 has no hash, and a changed header can make any record look like one. So each replica
// with a sum epoch rewrites such records with their hashes, and then stores that epoch. From then on a missing hash is
// damage. That stays true of the node's records through copies and retention, because every write stores a hash.

const (
	// hashStepBytes bounds what one step reads, and hashRetryDelay follows a step that could not start.
	hashStepBytes  = 1 << 20
	hashRetryDelay = time.Second
)

// hasher adds the missing hashes to one replica at a time, at BackgroundScanRate.
type hasher struct {
	service *Service
	// epochs holds the shard.Settings.SumEpoch in which all local records of a shard have had hashes.
	epochs   map[shard.ID]uint64
	queue    []*hashSweep
	isQueued map[shard.ID]bool
	onHashed func(shard.ID)
}

// hashSweep is the progress in one replica. Its methods run on workers.
type hashSweep struct {
	id    shard.ID
	epoch uint64
	// keys holds the records without hashes that were found last. nextKey is where the search continues, or nil at both ends.
	keys         [][]byte
	nextKey      []byte
	scannedBytes int
	// isRewritten reports that keys have their hashes.
	isRewritten bool
}

// FindHashedEpoch returns the argument of shard.State.RequiresHashesIn for the local replica of id.
func (s *Service) FindHashedEpoch(id shard.ID) uint64 { return s.hasher.epochs[id] }

// OnHashed sets a callback that runs when FindHashedEpoch has increased. It must precede AddMissingHashes.
func (s *Service) OnHashed(callback func(shard.ID)) { s.hasher.onHashed = callback }

// AddMissingHashes queues the replica of id, if it has a record sum and may have records without hashes.
func (s *Service) AddMissingHashes(id shard.ID) {
	h := &s.hasher
	status, _ := s.host.Status(id)
	if epoch := status.Config.GetSettings().GetSumEpoch(); status.HasRecordSum && epoch > h.epochs[id] && !h.isQueued[id] {
		h.isQueued[id] = true
		if h.queue = append(h.queue, &hashSweep{id: id, epoch: epoch}); len(h.queue) == 1 {
			h.scheduleStep(0)
		}
	}
}

func (h *hasher) scheduleStep(delay time.Duration) {
	if len(h.queue) > 0 {
		h.service.config.Loop.NewTimer(h.runStep).Reset(delay)
	}
}

func (h *hasher) removeFirstSweep() {
	delete(h.isQueued, h.queue[0].id)
	h.queue[0], h.queue = nil, h.queue[1:]
}

// runStep finds records without delaying applies, and then rewrites them between two applies.
func (h *hasher) runStep() {
	s, sweep := h.service, h.queue[0]
	if _, exists := s.host.Status(sweep.id); !exists {
		h.removeFirstSweep()
		h.scheduleStep(0)
		return
	}
	if s.transfers[sweep.id] != nil || s.IsDamaged(sweep.id) || s.config.DiskSpace.ComputeHeadroom(diskspace.GrowthFactor) < 0 {
		h.queue = append(h.queue[1:], sweep)
		h.scheduleStep(hashRetryDelay)
		return
	}
	t, engine, startKey := s.ensureTransfer(sweep.id), s.config.Engine, sweep.nextKey
	s.submitJob(t, eventloop.QueueScan, func() error { return sweep.findKeys(engine) }, func() {
		s.submitJob(t, eventloop.QueueApply, func() error { return sweep.rewriteRecords(engine) }, func() {
			if !sweep.isRewritten {
				sweep.nextKey = startKey
			} else if sweep.nextKey == nil {
				h.epochs[sweep.id] = sweep.epoch
				h.removeFirstSweep()
				s.config.Loop.Defer(func() { h.onHashed(sweep.id) })
			}
			h.scheduleStep(convertSeconds(float64(sweep.scannedBytes) / BackgroundScanRate))
		})
	})
}

func (s *hashSweep) findKeys(reader storage.Reader) error {
	startKey := s.nextKey
	s.keys, s.nextKey, s.scannedBytes = nil, nil, 0
	return storage.ScanRecords(reader, uint64(s.id), startKey, func(key []byte, record storage.Record) bool {
		if s.scannedBytes >= hashStepBytes || len(s.keys) >= sweepBatchCount {
			s.nextKey = bytes.Clone(key)
			return false
		}
		if s.scannedBytes += recordstream.RecordScanBytes + len(key) + len(record.Value); record.LacksHash() {
			s.keys = append(s.keys, bytes.Clone(key))
		}
		return true
	})
}

// rewriteRecords reads each record again, because an entry may have written it since findKeys. It changes no index or value,
// so the record sum still reveals a record that was damaged before.
func (s *hashSweep) rewriteRecords(engine storage.Engine) error {
	lock := engine.FindShardLock(uint64(s.id))
	// Waiting for a long entry of this shard would delay the entries of all others.
	if s.isRewritten = lock.TryLock(); !s.isRewritten {
		return nil
	}
	defer lock.Unlock()
	return writeBatch(engine, func(batch storage.Batch) error {
		writer := storage.NewRecordWriter(batch, uint64(s.id))
		defer writer.Release()
		if err := writer.AdoptStoreVersion(engine); err != nil {
			return err
		}
		for _, key := range s.keys {
			value, found, err := engine.Get(storage.AppendShardKey(nil, storage.PrefixData, uint64(s.id), key), nil)
			if err != nil {
				return err
			}
			if record, err := storage.DecodeRecord(value); found && err == nil && record.LacksHash() {
				writer.WriteRecord(key, record, storage.SizeUnknown)
			}
		}
		if s.nextKey == nil {
			putNumber(batch, s.id, suffixHashedEpoch, s.epoch)
		}
		return nil
	})
}
