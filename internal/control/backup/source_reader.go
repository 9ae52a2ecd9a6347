package backup

import (
	"bytes"
	"errors"

	"sunkv/internal/control/catalog"
	"sunkv/internal/kv"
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
	// sum covers the keys below unsummedKey, which are all if hasReadAll.
	sum         uint64
	unsummedKey []byte
	hasReadAll  bool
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

// scanRecords visits the records from startKey, which must not be above the first key that no call has visited.
func (r *sourceReader) scanRecords(startKey []byte, visit storage.RecordVisitor) (err error) {
	isStopped := false
	addRecord := func(key []byte, record storage.Record) bool {
		if bytes.Compare(key, r.unsummedKey) >= 0 {
			r.sum, r.unsummedKey = r.sum+record.Hash(key), append(append(r.unsummedKey[:0], key...), 0)
		}
		isStopped = !visit(key, record)
		return !isStopped
	}
	if r.archiveID != 0 {
		err = staging.ScanArchive(r.records, r.id, r.archiveID, startKey, addRecord)
	} else {
		err = storage.ScanRecords(r.records, uint64(r.id), startKey, addRecord)
	}
	r.hasReadAll = r.hasReadAll || !isStopped && err == nil
	return err
}

// isDamaged reports whether all records were read, and do not have the record sum of their state.
func (r *sourceReader) isDamaged() bool {
	return r.hasReadAll && r.state.HasRecordSum && r.sum != r.state.RecordSum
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
