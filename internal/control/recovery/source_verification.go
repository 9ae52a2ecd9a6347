package recovery

import (
	"sunkv/internal/control/backup"
	"sunkv/internal/control/operation"
)

// verifySource replaces a damaged source of plan by an equally new intact one, or returns an error. A recovery gives any
// damage of its source to all new voters, and deletes the other replicas and copies.
func (o *Operator) verifySource(plan *shardPlan, sums backup.SourceSums) error {
	source, different, err := o.backup.VerifySource(plan.source, plan.inventory.ReplicaInfos, sums)
	plan.source, plan.sourceSums = source, sums
	switch {
	case err != nil:
		return err
	case different != nil:
		return operation.NewError(operation.ErrConflict, "two copies of shard %q differ at index %d, so one is damaged: choose with sunkv shard recover --archive %s for node %s, "+
			"or --archive %s for node %s. sunkv backup --archive saves either", plan.first.Name, source.Index,
			source.FormatSelectionID(), source.Node.Name, different.FormatSelectionID(), different.Node.Name)
	}
	return plan.inventory.RequireIntact(string(plan.first.Name), source)
}

// verifyCatalogSources is verifySource for each of lostShards.
func (o *Operator) verifyCatalogSources(lostShards []lostSystemShard) error {
	const advice = "stop the node whose copy must not be used, and run the recovery again"
	for index, lost := range lostShards {
		source, different, err := o.backup.VerifySource(lost.source, lost.replicaInfos, backup.NewSourceSums())
		switch lostShards[index].source = source; {
		case err != nil:
			return err
		case different != nil:
			return operation.NewError(operation.ErrConflict, "the copies of the catalog shard %q on the nodes %s and %s differ at index %d, so one is damaged: %s",
				lost.first.Name, source.Node.Name, different.Node.Name, source.Index, advice)
		case source.GetIsDamaged():
			return operation.NewError(operation.ErrConflict, "the newest copy of the catalog shard %q, on node %s, is damaged: %s", lost.first.Name, source.Node.Name, advice)
		}
	}
	return nil
}
