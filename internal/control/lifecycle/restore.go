package lifecycle

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	proto "google.golang.org/protobuf/proto"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backupfile"
	"sunkv/internal/control/catalog"
	"sunkv/internal/shard"
)

// SetReserved reserves names for a restore, or releases them. A reserved name refuses all requests.
func (o *Operator) SetReserved(request adminapi.Reservation) error {
	if len(request.Names) > adminapi.MaxReservationCount {
		return newError(ErrInvalid, "the request has %d names: expected at most %d", len(request.Names), adminapi.MaxReservationCount)
	}
	for _, name := range request.Names {
		if err := validateName(name); err != nil {
			return err
		}
	}
	s := o.service
	return o.runStep(func(done func(error)) {
		s.config.Catalog.SetReserved(request.Names, request.IsReserved, s.computeCatalogDeadline(), done)
	})
}

// Restore creates the shard of source, which serves nothing until all records are committed. A shard that was created
// from the same state is completed, or left alone if it is complete. Any other shard of that name is an error.
// Unless regions is nil, it replaces the allowed regions of source, and those of a dropped shard of that name.
func (o *Operator) Restore(source backupfile.Source, regions []string) (adminapi.Restored, error) {
	header := source.Header()
	creation := catalog.Creation{Name: string(header.Name), OverridesRegions: regions != nil, HomeRegion: header.HomeRegion}
	if regions == nil {
		regions = header.AllowedRegions
	}
	regions, err := o.normalizeRegions(regions)
	if err != nil {
		err = fmt.Errorf("allowed regions of shard %q, which --regions can replace: %w", creation.Name, err)
	}
	if err := cmp.Or(validateName(creation.Name), err); err != nil {
		return adminapi.Restored{}, err
	}
	creation.Settings = &shard.Settings{AllowedRegions: regions}
	if err := o.runStep(o.service.paceCreation); err != nil {
		return adminapi.Restored{}, err
	}
	return o.loadShard(source, creation)
}

// loadShard is Restore into the shard that creation describes.
func (o *Operator) loadShard(source backupfile.Source, creation catalog.Creation) (adminapi.Restored, error) {
	header := source.Header()
	name, settings, requestedRegions := creation.Name, creation.Settings, creation.Settings.AllowedRegions
	settings.Phase, settings.Origin = shard.Phase_PHASE_LOADING, header.Origin
	config, err := o.createShard(creation)
	if err != nil {
		return adminapi.Restored{}, err
	}
	if !proto.Equal(config.Settings.GetOrigin(), header.Origin) {
		if settings.PredecessorId != 0 {
			return adminapi.Restored{}, newError(ErrConflict, "another command has replaced shard %q meanwhile: run the recovery again", name)
		}
		return adminapi.Restored{}, newError(ErrConflict, "shard %q exists with other data, and is never overwritten: drop it first", name)
	}
	leader, err := o.runCommand(name, &Command{ShardId: config.Id, Action: Command_ACTION_BARRIER})
	if err != nil {
		return adminapi.Restored{}, err
	}
	if regions := leader.Config.Settings.GetAllowedRegions(); creation.OverridesRegions && !slices.Equal(regions, requestedRegions) {
		return adminapi.Restored{}, newError(ErrConflict, "an earlier run has created shard %q, which has the allowed regions %q and not %q: "+
			"drop it, or change them with sunkv shard restrict", name, regions, requestedRegions)
	}
	result := adminapi.Restored{Name: name, ID: config.ShardID().FormatHex(), SizeBytes: header.SizeBytes, WasComplete: leader.Config.Phase() == shard.Phase_PHASE_SERVING}
	if result.WasComplete {
		return result, nil
	}
	return result, o.completeLoad(leader, func(visit func(key, value []byte) error) error { return visitSource(source, visit) })
}

// CancelRestore drops the shard of request if its restore is unfinished, and otherwise changes nothing.
func (o *Operator) CancelRestore(request adminapi.CanceledShard) error {
	first, err := o.requireShard(request.Name)
	if errors.Is(err, ErrNotFound) || errors.Is(err, shard.ErrReserved) || err == nil && first.Phase() != shard.Phase_PHASE_LOADING {
		return nil
	} else if err != nil {
		return err
	}
	if origin := first.Settings.Origin; first.Settings.PredecessorId == 0 && origin.GetShardId() == request.OriginID && origin.GetIndex() == request.OriginIndex {
		return o.commitDrop(first, Command_ACTION_CANCEL_LOAD)
	}
	leader, err := o.runCommand(request.Name, &Command{ShardId: first.Id, Action: Command_ACTION_BARRIER})
	if err == nil && leader.Config.Phase() == shard.Phase_PHASE_LOADING {
		err = newError(ErrConflict, "shard %q is being loaded from another backup, or by a recovery: finish or cancel that", request.Name)
	}
	return err
}

// classifyReservation makes shard.ErrReserved an ErrConflict, and returns any other error unchanged.
func classifyReservation(err error) error {
	if errors.Is(err, shard.ErrReserved) {
		return fmt.Errorf("%w: %w: finish with sunkv restore, or release the name with sunkv shard drop", ErrConflict, shard.ErrReserved)
	}
	return err
}
