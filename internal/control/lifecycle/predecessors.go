package lifecycle

import (
	"cmp"
	"errors"
	"slices"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/inventory"
	"sunkv/internal/control/noticelog"
	"sunkv/internal/control/operation"
	"sunkv/internal/shard"
)

// collectNamed is inventory.Operator.CollectNamed without the shards that a replacement has renamed.
func (o *Operator) collectNamed(current *shard.Config) (result inventory.Inventory, otherIDs []uint64, err error) {
	result, otherIDs, err = o.inventory.CollectNamed(current)
	otherIDs = slices.DeleteFunc(otherIDs, func(id uint64) bool {
		otherName, findErr := o.findOtherName(string(current.Name), id)
		err = cmp.Or(err, findErr)
		return otherName != "" || findErr != nil
	})
	return result, otherIDs, err
}

// findNamedID returns the shard of this name whose id is hexID, or 0 if no node that answers holds data of it.
func (o *Operator) findNamedID(name, hexID string) (uint64, error) {
	_, ids, err := o.collectNamed(&shard.Config{Name: []byte(name)})
	if index := slices.IndexFunc(ids, func(id uint64) bool { return shard.ID(id).FormatHex() == hexID }); index >= 0 {
		return ids[index], err
	}
	return 0, err
}

// ListCopies asks every node what it holds of a shard and of its predecessors. A name with only predecessors or detached shards has the id 0.
func (o *Operator) ListCopies(name string) (adminapi.Copies, error) {
	copies, err := o.collectCopies(name)
	if err != nil && !errors.Is(err, operation.ErrNotFound) {
		return copies, err
	}
	names, listErr := o.listDetachedNames(name)
	if err != nil && len(names) > 0 {
		copies, err = describeReservation(name), nil
	}
	copies.DetachedNames = names
	return copies, cmp.Or(listErr, err)
}

func (o *Operator) collectCopies(name string) (adminapi.Copies, error) {
	config, lookupErr := o.commands.RequireShard(name)
	switch {
	case errors.Is(lookupErr, shard.ErrReserved):
		return describeReservation(name), nil
	case errors.Is(lookupErr, operation.ErrNotFound):
		config = &shard.Config{Name: []byte(name)}
	case lookupErr != nil:
		return adminapi.Copies{}, lookupErr
	}
	result, otherIDs, err := o.collectNamed(config)
	if err != nil {
		return adminapi.Copies{}, err
	}
	copies := result.Describe(config)
	copies.PresumedCopies = result.ListPresumedCopies(config)
	if len(otherIDs) == 0 {
		return copies, lookupErr
	}
	for _, id := range otherIDs {
		if result, err = o.inventory.CollectSources(&inventory.Query{ShardId: id}); err != nil {
			return adminapi.Copies{}, err
		}
		for _, held := range result.Describe(config).Copies {
			held.PredecessorID = shard.ID(id).FormatHex()
			copies.Copies = append(copies.Copies, held)
		}
	}
	return copies, nil
}

// deletePredecessor deletes all data of shard id, a result of findNamedID. The lookup follows that call, so any other
// shard that it yields is the newer one.
func (o *Operator) deletePredecessor(name string, id uint64) error {
	current, err := o.commands.LookUp(name)
	if err != nil {
		return err
	}
	isNeeded := current.GetId() == id
	if slices.Contains(current.ListPredecessorIDs(), id) {
		result, err := o.inventory.Collect(&inventory.Query{ShardId: current.Id})
		if err != nil {
			return err
		}
		isNeeded = len(result.ListRemainingPredecessorIDs(current)) > 0
	}
	if isNeeded {
		return operation.NewError(operation.ErrConflict, "%s is the id of shard %q or of a source of its unfinished recovery, expected that of a superseded shard", shard.ID(id).FormatHex(), name)
	}
	if err := o.caller.RunStep(o.service.notices.NewAppendStep(&noticelog.Notice{ShardId: id, Retires: true, IsForced: true, Purges: true})); err != nil {
		return err
	}
	_, err = o.waitForDeletion(shard.ID(id))
	return err
}
