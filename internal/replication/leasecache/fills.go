package leasecache

import (
	"cmp"
	"errors"

	"sunkv/internal/kv"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/replication/recordcache"
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
)

// This file reads a replica's records for the caches of other nodes, and installs what they return.

const (
	// The fill of a read has up to twice the size of its result, within these bounds.
	minFillLimitBytes, maxFillLimitBytes = 64 << 10, 256 << 10
	// maxFillJobCount bounds the running and queued calls of RecordFill. Further reads are answered without a fill.
	maxFillJobCount = 256
	// A cache starts empty if its resumption needs more than maxChangeBytes, or a scan of more than maxScannedBytes.
	maxChangeBytes, maxScannedBytes = 256 << 10, 2 << 20
	// scannedRecordBytes is what a record counts against maxScannedBytes beyond its size.
	scannedRecordBytes = 64
)

// fillSource reads the applied state of a replica on any goroutine.
type fillSource struct {
	engine storage.Engine
	local  Replica
	view   replica.View
}

// beginFill returns false unless the replica of id may give its records to a cache on the node requester.
func (m *Manager) beginFill(id shard.ID, requester topology.NodeID) (source fillSource, ok bool) {
	local := m.config.FindVisibleReplica(id)
	node, isKnown := m.config.Topology.Node(requester)
	if local.Replica == nil || !local.CanRead() || !local.ServesClients() || !isKnown || !local.State().Config.AllowsRegion(node.Region) {
		return source, false
	}
	return m.newFillSource(local), true
}

func (m *Manager) newFillSource(local Replica) fillSource {
	return fillSource{engine: m.config.Engine, local: local, view: local.ReadState().View()}
}

// Read calls read with a snapshot. If it returns false, because of an error or because the records were replaced, what was
// read must be discarded.
func (s fillSource) Read(read func(snapshot storage.Reader, state *shard.State) error) (origin *shard.FillOrigin, ok bool) {
	snapshot := s.engine.NewSnapshot()
	defer snapshot.Close()
	state, err := shard.LoadState(snapshot, s.local.ShardID)
	if state != nil && s.view.RequiresHashes {
		state.AssumeHashes()
	}
	if err != nil || state == nil || state.HasReadDamage || state.Config.IsQuarantined(s.local.ID()) || read(snapshot, state) != nil {
		return nil, false
	}
	view := s.local.ReadState().View()
	return state.FillOrigin(), view.HasSameRecords(&s.view)
}

// RecordFill implements shard.CacheHost.
func (m *Manager) RecordFill(id shard.ID, requester topology.NodeID, payload []byte, resultBytes int, done func(origin *shard.FillOrigin, fill []byte)) {
	source, ok := m.beginFill(id, requester)
	if !ok || m.fillJobCount >= maxFillJobCount {
		done(nil, nil)
		return
	}
	var origin *shard.FillOrigin
	var fill recordcache.Fill
	m.fillJobCount++
	m.config.Loop.Submit(eventloop.QueueRead, func() error {
		origin, ok = source.Read(func(snapshot storage.Reader, state *shard.State) error {
			reader := state.NewReader(snapshot, id)
			defer reader.Release()
			reader.Limiter = kv.SmallReadLimiter{}
			recorder := recordcache.NewRecorder(reader, min(max(2*resultBytes, minFillLimitBytes), maxFillLimitBytes))
			err := reader.RunMachine(func() {
				source.local.Machine.Read(recorder, m.env.ComputeShardTimeMs(m.config.Loop.Now(), state.TimestampMs), payload, nil)
				fill = recorder.EncodeFill()
			})
			return cmp.Or(err, reader.Err())
		})
		return nil
	}, func() {
		if m.fillJobCount--; !ok {
			origin, fill = nil, nil
		}
		done(origin, fill)
	})
}

// ObserveFills adds an observer of the installed fills of forwarded reads.
func (m *Manager) ObserveFills(observer func(*Cache, recordcache.Fill)) {
	m.fillObservers = append(m.fillObservers, observer)
}

// InstallFill implements shard.CacheHost.
func (m *Manager) InstallFill(id shard.ID, origin *shard.FillOrigin, fill []byte) {
	if c := m.byID[id]; c != nil && c.InstallFill(origin, fill) {
		for _, observer := range m.fillObservers {
			observer(c, fill)
		}
	}
}

// StartChangeScan finds the changes that let a cache resume, and then calls done. onDamage precedes that if a record is damaged.
func (m *Manager) StartChangeScan(local Replica, scan *replica.ChangeScan, onDamage func(view *replica.View, acceptedIndex uint64), done func()) {
	source := m.newFillSource(local)
	var changes recordcache.Effects
	var index, acceptedIndex uint64
	var scanErr error
	m.config.Loop.Submit(eventloop.QueueRead, func() error {
		isComplete := false
		origin, ok := source.Read(func(snapshot storage.Reader, state *shard.State) error {
			acceptedIndex = state.AcceptedIndex
			changes, isComplete, scanErr = m.scanChanges(snapshot, state, scan.BaseIndex)
			return scanErr
		})
		if ok && isComplete {
			index = origin.Index
		}
		return nil
	}, func() {
		if errors.Is(scanErr, storage.ErrDamagedRecord) {
			onDamage(&source.view, acceptedIndex)
		}
		scan.IsFinished, scan.Index, scan.Changes = true, index, changes
		done()
	})
}

// scanChanges returns the records and the deletions after baseIndex, or storage.ErrDamagedRecord.
func (m *Manager) scanChanges(snapshot storage.Reader, state *shard.State, baseIndex uint64) (changes recordcache.Effects, isComplete bool, err error) {
	if horizon, err := m.config.LoadTombstoneHorizon(snapshot, state); err != nil || horizon > baseIndex {
		return nil, false, err
	}
	scanner, scannedBytes := storage.NewChangeScanner(snapshot, state.Config.Id), 0
	if err := scanner.ListChanges(state.ChangeIndex(), baseIndex, state.UserBytes, maxChangeBytes); err != nil {
		return nil, false, err
	}
	isComplete, isDamaged := true, false
	err = scanner.Scan(nil, func(key []byte, record storage.Record) bool {
		switch isDamaged = state.IsDamagedRecord(&record, record.Hash(key)); {
		case isDamaged:
			return false
		case record.Index <= baseIndex && !scanner.IsListed():
		case record.IsTombstone:
			changes = changes.AppendDelete(key)
		default:
			changes = changes.AppendPut(key, record.Value)
		}
		scannedBytes += len(key) + len(record.Value) + scannedRecordBytes
		isComplete = len(changes) <= maxChangeBytes && scannedBytes <= maxScannedBytes
		return isComplete
	})
	if isDamaged {
		return nil, false, storage.ErrDamagedRecord
	}
	return changes, isComplete && !scanner.HasDamagedTombstone(), err
}
