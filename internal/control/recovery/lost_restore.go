package recovery

import (
	"slices"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/inventory"
	"sunkv/internal/control/noticelog"
	"sunkv/internal/control/operation"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// isUnfinishedRestore reports whether the shard lost its quorum during its restore, as far as the responding nodes know.
// Such a plan has an empty source. The record alone shows nothing, because it keeps shard.Phase_PHASE_LOADING.
func (r shardPlan) isUnfinishedRestore() bool {
	return r.archiveID == "" && r.first.Phase() == shard.Phase_PHASE_LOADING && r.first.Settings.PredecessorId == 0 && !r.inventory.HasFinishedLoading() &&
		slices.ContainsFunc(r.inventory.ReplicaInfos, func(held inventory.Answer) bool { return held.Config.Phase() == shard.Phase_PHASE_LOADING })
}

// resetRestore replaces the shard of plan by a reservation, so that its name refuses requests until the restore is repeated.
func (o *Operator) resetRestore(plan shardPlan) (adminapi.Restored, error) {
	if _, err := o.fenceAndSelectSource(plan); err != nil {
		return adminapi.Restored{}, err
	}
	dropped, err := o.inventory.UpdateAllowedRegions(plan.first, plan.inventory)
	if err != nil {
		return adminapi.Restored{}, err
	}
	if settings := dropped.Settings; settings.HasRestoredRegions && slices.Equal(settings.AllowedRegions, plan.first.Settings.AllowedRegions) {
		settings.AllowedRegions = settings.InheritedRegions
	}
	s := o.service
	drop := s.config.Catalog.DropAndReserve
	if topology.IsIncomingShard(string(dropped.Name)) {
		drop = s.config.Catalog.Drop // No client can address it, and no restore would release it.
	}
	steps := []operation.Step{
		func(done func(error)) {
			drop(dropped, operation.ComputeCatalogDeadline(s.config.Loop), done)
		},
		// With the lowest fence timestamp, a silent replica that has finished loading keeps its data.
		s.config.Notices.NewAppendStep(&noticelog.Notice{ShardId: dropped.Id, Retires: true, Purges: true, FenceTimestampMs: 1}),
	}
	return adminapi.Restored{Name: string(dropped.Name), IsReserved: true}, o.caller.RunStep(func(done func(error)) { operation.RunSteps(steps, done) })
}
