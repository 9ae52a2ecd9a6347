package lifecycle

import (
	"errors"

	"sunkv/internal/control/leadercommand"
	"sunkv/internal/control/noticelog"
	"sunkv/internal/control/operation"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// finishSwitch gives the base name of archived, which has committed its rename, to its successor. If that has been
// dropped, archived takes its name back.
func (s *Service) finishSwitch(archived *shard.Config, done func(error)) {
	name, successorID := topology.FindBaseName(string(archived.Name)), archived.Settings.SuccessorId
	newSettingsStep := func(change func(*shard.Settings)) operation.Step {
		return s.newSettingsStep(archived.ShardID(), func(settings *shard.Settings) {
			if settings.SuccessorId == successorID {
				settings.SuccessorId = 0
				change(settings)
			}
		})
	}
	s.config.Catalog.Replace(archived, operation.ComputeCatalogDeadline(s.config.Loop), func(current *shard.Config, err error) {
		steps := []operation.Step{
			s.newReleaseStep(topology.FormatIncomingName(name, archived.Id), successorID),
			s.newSwitchNoticeStep(archived),
			newSettingsStep(func(settings *shard.Settings) { settings.Placement = nil }), // The pin has moved to the successor.
		}
		switch {
		case err != nil:
			done(err)
			return
		case current.GetId() == archived.Id:
			steps = []operation.Step{newSettingsStep(func(settings *shard.Settings) { settings.Name = []byte(name) })}
		case current.GetId() == successorID && current.Settings.GetReplacedId() != 0:
			steps[0] = s.newAttachStep(current)
		}
		operation.RunSteps(steps, done)
	})
}

// newSwitchNoticeStep returns the step that announces the former name of archived. It succeeds only once on this node,
// because a follower repeats the switch for as long as archived lacks a quorum.
func (s *Service) newSwitchNoticeStep(archived *shard.Config) operation.Step {
	return func(done func(error)) {
		if s.announcedSwitches[archived.ShardID()] {
			done(nil)
			return
		}
		s.notices.Append(&noticelog.Notice{ShardId: archived.Id, FormerName: []byte(topology.FindBaseName(string(archived.Name)))}, func(err error) {
			s.announcedSwitches[archived.ShardID()] = err == nil
			done(err)
		})
	}
}

// newAttachStep returns the step that renames the shard of the record successor, and then erases its incoming name.
func (s *Service) newAttachStep(successor *shard.Config) operation.Step {
	name, settings := string(successor.Name), successor.Settings
	incomingName := topology.FormatIncomingName(name, settings.ReplacedId)
	command := &leadercommand.Command{
		ShardId: successor.Id, Action: leadercommand.Command_ACTION_RENAME,
		Renamed: &shard.Settings{Name: successor.Name, Incarnation: successor.Incarnation, ReplacedId: settings.ReplacedId, Placement: settings.Placement},
	}
	sendCommand := func(done func(error)) {
		s.commands.Send(incomingName, command, false, func(_ *leadercommand.CommandReply, err error) {
			if err == nil {
				done(nil)
				return
			}
			// Either name can be the present one, and a search for the other lasts until its timeout.
			isDone, pendingCount := false, 2
			for _, candidate := range []string{incomingName, name} {
				s.commands.Send(candidate, command, true, func(_ *leadercommand.CommandReply, retryErr error) {
					if pendingCount--; !isDone && (retryErr == nil || pendingCount == 0) {
						isDone = true
						done(declassify(retryErr))
					}
				})
			}
		})
	}
	return func(done func(error)) {
		s.config.Catalog.Lookup(incomingName, operation.ComputeCatalogDeadline(s.config.Loop), func(incoming *shard.Config, err error) {
			if incoming.GetId() == successor.Id {
				operation.RunSteps([]operation.Step{sendCommand, s.newReleaseStep(incomingName, successor.Id)}, done)
			} else {
				done(ignoreReservation(err))
			}
		})
	}
}

// declassify makes err retryable, since it may be about the name that the shard does not have.
func declassify(err error) error {
	if operation.IsPermanent(err) {
		return errors.New(err.Error())
	}
	return err
}

func ignoreReservation(err error) error {
	if errors.Is(err, shard.ErrReserved) {
		return nil
	}
	return err
}

func (s *Service) newReleaseStep(name string, id uint64) operation.Step {
	return func(done func(error)) {
		s.config.Catalog.ReleaseName(name, id, operation.ComputeCatalogDeadline(s.config.Loop), done)
	}
}

// newReserveStep returns the step that follows the erasure of a detached shard's record. If the shard was dropped while
// the catalog gave it its base name, that name refuses requests until a restore, and does not read as empty.
func (s *Service) newReserveStep(dropped *shard.Config) operation.Step {
	renamed := dropped.CloneVT()
	renamed.Name = []byte(topology.FindBaseName(string(dropped.Name)))
	return func(done func(error)) {
		s.config.Catalog.Lookup(string(renamed.Name), operation.ComputeCatalogDeadline(s.config.Loop), func(current *shard.Config, err error) {
			if current.GetId() != dropped.Id {
				done(ignoreReservation(err))
				return
			}
			renamed.Incarnation = current.Incarnation
			s.config.Catalog.DropAndReserve(renamed, operation.ComputeCatalogDeadline(s.config.Loop), done)
		})
	}
}
