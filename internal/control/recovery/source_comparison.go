package recovery

import (
	"slices"

	"sunkv/internal/control/inventory"
	"sunkv/internal/control/operation"
)

// requireEqualSources returns an error if FindDifferentReplica finds one for the source of plan.
func (o *Operator) requireEqualSources(plan shardPlan) error {
	held, err := o.backup.FindDifferentReplica(plan.first.Name, plan.source, plan.inventory.ReplicaInfos)
	if held == nil {
		return err
	}
	return operation.NewError(operation.ErrConflict, "two copies of shard %q differ at index %d, so one is damaged: choose with sunkv shard recover --archive %s for node %s, "+
		"or --archive %s for node %s. sunkv backup --archive saves either", plan.first.Name, held.Index,
		plan.source.FormatSelectionID(), plan.source.Node.Name, held.FormatSelectionID(), held.Node.Name)
}

// hasUncomparedSources reports whether r has another source than compared, or a copy in a state that compared lacks.
func (r shardPlan) hasUncomparedSources(compared shardPlan) bool {
	return r.source.Node.ID != compared.source.Node.ID || slices.ContainsFunc(r.inventory.ReplicaInfos, func(held inventory.Answer) bool {
		previous := compared.inventory.FindReplicaInfo(held.Node.ID)
		return held.Index > 0 && (held.Index != previous.GetIndex() || held.Term != previous.GetTerm() || held.IsInstalling != previous.GetIsInstalling())
	})
}

// requireEqualCatalogSources is requireEqualSources for each of lostShards.
func (o *Operator) requireEqualCatalogSources(lostShards []lostSystemShard) error {
	for _, lost := range lostShards {
		if held, err := o.backup.FindDifferentReplica(lost.first.Name, lost.source, lost.replicaInfos); err != nil {
			return err
		} else if held != nil {
			return operation.NewError(operation.ErrConflict, "the copies of the catalog shard %q on the nodes %s and %s differ at index %d, so one is damaged: "+
				"stop the node whose copy must not be used, and run the recovery again", lost.first.Name, lost.source.Node.Name, held.Node.Name, held.Index)
		}
	}
	return nil
}
