package staging

import (
	"fmt"
	"math"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
)

// accepts reports whether state, which may be nil, satisfies the catch-up. A spool only completes older records.
func (c *catchUp) accepts(state *shard.State) bool {
	return state != nil && state.Index >= c.findMinIndex()
}

func (c *catchUp) findMinIndex() uint64 {
	if c.IsInitialized {
		return max(c.MinIndex, c.BaseIndex)
	}
	return c.MinIndex
}

// CatchUp implements shard.Copier.
func (s *Service) CatchUp(request shard.CatchUpRequest, ready func(*shard.State)) {
	t := s.ensureTransfer(request.Config.ShardID())
	previous, previousArea := t.catchUp, t.currentArea()
	t.catchUp = &catchUp{CatchUpRequest: request, isVoter: request.Config.FindNode(s.config.Topology.Self().ID).IsVoter(), ready: ready}
	isSpoolValid := request.IsInitialized && t.spool.cursor.GetOriginIndex() <= request.BaseIndex
	if request.DiscardsCopy {
		s.restartArea(t, "its leader has committed no entry since an operator accepted a loss")
	} else if t.currentArea() != previousArea || request.IsInitialized && !isSpoolValid {
		s.receiver.abandonPass(t)
	} else if previous != nil && previous.Config.TermEpoch >= request.Config.TermEpoch && !t.precedesQuarantine() && t.catchUp.accepts(previous.state) {
		t.catchUp.state = previous.state
	}
	if !isSpoolValid && !t.isInstalling {
		t.spool.discard()
	}
	s.advance(t)
}

// CancelCatchUp implements shard.Copier.
func (s *Service) CancelCatchUp(id shard.ID) {
	t := s.transfers[id]
	if t == nil {
		return
	}
	if t.currentArea() == &t.spool {
		s.receiver.abandonPass(t)
	}
	t.catchUp, t.needsFullSpool, t.verification = nil, false, verificationState{}
	if !t.isInstalling {
		t.spool.discard()
	}
	s.advance(t)
}

// PrepareInstall implements shard.Copier.
func (s *Service) PrepareInstall(id shard.ID) func(storage.Batch) {
	t := s.transfers[id]
	if t == nil || t.catchUp == nil || t.catchUp.state == nil {
		s.config.Loop.Fail(fmt.Errorf("install shard %x: its catch-up is not ready", id))
		return func(storage.Batch) {}
	}
	area, index := t.currentArea(), t.catchUp.state.Index
	s.unverifiedIndexes[id] = index
	putArchive := s.archiveIfDifferent(t)
	if t.verification = (verificationState{}); area == &t.spool && area.cursor.OriginIndex == 0 {
		s.clearDamage(id)
	}
	var tombstones, spool []byte
	if area.cursor.Horizon > s.tombstones[id].GetHorizon() {
		s.tombstones[id] = &Tombstones{Horizon: area.cursor.Horizon}
		tombstones = peer.Marshal(s.tombstones[id])
	}
	if area == &t.spool {
		t.spool.cursor = &Cursor{OriginIndex: area.cursor.OriginIndex, SizeBytes: area.cursor.SizeBytes, WrittenBytes: area.cursor.WrittenBytes, IsInstalling: true}
		spool = peer.Marshal(t.spool.cursor)
	}
	t.copy.cursor, t.catchUp, t.request, t.needsFullSpool, t.isInstalling = nil, nil, nil, false, true
	s.advance(t)
	return func(batch storage.Batch) {
		putArchive(batch)
		batch.Delete(encodeProgressKey(id, suffixCopy))
		putNumber(batch, id, suffixUnverified, index)
		if tombstones != nil {
			batch.Put(encodeProgressKey(id, suffixTombstones), tombstones)
		}
		if spool != nil {
			batch.Put(encodeProgressKey(id, suffixSpool), spool)
		}
	}
}

// FinishInstall implements shard.Copier.
func (s *Service) FinishInstall(id shard.ID, done func()) {
	t := s.ensureTransfer(id)
	t.onInstalled = done
	s.advance(t)
}

// continueInstall merges the next batch of the spool, or ends the installation.
func (s *Service) continueInstall(t *transfer) {
	cursor := t.spool.cursor
	if !cursor.GetIsInstalling() {
		s.config.Loop.Defer(t.onInstalled)
		t.onInstalled, t.isInstalling, t.merge = nil, false, mergeState{}
		s.config.Loop.Defer(func() { s.advance(t) })
		return
	}
	var next *Cursor
	minBulkBytes := s.config.MinBulkBytes
	if s.computeDiskDeficit() > 0 {
		minBulkBytes = math.MaxInt // A bulk batch is too large a step for paceLocalCopy.
	}
	t.merge.unfreedBatchCount++
	s.submitJob(t, eventloop.QueueBulk, func() (err error) {
		next, err = mergeSpool(s.config.Engine, t.id, cursor, minBulkBytes)
		return err
	}, func() { t.spool.cursor = next })
}

// IsInstalling implements shard.Copier.
func (s *Service) IsInstalling(id shard.ID) bool {
	t := s.transfers[id]
	return t != nil && t.isInstalling
}

// PrepareRetain implements shard.Copier.
func (s *Service) PrepareRetain(state *shard.State) func(storage.Batch) {
	id := state.Config.ShardID()
	t := s.ensureTransfer(id)
	t.isRetaining, t.isVacated = true, s.hasSlotMoved(state.Config)
	if t.catchUp != nil && t.catchUp.IsInitialized {
		s.CancelCatchUp(id)
	}
	t.spool.discard()
	t.copy.cursor = &Cursor{
		Name: state.Config.Name, BaseIndex: state.Index, HighIndex: state.Index, SizeBytes: state.UserBytes,
		IsLoading: state.Config.Phase() == shard.Phase_PHASE_LOADING, IndexOffset: state.TxnIndex() - state.Index,
		ChangeIndexStart: state.ChangeIndexStart, ChangeIndexBytes: state.ChangeIndexBytes, ChangeIndexHigh: state.ChangeIndexHigh,
		UpdateTime: s.config.Liveness.ClusterTime().UnixMilli(), TermEpoch: shard.ComputeTermEpoch(state.Term),
		Term: state.Term, Incarnation: state.Config.Incarnation, TimestampMs: state.TimestampMs, QuarantineVersion: state.Config.GetSettings().GetQuarantineVersion(),
		RecordSum: state.FindRecordSum(), ExpectedSum: state.FindRecordSum(), Residency: describeResidency(state),
		IsExcluded: len(state.Config.GetSettings().GetAllowedRegions()) > 0 && !state.Config.AllowsRegion(s.config.Topology.Self().Region),
	}
	if state.Index == 0 {
		t.copy.discard()
	}
	s.copies.update(t)
	// An empty value makes a restart repeat the deletion.
	encoded := peer.Marshal(t.copy.cursor)
	delete(s.unverifiedIndexes, id)
	return func(batch storage.Batch) {
		batch.Put(encodeProgressKey(id, suffixCopy), encoded)
		batch.Delete(encodeProgressKey(id, suffixUnverified))
	}
}

// FinishRetain implements shard.Copier.
func (s *Service) FinishRetain(id shard.ID) {
	if t := s.transfers[id]; t != nil {
		t.isRetaining = false
		s.advance(t)
	}
}

// HasCopy implements shard.Copier.
func (s *Service) HasCopy(id shard.ID) bool {
	t := s.transfers[id]
	return t != nil && t.hasCopy()
}
