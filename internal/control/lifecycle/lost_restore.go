package lifecycle

import (
	"slices"

	"sunkv/internal/adminapi"
	"sunkv/internal/shard"
)

// isUnfinishedRestore reports whether the shard lost its quorum during its restore, as far as the responding nodes know.
// Such a plan has an empty source. The record alone shows nothing, because it keeps shard.Phase_PHASE_LOADING.
func (r recovery) isUnfinishedRestore() bool {
	return r.archiveID == "" && r.first.Phase() == shard.Phase_PHASE_LOADING && r.first.Settings.PredecessorId == 0 && !r.inventory.hasFinishedLoading() &&
		slices.ContainsFunc(r.inventory.replicaInfos, func(held nodeReplicaInfo) bool { return held.Config.Phase() == shard.Phase_PHASE_LOADING })
}

// resetRestore replaces the shard of plan by a reservation, so that its name refuses requests until the restore is repeated.
func (o *Operator) resetRestore(plan recovery) (adminapi.Restored, error) {
	if _, err := o.fenceAndSelectSource(plan); err != nil {
		return adminapi.Restored{}, err
	}
	dropped, err := o.updateAllowedRegions(plan.first, plan.inventory)
	if err != nil {
		return adminapi.Restored{}, err
	}
	if settings := dropped.Settings; settings.HasRestoredRegions && slices.Equal(settings.AllowedRegions, plan.first.Settings.AllowedRegions) {
		settings.AllowedRegions = settings.InheritedRegions
	}
	s := o.service
	steps := []step{
		func(done func(error)) { s.config.Catalog.DropAndReserve(dropped, s.computeCatalogDeadline(), done) },
		// With the lowest fence timestamp, a silent replica that has finished loading keeps its data.
		s.newNoticeStep(&Notice{ShardId: dropped.Id, Retires: true, Purges: true, FenceTimestampMs: 1}),
	}
	return adminapi.Restored{Name: string(dropped.Name), IsReserved: true}, o.runStep(func(done func(error)) { runSteps(steps, done) })
}
