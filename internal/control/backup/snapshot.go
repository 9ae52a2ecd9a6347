package backup

import (
	"errors"
	"fmt"
	"io"
	"sync"

	"sunkv/internal/control/backupfile"
	"sunkv/internal/control/leadercommand"
	"sunkv/internal/control/operation"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/replication/staging"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
)

const (
	snapshotChunkBytes = 256 << 10
	// maxChangeListBytes bounds the keys that one Snapshot takes from the change index. More changes need a scan.
	maxChangeListBytes = 16 << 20
)

// RunBarrier returns the reply of a shard's leader once that has applied every write acknowledged before the call.
func (o *Operator) RunBarrier(name string) (*leadercommand.CommandReply, error) {
	return operation.Await(o.caller, func(done func(*leadercommand.CommandReply, error)) {
		o.service.config.Commands.Run(name, &leadercommand.Command{Action: leadercommand.Command_ACTION_BARRIER}, barrierTimeout, done)
	})
}

// Snapshot is a backupfile.Source that reads one state of a replica of this node. Close it after use.
type Snapshot struct {
	service *Service
	caller  operation.Caller
	header  *backupfile.Header

	// mutex orders Close and a worker whose caller has stopped waiting.
	mutex            sync.Mutex
	isClosed         bool
	source           sourceReader
	counter          countingReader
	tombstoneHorizon uint64
	// changes is nil unless SelectChanges has succeeded.
	changes *changeReader
	records []byte
}

// countingReader adds up the size of the keys and values that it returns.
type countingReader struct {
	storage.Reader
	byteCount uint64
}

func (r *countingReader) Get(key, buffer []byte) ([]byte, bool, error) {
	value, found, err := r.Reader.Get(key, buffer)
	r.byteCount += uint64(len(key) + len(value))
	return value, found, err
}

func (r *countingReader) Scan(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) error {
	return r.Reader.Scan(lower, upper, reverse, func(key, value []byte) bool {
		r.byteCount += uint64(len(key) + len(value))
		return visit(key, value)
	})
}

// OpenSnapshot fails unless this node has an intact replica of id that has applied minIndex in termEpoch or a later one.
func (o *Operator) OpenSnapshot(id shard.ID, minIndex uint64, termEpoch uint32) (*Snapshot, error) {
	config := o.service.config
	if err := o.caller.RunStep(func(done func(error)) {
		if config.Staging.IsDamaged(id) {
			done(errors.New(damageMessage))
		} else {
			done(nil)
		}
	}); err != nil {
		return nil, err
	}
	s := &Snapshot{service: o.service, caller: o.caller, source: sourceReader{id: id, versions: config.Versions}}
	err := s.runOnWorker(func() (err error) {
		if err = s.source.open(config.Engine, config.Machine, false); s.source.state != nil {
			s.tombstoneHorizon, err = staging.LoadTombstoneHorizon(s.source.snapshot, s.source.state)
		}
		s.counter.Reader, s.source.records = s.source.records, &s.counter
		return err
	})
	if err == nil {
		err = checkReplicaState(s.source.state, config.Topology.Self().ID, minIndex, termEpoch)
	}
	if err == nil {
		s.header = o.service.createHeader(&s.source)
		for counter := s.source.newSizeCounter(s.header); err == nil && counter.isCounting(); {
			err = s.runOnWorker(counter.scan)
		}
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// runOnWorker runs work on a worker that yields to clients' reads. An error of work stops the node.
func (s *Snapshot) runOnWorker(work func() error) error {
	return s.caller.RunStep(func(done func(error)) {
		s.caller.Loop.Submit(eventloop.QueueScan, func() error {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			if s.isClosed {
				return nil
			}
			return work()
		}, func() { done(nil) })
	})
}

// State describes the records. It must not be modified.
func (s *Snapshot) State() *shard.State { return s.source.state }

// Header implements backupfile.Source.
func (s *Snapshot) Header() *backupfile.Header { return s.header }

// SelectChanges makes ReadRecords return only the changes after sinceIndex, in the format of backupfile.AppendChange.
// It returns false, and has no effect, if the replica cannot list them or has no record sum with which to verify their merge.
func (s *Snapshot) SelectChanges(sinceIndex uint64) bool {
	state := s.source.state
	if !state.HasRecordSum || sinceIndex == 0 || sinceIndex < s.tombstoneHorizon || sinceIndex >= state.Index {
		return false
	}
	s.changes = &changeReader{source: &s.source, sinceIndex: sinceIndex}
	return true
}

// ReadRecords implements backupfile.Source.
func (s *Snapshot) ReadRecords() ([]byte, error) {
	if s.source.hasReadAll || s.changes != nil && s.changes.isComplete() {
		return nil, io.EOF
	}
	scan := s.scanRecords
	if s.records = s.records[:0]; s.changes != nil {
		scan = s.scanChanges
	}
	if err := s.runOnWorker(scan); err != nil {
		return nil, err
	}
	if s.source.isDamaged() {
		s.caller.Post(func() { s.service.markDamaged(&s.source) })
		return nil, errors.New(damageMessage)
	}
	return s.records, nil
}

func (s *Snapshot) scanRecords() error {
	return s.source.scanRecords(func(key []byte, record storage.Record) bool {
		if !record.IsTombstone {
			s.records = shard.AppendRecord(s.records, key, record.Value)
		}
		return len(s.records) < snapshotChunkBytes
	})
}

func (s *Snapshot) scanChanges() error {
	return s.changes.scan(func(key []byte, record storage.Record) bool {
		s.records = backupfile.AppendChange(s.records, key, record.Value, record.IsTombstone)
		return len(s.records) < snapshotChunkBytes
	})
}

// RecordSum returns the sum of the hashes of all records. Without State.HasRecordSum, all must have been read.
func (s *Snapshot) RecordSum() uint64 {
	if state := s.source.state; state.HasRecordSum {
		return state.RecordSum
	}
	return s.source.sum
}

// ReadBytes returns the size of what ReadRecords has read from the engine.
func (s *Snapshot) ReadBytes() uint64 { return s.counter.byteCount }

// Close releases the engine's snapshot.
func (s *Snapshot) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	s.source.close()
}

func checkReplicaState(state *shard.State, self topology.NodeID, minIndex uint64, termEpoch uint32) error {
	switch {
	case state == nil || state.Config.FindNode(self) == nil:
		return errors.New("it has no replica of the shard that serves")
	case state.Config.IsQuarantined(state.Config.FindNode(self).ReplicaId):
		return errors.New("its replica is quarantined")
	case state.HasReadDamage:
		return errors.New(damageMessage)
	case state.Index < minIndex || shard.ComputeTermEpoch(state.Term) < termEpoch:
		return fmt.Errorf("its replica has applied index %d in term %d: expected at least index %d in term epoch %d", state.Index, state.Term, minIndex, termEpoch)
	}
	return nil
}
