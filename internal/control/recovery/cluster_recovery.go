package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/inventory"
	"sunkv/internal/control/operation"
	"sunkv/internal/control/reconciliation"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// PlanClusterRecovery returns what keeps data out of service after data directories were replaced. It changes nothing,
// and needs no catalog.
func (o *Operator) PlanClusterRecovery() (plan adminapi.ClusterPlan, err error) {
	collected, err := o.collectCatalogInventory()
	if err != nil {
		return plan, err
	}
	plan.Catalog = collected.describe()
	if plan.CatalogWait, err = o.describeCatalogWait(collected); err != nil {
		return plan, err
	}
	if err := o.addAffectedShards(collected, &plan); err != nil || !slices.ContainsFunc(plan.ReplacedNodes, collected.hasOrphans) {
		return plan, err
	}
	// A directory that has just started under a new id may not have answered for its former one yet.
	if err := o.caller.RunStep(func(done func(error)) {
		operation.RunAfter(o.service.config.Loop, inventory.QueryTimeout, func() { done(nil) })
	}); err != nil {
		return plan, err
	}
	err = o.addAffectedShards(collected, &plan)
	return plan, err
}

// hasOrphans reports whether a responding node with nodeName holds replicas of a former id.
func (v *catalogInventory) hasOrphans(nodeName string) bool {
	index := slices.IndexFunc(v.nodes, func(node topology.Node) bool { return node.Name == nodeName })
	return index >= 0 && v.replies[index].HasOrphans
}

// addAffectedShards sets ShardNames, MissingNames, IsAuditPending and ReplacedNodes of plan.
func (o *Operator) addAffectedShards(collected *catalogInventory, plan *adminapi.ClusterPlan) error {
	isServing, awaitedNames := make(map[string]bool), make(map[string]bool)
	leaderlessNames, copyNames, isLed := make(map[uint64][]byte), make(map[uint64][]byte), make(map[uint64]bool)
	// A record shard without a leader makes no audit.
	isMissing, isAuditPending := make(map[string]bool), len(collected.leaderlessShards) > 0
	err := o.inventory.VisitShardLists(collected.nodes, func(list *inventory.ShardList) {
		isAuditPending = isAuditPending || list.IsAuditPending
		for _, name := range list.MissingNames {
			isMissing[string(name)] = true
		}
		for _, held := range list.LeaderlessShards {
			leaderlessNames[held.Id] = held.Name
		}
		for index, id := range list.CopyIds {
			copyNames[id] = list.Names[list.CopyNameIndexes[index]]
		}
		for _, id := range list.LedIds {
			isLed[id] = true
		}
		for _, name := range slices.Concat(list.Names, list.FencedNames, list.MissingNames) {
			if !isServing[string(name)] {
				isServing[string(name)] = topology.IsSystemShard(string(name))
			}
		}
		for _, name := range list.LedNames {
			isServing[string(name)] = true
		}
		for _, name := range list.AwaitedNodeNames {
			awaitedNames[name] = true
		}
	})
	if err == nil && len(plan.Catalog.Shards) == 0 && len(collected.leaderlessShards) == 0 {
		maps.DeleteFunc(copyNames, func(id uint64, _ []byte) bool { return isLed[id] })
		maps.Copy(leaderlessNames, copyNames)
		for _, name := range o.listPresentNames(leaderlessNames) {
			if _, isListed := isServing[name]; !isListed {
				isServing[name] = false
			}
		}
	}
	maps.DeleteFunc(isServing, func(_ string, isServing bool) bool { return isServing })
	plan.ShardNames = append([]string{}, slices.Sorted(maps.Keys(isServing))...)
	plan.MissingNames = slices.DeleteFunc(slices.Clone(plan.ShardNames), func(name string) bool { return !isMissing[name] })
	plan.IsAuditPending = isAuditPending && len(plan.Catalog.Shards) == 0 && plan.CatalogWait == ""
	plan.ReplacedNodes = append([]string{}, slices.Sorted(maps.Keys(awaitedNames))...)
	return err
}

// listPresentNames returns the catalog's names for those shards of heldNames that a replacement has renamed. It stops at the
// first failed lookup, because a plan must not depend on the catalog.
func (o *Operator) listPresentNames(heldNames map[uint64][]byte) []string {
	const pageSize = 256
	config := o.service.config
	maps.DeleteFunc(heldNames, func(_ uint64, name []byte) bool { return topology.IsSystemShard(string(name)) })
	presentNames, _ := operation.Await(o.caller, func(done func([]string, error)) {
		var names []string
		operation.RunInPages(slices.Sorted(maps.Keys(heldNames)), pageSize, func(id uint64, done func(error)) {
			config.Catalog.FindOtherName(string(heldNames[id]), id, operation.ComputeCatalogDeadline(config.Loop), func(name string, err error) {
				if name != "" {
					names = append(names, name)
				}
				done(err)
			})
		}, func(error) { done(slices.Clone(names), nil) })
	})
	return presentNames
}

// describeCatalogWait is describeQuorumWait for the first system shard that has such a wait.
func (o *Operator) describeCatalogWait(collected *catalogInventory) (string, error) {
	for _, leaderless := range collected.leaderlessShards {
		if wait, err := o.describeQuorumWait(leaderless.first, leaderless.inventory); wait != "" || err != nil {
			return wait, err
		}
	}
	return "", nil
}

// RecoverIfLost is Recover from the newest copy, for a shard that has no quorum. Any other yields WasComplete,
// or ErrConflict if a rollback wait blocks its quorum.
// Unless it is forced, it does not decide between copies that differ, and needs an answer from every member: the lost
// quorum may have moved a voter to any node, without the source's knowledge.
func (o *Operator) RecoverIfLost(request adminapi.RecoverIfLost) (adminapi.Restored, error) {
	result, err := o.tryRecoverIfLost(request)
	if errors.Is(err, errSuccessorAppeared) {
		// The creation of an interrupted recovery can commit after this one has read the catalog.
		return o.tryRecoverIfLost(request)
	}
	return result, err
}

func (o *Operator) tryRecoverIfLost(request adminapi.RecoverIfLost) (adminapi.Restored, error) {
	plan, err := o.planRecovery(request.Name, "")
	switch silentNames := inventory.ListNodeNames(plan.inventory.SilentNodes); {
	case errors.Is(err, errSwitched):
		request.Name = topology.FindBaseName(request.Name)
		return o.tryRecoverIfLost(request)
	case errors.Is(err, errHasQuorum):
		err = o.requireQuorumWithoutRollbackWait(plan)
		return adminapi.Restored{Name: request.Name, WasComplete: err == nil}, err
	case errors.Is(err, operation.ErrNotFound), errors.Is(err, shard.ErrReserved):
		return adminapi.Restored{Name: request.Name, WasComplete: true}, nil
	case err != nil && !operation.IsPermanent(err) && plan.isResumable && plan.lostID == plan.first.ShardID():
		// The barrier of requireUnfinishedRecovery has found no leader.
		return adminapi.Restored{}, cmp.Or(o.requireQuorumWithoutRollbackWait(plan), err)
	case err != nil:
		return adminapi.Restored{}, err
	case request.IsForced:
	case len(silentNames) > 0:
		return adminapi.Restored{}, operation.NewError(operation.ErrConflict, "the silent nodes %s may hold newer data: start them, or pass --force if they are stopped permanently", strings.Join(silentNames, ", "))
	case plan.source.MayBeDamaged():
		return adminapi.Restored{}, operation.NewError(operation.ErrConflict, "only an archive or a quarantined replica is left, which may be damaged: pass --force to use it")
	case plan.inventory.HasNewerQuarantined(plan.source):
		return adminapi.Restored{}, operation.NewError(operation.ErrConflict, "an archive or a quarantined replica is newer than every intact copy: choose with sunkv shard recover, or pass --force to delete it")
	}
	plan.ignoresBackups = request.IgnoresBackups
	return o.runRecovery(plan, nil)
}

// requireQuorumWithoutRollbackWait returns ErrConflict if the quorum of plan.first needs a voter that waits for a silent node.
func (o *Operator) requireQuorumWithoutRollbackWait(plan shardPlan) error {
	wait, err := o.describeQuorumWait(plan.first, plan.inventory)
	if wait != "" {
		return operation.NewError(operation.ErrConflict, "%s", wait)
	}
	return err
}

// describeQuorumWait describes the rollback wait of a voter without which answers has no quorum of first. It returns "" if there is none.
func (o *Operator) describeQuorumWait(first *shard.Config, answers inventory.Inventory) (string, error) {
	remaining := answers
	remaining.ReplicaInfos = slices.Clone(remaining.ReplicaInfos)
	for _, held := range answers.ReplicaInfos {
		if held.Config == nil {
			continue
		}
		query := &reconciliation.CatalogQuery{}
		for _, voter := range held.Config.ListVoterNodes(0) {
			query.VoterNodes = append(query.VoterNodes, uint64(voter))
		}
		if !slices.Contains(query.VoterNodes, uint64(held.Node.ID)) {
			continue
		}
		replies, err := o.queryCatalog([]topology.Node{held.Node}, nil, query)
		if err != nil {
			return "", err
		}
		if replies[0].RollbackWait == "" {
			continue
		}
		remaining.ReplicaInfos = slices.DeleteFunc(remaining.ReplicaInfos, func(other inventory.Answer) bool { return other.Node.ID == held.Node.ID })
		if !remaining.HasQuorum(first) {
			return fmt.Sprintf("a quorum of shard %q answers, but node %s %s", first.Name, held.Node.Name, replies[0].RollbackWait), nil
		}
	}
	return "", nil
}
