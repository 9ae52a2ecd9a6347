package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backup"
	"sunkv/internal/control/backupfile"
	"sunkv/internal/control/catalog"
	"sunkv/internal/control/inventory"
	"sunkv/internal/control/leadercommand"
	"sunkv/internal/control/noticelog"
	"sunkv/internal/control/operation"
	"sunkv/internal/control/reconciliation"
	"sunkv/internal/placement/controller"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

var errHasQuorum = fmt.Errorf("%w: a quorum", operation.ErrConflict)

// errSuccessorAppeared reports that another recovery has created a successor since this one was planned.
var errSuccessorAppeared = fmt.Errorf("%w: another recovery has created a successor", operation.ErrConflict)

// shardPlan is the plan of one recovery.
type shardPlan struct {
	// first is the catalog's record: the shard without a quorum, or the successor that an unfinished recovery has left.
	first *shard.Config
	// lostID is the shard of inventory and source: that of first, or else its newest predecessor with complete data.
	lostID    shard.ID
	inventory inventory.Inventory
	source    inventory.Answer
	// archiveID is the operator's choice of source, if any.
	archiveID string
	// isResumable reports that the shard of first has a quorum, and is still loading.
	isResumable bool
	// ignoresBackups is the operator's consent to a source that a backup may be later than.
	ignoresBackups bool
	// laterState is set by compareWithBackups, and replaces source.
	laterState *SavedState
	// sourceSums is set by verifySource.
	sourceSums backup.SourceSums
}

func (o *Operator) planRecovery(name, archiveID string) (plan shardPlan, err error) {
	if err := o.requireCompatibleMembers(); err != nil {
		return plan, err
	}
	if plan.first, err = o.commands.RequireShard(name); err != nil {
		return plan, explainCatalogFailure(err)
	}
	if err := o.requireUnswitched(plan.first); err != nil {
		return plan, err
	}
	plan.lostID, plan.archiveID = plan.first.ShardID(), archiveID
	if plan.inventory, err = o.inventory.CollectBeforeFence(plan.first); err != nil {
		return plan, err
	}
	if plan.isResumable = plan.inventory.HasQuorum(plan.first); plan.isResumable {
		if err = o.requireUnfinishedRecovery(plan.first); errors.Is(err, errHasQuorum) && archiveID != "" {
			return plan, fmt.Errorf("%w of shard %q answers, and a recovery would delete its later writes. To go back to archive %.32q, save it with "+
				"sunkv backup --archive, and restore that file with --replace. For a quarantined replica, use sunkv shard check --keep", errHasQuorum, name, archiveID)
		} else if err != nil {
			return plan, err
		}
	}
	for index, id := range plan.first.ListPredecessorIDs() {
		if isLoading := index == 0 && plan.isResumable; !isLoading && plan.inventory.HasFinishedLoading() {
			break
		}
		plan.lostID = shard.ID(id)
		if plan.inventory, err = o.inventory.CollectSources(&inventory.Query{ShardId: id}); err != nil {
			return plan, err
		}
	}
	if plan.isUnfinishedRestore() {
		plan.source.ReplicaInfo = &inventory.ReplicaInfo{}
	} else {
		plan.source, err = plan.inventory.FindSource(name, archiveID)
	}
	return plan, cmp.Or(err, o.service.config.Inventory.RequireMajority(plan.inventory))
}

// requireUnfinishedRecovery returns errHasQuorum unless the shard of first, which has a quorum, still loads from a predecessor.
func (o *Operator) requireUnfinishedRecovery(first *shard.Config) error {
	if first.GetSettings().GetPredecessorId() != 0 {
		leader, err := o.commands.Run(string(first.Name), &leadercommand.Command{ShardId: first.Id, Action: leadercommand.Command_ACTION_BARRIER})
		if err != nil || leader.Config.Phase() == shard.Phase_PHASE_LOADING {
			return err
		}
	}
	return fmt.Errorf("%w of shard %q answers, so it needs no recovery: repair rebuilds its other replica", errHasQuorum, first.Name)
}

func explainCatalogFailure(err error) error {
	if operation.IsPermanent(err) {
		return err
	}
	return fmt.Errorf("recovery needs the catalog. If that has permanently lost its quorum, run sunkv catalog recover first, "+
		"or save the shards with sunkv backup --salvage: %w", err)
}

// PlanRecovery returns what Recover would start from: the archive with archiveID, unless that is empty. It changes nothing.
func (o *Operator) PlanRecovery(name, archiveID string) (adminapi.RecoveryPlan, error) {
	plan, err := o.planRecovery(name, archiveID)
	if err != nil {
		return adminapi.RecoveryPlan{}, err
	}
	copies := plan.inventory.Describe(plan.first)
	copies.ID = plan.lostID.FormatHex()
	described := adminapi.RecoveryPlan{Copies: copies, Source: plan.source.Describe()}
	o.describeBackups(plan, &described)
	return described, nil
}

// Recover replaces a shard without a quorum by a new one with the records of its newest copy. request repeats the plan
// that the operator has confirmed. The old replicas are fenced first, and deleted only once the new shard serves.
func (o *Operator) Recover(request adminapi.Recover) (adminapi.Restored, error) {
	plan, err := o.planRecovery(request.Name, request.ArchiveID)
	if err != nil {
		return adminapi.Restored{}, err
	}
	if request.ID != plan.lostID.FormatHex() || request.SourceNode != plan.source.Node.Name {
		return adminapi.Restored{}, operation.NewError(operation.ErrConflict, "the plan for shard %q is now id %s from node %s, and not id %.32q from node %.200q: confirm it again",
			request.Name, plan.lostID.FormatHex(), plan.source.Node.Name, request.ID, request.SourceNode)
	}
	plan.ignoresBackups = request.IgnoresBackups
	return o.runRecovery(plan, request.Regions)
}

// runRecovery validates all that it can before the fence, which is permanent.
func (o *Operator) runRecovery(plan shardPlan, requestedRegions []string) (adminapi.Restored, error) {
	if plan.isUnfinishedRestore() {
		return o.resetRestore(plan)
	}
	planTime := o.service.config.Loop.Now()
	creation, err := o.planSuccessor(plan, requestedRegions)
	if err == nil && !plan.mayResume(creation) {
		err = o.waitForVerifiedQuorum(plan, creation.Voters)
	}
	if err == nil {
		err = o.verifySource(&plan, backup.NewSourceSums())
	}
	if err == nil {
		err = o.compareWithBackups(&plan, creation.Settings.AllowedRegions, requestedRegions != nil)
	}
	if err != nil {
		return adminapi.Restored{}, err
	}
	var result adminapi.Restored
	// The comparison and the admission can take minutes, in which voters can return.
	if err = o.admitRecovery(&plan, creation.Voters); err == nil && o.service.config.Loop.Now().Sub(planTime) > inventory.QueryTimeout {
		_, err = o.planRecovery(string(plan.first.Name), plan.archiveID)
	}
	if err == nil {
		result, err = o.loadSuccessor(plan, creation)
	}
	o.releaseRecovery(&plan, err == nil)
	return result, err
}

// mayResume reports whether the successor of an unfinished recovery has a quorum, and the allowed regions of creation.
func (r shardPlan) mayResume(creation catalog.Creation) bool {
	return r.isResumable && slices.Equal(r.first.Settings.AllowedRegions, creation.Settings.AllowedRegions)
}

// waitForVerifiedQuorum returns ErrConflict if rollback waits leave a successor with these voters without a quorum for CommandTimeout.
func (o *Operator) waitForVerifiedQuorum(plan shardPlan, voters []topology.Node) error {
	isResponding := func(node topology.NodeID) bool { return plan.inventory.FindReplicaInfo(node) != nil }
	var wait string
	err := o.caller.Poll(leadercommand.CommandTimeout, func() (_ string, err error) {
		wait, err = o.describeBlockingWait(&reconciliation.CatalogQuery{IsPlannedShard: true}, voters, isResponding, nil)
		return wait, err
	})
	if wait != "" {
		return operation.NewError(operation.ErrConflict, "shard %q is unchanged, because its new voters would have no quorum: %s. Then run the recovery again, or choose other --regions", plan.first.Name, wait)
	}
	return err
}

// loadSuccessor continues the successor of an unfinished recovery, or fences the shard of plan and creates one.
func (o *Operator) loadSuccessor(plan shardPlan, creation catalog.Creation) (result adminapi.Restored, err error) {
	hasBegun := false
	load := func(records backupfile.Source, backupID string) (err error) {
		hasBegun = true
		result, err = o.backup.LoadShard(records, creation)
		result.BackupID = backupID
		return err
	}
	if settings := plan.first.Settings; plan.mayResume(creation) {
		if err := o.readSource(plan, plan.source, func(records backupfile.Source, backupID string) error {
			if !proto.Equal(records.Header().Origin, settings.Origin) {
				return nil
			}
			creation.Settings.PredecessorId, creation.Settings.EarlierPredecessorIds = settings.PredecessorId, settings.EarlierPredecessorIds
			return load(records, backupID)
		}); hasBegun || err != nil {
			return result, err
		}
	}
	source, err := o.fenceAndSelectSource(plan)
	if err != nil {
		return result, err
	}
	if err = o.releaseIncomingName(plan.first); err == nil {
		err = o.readSource(plan, source, load)
	}
	if err != nil && !hasBegun {
		err = explainFailureAfterFence(plan, err)
	}
	return result, err
}

// planSuccessor describes the shard that replaces that of plan.first.
func (o *Operator) planSuccessor(plan shardPlan, requestedRegions []string) (catalog.Creation, error) {
	regions, err := o.chooseRecoveryRegions(plan, requestedRegions)
	if err != nil {
		return catalog.Creation{}, err
	}
	creation := catalog.Creation{Name: string(plan.first.Name), Settings: &shard.Settings{
		AllowedRegions: regions, PredecessorId: plan.first.Id, EarlierPredecessorIds: plan.inventory.ListRemainingPredecessorIDs(plan.first),
		FenceTimestampMs: o.service.config.Liveness.ClusterTime().UnixMilli(), SourceNames: plan.first.Settings.GetSourceNames(),
	}}
	creation.Settings.InheritedReplacedId, creation.Settings.InheritedOrigin = plan.first.Settings.FindReplacement()
	var responding []topology.Node
	for _, held := range plan.inventory.ReplicaInfos {
		responding = append(responding, held.Node)
	}
	if creation.Voters, err = catalog.ChooseSuccessorVoters(o.service.config.Topology, creation.Name, regions, responding); err != nil {
		return creation, fmt.Errorf("shard %q is unchanged: %w", creation.Name, err)
	}
	creation.Settings.Placement = inheritPin(plan.inventory.FindNewestSettings(), creation)
	return creation, nil
}

// inheritPin returns the placement of creation with the pin of settings, within the new allowed regions, or nil if none remains.
func inheritPin(settings *shard.Settings, creation catalog.Creation) []byte {
	pin, successor := controller.DecodeState(&shard.Config{Settings: settings}).Pin, &shard.Config{Settings: creation.Settings}
	if pin == nil || !successor.AllowsRegion(pin.LeaderRegion) {
		return nil
	}
	pin.ReaderRegions = slices.DeleteFunc(pin.ReaderRegions, func(region string) bool { return !successor.AllowsRegion(region) })
	state := &controller.State{HomeRegion: creation.Voters[0].Region, LeaderRegion: creation.Voters[0].Region, Pin: pin}
	for _, voter := range creation.Voters {
		state.VoterRegions = append(state.VoterRegions, voter.Region)
	}
	return peer.Marshal(state)
}

// fenceAndSelectSource stops the shard of plan.first, and plans again: until the fence, a returning voter can bring or
// commit newer entries, and a concurrent recovery can complete its load.
func (o *Operator) fenceAndSelectSource(plan shardPlan) (inventory.Answer, error) {
	if err := o.inventory.RetireShard(&noticelog.Notice{ShardId: plan.first.Id, Retires: true, IsForced: true}); err != nil {
		return inventory.Answer{}, err
	}
	final, err := o.planRecovery(string(plan.first.Name), plan.archiveID)
	if err == nil && final.first.Id != plan.first.Id {
		err = fmt.Errorf("%w of shard %q: run the recovery again", errSuccessorAppeared, plan.first.Name)
	}
	if err == nil && (final.lostID != plan.lostID || final.isUnfinishedRestore() != plan.isUnfinishedRestore() ||
		final.source.MayBeDamaged() != plan.source.MayBeDamaged() || inventory.CompareHistories(final.source.ReplicaInfo, plan.source.ReplicaInfo) < 0) {
		err = operation.NewError(operation.ErrConflict, "the copies of shard %q have changed during its recovery: run the recovery again", plan.first.Name)
	}
	if err == nil {
		if err = o.verifySource(&final, plan.sourceSums); err != nil {
			err = explainFailureAfterFence(plan, err)
		}
	}
	return final.source, err
}

func explainFailureAfterFence(plan shardPlan, err error) error {
	return fmt.Errorf("shard %q refuses requests until its recovery is run again: %w", plan.first.Name, err)
}

// chooseRecoveryRegions returns the allowed regions of the new shard, of which enough must answer for a quorum.
func (o *Operator) chooseRecoveryRegions(plan shardPlan, requested []string) (regions []string, err error) {
	if requested != nil {
		regions, err = operation.NormalizeRegions(o.service.config.Topology, requested)
	} else {
		regions, err = o.inventory.FindAllowedRegions(plan.first, plan.source)
	}
	liveRegions := slices.DeleteFunc(slices.Clone(regions), func(region string) bool {
		return !slices.ContainsFunc(plan.inventory.ReplicaInfos, func(replicaInfo inventory.Answer) bool { return replicaInfo.Node.Region == region })
	})
	if err == nil && len(regions) > 0 && 2*len(liveRegions) <= shard.VoterCount {
		err = operation.NewError(operation.ErrConflict, "of the allowed regions %q of shard %q, only %q answer: choose others with --regions", regions, plan.first.Name, liveRegions)
	}
	return regions, err
}
