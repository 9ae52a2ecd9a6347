package recovery

import (
	"errors"
	"fmt"
	"slices"

	"sunkv/internal/control/operation"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// During the switch of a replacement, the catalog has the successor under both its incoming name and its base name. Only
// the latter may be recovered, because a recovery deletes the shard that the other record would still have.

var errSwitched = fmt.Errorf("%w: a replacement has switched to it", operation.ErrConflict)

// requireUnswitched returns errSwitched if first is the record of an incoming name whose shard has got its base name.
func (o *Operator) requireUnswitched(first *shard.Config) error {
	name := string(first.Name)
	if !topology.IsIncomingShard(name) {
		return nil
	}
	current, err := o.commands.LookUp(topology.FindBaseName(name))
	if errors.Is(err, shard.ErrReserved) {
		return nil
	} else if current.GetId() == first.Id || slices.Contains(current.ListPredecessorIDs(), first.Id) {
		return fmt.Errorf("%w, so recover shard %q in place of %q", errSwitched, current.Name, name)
	}
	return err
}

// releaseIncomingName erases the incoming record of the fenced shard of first, which can no longer finish its switch.
func (o *Operator) releaseIncomingName(first *shard.Config) error {
	replacedID := first.Settings.GetReplacedId()
	if replacedID == 0 || first.IsDetached() {
		return nil
	}
	config := o.service.config
	return o.caller.RunStep(func(done func(error)) {
		config.Catalog.ReleaseName(topology.FormatIncomingName(string(first.Name), replacedID), first.Id, operation.ComputeCatalogDeadline(config.Loop), done)
	})
}
