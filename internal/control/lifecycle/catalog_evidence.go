package lifecycle

import (
	"cmp"
	"slices"

	"sunkv/internal/control/catalog"
	"sunkv/internal/control/membership/clusterstate"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// This file holds each node's part in a recovery of the catalog.

// maxReconciliationCount bounds the records that a node checks at a time.
const maxReconciliationCount = 256

// Membership is what a recovery of the catalog needs of membership.Service.
type Membership interface {
	SystemShards() []*shard.Config
	Version() uint64
	StoredVersion() uint64
	IsRetired(topology.NodeID) bool
	IsReplaced(topology.NodeID) bool
	EncodeState(baseVersion uint64) []byte
	AdoptState(encoded []byte)
	ListLostNodes() []topology.Node
	ListSilentNodes() []topology.NodeID
	ListUnlistedCandidates() []*clusterstate.Member
	ReplaceClusterShard(successor *shard.Config, joining []topology.Node, isAlive func(topology.NodeID) bool) error
	ReplaceRecordShards(successors []*shard.Config, done func(error))
}

// FenceReplacedSystemShards fences the replicas that the cluster state supersedes. A notice cannot do that for the
// cluster shard, whose old replicas would be asked for it.
func (s *Service) FenceReplacedSystemShards() {
	for _, config := range s.config.Host.ListConfigs() {
		if name := string(config.Name); topology.IsSystemShard(name) && config.Incarnation < s.config.Catalog.FindSystemShard(name).GetIncarnation() {
			s.config.Host.Fence(config.ShardID())
			s.config.Loop.Defer(func() { s.purgeIfLoading(config.ShardID()) })
		}
	}
}

// purgeIfLoading deletes a replaced system shard's replica that can be no source. If a concurrent recovery has prevailed
// over the one that created it, no notice names it.
func (s *Service) purgeIfLoading(id shard.ID) {
	if s.config.Host.ComputeLoggedSettings(id).GetPhase() == shard.Phase_PHASE_LOADING && s.deletions[id] == nil {
		s.deletions[id] = &Notice{ShardId: uint64(id), Purges: true}
		s.deletionTimer.Reset(0)
	}
}

func (s *Service) findRecordShardIndex(name string) uint32 {
	return uint32(catalog.FindRecordShardIndex(s.config.Membership.SystemShards(), name))
}

// listEvidence returns arguments of catalog.MergeEvidence for this node's data of the shards of one record shard.
func (s *Service) listEvidence(recordShardIndex uint32) []*shard.Config {
	configs := s.config.Host.ListConfigs()
	for _, copied := range s.config.Staging.ListCopies() {
		configs = append(configs, &shard.Config{Id: uint64(copied.ID), Name: []byte(copied.Name), Incarnation: copied.Incarnation})
	}
	return slices.DeleteFunc(configs, func(config *shard.Config) bool {
		name := string(config.Name)
		return name == "" || topology.IsSystemShard(name) || s.findRecordShardIndex(name) != recordShardIndex || s.deletions[config.ShardID()].GetPurges()
	})
}

func (s *Service) serveCatalogQuery(message peer.Message, send func([]byte)) {
	var query CatalogQuery
	if query.UnmarshalVT(message.Payload) != nil {
		return
	}
	membership := s.config.Membership
	membership.AdoptState(query.State)
	reply := &CatalogReply{StoredVersion: membership.StoredVersion(), State: membership.EncodeState(query.StateVersion), StoredSequence: s.notices.stored.Sequence}
	reply.HasOrphans = s.config.Host.OrphanCount() > 0
	s.reportRollbackWait(reply, &query)
	reply.UnreconciledIndexes, reply.WaivedNodes = s.notices.stored.UnreconciledIndexes, s.config.Detector.ListWaivedNodes()
	if query.RecordShardIndex != 0 && membership.Version() != 0 {
		reply.Evidence = s.listEvidence(query.RecordShardIndex)
	}
	s.config.Loop.Submit(eventloop.QueueRead, func() (err error) {
		if query.FirstSequence != 0 {
			reply.Notices, err = loadNoticePage(s.config.Engine, query.FirstSequence)
		}
		return err
	}, func() { send(peer.Marshal(reply)) })
}

// reconcileRecords checks this node's shards against the next rebuilt record shard, which lacks those that only silent
// nodes knew of. gossipPosition repeats it. It follows all known notices, which name the shards that were dropped.
func (s *Service) reconcileRecords() {
	log := &s.notices
	pending := log.stored.UnreconciledIndexes
	if len(pending) == 0 || log.isReconciling || log.knownSequence > log.stored.Sequence {
		return
	}
	log.isReconciling = true
	log.reconciliationCount++
	index, fenceSequence := pending[log.reconciliationCount%len(pending)], log.stored.FenceSequence
	s.mergeEvidence(index, s.listEvidence(index), func(err error) {
		// A later fence may be that of another rebuild.
		if log.isReconciling = false; err == nil && !log.isFetching && log.stored.FenceSequence == fenceSequence {
			position := log.stored.CloneVT()
			position.UnreconciledIndexes = slices.DeleteFunc(position.UnreconciledIndexes, func(other uint32) bool { return other == index })
			log.isFetching = true
			s.storeNotices(position, nil)
		} else if log.stored.FenceSequence != fenceSequence {
			s.reconcileRecords()
		}
	})
}

// mergeEvidence calls reconcileRecord for all of evidence.
func (s *Service) mergeEvidence(recordShardIndex uint32, evidence []*shard.Config, done func(error)) {
	runInPages(evidence, maxReconciliationCount, func(config *shard.Config, done func(error)) { s.reconcileRecord(recordShardIndex, config, false, done) }, done)
}

// retireSuperseded fences a shard whose name has a newer one. It keeps its data.
func (s *Service) retireSuperseded(id shard.ID, done func(error)) {
	s.config.Host.Fence(id)
	s.appendNotice(&Notice{ShardId: uint64(id), Retires: true, IsForced: true}, done)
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
		putRecord := func(func(error)) { store.PutIn(recordShard, name, next, s.computeCatalogDeadline(), merge) }
		switch isInService = isInService || mayServe; {
		case err != nil || mergeErr != nil:
			done(cmp.Or(err, mergeErr))
		case next != nil && len(record.Value) > 0 && recordedID != evidence.ShardID():
			// The nodes of the recorded shard may have finished their own checks.
			runSteps([]step{func(done func(error)) { s.retireSuperseded(recordedID, done) }, putRecord}, done)
		case next != nil:
			putRecord(done)
		case isInService && recordedID != evidence.ShardID():
			s.retireSuperseded(evidence.ShardID(), done)
		case isInService && len(record.Value) == 0:
			s.appendNotice(&Notice{ShardId: evidence.Id, Retires: true, Purges: true}, done)
		default:
			done(nil)
		}
	}
	store.Get(string(recordShard.Name), name, s.computeCatalogDeadline(), merge)
}
