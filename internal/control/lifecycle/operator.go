package lifecycle

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backup"
	"sunkv/internal/control/catalog"
	"sunkv/internal/control/inventory"
	"sunkv/internal/control/leadercommand"
	"sunkv/internal/control/operation"
	"sunkv/internal/control/recovery"
	"sunkv/internal/shard"
)

// Operator runs operations for one caller. Its methods block, and must not be called on the event loop. Each may be
// interrupted at any point, and called again.
type Operator struct {
	*backupOperator
	*recoveryOperator
	service   *Service
	caller    operation.Caller
	inventory *inventory.Operator
	commands  *leadercommand.Operator
}

type (
	backupOperator   = backup.Operator
	recoveryOperator = recovery.Operator
)

// NewOperator is safe for concurrent use.
func (s *Service) NewOperator(runner operation.Runner) *Operator {
	caller := operation.Caller{Runner: runner, Loop: s.config.Loop}
	return &Operator{
		backupOperator: s.backup.NewOperator(caller), recoveryOperator: s.recovery.NewOperator(caller),
		service: s, caller: caller, inventory: s.inventory.NewOperator(caller), commands: s.commands.NewOperator(caller),
	}
}

// ListHeldNames is inventory.Operator.ListHeldNames.
func (o *Operator) ListHeldNames() (adminapi.HeldShards, error) { return o.inventory.ListHeldNames() }

// Create creates an empty shard, in the allowed regions of request or else in those of the name's dropped shard. If
// the shard exists, it must have the requested allowed regions, if request has any.
func (o *Operator) Create(request adminapi.Residency) error {
	regions, err := operation.NormalizeRegions(o.service.config.Topology, request.Regions)
	if err := cmp.Or(operation.ValidateClientName(request.Name), err); err != nil {
		return err
	}
	if known := o.service.config.Topology.Regions(); request.Home != "" && !slices.Contains(known, request.Home) {
		return operation.NewError(operation.ErrInvalid, "unknown region %.200q: expected one of %q", request.Home, known)
	} else if request.Home != "" && len(regions) > 0 && !slices.Contains(regions, request.Home) {
		return operation.NewError(operation.ErrInvalid, "the home region %q is not among the allowed regions %q", request.Home, regions)
	}
	config, err := o.commands.LookUp(request.Name)
	if err == nil && config == nil {
		config, err = o.commands.CreateShard(catalog.Creation{
			Name: request.Name, Settings: &shard.Settings{AllowedRegions: regions}, OverridesRegions: len(regions) > 0, HomeRegion: request.Home,
		})
	}
	if err != nil {
		return err
	}
	leader, err := o.commands.Run(request.Name, &leadercommand.Command{ShardId: config.Id})
	if current := leader.GetConfig().GetSettings().GetAllowedRegions(); err == nil && len(regions) > 0 && !slices.Equal(current, regions) {
		return operation.NewError(operation.ErrConflict, "shard %q exists with the allowed regions %q: change them with sunkv shard restrict", request.Name, current)
	}
	return err
}

// Restrict replaces the allowed regions of a shard and of its detached shards. It returns once they are committed, which is before the shard has moved.
func (o *Operator) Restrict(request adminapi.Residency) error {
	regions, err := operation.NormalizeRegions(o.service.config.Topology, request.Regions)
	if err := cmp.Or(operation.ValidateName(request.Name), err); err != nil {
		return err
	}
	command := &leadercommand.Command{Action: leadercommand.Command_ACTION_SET_REGIONS, AllowedRegions: regions}
	if _, err = o.commands.Run(request.Name, command); err != nil {
		return err
	}
	if err := o.restrictDetachedShards(request.Name, regions); err != nil {
		return fmt.Errorf("shard %q is restricted, but not every archive of its replacements: %w", request.Name, err)
	}
	return nil
}

// Recover is recovery.Operator.Recover. Like Restrict, it gives the regions of request to the detached shards too.
func (o *Operator) Recover(request adminapi.Recover) (adminapi.Restored, error) {
	result, err := o.recoveryOperator.Recover(request)
	if err != nil || request.Regions == nil || result.IsReserved {
		return result, err
	}
	regions, err := operation.NormalizeRegions(o.service.config.Topology, request.Regions)
	if err == nil {
		err = o.restrictDetachedShards(request.Name, regions)
	}
	if err != nil {
		return result, operation.NewError(operation.ErrConflict, "shard %q is recovered and serves, but an archive of its replacements keeps its former regions: %v. "+
			"Recover each archive that has no quorum with the same --regions, and then run sunkv shard restrict", request.Name, err)
	}
	return result, nil
}

// restrictDetachedShards gives regions, which are the new allowed regions of the shard baseName, to its detached shards.
func (o *Operator) restrictDetachedShards(baseName string, regions []string) error {
	names, err := o.listDetachedNames(baseName)
	for index := 0; index < len(names) && err == nil; index++ {
		// The restore of a reserved name takes the regions from its base name.
		_, err = o.commands.Run(names[index], &leadercommand.Command{Action: leadercommand.Command_ACTION_SET_REGIONS, AllowedRegions: regions})
		err = ignoreReservation(err)
	}
	return err
}

// List returns a page of the shards, possibly empty. The zero cursor is the start.
func (o *Operator) List(cursor catalog.Cursor) (shards []*shard.Config, next *catalog.Cursor, err error) {
	type page struct {
		configs []*shard.Config
		next    *catalog.Cursor
	}
	s := o.service
	result, err := operation.Await(o.caller, func(done func(page, error)) {
		s.config.Catalog.List(cursor, catalog.MaxPageSize, operation.ComputeCatalogDeadline(s.config.Loop), func(configs []*shard.Config, next *catalog.Cursor, err error) {
			done(page{configs, next}, err)
		})
	})
	if errors.Is(err, catalog.ErrInvalidCursor) {
		err = operation.NewError(operation.ErrInvalid, "%v", err)
	}
	return result.configs, result.next, err
}

// describeReservation reports a reserved name as a shard with the id 0 and no copies.
func describeReservation(name string) adminapi.Copies {
	return inventory.Inventory{}.Describe(&shard.Config{Name: []byte(name)})
}
