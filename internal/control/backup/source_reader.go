package backup

import (
	"errors"

	"sunkv/internal/control/backupfile"
	"sunkv/internal/control/catalog"
	"sunkv/internal/kv"
	"sunkv/internal/replication/recordstream"
	"sunkv/internal/replication/replica"
	"sunkv/internal/replication/staging"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
	"sunkv/internal/version"
)

// sourceReader reads one state of a replica, a copy or an archive on a worker, and adds up the hashes of its records.
type sourceReader struct {
	id        shard.ID
	archiveID uint64
	versions  *version.Gate
	snapshot  storage.Snapshot
	// records is snapshot, with the effects of the log if that was replayed.
	records storage.Reader
	// state is nil unless records has one state of a shard that serves.
	state *shard.State
	// refusal is set if state is nil because of a log entry that this binary does not know.
	refusal string
	// sum covers the keys below nextKey, which are all if hasReadAll.
	sum        uint64
	nextKey    []byte
	hasReadAll bool
	// hasDamagedRecord reports a record that does not match its stored hash, where no record sum covers it.
	hasDamagedRecord bool
}

// open takes the snapshot. With isSalvage, it applies the whole log of a replica.
func (r *sourceReader) open(engine storage.Engine, machine kv.StateMachine, isSalvage bool) (err error) {
	r.snapshot = engine.NewSnapshot()
	r.records = r.snapshot
	var state *shard.State
	if r.archiveID != 0 {
		state, err = staging.LoadArchiveState(r.snapshot, r.id, r.archiveID)
	} else {
		state, err = staging.LoadExactState(r.snapshot, r.id)
	}
	if state == nil {
		return err
	}
	if isSalvage && len(state.Config.Members) > 0 {
		if topology.IsSystemShard(string(state.Config.Name)) {
			machine = &catalog.Machine{}
		}
		baseIndex, replayed := state.Index, storage.NewOverlay(r.snapshot)
		if state, err = replica.ReplayLog(engine, state, replayed, machine, r.versions.Info().Supported.Max); errors.Is(err, replica.ErrUnknownEntry) {
			r.refusal = err.Error()
			return nil
		} else if err != nil {
			// The snapshot does not cover the log, which a replica that has advanced may have truncated.
			if current, loadErr := shard.LoadState(engine, r.id); current.GetIndex() != baseIndex {
				return loadErr
			}
			return err
		}
		r.records = replayed
	}
	if state.Config.Phase() == shard.Phase_PHASE_SERVING {
		r.state = state
	}
	return nil
}

// scanRecords visits the next records, in one recordstream.Source.Scan.
func (r *sourceReader) scanRecords(visit storage.RecordVisitor) (err error) {
	source := recordstream.NewLiveSource(func(startKey []byte, visit storage.RecordVisitor) error {
		if r.archiveID != 0 {
			return staging.ScanArchive(r.records, r.id, r.archiveID, startKey, visit)
		}
		return storage.ScanRecords(r.records, uint64(r.id), startKey, visit)
	})
	checksHashes := !r.state.HasRecordSum && r.archiveID == 0 && len(r.state.Config.Members) > 0
	r.nextKey, err = source.Scan(recordstream.KeyRange{Start: r.nextKey}, 0, func(key []byte, record storage.Record) bool {
		hash := record.Hash(key)
		r.sum += hash
		r.hasDamagedRecord = r.hasDamagedRecord || checksHashes && record.IsDamaged(hash, r.state.AcceptedIndex)
		return visit(key, record)
	})
	r.hasReadAll = r.nextKey == nil && err == nil
	return err
}

// sizeCounter counts the SizeBytes of a header in a pass of its own over the records.
type sizeCounter struct {
	source sourceReader
	header *backupfile.Header
}

// newSizeCounter returns nil unless an operator has accepted damaged records, which State.UserBytes does not reflect.
func (r *sourceReader) newSizeCounter(header *backupfile.Header) *sizeCounter {
	if r.state.AcceptedIndex == 0 {
		return nil
	}
	header.SizeBytes = 0
	return &sizeCounter{source: *r, header: header}
}

// isCounting reports whether the header needs another scan. c may be nil.
func (c *sizeCounter) isCounting() bool { return c != nil && !c.source.hasReadAll }

func (c *sizeCounter) scan() error {
	return c.source.scanRecords(func(key []byte, record storage.Record) bool {
		if !record.IsTombstone {
			c.header.SizeBytes += uint64(len(key) + len(record.Value))
		}
		return true
	})
}

// isDamaged reports whether a record has the wrong hash, or all were read and do not have the record sum of their state.
func (r *sourceReader) isDamaged() bool {
	return r.hasDamagedRecord || r.hasReadAll && r.state.HasRecordSum && r.sum != r.state.RecordSum
}

func (r *sourceReader) close() {
	if r.snapshot != nil {
		r.snapshot.Close()
	}
}

// markDamaged makes later operations avoid the records of reader.
func (s *Service) markDamaged(reader *sourceReader) {
	if reader.archiveID != 0 {
		s.config.Staging.SetArchiveSum(reader.archiveID, reader.sum)
	} else {
		s.config.Staging.MarkDamaged(reader.state)
	}
}
