package multiraft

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

// FillSource reads the applied state of a replica on any goroutine.
type FillSource struct {
	engine storage.Engine
	group  *group
	view   replica.View
}

// BeginFill returns false unless the replica of id may give its records to a cache on the node requester.
func (h *Host) BeginFill(id shard.ID, requester topology.NodeID) (source FillSource, ok bool) {
	g := h.findGroup(id)
	node, isKnown := h.config.Topology.Node(requester)
	if g == nil || !g.CanRead() || !g.ServesClients() || !isKnown || !g.State().Config.AllowsRegion(node.Region) {
		return source, false
	}
	return h.newFillSource(g), true
}

func (h *Host) newFillSource(g *group) FillSource {
	return FillSource{engine: h.config.Engine, group: g, view: g.ReadState().View()}
}

// Read calls read with a snapshot. If it returns false, because of an error or because the records were replaced, what was
// read must be discarded.
func (s FillSource) Read(read func(snapshot storage.Reader, state *shard.State) error) (origin *shard.FillOrigin, ok bool) {
	snapshot := s.engine.NewSnapshot()
	defer snapshot.Close()
	state, err := shard.LoadState(snapshot, s.group.id)
	if state != nil && s.view.RequiresHashes {
		state.AssumeHashes()
	}
	if err != nil || state == nil || state.HasReadDamage || state.Config.IsQuarantined(s.group.ID()) || read(snapshot, state) != nil {
		return nil, false
	}
	view := s.group.ReadState().View()
	return state.FillOrigin(), view.HasSameRecords(&s.view)
}

// RecordFill implements shard.CacheHost.
func (h *Host) RecordFill(id shard.ID, requester topology.NodeID, payload []byte, resultBytes int, done func(origin *shard.FillOrigin, fill []byte)) {
	source, ok := h.BeginFill(id, requester)
	if !ok || h.caches.fillJobCount >= maxFillJobCount {
		done(nil, nil)
		return
	}
	var origin *shard.FillOrigin
	var fill recordcache.Fill
	h.caches.fillJobCount++
	h.config.Loop.Submit(eventloop.QueueRead, func() error {
		origin, ok = source.Read(func(snapshot storage.Reader, state *shard.State) error {
			reader := state.NewReader(snapshot, id)
			defer reader.Release()
			reader.Limiter = kv.SmallReadLimiter{}
			recorder := recordcache.NewRecorder(reader, min(max(2*resultBytes, minFillLimitBytes), maxFillLimitBytes))
			err := reader.RunMachine(func() {
				source.group.machine.Read(recorder, h.env.ComputeShardTimeMs(h.config.Loop.Now(), state.TimestampMs), payload, nil)
				fill = recorder.EncodeFill()
			})
			return cmp.Or(err, reader.Err())
		})
		return nil
	}, func() {
		if h.caches.fillJobCount--; !ok {
			origin, fill = nil, nil
		}
		done(origin, fill)
	})
}

// ObserveFills adds an observer of the installed fills of forwarded reads.
func (h *Host) ObserveFills(observer func(*Cache, recordcache.Fill)) {
	h.caches.fillObservers = append(h.caches.fillObservers, observer)
}

// InstallFill implements shard.CacheHost.
func (h *Host) InstallFill(id shard.ID, origin *shard.FillOrigin, fill []byte) {
	if c := h.caches.byID[id]; c != nil && c.InstallFill(origin, fill) {
		for _, observer := range h.caches.fillObservers {
			observer(c, fill)
		}
	}
}

// startChangeScan finds the changes that let a cache resume.
func (h *Host) startChangeScan(g *group, scan *replica.ChangeScan) {
	source := h.newFillSource(g)
	var changes recordcache.Effects
	var index, acceptedIndex uint64
	var scanErr error
	h.config.Loop.Submit(eventloop.QueueRead, func() error {
		isComplete := false
		origin, ok := source.Read(func(snapshot storage.Reader, state *shard.State) error {
			acceptedIndex = state.AcceptedIndex
			changes, isComplete, scanErr = h.scanChanges(snapshot, state, scan.BaseIndex)
			return scanErr
		})
		if ok && isComplete {
			index = origin.Index
		}
		return nil
	}, func() {
		if errors.Is(scanErr, storage.ErrDamagedRecord) {
			h.reportDamage(g, &source.view, acceptedIndex)
		}
		scan.IsFinished, scan.Index, scan.Changes = true, index, changes
		h.markDirty(g)
	})
}

// scanChanges returns the records and the deletions after baseIndex, or storage.ErrDamagedRecord.
func (h *Host) scanChanges(snapshot storage.Reader, state *shard.State, baseIndex uint64) (changes recordcache.Effects, isComplete bool, err error) {
	if horizon, err := h.config.LoadTombstoneHorizon(snapshot, state); err != nil || horizon > baseIndex {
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
