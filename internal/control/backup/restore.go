package backup

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backupfile"
	"sunkv/internal/control/catalog"
	"sunkv/internal/control/inventory"
	"sunkv/internal/control/leadercommand"
	"sunkv/internal/control/operation"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
	"sunkv/internal/version"
)

// lookupPageSize bounds the concurrent lookups of one ApplyReservation.
const lookupPageSize = 256

// SetReserved reserves names for a restore, or releases them. A reserved name refuses all requests.
func (o *Operator) SetReserved(request adminapi.Reservation) error {
	if len(request.Names) > adminapi.MaxReservationCount {
		return operation.NewError(operation.ErrInvalid, "the request has %d names: expected at most %d", len(request.Names), adminapi.MaxReservationCount)
	}
	for _, name := range request.Names {
		if err := operation.ValidateName(name); err != nil {
			return err
		}
	}
	s := o.service
	return o.caller.RunStep(func(done func(error)) {
		s.config.Catalog.SetReserved(request.Names, request.IsReserved, operation.ComputeCatalogDeadline(s.config.Loop), done)
	})
}

// ApplyReservation is SetReserved, and reports how many names a reservation has skipped.
func (o *Operator) ApplyReservation(request adminapi.Reservation) (adminapi.ReservationResult, error) {
	if err := o.SetReserved(request); err != nil || !request.IsReserved {
		return adminapi.ReservationResult{}, err
	}
	config := o.service.config
	return operation.Await(o.caller, func(done func(adminapi.ReservationResult, error)) {
		var result adminapi.ReservationResult
		operation.RunInPages(request.Names, lookupPageSize, func(name string, done func(error)) {
			config.Catalog.Lookup(name, operation.ComputeCatalogDeadline(config.Loop), func(existing *shard.Config, err error) {
				if existing != nil {
					result.ExistingCount++
				} else if errors.Is(err, shard.ErrReserved) {
					err = nil
				}
				done(err)
			})
		}, func(err error) { done(result, err) })
	})
}

// Restore creates the shard of source, which serves nothing until all records are committed. A shard that was created
// from the same state is completed, or left alone if it is complete. Any other shard of that name is an error.
// Unless regions is nil, it replaces the allowed regions of source, and those of a dropped shard of that name.
func (o *Operator) Restore(source backupfile.Source, regions []string) (adminapi.Restored, error) {
	if err := o.ValidateRegions(regions); err != nil {
		return adminapi.Restored{}, err
	}
	return o.RestoreShard(source, regions, false, nil)
}

// ValidateRegions fails unless an operator may restrict a restored shard to regions.
func (o *Operator) ValidateRegions(regions []string) error {
	_, err := operation.NormalizeRegions(o.service.config.Topology, regions)
	return err
}

// FindSourceRegions returns the regions that may store the data of header: those to which its shard, or the dropped
// shard of that name, is restricted by now, or else those in header.
func (o *Operator) FindSourceRegions(header *backupfile.Header) ([]string, error) {
	regions, err := o.FindBaseRegions(string(header.Name))
	if len(regions) == 0 {
		regions = header.AllowedRegions
	}
	return regions, err
}

// FindBaseRegions returns the allowed regions of the shard with the base name of name, or else of its dropped one.
func (o *Operator) FindBaseRegions(name string) ([]string, error) {
	config := o.service.config
	last, err := operation.Await(o.caller, func(done func(*shard.Config, error)) {
		config.Catalog.LookupLast(topology.FindBaseName(name), operation.ComputeCatalogDeadline(config.Loop), done)
	})
	if err == nil && last.Id != 0 {
		var held inventory.Inventory
		if held, err = o.inventory.Collect(&inventory.Query{ShardId: last.Id}); err == nil {
			last, err = o.inventory.UpdateAllowedRegions(last, held)
		}
	}
	return last.GetSettings().GetAllowedRegions(), err
}

// RestoreShard is Restore with catalog.Creation.RequiresReservation. The allowed regions may include some that the cluster
// lacks, as those of a live shard do after a removal, if enough others remain for its voters. sourceNames are those of shard.Settings.
func (o *Operator) RestoreShard(source backupfile.Source, regions []string, requiresReservation bool, sourceNames [][]byte) (adminapi.Restored, error) {
	header := source.Header()
	creation := catalog.Creation{Name: string(header.Name), OverridesRegions: regions != nil, RequiresReservation: requiresReservation, HomeRegion: header.HomeRegion}
	if regions == nil {
		regions = header.AllowedRegions
	}
	if slices.Contains(regions, UnknownRegion) {
		return adminapi.Restored{}, operation.NewError(operation.ErrInvalid, "shard %q was salvaged from a copy that does not record its allowed regions: "+
			"restore it with --shard and --regions, which may be '' to allow any", creation.Name)
	}
	if err := operation.ValidateName(creation.Name); err != nil {
		return adminapi.Restored{}, err
	}
	regions = slices.Compact(slices.Sorted(slices.Values(regions)))
	clusterRegions := o.service.config.Topology.Regions()
	knownRegions := slices.DeleteFunc(slices.Clone(regions), func(region string) bool { return !slices.Contains(clusterRegions, region) })
	if err := o.ValidateRegions(regions); err != nil && len(knownRegions) < shard.VoterCount {
		return adminapi.Restored{}, fmt.Errorf("allowed regions of shard %q, which --regions can replace: %w", creation.Name, err)
	}
	creation.Settings = &shard.Settings{AllowedRegions: regions, SourceNames: sourceNames}
	if err := o.caller.RunStep(o.service.paceCreation); err != nil {
		return adminapi.Restored{}, err
	}
	return o.LoadShard(source, creation)
}

// LoadShard is Restore into the shard that creation describes.
func (o *Operator) LoadShard(source backupfile.Source, creation catalog.Creation) (adminapi.Restored, error) {
	header := source.Header()
	if minVersion := version.Number(header.Version); !o.service.config.Versions.IsActive(minVersion) {
		return adminapi.Restored{}, operation.NewError(operation.ErrConflict, "%v", version.NewInactiveError(fmt.Sprintf("the data of shard %q", creation.Name), minVersion))
	}
	name, settings, requestedRegions := creation.Name, creation.Settings, creation.Settings.AllowedRegions
	settings.Phase, settings.Origin = shard.Phase_PHASE_LOADING, header.Origin
	config, err := o.commands.CreateShard(creation)
	if errors.Is(err, catalog.ErrNotReserved) {
		return adminapi.Restored{}, operation.NewError(operation.ErrConflict, "%v: run the restore again if you still need the shard", err)
	} else if errors.Is(err, catalog.ErrConflictingRegions) {
		return adminapi.Restored{}, operation.NewError(operation.ErrConflict, "%v, so choose with --shard and --regions", err)
	} else if err != nil {
		return adminapi.Restored{}, err
	}
	if !proto.Equal(config.Settings.GetOrigin(), header.Origin) {
		if settings.PredecessorId != 0 {
			return adminapi.Restored{}, operation.NewError(operation.ErrConflict, "another command has replaced shard %q meanwhile: run the recovery again", name)
		}
		return adminapi.Restored{}, operation.NewError(operation.ErrConflict, "shard %q exists with other data, and is never overwritten: drop it first, or restore it alone with --as or --replace", name)
	}
	leader, err := o.commands.Run(name, &leadercommand.Command{ShardId: config.Id, Action: leadercommand.Command_ACTION_BARRIER})
	if err != nil {
		return adminapi.Restored{}, err
	}
	if regions := leader.Config.Settings.GetAllowedRegions(); creation.OverridesRegions && !slices.Equal(regions, requestedRegions) {
		return adminapi.Restored{}, operation.NewError(operation.ErrConflict, "an earlier run has created shard %q, which has the allowed regions %q and not %q: "+
			"drop it, or change them with sunkv shard restrict", name, regions, requestedRegions)
	}
	result := adminapi.Restored{Name: name, ID: config.ShardID().FormatHex(), SizeBytes: header.SizeBytes, WasComplete: leader.Config.Phase() == shard.Phase_PHASE_SERVING}
	if result.WasComplete {
		return result, nil
	}
	return result, o.CompleteLoad(leader, func(visit func(key, value []byte) error) error { return VisitSource(source, visit) })
}
