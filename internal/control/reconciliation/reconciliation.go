package reconciliation

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"

	"sunkv/internal/control/catalog"
	"sunkv/internal/control/inventory"
	"sunkv/internal/control/noticelog"
	"sunkv/internal/control/operation"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

var errNodesPending = errors.New("some nodes have not taken part in the reconciliation")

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
	// SilentNodes kept the last attempt from completing.
	silentNodes []topology.Node
}

// UpdateLeadership starts or ends the reconciliation of shard id, according to this node's role in it.
func (s *Service) UpdateLeadership(id shard.ID) {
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

// ListAwaitedNodes returns the sorted names of the silent nodes that this node's reconciliations wait for.
func (s *Service) ListAwaitedNodes() (names []string) {
	for _, r := range s.reconciliations {
		names = append(names, inventory.ListNodeNames(r.silentNodes)...)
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
			operation.RunAfter(r.service.config.Loop, operation.RetryDelay, r.runUntilComplete)
		} else {
			// The unreconciled cluster shard has refused this node's read of the restored notices, and other nodes learn of them from this one.
			r.service.config.Notices.FetchNotices()
		}
	})
}

func (r *reconciliation) runAttempt(done func(error)) {
	s, steps := r.service, []operation.Step{r.restoreNotices}
	if r.index != 0 {
		steps = []operation.Step{r.requestChecks, r.requireChecks}
	}
	r.store.Get(string(r.config.Name), catalog.ReconciledKey, operation.ComputeCatalogDeadline(s.config.Loop), func(record *catalog.Record, err error) {
		if err != nil || record.Version >= uint64(r.termEpoch) {
			done(err)
		} else {
			r.intactStateVersion = s.config.Detector.FindIntactStateVersion(r.config.ListVoterNodes(0), uint32(record.Version))
			operation.RunSteps(append(steps, r.newPutStep(catalog.ReconciledKey, &catalog.Record{Version: uint64(r.termEpoch)})), done)
		}
	})
}

func (r *reconciliation) newPutStep(key string, record *catalog.Record) operation.Step {
	return func(done func(error)) {
		r.store.PutIn(r.config, key, record, operation.ComputeCatalogDeadline(r.service.config.Loop), func(_ *catalog.Record, err error) { done(err) })
	}
}

// queryMembers yields the members that answer with their replies. It sets SilentNodes to the others, except for those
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
	operation.RunConcurrently(len(members), func(index int, done func(error)) {
		node := members[index]
		if s.config.Topology.Health(node.ID).IsSilent() && (isWaived(node) || slices.Contains(s.config.Membership.ListSilentNodes(), node.ID)) {
			silent = append(silent, node)
			done(nil)
			return
		}
		s.config.Notices.SendPosition(node.ID)
		query := &CatalogQuery{StateVersion: s.config.Membership.Version()}
		timeout := max(inventory.QueryTimeout, 2*s.config.Liveness.RoundTrip(node.ID))
		s.QueryCatalog(node.ID, query, timeout, func(reply *CatalogReply, err error) {
			if err == nil {
				s.config.Membership.AdoptState(reply.State)
				responding, replies, waivedNodes = append(responding, node), append(replies, reply), append(waivedNodes, reply.WaivedNodes...)
			} else {
				silent = append(silent, node)
			}
			done(nil)
		})
	}, func(error) {
		r.silentNodes = slices.DeleteFunc(silent, isWaived)
		done(responding, replies)
	})
}

// requestChecks asks all nodes to check their shards, and restores the tombstones meanwhile.
func (r *reconciliation) requestChecks(done func(error)) {
	if r.sequence != 0 {
		done(nil)
		return
	}
	notice := &noticelog.Notice{ShardId: r.config.Id, IsForced: true, RebuiltIndex: r.index, TermEpoch: r.termEpoch}
	operation.RunSteps([]operation.Step{r.service.config.Notices.NewAppendStep(notice), r.restoreTombstones}, func(err error) {
		if err == nil {
			r.sequence = r.service.config.Notices.KnownSequence()
		}
		done(err)
	})
}

// requireChecks needs every holder of the record shard's slots that was not given up. Any of them may have the only
// replica of a shard, or one that has missed the fence of a forced drop.
func (r *reconciliation) requireChecks(done func(error)) {
	r.queryMembers(func(responding []topology.Node, replies []*CatalogReply) {
		for index, reply := range replies {
			if reply.StoredSequence >= r.sequence && !slices.Contains(reply.UnreconciledIndexes, r.index) {
				r.checkedNodes[responding[index].ID] = true
			}
		}
		isChecked := func(node topology.Node) bool { return r.checkedNodes[node.ID] }
		r.silentNodes = slices.DeleteFunc(r.silentNodes, isChecked)
		r.omitUnrelatedNodes()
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
	operation.RunSteps([]operation.Step{
		func(done func(error)) { s.CollectDroppedShards(noticelog.KeyPrefix, drops, done) },
		func(done func(error)) { s.mergeEvidence(r.index, drops[r.index], done) },
	}, done)
}

// sequenceGap follows the restored notices, so that no later one has the sequence of one that only silent nodes store.
const sequenceGap = 1 << 20

// restoreNotices writes back the notices that the cluster shard lacks. A majority of regions has stored each fence.
func (r *reconciliation) restoreNotices(done func(error)) {
	s := r.service
	r.queryMembers(func(responding []topology.Node, replies []*CatalogReply) {
		if len(replies) == 0 || len(r.silentNodes) > 0 && 2*inventory.CountRegions(responding) <= len(s.config.Topology.Regions()) {
			done(errNodesPending)
			return
		}
		r.silentNodes = nil
		r.store.GetLastKey(topology.ClusterShardName, operation.ComputeCatalogDeadline(s.config.Loop), func(key string, err error) {
			if err != nil {
				done(err)
			} else {
				r.copyNotices(responding, replies, noticelog.DecodeKey(key), done)
			}
		})
	})
}

// copyNotices commits the notices after lastSequence that nodes have reported in replies, in order, and then calls skipNumbers.
func (r *reconciliation) copyNotices(nodes []topology.Node, replies []*CatalogReply, lastSequence uint64, done func(error)) {
	s, sourceIndex := r.service, ChooseNoticeSource(replies, lastSequence+1)
	if sourceIndex < 0 {
		r.skipNumbers(lastSequence, done)
		return
	}
	query := &CatalogQuery{StateVersion: s.config.Membership.Version(), FirstSequence: lastSequence + 1}
	s.QueryCatalog(nodes[sourceIndex].ID, query, operation.LargeReplyTimeout, func(reply *CatalogReply, err error) {
		if err != nil || len(reply.Notices) == 0 || reply.CollectedSequence > max(lastSequence, replies[sourceIndex].CollectedSequence) {
			done(cmp.Or(err, errNodesPending))
			return
		}
		operation.RunSteps([]operation.Step{
			func(done func(error)) { s.VoidDiscardedDrops(reply.Notices, s.config.Topology.Nodes(), nil, done) },
			func(done func(error)) { r.putNotices(reply.Notices, done) },
			func(done func(error)) {
				r.copyNotices(nodes, replies, reply.Notices[len(reply.Notices)-1].Sequence, done)
			},
		}, done)
	})
}

// skipNumbers commits a notice at sequenceGap after lastSequence, and meanwhile skips versions of the cluster state.
func (r *reconciliation) skipNumbers(lastSequence uint64, done func(error)) {
	notice := &noticelog.Notice{ShardId: r.config.Id, Sequence: lastSequence + sequenceGap, TermEpoch: r.termEpoch}
	steps := []operation.Step{func(done func(error)) { r.putNotices([]*noticelog.Notice{notice}, done) }, r.service.config.Membership.SkipVersions}
	operation.RunConcurrently(len(steps), func(index int, done func(error)) { steps[index](done) }, done)
}

// VoidDiscardedDrops calls voidDiscardedDrop for each of notices.
func (s *Service) VoidDiscardedDrops(notices []*noticelog.Notice, queriedNodes, silentNodes []topology.Node, done func(error)) {
	operation.RunInPages(notices, inventory.MaxQueriedShardCount, func(notice *noticelog.Notice, done func(error)) {
		s.voidDiscardedDrop(notice, queriedNodes, silentNodes, done)
	}, done)
}

// voidDiscardedDrop removes the effects of notice if it is a drop from before data format 4, and its shard has continued
// in a new term epoch. Those formats had no drop checks, so that shard may have acknowledged later writes.
func (s *Service) voidDiscardedDrop(notice *noticelog.Notice, queriedNodes, silentNodes []topology.Node, done func(error)) {
	if !notice.IsDropBeforeFormat4() {
		done(nil)
		return
	}
	s.config.Inventory.QueryNodes(queriedNodes, &inventory.Query{ShardId: notice.ShardId}, func(result inventory.Inventory, err error) {
		if slices.ContainsFunc(result.ReplicaInfos, func(held inventory.Answer) bool { return !held.IsRetired && shard.ComputeTermEpoch(held.Term) > 0 }) {
			*notice = noticelog.Notice{ShardId: notice.ShardId, Sequence: notice.Sequence}
		} else if inventory.CountRegions(slices.Concat(silentNodes, result.SilentNodes)) > shard.VoterCount/2 {
			// The silent nodes may be the quorum of such a shard.
			notice.Purges = false
		}
		done(err)
	})
}

// putNotices commits notices, which is not empty, in order and under their own sequences.
func (r *reconciliation) putNotices(notices []*noticelog.Notice, done func(error)) {
	records := make(noticelog.RecordSet)
	for _, notice := range notices {
		records.PutNotice(notice.Sequence, notice)
	}
	var steps []operation.Step
	for _, key := range slices.Sorted(maps.Keys(records)) {
		steps = append(steps, r.newPutStep(key, records[key]))
	}
	operation.RunSteps(steps, func(err error) {
		if err == nil {
			r.service.config.Notices.LearnSequence(notices[len(notices)-1].Sequence)
		}
		done(err)
	})
}

// ListUnreconciledShards returns the system shards that this node leads, and has not finished reconciling.
func (s *Service) ListUnreconciledShards() []*shard.Config {
	return slices.DeleteFunc(slices.Clone(s.config.Membership.SystemShards()), func(first *shard.Config) bool {
		r := s.reconciliations[first.ShardID()]
		return r == nil || r.isComplete
	})
}
