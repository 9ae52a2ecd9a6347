package lifecycle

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
	"sunkv/internal/control/leadercommand"
	"sunkv/internal/control/operation"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// RestoreWith is Restore under the name in options, and if options say so, in place of the shard with that name.
func (o *Operator) RestoreWith(source backupfile.Source, options adminapi.RestoreOptions) (adminapi.Restored, error) {
	name := cmp.Or(options.As, string(source.Header().Name))
	if err := o.ValidateRegions(options.Regions); err != nil {
		return adminapi.Restored{}, fmt.Errorf("allowed regions of shard %q: %w", name, err)
	}
	sourceName := string(source.Header().Name)
	if options.Replace {
		sourceName = topology.FindBaseName(sourceName)
	}
	// The regions of a shard with another name, dropped or not, were chosen for other data.
	var sourceRegions []string
	var sourceNames [][]byte
	if options.Regions == nil {
		sourceNames = backup.ListSourceNames(source.Header(), name)
	}
	if options.Regions == nil && name != sourceName {
		var err error
		if sourceRegions, err = o.FindSourceRegions(source.Header()); err != nil {
			return adminapi.Restored{}, err
		} else if len(sourceRegions) > 0 && !options.Replace {
			options.Regions = sourceRegions
		}
	}
	if options.As != "" || options.Replace {
		if err := operation.ValidateRenaming(string(source.Header().Name), name); err != nil {
			return adminapi.Restored{}, err
		}
		source = backup.RenameSource(source, name)
	}
	if options.Regions == nil && !options.Replace && topology.IsDetachedShard(name) {
		return o.restoreArchive(source, options.RequiresReservation, sourceNames)
	}
	if !options.Replace {
		return o.RestoreShard(source, options.Regions, options.RequiresReservation, sourceNames)
	}
	if options.Regions != nil {
		return adminapi.Restored{}, operation.NewError(operation.ErrInvalid, "regions is %q, but a replacement keeps the allowed regions of shard %q: change them with sunkv shard restrict", options.Regions, name)
	}
	current, err := o.commands.RequireShard(name)
	if err != nil {
		return adminapi.Restored{}, fmt.Errorf("find the shard to replace: %w", err)
	}
	// This completes an interrupted command, whichever backup it had.
	if current.Settings.GetReplacedId() != 0 {
		if err := o.waitForAttachment(current); err != nil {
			return adminapi.Restored{}, err
		}
	}
	isConfirmed := options.ReplacedID == current.ShardID().FormatHex()
	switch replacedID, origin := current.Settings.FindReplacement(); {
	case !isConfirmed && replacedID != 0 && proto.Equal(origin, source.Header().Origin):
		return describeReplacement(current, source.Header(), true), nil
	case !isConfirmed && options.ReplacedID != "":
		return adminapi.Restored{}, operation.NewError(operation.ErrConflict, "shard %q has the id %s, expected %.32q", name, current.ShardID().FormatHex(), options.ReplacedID)
	case options.Target.ShardID != 0 && options.Target.ShardID != current.Id:
		return adminapi.Restored{}, operation.NewError(operation.ErrConflict, "shard %q was dropped, replaced or recovered after the job began: run it again if you still need it", name)
	}
	if current, err = o.replaceShard(current, source, sourceRegions, sourceNames, options.Target); err != nil {
		return adminapi.Restored{}, err
	}
	return describeReplacement(current, source.Header(), false), nil
}

func describeReplacement(successor *shard.Config, header *backupfile.Header, wasComplete bool) adminapi.Restored {
	name := string(successor.Name)
	replacedID, _ := successor.Settings.FindReplacement()
	return adminapi.Restored{
		Name: name, ID: successor.ShardID().FormatHex(), SizeBytes: header.SizeBytes, WasComplete: wasComplete,
		ArchiveName: topology.FormatArchiveName(name, replacedID),
	}
}

// replaceShard loads source beside the shard of the record replaced, and returns the record of its name after the switch.
// Unless sourceRegions is empty, it must include all allowed regions of that shard.
func (o *Operator) replaceShard(replaced *shard.Config, source backupfile.Source, sourceRegions []string, sourceNames [][]byte, target adminapi.ReplacementTarget) (*shard.Config, error) {
	name := string(replaced.Name)
	leader, err := o.commands.Run(name, &leadercommand.Command{ShardId: replaced.Id, Action: leadercommand.Command_ACTION_BARRIER})
	if errors.Is(err, operation.ErrConflict) {
		if current, _ := o.commands.LookUp(name); current.GetSettings().GetReplacedId() == replaced.Id && proto.Equal(current.Settings.Origin, source.Header().Origin) {
			return current, o.waitForAttachment(current) // An interrupted command had committed the switch.
		}
	}
	if err != nil {
		return nil, err
	}
	if leader.Config.Phase() != shard.Phase_PHASE_SERVING {
		return nil, operation.NewError(operation.ErrConflict, "shard %q is incomplete: finish its restore or recovery, or drop it", name)
	}
	regions := leader.Config.Settings.GetAllowedRegions()
	// Only in the backup's own shard has an operator lifted its restriction.
	if header := source.Header(); len(sourceRegions) == 0 && len(regions) == 0 && header.Origin.GetShardId() != replaced.Id {
		sourceRegions = header.AllowedRegions
	}
	if len(sourceRegions) > 0 && (len(regions) == 0 || slices.ContainsFunc(regions, func(region string) bool { return !slices.Contains(sourceRegions, region) })) {
		return nil, operation.NewError(operation.ErrConflict, "the restored data is restricted to the regions %q, and shard %q allows others: "+
			"restrict it to those first, with sunkv shard restrict --wait", sourceRegions, name)
	}
	if err := o.requireFreeArchiveName(replaced); err != nil {
		return nil, err
	}
	incomingID, err := o.loadIncoming(leader, source, sourceNames, target)
	if err == nil {
		err = o.requireFreeArchiveName(replaced)
	}
	if err != nil {
		return nil, err
	}
	successor, err := o.commitSwitch(leader.Config, incomingID)
	if operation.IsPermanent(err) {
		err = errors.Join(err, o.settleIncoming(replaced, incomingID))
	}
	if err != nil {
		return nil, err
	}
	return successor, o.waitForAttachment(successor)
}

// requireFreeArchiveName fails if a restore has created the archive of replaced, as it can after a rollback of all disks.
func (o *Operator) requireFreeArchiveName(replaced *shard.Config) error {
	name := topology.FormatArchiveName(string(replaced.Name), replaced.Id)
	other, err := o.commands.LookUp(name)
	if errors.Is(err, shard.ErrReserved) || other != nil && other.Id != replaced.Id {
		return operation.NewError(operation.ErrConflict, "the archive's name %q belongs to a restored shard: back that up if you need it, drop it, and run the replacement again", name)
	}
	return err
}

// ReadReplacementTarget returns the present state of name, which must have a shard.
func (o *Operator) ReadReplacementTarget(name string) (target adminapi.ReplacementTarget, err error) {
	current, err := o.commands.RequireShard(name)
	if err != nil {
		return target, fmt.Errorf("find the shard to replace: %w", err)
	}
	target.ShardID = current.Id
	target.DroppedIncomingID, err = o.findDroppedID(topology.FormatIncomingName(name, current.Id))
	return target, err
}

// findDroppedID returns the id of the last shard of name if that is dropped, and otherwise 0.
func (o *Operator) findDroppedID(name string) (uint64, error) {
	s := o.service
	last, err := operation.Await(o.caller, func(done func(*shard.Config, error)) {
		s.config.Catalog.LookupLast(name, operation.ComputeCatalogDeadline(s.config.Loop), done)
	})
	// Only the record of an existing shard has members.
	if len(last.GetMembers()) > 0 {
		return 0, err
	}
	return last.GetId(), err
}

// loadIncoming restores source under the incoming name of the shard of leader, in that shard's allowed regions.
// sourceNames are those of shard.Settings.
func (o *Operator) loadIncoming(leader *leadercommand.CommandReply, source backupfile.Source, sourceNames [][]byte, target adminapi.ReplacementTarget) (id uint64, err error) {
	name, regions := topology.FormatIncomingName(string(leader.Config.Name), leader.Config.Id), leader.Config.Settings.GetAllowedRegions()
	if err := o.finishCancellation(name); err != nil {
		return 0, err
	}
	earlier, err := o.commands.LookUp(name)
	if err != nil {
		return 0, err
	}
	if earlier == nil && target.ShardID != 0 {
		if droppedID, err := o.findDroppedID(name); err != nil {
			return 0, err
		} else if droppedID != target.DroppedIncomingID {
			return 0, operation.NewError(operation.ErrConflict, "the replacement of shard %q was canceled", leader.Config.Name)
		}
	}
	if earlier != nil && !proto.Equal(earlier.Settings.GetOrigin(), source.Header().Origin) {
		return 0, operation.NewError(operation.ErrConflict, "shard %q is being replaced from another backup: finish that, or abandon it with sunkv shard drop %q", leader.Config.Name, name)
	}
	if earlier != nil {
		if _, err := o.commands.Run(name, &leadercommand.Command{ShardId: earlier.Id, Action: leadercommand.Command_ACTION_SET_REGIONS, AllowedRegions: regions}); err != nil {
			return 0, err
		}
	}
	if _, err := o.LoadShard(backup.RenameSource(source, name), catalog.Creation{
		Name: name, OverridesRegions: true,
		Settings:            &shard.Settings{AllowedRegions: slices.Clone(regions), SourceNames: sourceNames, DroppedTokenExpiryMs: leader.Config.Settings.GetDroppedTokenExpiryMs()},
		RequiresReservation: earlier != nil, // A drop since the lookup must not be undone.
		HomeRegion:          leader.Config.FindNode(topology.NodeID(leader.Leader)).GetRegion(),
	}); err != nil {
		return 0, err
	}
	// The switch cannot be undone, so it begins only while the catalog and the leader of the successor answer.
	incoming, err := o.commands.RequireShard(name)
	if err != nil {
		return 0, err
	}
	checkSuccessor := func() error {
		successor, err := o.commands.Run(name, &leadercommand.Command{ShardId: incoming.Id, Action: leadercommand.Command_ACTION_BARRIER})
		if err == nil && (successor.Config.Phase() != shard.Phase_PHASE_SERVING || !proto.Equal(incoming.Settings.GetOrigin(), source.Header().Origin)) {
			err = operation.NewError(operation.ErrConflict, "another command has dropped shard %q and created it again: run this one again", name)
		}
		return err
	}
	if err := o.copyTokensBeforeSwitch(leader.Config, incoming.Id, checkSuccessor); err != nil {
		return 0, err
	}
	return incoming.Id, checkSuccessor()
}

// finishCancellation completes an interrupted drop of the shard incomingName, which can no longer become a successor.
func (o *Operator) finishCancellation(incomingName string) error {
	s := o.service
	canceled, err := operation.Await(o.caller, func(done func(*shard.Config, error)) {
		s.config.Catalog.LookupCanceled(incomingName, operation.ComputeCatalogDeadline(s.config.Loop), done)
	})
	if canceled != nil {
		_, err = o.dropShard(adminapi.Drop{Name: incomingName, ID: canceled.ShardID().FormatHex()})
	}
	return declassify(err)
}

// commitSwitch makes replaced rename itself, and waits until its replicas have given the name to successorID: see finishSwitch.
// The rename overlaps every key, so each lease holder and each cache has it before it commits.
func (o *Operator) commitSwitch(replaced *shard.Config, successorID uint64) (successor *shard.Config, err error) {
	name := string(replaced.Name)
	command := &leadercommand.Command{
		ShardId: replaced.Id, Action: leadercommand.Command_ACTION_RENAME, AllowedRegions: replaced.Settings.GetAllowedRegions(),
		Renamed: &shard.Settings{Name: []byte(topology.FormatArchiveName(name, replaced.Id)), SuccessorId: successorID},
	}
	var isCommitted, isRetry bool
	err = o.caller.Poll(leadercommand.CommandTimeout, func() (_ string, err error) {
		var commandErr error
		if !isCommitted {
			_, commandErr = operation.Await(o.caller, func(done func(*leadercommand.CommandReply, error)) {
				o.service.commands.Send(name, command, isRetry, done)
			})
			isCommitted, isRetry = commandErr == nil, true
		}
		// The incoming record is erased after the switch, so it must be read first.
		incoming, incomingErr := o.commands.LookUp(topology.FormatIncomingName(name, replaced.Id))
		successor, err = o.commands.LookUp(name)
		switch err = cmp.Or(err, incomingErr); {
		case successor.GetId() == successorID:
			return "", nil
		case operation.IsPermanent(err):
			return "", err
		case err != nil:
		case successor.GetId() != replaced.Id:
			return "", operation.NewError(operation.ErrConflict, "another command has dropped or replaced shard %q meanwhile", name)
		case incoming.GetId() != successorID:
			return "", operation.NewError(operation.ErrConflict, "the replacement of shard %q was canceled", name)
		case operation.IsPermanent(commandErr):
			return "", commandErr
		}
		return fmt.Sprintf("the switch of shard %q is not complete, and may still take effect: %v", name, cmp.Or(err, commandErr, errSwitchPending)), nil
	})
	return successor, err
}

var errSwitchPending = errors.New("the catalog has not recorded it")

// waitForAttachment returns once the shard of the record successor serves under its name.
func (o *Operator) waitForAttachment(successor *shard.Config) error {
	return o.caller.Poll(leadercommand.CommandTimeout, func() (string, error) {
		err := o.caller.RunStep(o.service.newAttachStep(successor))
		if err == nil || operation.IsPermanent(err) {
			return "", err
		}
		return fmt.Sprintf("shard %q is replaced, and its successor does not serve yet: %v", successor.Name, err), nil
	})
}

// cancelReplacement drops the shard that was loaded from the backup of request to replace the shard of that name.
func (o *Operator) cancelReplacement(request adminapi.CanceledShard) error {
	current, err := o.commands.RequireShard(request.Name)
	if err != nil {
		return err
	}
	incomingName := topology.FormatIncomingName(request.Name, current.Id)
	incoming, err := o.commands.LookUp(incomingName)
	switch replacedID, origin := current.Settings.FindReplacement(); {
	case err != nil:
		return err
	case incoming == nil && replacedID != 0 && isCanceledOrigin(origin, request):
		return operation.NewError(operation.ErrConflict, "shard %q has already been replaced from this backup: its former data is in shard %q",
			request.Name, topology.FormatArchiveName(request.Name, replacedID))
	case incoming == nil:
		return nil
	case !hasOrigin(incoming, request):
		return operation.NewError(operation.ErrConflict, "shard %q is being replaced from another backup: finish or cancel that", request.Name)
	}
	_, err = o.dropShard(adminapi.Drop{Name: incomingName, ID: incoming.ShardID().FormatHex()})
	return err
}

func hasOrigin(config *shard.Config, request adminapi.CanceledShard) bool {
	return isCanceledOrigin(config.Settings.GetOrigin(), request)
}

func isCanceledOrigin(origin *shard.Origin, request adminapi.CanceledShard) bool {
	return origin.GetShardId() == request.OriginID && origin.GetIndex() == request.OriginIndex
}

// findOtherName is catalog.Catalog.FindOtherName.
func (o *Operator) findOtherName(name string, id uint64) (string, error) {
	s := o.service
	return operation.Await(o.caller, func(done func(string, error)) {
		s.config.Catalog.FindOtherName(name, id, operation.ComputeCatalogDeadline(s.config.Loop), done)
	})
}

// requireSameName returns ErrConflict if a replacement has given the shard of the record config another name.
func (o *Operator) requireSameName(config *shard.Config) error {
	otherName, err := o.findOtherName(string(config.Name), config.Id)
	if otherName == "" {
		return err
	}
	return operation.NewError(operation.ErrConflict, "shard %q was not dropped: a replacement has renamed it to %q", config.Name, otherName)
}

// releaseFormerName is requireSameName for a detached shard, whose outdated record it erases.
func (o *Operator) releaseFormerName(config *shard.Config) error {
	conflict := o.requireSameName(config)
	if !errors.Is(conflict, operation.ErrConflict) {
		return conflict
	}
	current, err := o.commands.LookUp(topology.FindBaseName(string(config.Name)))
	if current.GetId() == config.Id && current.Settings.GetReplacedId() != 0 {
		err = o.waitForAttachment(current)
	}
	if err == nil {
		err = o.caller.RunStep(o.service.newReleaseStep(string(config.Name), config.Id))
	}
	return cmp.Or(err, conflict)
}

// listDetachedNames is catalog.Catalog.ListDetachedNames.
func (o *Operator) listDetachedNames(name string) ([]string, error) {
	s := o.service
	return operation.Await(o.caller, func(done func([]string, error)) {
		s.config.Catalog.ListDetachedNames(name, operation.ComputeCatalogDeadline(s.config.Loop), done)
	})
}
