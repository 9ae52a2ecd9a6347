package lifecycle

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"

	"sunkv/internal/control/catalog"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

var errNodesPending = errors.New("some nodes have not taken part in the reconciliation")

// VersionedMembership adds what a reconciliation needs of membership.Service.
type VersionedMembership interface {
	Membership
	FindMemberVersion(topology.NodeID) uint64
	SkipVersions(done func(error))
}

// reconciliation is the work of a system shard's leader after an accepted loss, which may have discarded committed
// records. Every step is idempotent, and any later leader starts again.
type reconciliation struct {
	service *Service
	store   *catalog.Store
	// index is that of config in Membership.SystemShards.
	index     uint32
	config    *shard.Config
	termEpoch uint32

	// sequence is at least that of the notice which asks all nodes to check a record shard, or 0 before that is committed.
	sequence uint64
	// checkedNodes have checked their shards against the record shard.
	checkedNodes map[topology.NodeID]bool
	// intactStateVersion is a version of the cluster state that is older than every record which may be lost.
	intactStateVersion uint64
	isComplete         bool
	// silentNodes kept the last attempt from completing.
	silentNodes []topology.Node
}

// updateReconciliation starts or ends the reconciliation of shard id, according to this node's role in it.
func (s *Service) updateReconciliation(id shard.ID) {
	status, _ := s.config.Host.Status(id)
	termEpoch := shard.ComputeTermEpoch(status.Term)
	if !status.IsLeader || termEpoch == 0 {
		delete(s.reconciliations, id)
		return
	}
	index := slices.IndexFunc(s.config.Membership.SystemShards(), func(first *shard.Config) bool { return bytes.Equal(first.Name, status.Config.Name) })
	if r := s.reconciliations[id]; index >= 0 && (r == nil || r.termEpoch != termEpoch) {
		r = &reconciliation{
			service: s, store: s.config.Store.ForReconciliation(), index: uint32(index), config: status.Config, termEpoch: termEpoch, checkedNodes: make(map[topology.NodeID]bool),
		}
		s.reconciliations[id] = r
		r.runUntilComplete()
	}
}

// listReconciliationWaits returns the sorted names of the silent nodes that this node's reconciliations wait for.
func (s *Service) listReconciliationWaits() (names []string) {
	for _, r := range s.reconciliations {
		names = append(names, listNodeNames(r.silentNodes)...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// IsReconciling reports whether this node leads a system shard, or holds back a replica, that an accepted loss has left to be checked.
func (s *Service) IsReconciling() bool {
	return s.dropChecks.isRunning || s.forkChecks.isRunning ||
		slices.ContainsFunc(slices.Collect(maps.Values(s.reconciliations)), func(r *reconciliation) bool { return !r.isComplete })
}

func (r *reconciliation) runUntilComplete() {
	if r.service.reconciliations[r.config.ShardID()] != r {
		return
	}
	r.runAttempt(func(err error) {
		if r.isComplete = err == nil; !r.isComplete {
			r.service.runAfter(retryDelay, r.runUntilComplete)
		}
	})
}

func (r *reconciliation) runAttempt(done func(error)) {
	s, steps := r.service, []step{r.restoreNotices, r.service.config.Membership.SkipVersions}
	if r.index != 0 {
		steps = []step{r.requestChecks, r.requireChecks}
	}
	r.store.Get(string(r.config.Name), catalog.ReconciledKey, s.computeCatalogDeadline(), func(record *catalog.Record, err error) {
		if err != nil || record.Version >= uint64(r.termEpoch) {
			done(err)
		} else {
			r.intactStateVersion = s.config.Detector.FindIntactStateVersion(r.config.ListVoterNodes(0), uint32(record.Version))
			runSteps(append(steps, r.newPutStep(catalog.ReconciledKey, &catalog.Record{Version: uint64(r.termEpoch)})), done)
		}
	})
}

func (r *reconciliation) newPutStep(key string, record *catalog.Record) step {
	return func(done func(error)) {
		r.store.PutIn(r.config, key, record, r.service.computeCatalogDeadline(), func(_ *catalog.Record, err error) { done(err) })
	}
}

// queryMembers yields the members that answer with their replies. It sets silentNodes to the others, except for those
// whose loss an operator has accepted, and those that were lost before any record that may be missing, since they have received no shard since.
func (r *reconciliation) queryMembers(done func(responding []topology.Node, replies []*CatalogReply)) {
	s, members := r.service, r.service.config.Topology.Nodes()
	waivedNodes := s.config.Detector.ListWaivedNodes()
	isWaived := func(node topology.Node) bool {
		return slices.Contains(waivedNodes, uint64(node.ID)) ||
			s.config.Topology.Health(node.ID) == topology.Lost && slices.Contains(s.lostAtStart, node) && s.config.Membership.FindMemberVersion(node.ID) <= r.intactStateVersion
	}
	var responding, silent []topology.Node
	var replies []*CatalogReply
	runConcurrently(len(members), func(index int, done func(error)) {
		node := members[index]
		if s.isSilent(node.ID) && (isWaived(node) || slices.Contains(s.config.Membership.ListSilentNodes(), node.ID)) {
			silent = append(silent, node)
			done(nil)
			return
		}
		s.sendPosition(node.ID)
		query := &CatalogQuery{StateVersion: s.config.Membership.Version()}
		s.catalogQueries.Call(node.ID, peer.ClassReplication, peer.Marshal(query), queryTimeout, decodeReply(func(reply *CatalogReply, err error) {
			if err == nil {
				s.config.Membership.AdoptState(reply.State)
				responding, replies, waivedNodes = append(responding, node), append(replies, reply), append(waivedNodes, reply.WaivedNodes...)
			} else {
				silent = append(silent, node)
			}
			done(nil)
		}))
	}, func(error) {
		r.silentNodes = slices.DeleteFunc(silent, isWaived)
		done(responding, replies)
	})
}

func countRegions(nodes []topology.Node) int {
	regions := make(map[string]bool)
	for _, node := range nodes {
		regions[node.Region] = true
	}
	return len(regions)
}

// requestChecks asks all nodes to check their shards, and restores the tombstones meanwhile.
func (r *reconciliation) requestChecks(done func(error)) {
	if r.sequence != 0 {
		done(nil)
		return
	}
	notice := &Notice{ShardId: r.config.Id, IsForced: true, RebuiltIndex: r.index, TermEpoch: r.termEpoch}
	runSteps([]step{r.service.newNoticeStep(notice), r.restoreTombstones}, func(err error) {
		if err == nil {
			r.sequence = r.service.notices.knownSequence
		}
		done(err)
	})
}

// requireChecks needs every member that was not given up. Any of them may have the only replica of a shard, or one
// that has missed the fence of a forced drop.
func (r *reconciliation) requireChecks(done func(error)) {
	r.queryMembers(func(responding []topology.Node, replies []*CatalogReply) {
		for index, reply := range replies {
			if reply.StoredSequence >= r.sequence && !slices.Contains(reply.UnreconciledIndexes, r.index) {
				r.checkedNodes[responding[index].ID] = true
			}
		}
		isChecked := func(node topology.Node) bool { return r.checkedNodes[node.ID] }
		r.silentNodes = slices.DeleteFunc(r.silentNodes, isChecked)
		if len(r.silentNodes)+len(slices.DeleteFunc(responding, isChecked)) > 0 {
			done(errNodesPending)
		} else {
			done(nil)
		}
	})
}

// restoreTombstones repeats the drops in the notices, because no replica is left to show them.
func (r *reconciliation) restoreTombstones(done func(error)) {
	s, drops := r.service, make(map[uint32][]*shard.Config)
	runSteps([]step{
		func(done func(error)) { s.collectDroppedShards(noticeKeyPrefix, drops, done) },
		func(done func(error)) { s.mergeEvidence(r.index, drops[r.index], done) },
	}, done)
}

// sequenceGap follows the restored notices, so that no later one has the sequence of one that only silent nodes store.
const sequenceGap = 1 << 20

// restoreNotices writes back the notices that the cluster shard lacks. A majority of regions has stored each fence.
func (r *reconciliation) restoreNotices(done func(error)) {
	s := r.service
	r.queryMembers(func(responding []topology.Node, replies []*CatalogReply) {
		if len(replies) == 0 || len(r.silentNodes) > 0 && 2*countRegions(responding) <= len(s.config.Topology.Regions()) {
			done(errNodesPending)
			return
		}
		r.silentNodes = nil
		newest := slices.MaxFunc(replies, func(a, b *CatalogReply) int { return cmp.Compare(a.StoredSequence, b.StoredSequence) })
		r.store.GetLastKey(topology.ClusterShardName, s.computeCatalogDeadline(), func(key string, err error) {
			if err != nil {
				done(err)
			} else {
				r.copyNotices(responding[slices.Index(replies, newest)].ID, decodeNoticeKey(key), newest.StoredSequence, done)
			}
		})
	})
}

// copyNotices commits the notices of source after lastSequence, in order and at least up to storedSequence, and then one
// after sequenceGap.
func (r *reconciliation) copyNotices(source topology.NodeID, lastSequence, storedSequence uint64, done func(error)) {
	s := r.service
	if lastSequence >= storedSequence {
		r.putNotices([]*Notice{{ShardId: r.config.Id, Sequence: lastSequence + sequenceGap, TermEpoch: r.termEpoch}}, done)
		return
	}
	query := &CatalogQuery{StateVersion: s.config.Membership.Version(), FirstSequence: lastSequence + 1}
	s.catalogQueries.Call(source, peer.ClassReplication, peer.Marshal(query), pullTimeout, decodeReply(func(reply *CatalogReply, err error) {
		if err != nil || len(reply.Notices) == 0 {
			done(cmp.Or(err, errNodesPending))
			return
		}
		runSteps([]step{
			func(done func(error)) { s.voidDiscardedDrops(reply.Notices, s.config.Topology.Nodes(), nil, done) },
			func(done func(error)) { r.putNotices(reply.Notices, done) },
			func(done func(error)) {
				r.copyNotices(source, reply.Notices[len(reply.Notices)-1].Sequence, storedSequence, done)
			},
		}, done)
	}))
}

func (n *Notice) isDropBeforeFormat4() bool { return len(n.DroppedName) > 0 && n.DropTimestampMs == 0 }

// voidDiscardedDrops calls voidDiscardedDrop for each of notices.
func (s *Service) voidDiscardedDrops(notices []*Notice, queriedNodes, silentNodes []topology.Node, done func(error)) {
	runInPages(notices, maxQueriedShardCount, func(notice *Notice, done func(error)) { s.voidDiscardedDrop(notice, queriedNodes, silentNodes, done) }, done)
}

// voidDiscardedDrop removes the effects of notice if it is a drop from before data format 4, and its shard has continued
// in a new term epoch. Those formats had no drop checks, so that shard may have acknowledged later writes.
func (s *Service) voidDiscardedDrop(notice *Notice, queriedNodes, silentNodes []topology.Node, done func(error)) {
	if !notice.isDropBeforeFormat4() {
		done(nil)
		return
	}
	s.queryNodes(queriedNodes, &Query{ShardId: notice.ShardId}, func(result inventory, err error) {
		if slices.ContainsFunc(result.replicaInfos, func(held nodeReplicaInfo) bool { return !held.IsRetired && shard.ComputeTermEpoch(held.Term) > 0 }) {
			*notice = Notice{ShardId: notice.ShardId, Sequence: notice.Sequence}
		} else if countRegions(slices.Concat(silentNodes, result.silentNodes)) > shard.VoterCount/2 {
			// The silent nodes may be the quorum of such a shard.
			notice.Purges = false
		}
		done(err)
	})
}

// putNotices commits notices, which is not empty, in order and under their own sequences.
func (r *reconciliation) putNotices(notices []*Notice, done func(error)) {
	records := make(recordSet)
	for _, notice := range notices {
		records.putNotice(notice.Sequence, notice)
	}
	var steps []step
	for _, key := range slices.Sorted(maps.Keys(records)) {
		steps = append(steps, r.newPutStep(key, records[key]))
	}
	runSteps(steps, func(err error) {
		if err == nil {
			r.service.learnSequence(notices[len(notices)-1].Sequence)
		}
		done(err)
	})
}
