package staging

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"sunkv/internal/platform/diskspace"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/recordstream"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
)

// An archive holds the records of a replica that differed from the others, which may be the only intact ones. It is no
// base for a copy, and is never evicted.

// These keys are part of the stored format. They continue with the archive's id.
const (
	archiveKeyPrefix = string(storage.PrefixNode) + "staging/archive/"
	archiveKeyLimit  = string(storage.PrefixNode) + "staging/archive0"
)

func encodeArchiveKey(archiveID uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(archiveKeyPrefix), archiveID)
}

func formatArchiveID(archiveID uint64) string { return fmt.Sprintf("%016x", archiveID) }

// encodeRecordBounds returns the prefix of the archive's records within its shard's range, and the limit of those keys.
func (a *Archive) encodeRecordBounds() (prefix, limit []byte) {
	return binary.BigEndian.AppendUint64(nil, a.Id), binary.BigEndian.AppendUint64(nil, a.Id+1)
}

func (s *Service) loadArchives() error {
	var decodeErr error
	err := s.config.Engine.Scan([]byte(archiveKeyPrefix), []byte(archiveKeyLimit), false, func(_, value []byte) bool {
		archive := &Archive{}
		if decodeErr = archive.UnmarshalVT(value); decodeErr == nil {
			s.setArchive(archive)
		}
		return decodeErr == nil
	})
	if err := cmp.Or(err, decodeErr); err != nil {
		return fmt.Errorf("load archives: %w", err)
	}
	return nil
}

func (s *Service) setArchive(archive *Archive) {
	if s.archives[archive.Id] = archive; !archive.IsComplete && !archive.IsMoved {
		s.ensureTransfer(shard.ID(archive.ShardId)).openArchive = archive
	}
}

// PrepareArchive implements shard.Copier.
func (s *Service) PrepareArchive(state *shard.State, isUncompared bool) func(storage.Batch) {
	config := state.Config
	if config.Phase() != shard.Phase_PHASE_SERVING {
		return func(storage.Batch) {}
	}
	archive := &Archive{
		Id: s.config.Loop.Rand().Uint64()>>1 + 1, ShardId: config.Id, Name: config.Name, Index: state.Index, IndexOffset: state.TxnIndex() - state.Index,
		TimestampMs: state.TimestampMs, AllowedRegions: config.GetSettings().GetAllowedRegions(), IsUncompared: isUncompared, TermEpoch: shard.ComputeTermEpoch(state.Term),
		ExpectedSum: state.FindRecordSum(),
	}
	s.config.Logger.Warn("archiving the records of a replica that differs or was not compared",
		"shard", string(config.Name), "archive", formatArchiveID(archive.Id), "needs_comparison", isUncompared)
	s.setArchive(archive)
	return func(batch storage.Batch) { batch.Put(encodeArchiveKey(archive.Id), peer.Marshal(archive)) }
}

// continueArchive copies the next batch of records into t.openArchive.
func (s *Service) continueArchive(t *transfer) {
	next, engine, deletesSource := t.openArchive.CloneVT(), s.config.Engine, t.copy.needsDeletion
	s.submitJob(t, eventloop.QueueBulk, func() error {
		return writeBatch(engine, func(batch storage.Batch) error { return next.addRecords(engine, batch, deletesSource) })
	}, func() {
		t.openArchive = nil
		s.setArchive(next)
	})
}

func (a *Archive) addRecords(reader storage.Reader, batch storage.Batch, deletesSource bool) error {
	prefix, _ := a.encodeRecordBounds()
	prefix = storage.AppendShardKey(nil, storage.PrefixArchive, a.ShardId, prefix)
	var engineKey, value, nextKey []byte
	scannedBytes := 0
	err := storage.ScanRecords(reader, a.ShardId, a.NextKey, func(key []byte, record storage.Record) bool {
		if scannedBytes >= mergeBatchBytes {
			nextKey = bytes.Clone(key)
			return false
		}
		scannedBytes += len(prefix) + len(key) + len(record.Value)
		if !record.IsTombstone {
			engineKey, value = append(append(engineKey[:0], prefix...), key...), record.Append(value[:0])
			batch.Put(engineKey, value)
			a.SizeBytes += uint64(len(key) + len(record.Value))
			a.RecordSum += record.Hash(key)
		}
		if deletesSource {
			engineKey = storage.AppendShardKey(engineKey[:0], storage.PrefixData, a.ShardId, key)
			batch.DeleteSized(engineKey, len(record.Value))
		}
		return true
	})
	if deletesSource {
		// The stored cursor of a retained copy would describe the remaining records as complete. An empty one makes a restart delete them.
		batch.Put(encodeProgressKey(shard.ID(a.ShardId), suffixCopy), nil)
	}
	a.NextKey, a.IsComplete = nextKey, nextKey == nil
	batch.Put(encodeArchiveKey(a.Id), peer.Marshal(a))
	return err
}

// IsDamaged reports whether the records are known not to match their replica's record sum.
func (a *Archive) IsDamaged() bool {
	return a.IsComplete && a.ExpectedSum != nil && a.RecordSum != *a.ExpectedSum
}

// SetArchiveSum replaces the RecordSum of a complete archive by the result of a later scan, until this node restarts.
func (s *Service) SetArchiveSum(archiveID, scannedSum uint64) {
	if archive := s.archives[archiveID].CloneVT(); archive != nil {
		archive.RecordSum = scannedSum
		s.setArchive(archive)
	}
}

// DamagedRecord describes the only record of an archive that has changed. The zero value is none.
type DamagedRecord struct {
	// key is the present one, and originalHash the record's term in the archive's ExpectedSum.
	key          string
	originalHash uint64
}

// VerifyArchive scans a complete archive at UrgentScanRate, and reports whether it differs from its ExpectedSum. record is
// set if it accounts for the whole difference, which proves all other records intact.
func (s *Service) VerifyArchive(archive *Archive, done func(isDamaged bool, record DamagedRecord)) {
	var sum, damagedHash uint64
	var nextKey, damagedKey []byte
	var damaged storage.Record
	var runStep func()
	runStep = func() {
		s.config.Loop.Submit(eventloop.QueueScan, func() error {
			startKey, scannedBytes := nextKey, 0
			nextKey = nil
			return ScanArchive(s.config.Engine, shard.ID(archive.ShardId), archive.Id, startKey, func(key []byte, record storage.Record) bool {
				if scannedBytes >= scanStepBytes {
					nextKey = bytes.Clone(key)
					return false
				}
				hash := record.Hash(key)
				if record.IsDamaged(hash, 0) {
					damagedKey, damagedHash, damaged = bytes.Clone(key), hash, record
					damaged.Value = nil
				}
				sum, scannedBytes = sum+hash, scannedBytes+recordstream.RecordScanBytes+len(key)+len(record.Value)
				return true
			})
		}, func() {
			if nextKey != nil {
				s.config.Loop.NewTimer(runStep).Reset(convertSeconds(float64(scanStepBytes) / UrgentScanRate))
				return
			}
			s.SetArchiveSum(archive.Id, sum)
			isDamaged, record := archive.ExpectedSum != nil && sum != *archive.ExpectedSum, DamagedRecord{}
			if originalHash := archive.GetExpectedSum() - (sum - damagedHash); isDamaged && damagedKey != nil && !damaged.IsDamaged(originalHash, 0) {
				record = DamagedRecord{string(damagedKey), originalHash}
			}
			done(isDamaged, record)
		})
	}
	runStep()
}

// ListArchives returns this node's archives, including incomplete ones, sorted by id.
func (s *Service) ListArchives() []*Archive {
	return slices.SortedFunc(maps.Values(s.archives), func(a, b *Archive) int { return cmp.Compare(a.Id, b.Id) })
}

// DeleteArchive starts to delete an archive, if it exists. ListArchives and HasRecords report it until that is durable.
func (s *Service) DeleteArchive(archiveID uint64) {
	archive := s.archives[archiveID]
	if archive == nil || s.isDeletingArchive(archive) {
		return
	}
	t := s.ensureTransfer(shard.ID(archive.ShardId))
	t.deletedArchiveIDs = append(t.deletedArchiveIDs, archiveID)
	s.advance(t)
}

func (s *Service) isDeletingArchive(archive *Archive) bool {
	t := s.transfers[shard.ID(archive.ShardId)]
	return t != nil && slices.Contains(t.deletedArchiveIDs, archive.Id)
}

func (s *Service) startArchiveDeletion(t *transfer) {
	archive := s.archives[t.deletedArchiveIDs[0]]
	if t.openArchive == archive {
		t.openArchive = nil
	}
	s.submitJob(t, eventloop.QueueBulk, func() error {
		prefix, limit := archive.encodeRecordBounds()
		batch := s.config.Engine.NewBatch()
		batch.DeleteRange(storage.AppendShardKey(nil, storage.PrefixArchive, archive.ShardId, prefix), storage.AppendShardKey(nil, storage.PrefixArchive, archive.ShardId, limit))
		batch.Delete(encodeArchiveKey(archive.Id))
		storage.RequestPurge(batch, archive.ShardId)
		return batch.Commit(true)
	}, func() {
		t.deletedArchiveIDs = t.deletedArchiveIDs[1:]
		delete(s.archives, archive.Id)
		delete(s.archiveMoves, archive.Id)
		delete(s.archiveChunkTimes, archive.Id)
	})
}

// LoadArchiveState is LoadExactState for an archive of shard id. It returns nil unless that is complete in snapshot.
func LoadArchiveState(snapshot storage.Reader, id shard.ID, archiveID uint64) (*shard.State, error) {
	archive := &Archive{}
	value, _, err := snapshot.Get(encodeArchiveKey(archiveID), nil)
	if err := cmp.Or(err, archive.UnmarshalVT(value)); err != nil || !archive.IsComplete || archive.ShardId != uint64(id) {
		return nil, err
	}
	settings := &shard.Settings{Origin: &shard.Origin{Index: archive.IndexOffset}, AllowedRegions: archive.AllowedRegions}
	config := &shard.Config{Id: archive.ShardId, Name: archive.Name, Settings: settings}
	return &shard.State{
		Index: archive.Index, TimestampMs: archive.TimestampMs, UserBytes: archive.SizeBytes, Config: config,
		RecordSum: archive.GetExpectedSum(), HasRecordSum: archive.ExpectedSum != nil,
	}, nil
}

// ScanArchive is storage.ScanRecords for an archive of shard id.
func ScanArchive(reader storage.Reader, id shard.ID, archiveID uint64, startKey []byte, visit storage.RecordVisitor) error {
	prefix, limit := (&Archive{Id: archiveID}).encodeRecordBounds()
	return storage.ScanPrefix(reader, storage.PrefixArchive, uint64(id), slices.Concat(prefix, startKey), limit, func(key []byte, record storage.Record) bool {
		return visit(key[len(prefix):], record)
	})
}

// MayRebuild reports whether the disk has space for the spool and the archive of the replica of id. Without isRequested,
// it also requires that the shard has no archive of this node: a replica that always differs would fill the disk with them.
func (s *Service) MayRebuild(id shard.ID, isRequested bool) bool {
	if status, _ := s.host.Status(id); 2*int64(status.UserBytes) > s.config.DiskSpace.ComputeHeadroom(diskspace.CatchUpFactor) {
		return false
	}
	return isRequested || !slices.ContainsFunc(s.ListArchives(), func(archive *Archive) bool { return archive.ShardId == uint64(id) && !archive.IsMoved })
}
