package reconciliation

import (
	"cmp"

	"sunkv/internal/control/catalog"
	"sunkv/internal/control/noticelog"
	"sunkv/internal/control/operation"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// This file holds each node's part in a recovery of the catalog.

// maxReconciliationCount bounds the records that a node checks at a time.
const maxReconciliationCount = 256

func (s *Service) findRecordShardIndex(name string) uint32 {
	return uint32(catalog.FindRecordShardIndex(s.config.Membership.SystemShards(), name))
}

// collectEvidence gives done arguments of catalog.MergeEvidence for the data that this node then has of the shards of one record shard.
func (s *Service) collectEvidence(recordShardIndex uint32, done func([]*shard.Config)) {
	var ids []shard.ID
	s.config.Host.ScanReplicas(func(config *shard.Config) bool {
		if s.findRecordShardIndex(string(config.Name)) == recordShardIndex {
			ids = append(ids, config.ShardID())
		}
		return true
	}, func() {
		var configs []*shard.Config
		eventloop.VisitInBatches(s.config.Loop, append(ids, s.config.Staging.ListCopyIDs()...), func(id shard.ID) {
			config := s.findEvidence(id)
			name := string(config.GetName())
			if name != "" && !topology.IsSystemShard(name) && s.findRecordShardIndex(name) == recordShardIndex && !s.config.Notices.IsPurging(id) {
				configs = append(configs, config)
			}
		}, func() { done(configs) })
	})
}

// findEvidence describes the replica or the copy of id, since each can become the other between two batches. It may return nil.
func (s *Service) findEvidence(id shard.ID) *shard.Config {
	if replica, _ := s.config.Host.Inspect(id); replica.Config != nil {
		return replica.Config
	}
	if copied, exists := s.config.Staging.FindCopy(id); exists {
		evidence := &shard.Config{Id: uint64(id), Name: []byte(copied.Name), Incarnation: copied.Incarnation}
		if copied.ReplacedID != 0 {
			evidence.Settings = &shard.Settings{ReplacedId: copied.ReplacedID}
		}
		return evidence
	}
	return nil
}

// ReconcileRecords checks this node's shards against the next rebuilt record shard, which lacks those that only silent
// nodes knew of. Call it periodically. It follows all known notices, which name the shards that were dropped.
func (s *Service) ReconcileRecords() {
	notices := s.config.Notices
	pending := notices.StoredPosition().UnreconciledIndexes
	if len(pending) == 0 || s.isCheckingRecords || notices.IsBehind() {
		return
	}
	s.isCheckingRecords = true
	s.recordCheckCount++
	index, fenceSequence := pending[s.recordCheckCount%len(pending)], notices.StoredPosition().FenceSequence
	finishCheck := func(err error) {
		s.isCheckingRecords = false
		if notices.StoredPosition().FenceSequence != fenceSequence {
			// A later fence may be that of another rebuild.
			s.ReconcileRecords()
		} else if err == nil {
			notices.MarkReconciled(index)
		}
	}
	s.collectEvidence(index, func(evidence []*shard.Config) { s.mergeEvidence(index, evidence, finishCheck) })
}

// mergeEvidence calls reconcileRecord for all of evidence.
func (s *Service) mergeEvidence(recordShardIndex uint32, evidence []*shard.Config, done func(error)) {
	operation.RunInPages(evidence, maxReconciliationCount, func(config *shard.Config, done func(error)) { s.reconcileRecord(recordShardIndex, config, false, done) }, done)
}

// retireSuperseded fences a shard whose name has a newer one. It keeps its data.
func (s *Service) retireSuperseded(id shard.ID, done func(error)) {
	s.config.Host.Fence(id)
	s.config.Notices.Append(&noticelog.Notice{ShardId: uint64(id), Retires: true, IsForced: true}, done)
}

// retireUnlessRenamed is retireSuperseded, unless the catalog has shard id under another name than name.
func (s *Service) retireUnlessRenamed(name string, id shard.ID, done func(error)) {
	s.config.Catalog.FindOtherName(name, uint64(id), operation.ComputeCatalogDeadline(s.config.Loop), func(otherName string, err error) {
		if err != nil || otherName != "" {
			done(err)
		} else {
			s.retireSuperseded(id, done)
		}
	})
}

// reconcileRecord merges evidence into its record, and retires the older of the two shards. With mayServe, the shard of
// evidence counts as in service even if this node has no state of it.
func (s *Service) reconcileRecord(recordShardIndex uint32, evidence *shard.Config, mayServe bool, done func(error)) {
	recordShard, name := s.config.Membership.SystemShards()[recordShardIndex], string(evidence.Name)
	store := s.config.Store.ForReconciliation()
	var merge func(*catalog.Record, error)
	merge = func(record *catalog.Record, err error) {
		next, recordedID, mergeErr := catalog.MergeEvidence(record, evidence)
		_, isInService := s.config.Host.Status(evidence.ShardID())
		putRecord := func(func(error)) {
			store.PutIn(recordShard, name, next, operation.ComputeCatalogDeadline(s.config.Loop), merge)
		}
		switch isInService = isInService || mayServe; {
		case err != nil || mergeErr != nil:
			done(cmp.Or(err, mergeErr))
		case next != nil && len(record.Value) > 0 && recordedID != evidence.ShardID() && uint64(recordedID) != evidence.Settings.GetReplacedId():
			// The nodes of the recorded shard may have finished their own checks.
			operation.RunSteps([]operation.Step{func(done func(error)) { s.retireRecordedShard(record, evidence, done) }, putRecord}, done)
		case next != nil:
			putRecord(done)
		case mayServe && recordedID != evidence.ShardID():
			s.retireUnlessRenameSurvives(evidence, done)
		case isInService && recordedID != evidence.ShardID():
			s.retireUnlessRenamed(name, evidence.ShardID(), done)
		case isInService && len(record.Value) == 0:
			s.config.Notices.Append(&noticelog.Notice{ShardId: evidence.Id, Retires: true, Purges: true}, done)
		default:
			done(nil)
		}
	}
	store.Get(string(recordShard.Name), name, s.config.Notices.ComputeReadDeadline(), merge)
}

// CollectDroppedShards adds the evidence in the notices from startKey on to drops, by the index of its record shard.
func (s *Service) CollectDroppedShards(startKey string, drops map[uint32][]*shard.Config, done func(error)) {
	s.VisitNotices(startKey, func(notice *noticelog.Notice) {
		if index := s.findRecordShardIndex(string(notice.DroppedName)); len(notice.DroppedName) > 0 {
			settings := &shard.Settings{Phase: shard.Phase_PHASE_DROPPED, AllowedRegions: notice.AllowedRegions, DropTimestampMs: notice.DropTimestampMs}
			drops[index] = append(drops[index], &shard.Config{Id: notice.ShardId, Name: notice.DroppedName, Incarnation: notice.Incarnation, Settings: settings})
		}
	}, done)
}

// VisitNotices calls visit for each notice in the cluster shard from startKey on, in their order.
func (s *Service) VisitNotices(startKey string, visit func(*noticelog.Notice), done func(error)) {
	s.config.Store.List(topology.ClusterShardName, startKey, operation.ComputeCatalogDeadline(s.config.Loop), func(page *catalog.Result, err error) {
		notices, decodeErr := noticelog.DecodeNotices(page.Records)
		for _, notice := range notices {
			visit(notice)
		}
		if err = cmp.Or(err, decodeErr); err != nil || len(page.NextKey) == 0 {
			done(err)
		} else {
			s.VisitNotices(string(page.NextKey), visit, done)
		}
	})
}
