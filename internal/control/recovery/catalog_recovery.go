package recovery

import (
	"cmp"
	"maps"
	"slices"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backup"
	"sunkv/internal/control/catalog"
	"sunkv/internal/control/inventory"
	"sunkv/internal/control/leadercommand"
	"sunkv/internal/control/noticelog"
	"sunkv/internal/control/operation"
	"sunkv/internal/control/reconciliation"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/rollback"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// PlanCatalogRecovery returns what RecoverCatalog would replace. It changes nothing.
func (o *Operator) PlanCatalogRecovery() (adminapi.CatalogPlan, error) {
	collected, err := o.collectCatalogInventory()
	if err != nil {
		return adminapi.CatalogPlan{}, err
	}
	return collected.describe(), nil
}

// ReadLostClusterRecord returns the record with key in the copy of the cluster shard that plan would start from, or nil.
func (o *Operator) ReadLostClusterRecord(plan adminapi.CatalogPlan, key string) (*catalog.Record, error) {
	if len(plan.Shards) == 0 || plan.Shards[0].Name != topology.ClusterShardName {
		return nil, nil
	}
	sources, err := o.inventory.CollectSources(&inventory.Query{ShardId: o.service.config.Membership.SystemShards()[0].Id})
	if err != nil {
		return nil, err
	}
	source, _ := sources.FindNewest(topology.ClusterShardName) // Without a copy, there is no record.
	records, err := o.readRecords(source)
	return records[key], err
}

// RecoverCatalog replaces each system shard without a quorum by a new one, whose records it rebuilds from the newest
// copy and from what all responding nodes hold. The old replicas are fenced first, and deleted once the new shard serves.
func (o *Operator) RecoverCatalog(request adminapi.RecoverCatalog) (adminapi.CatalogPlan, error) {
	return o.RecoverCatalogWithBackups(request, nil)
}

// RecoverCatalogWithBackups is RecoverCatalog. It also reserves the names of listSavedNames that it does not find.
func (o *Operator) RecoverCatalogWithBackups(request adminapi.RecoverCatalog, listSavedNames SavedNameLister) (adminapi.CatalogPlan, error) {
	collected, err := o.collectCatalogInventory()
	if err != nil {
		return adminapi.CatalogPlan{}, err
	}
	collected.reserver.listNames = o.addLaterRestrictions(listSavedNames)
	lostShards := collected.lostShards
	for _, lost := range lostShards {
		if !slices.Contains(request.IDs, lost.first.ShardID().FormatHex()) {
			return adminapi.CatalogPlan{}, operation.NewError(operation.ErrConflict, "the plan now includes the catalog shard %q: confirm it again", lost.first.Name)
		}
	}
	if err := collected.requireEvidence(); err != nil && !request.IsForced {
		return adminapi.CatalogPlan{}, err
	}
	if err := o.verifyCatalogSources(lostShards); err != nil {
		return adminapi.CatalogPlan{}, err
	}
	if len(lostShards) > 0 && len(collected.silent) > 0 {
		if _, err := o.inventory.CollectBeforeFence(lostShards[0].first); err != nil {
			return adminapi.CatalogPlan{}, err
		}
	}
	if err := o.requireSuccessorQuorums(collected); err != nil {
		return adminapi.CatalogPlan{}, err
	}
	if len(lostShards) > 0 && lostShards[0].index == 0 {
		err, lostShards = o.recoverClusterShard(collected, lostShards[0]), lostShards[1:]
	}
	if len(lostShards) > 0 && err == nil {
		err = o.recoverRecordShards(collected, lostShards)
	}
	return collected.describe(), o.appendRollbackWait(err, collected)
}

// buildSuccessor returns the first configuration of the shard that replaces lost.
func (o *Operator) buildSuccessor(collected *catalogInventory, lost lostSystemShard) (*shard.Config, error) {
	config, name := o.service.config, string(lost.first.Name)
	voters, err := o.chooseCatalogVoters(collected, name)
	if err != nil {
		return nil, err
	}
	return operation.Await(o.caller, func(done func(*shard.Config, error)) {
		successor := shard.NewConfig(shard.ID(config.Loop.Rand().Uint64()|1), name, voters)
		successor.Settings = &shard.Settings{Phase: shard.Phase_PHASE_LOADING, PredecessorId: cmp.Or(lost.source.GetShardId(), lost.first.Id)}
		if lost.index == 0 {
			successor.Incarnation = catalog.ComputeNextEpoch(config.Membership.Version(), config.Loop.Rand())
		} else {
			successor.Incarnation = catalog.ComputeNextIncarnation(lost.first, config.Membership.SystemShards()[0])
		}
		done(successor, nil)
	})
}

// listFenceNotices retires lost, and its predecessor if an interrupted recovery left one. The predecessor of successor
// keeps its data until successor serves.
func listFenceNotices(lost lostSystemShard, successor *shard.Config) (notices []*noticelog.Notice) {
	for _, id := range []uint64{lost.first.Id, lost.first.Settings.GetPredecessorId()} {
		if id != 0 {
			notices = append(notices, &noticelog.Notice{ShardId: id, Retires: true, IsForced: true, Purges: id != successor.Settings.PredecessorId, RebuiltIndex: uint32(lost.index)})
		}
	}
	return notices
}

func (o *Operator) recoverClusterShard(collected *catalogInventory, lost lostSystemShard) error {
	membership := o.service.config.Membership
	records, err := o.rebuildClusterRecords(collected, lost)
	if err != nil {
		return err
	}
	successor, err := o.buildSuccessor(collected, lost)
	if err != nil {
		return err
	}
	sequence := successor.Incarnation - 1
	for _, notice := range listFenceNotices(lost, successor) {
		sequence++
		records.PutNotice(sequence, notice)
	}
	if err := o.acceptReplacedDisks(collected); err != nil {
		return err
	}
	err = o.caller.RunStep(func(done func(error)) {
		if membership.SystemShards()[0].Id != lost.first.Id {
			done(operation.NewError(operation.ErrConflict, "another recovery of the catalog is running"))
			return
		}
		done(membership.ReplaceClusterShard(successor, collected.joining, collected.isResponding))
	})
	if err != nil {
		return err
	}
	records[catalog.StateKey] = &catalog.Record{Version: membership.Version(), Value: membership.EncodeState(0)}
	if err := o.waitForCatalogUpdates(collected, false); err != nil {
		return err
	}
	if err := o.loadSystemShard(successor, records); err != nil {
		return err
	}
	o.caller.Post(func() { o.service.config.Notices.LearnSequence(sequence) })
	return o.waitForCatalogUpdates(collected, true)
}

// acceptReplacedDisks gives up the silent members whose names joining nodes take. Without half of its old witnesses, a
// survivor could otherwise exchange no shard messages with the new nodes.
func (o *Operator) acceptReplacedDisks(collected *catalogInventory) error {
	absent := slices.DeleteFunc(slices.Clone(collected.silent), collected.hasSuccessorWithOrphans)
	names := slices.DeleteFunc(inventory.ListNodeNames(absent), func(name string) bool { return !slices.Contains(inventory.ListNodeNames(collected.joining), name) })
	return o.caller.RunStep(func(done func(error)) {
		// The only error is that no node knows those members as peers.
		o.service.config.Detector.AcceptLoss(names, collected.nodes, func(rollback.Acceptance, error) { done(nil) })
	})
}

// rebuildClusterRecords completes the newest copy of the cluster shard with the notices that nodes have stored.
func (o *Operator) rebuildClusterRecords(collected *catalogInventory, lost lostSystemShard) (noticelog.RecordSet, error) {
	records, err := o.readRecords(lost.source)
	if err != nil {
		return nil, err
	}
	for query, sourceIndex := (&reconciliation.CatalogQuery{FirstSequence: 1}), 0; ; {
		if index := reconciliation.ChooseNoticeSource(collected.replies, query.FirstSequence); index >= 0 {
			sourceIndex = index
		}
		replies, err := o.queryCatalog(collected.nodes[sourceIndex:sourceIndex+1], nil, query)
		if err != nil || len(replies[0].Notices) == 0 {
			return records, err
		}
		notices := replies[0].Notices
		query.FirstSequence = notices[len(notices)-1].Sequence + 1
		notices = slices.DeleteFunc(notices, records.HasDrop)
		if err := o.caller.RunStep(func(done func(error)) {
			o.service.config.Reconciliation.VoidDiscardedDrops(notices, collected.nodes, collected.silent, done)
		}); err != nil {
			return nil, err
		}
		for _, notice := range notices {
			records.PutNotice(notice.Sequence, notice)
		}
	}
}

func (o *Operator) recoverRecordShards(collected *catalogInventory, lostShards []lostSystemShard) error {
	s := o.service
	var successors []*shard.Config
	var steps []operation.Step
	for _, lost := range lostShards {
		successor, err := o.buildSuccessor(collected, lost)
		if err != nil {
			return err
		}
		successors = append(successors, successor)
		for _, notice := range listFenceNotices(lost, successor) {
			steps = append(steps, s.config.Notices.NewAppendStep(notice))
		}
	}
	steps = append(steps, func(done func(error)) { s.config.Membership.ReplaceRecordShards(successors, done) })
	if err := o.caller.RunStep(func(done func(error)) { operation.RunSteps(steps, done) }); err != nil {
		return err
	}
	if err := o.waitForCatalogUpdates(collected, true); err != nil {
		return err
	}
	drops := make(map[uint32][]*shard.Config)
	err := o.caller.RunStep(func(done func(error)) { s.config.Reconciliation.CollectDroppedShards(noticelog.KeyPrefix, drops, done) })
	for index := 0; index < len(lostShards) && err == nil; index++ {
		var records noticelog.RecordSet
		if records, err = o.rebuildShardRecords(collected, lostShards[index], drops); err == nil {
			err = o.loadSystemShard(successors[index], records)
		}
	}
	return err
}

// rebuildShardRecords corrects the newest copy of a record shard by all that nodes hold, and by the drops.
func (o *Operator) rebuildShardRecords(collected *catalogInventory, lost lostSystemShard, drops map[uint32][]*shard.Config) (noticelog.RecordSet, error) {
	records, err := o.readRecords(lost.source)
	if err != nil {
		return nil, err
	}
	replies, err := o.queryCatalog(collected.nodes, nil, &reconciliation.CatalogQuery{RecordShardIndex: uint32(lost.index)})
	if err != nil {
		return nil, err
	}
	evidence := slices.Clone(drops[uint32(lost.index)])
	for _, reply := range replies {
		evidence = append(evidence, reply.Evidence...)
		for _, config := range reply.Evidence {
			// During a switch neither shard has the name, and the switch continues only from the record of the replaced one.
			if config.GetSettings().GetSuccessorId() != 0 {
				replaced := config.CloneVT()
				replaced.Name, replaced.Generation = []byte(topology.FindBaseName(string(config.Name))), 0
				replaced.Settings.Name, replaced.Settings.SuccessorId = replaced.Name, 0
				evidence = append(evidence, replaced)
			}
		}
	}
	// Copies have no members and no settings, and so count after the replicas of their shard.
	slices.SortStableFunc(evidence, func(a, b *shard.Config) int {
		return cmp.Or(cmp.Compare(b.Incarnation, a.Incarnation), cmp.Compare(b.Generation, a.Generation))
	})
	mergedIDs := make(map[uint64]bool)
	for _, config := range evidence {
		if config.Incarnation == 0 && config.Settings == nil && len(config.Members) == 0 && !mergedIDs[config.Id] {
			config.Incarnation = catalog.InferCopyIncarnation(records[string(config.Name)])
		}
		mergedIDs[config.Id] = true
		next, _, err := catalog.MergeEvidence(records[string(config.Name)], config)
		if err != nil {
			return nil, err
		} else if next != nil {
			records[string(config.Name)] = next
		}
	}
	if err := collected.reserver.reserveMissingNames(lost.index, records, drops[uint32(lost.index)]); err != nil {
		return nil, err
	}
	catalog.AddReservedCount(records)
	return records, nil
}

// readRecords returns the records of a system shard in source, without its queue of creations.
func (o *Operator) readRecords(source inventory.Answer) (noticelog.RecordSet, error) {
	records := make(noticelog.RecordSet)
	if source.ReplicaInfo == nil {
		return records, nil
	}
	download, err := o.backup.OpenSalvage(source)
	if err != nil {
		return nil, err
	}
	defer download.Close()
	return records, backup.VisitSource(download, func(key, value []byte) error {
		if topology.IsSystemShard(string(key)) {
			return nil
		}
		records[string(key)] = &catalog.Record{}
		return records[string(key)].UnmarshalVT(value)
	})
}

func (o *Operator) loadSystemShard(successor *shard.Config, records noticelog.RecordSet) error {
	leader, err := o.commands.Run(string(successor.Name), &leadercommand.Command{ShardId: successor.Id, Action: leadercommand.Command_ACTION_BARRIER})
	if err != nil {
		return err
	}
	return o.backup.CompleteLoad(leader, func(visit func(key, value []byte) error) error {
		for _, key := range slices.Sorted(maps.Keys(records)) {
			if err := visit([]byte(key), peer.Marshal(records[key])); err != nil {
				return err
			}
		}
		return nil
	})
}
