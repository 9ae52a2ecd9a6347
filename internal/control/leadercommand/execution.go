package leadercommand

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"sunkv/internal/control/operation"
	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
)

func (s *Service) serveCommand(message peer.Message, send func([]byte)) {
	var command Command
	if command.UnmarshalVT(message.Payload) != nil {
		return
	}
	id, deadline := shard.ID(command.ShardId), s.config.Loop.Now().Add(commandCallTimeout/2)
	var attempt func()
	attempt = func() {
		s.executeCommand(&command, func(err error) {
			if status, exists := s.config.Host.Status(id); exists && hasOtherName(status.Config, &command) {
				send(peer.Marshal(&CommandReply{HasOtherName: true}))
			} else if status.IsLeader && needsRetry(err) && s.config.Loop.Now() < deadline {
				// A retry by the sender would cost two round trips, and repeat the records of a load.
				operation.RunAfter(s.config.Loop, localRetryDelay, attempt)
			} else {
				send(peer.Marshal(s.buildReply(id, err)))
			}
		})
	}
	attempt()
}

func (s *Service) executeCommand(command *Command, reply func(error)) {
	id := shard.ID(command.ShardId)
	status, _ := s.config.Host.Status(id)
	switch {
	case !status.IsLeader || !status.HasLease || hasOtherName(status.Config, command):
		reply(shard.ErrBusy)
	case command.Action == Command_ACTION_BARRIER && status.Config.IsQuarantined(status.Config.FindNode(status.Leader).GetReplicaId()):
		reply(errors.New("its replicas differ: run sunkv shard check"))
	case command.Action == Command_ACTION_BARRIER && status.Config.IsDetached() && status.Config.Phase() == shard.Phase_PHASE_SERVING:
		reply(nil) // No write follows the entry that led to this state.
	case command.Action == Command_ACTION_BARRIER:
		s.runBarrier(id, reply)
	case command.Action == Command_ACTION_LOAD:
		s.acceptLoad(status.Config, &shard.Write{IsLoad: true, Payload: command.Records, FragmentEnd: command.FragmentEnd}, reply)
	case command.Action == Command_ACTION_COPY_TOKENS:
		reply(s.config.CopyTokens(status.Config, command.Renamed.GetSuccessorId()))
	case command.Action == Command_ACTION_IMPORT_TOKENS:
		s.config.Host.Propose(id, &shard.Write{AllKeys: true, Payload: command.Records}, func(outcome shard.Outcome, _ []byte) {
			if outcome == shard.OutcomeLoading {
				outcome = shard.OutcomeRedirect
			}
			reply(convertOutcome(outcome))
		})
	case status.IsChanging:
		reply(shard.ErrBusy)
	case command.Action == Command_ACTION_RENAME:
		reply(s.rename(status.Config, command))
	case status.Config.GetSettings().GetSuccessorId() != 0:
		reply(shard.ErrBusy) // Its replicas must finish the switch.
	case command.Action == Command_ACTION_SET_PHASE:
		reply(s.setPhase(status.Config, command.Phase))
	case command.Action == Command_ACTION_CANCEL_LOAD && status.Config.Phase() == shard.Phase_PHASE_SERVING:
		reply(nil)
	case command.Action == Command_ACTION_CANCEL_LOAD:
		reply(s.setPhase(status.Config, shard.Phase_PHASE_DROPPED))
	case command.Action == Command_ACTION_SET_REGIONS:
		reply(s.setRegions(status.Config, command.AllowedRegions))
	}
}

func needsRetry(err error) bool {
	return errors.Is(err, shard.ErrBusy) || errors.Is(err, ErrHashingTokens)
}

func (s *Service) buildReply(id shard.ID, err error) *CommandReply {
	status, exists := s.config.Host.Status(id)
	switch {
	case !exists || needsRetry(err):
		return &CommandReply{NeedsRetry: true, IsHashingTokens: errors.Is(err, ErrHashingTokens)}
	case err != nil:
		return &CommandReply{Error: err.Error()}
	}
	config := status.Config.WithTermEpoch(shard.ComputeTermEpoch(status.Term))
	return &CommandReply{Config: config, AppliedIndex: status.AppliedIndex, Leader: uint64(s.config.Topology.Self().ID)}
}

// convertOutcome returns nil if a request was served, or refused only because the shard is loading.
func convertOutcome(outcome shard.Outcome) error {
	if outcome == shard.OutcomeDone || outcome == shard.OutcomeLoading {
		return nil
	}
	if outcome == shard.OutcomeDiskFull {
		return errors.New("the disk of one of the shard's nodes is nearly full")
	}
	return shard.ErrBusy
}

// runBarrier runs an empty read of all keys, which waits for every write that may have been acknowledged.
func (s *Service) runBarrier(id shard.ID, done func(error)) {
	request := &kv.Request{Keys: kv.Keys{All: true}, Deadline: s.config.Loop.Now().Add(commandCallTimeout)}
	s.config.Host.Read(id, request, func(outcome shard.Outcome, _ []byte) { done(convertOutcome(outcome)) })
}

func (s *Service) acceptLoad(config *shard.Config, load *shard.Write, done func(error)) {
	if load.FragmentEnd > peer.MaxPayloadBytes {
		done(fmt.Errorf("a fragment ends at byte %d of its record, expected at most %d", load.FragmentEnd, peer.MaxPayloadBytes))
		return
	}
	if err := shard.VisitRecords(load.Payload, func(_, _ []byte) {}); err != nil || config.Phase() != shard.Phase_PHASE_LOADING {
		// A concurrent restore of the same Origin may have completed the shard.
		done(err)
		return
	}
	s.queueLoad(config.ShardID(), load, done)
}

// updateSettings proposes a change, and returns shard.ErrBusy so that the sender asks again for its result.
func (s *Service) updateSettings(config *shard.Config, change func(*shard.Settings)) error {
	settings := cmp.Or(config.Settings.CloneVT(), &shard.Settings{})
	change(settings)
	return cmp.Or(s.config.Host.UpdateSettings(config.ShardID(), settings), shard.ErrBusy)
}

func (s *Service) setPhase(config *shard.Config, phase shard.Phase) error {
	if config.Phase() == phase {
		s.returnLeadership(config.ShardID(), s.config.Loop.Now().Add(CommandTimeout))
		return nil
	}
	var hashedIndex uint64
	if phase == shard.Phase_PHASE_DROPPED {
		var err error
		if hashedIndex, err = s.config.HashTokens(config); err != nil {
			return err
		}
	}
	return s.updateSettings(config, func(settings *shard.Settings) {
		if settings.Phase = phase; phase == shard.Phase_PHASE_DROPPED {
			settings.DropTimestampMs, settings.HashedTokenIndex = s.config.Liveness.ClusterTime().UnixMilli(), hashedIndex
			if settings.HasRestoredRegions {
				settings.AllowedRegions = settings.InheritedRegions
			}
		}
		settings.HasRestoredRegions, settings.InheritedRegions = false, nil
	})
}

// returnLeadership hands a loaded shard back to its first voter once that has caught up, until deadline. The load can
// cause an election, and the planner moves no shard without demand.
func (s *Service) returnLeadership(id shard.ID, deadline mono.Time) {
	status, _ := s.config.Host.Status(id)
	home := status.Config.FindReplica(1).Node()
	if status.IsLeader && home != 0 && home != status.Leader && s.config.Loop.Now() < deadline && errors.Is(s.config.Host.TransferLeader(id, home), shard.ErrBusy) {
		operation.RunAfter(s.config.Loop, operation.RetryDelay, func() { s.returnLeadership(id, deadline) })
	}
}

func (s *Service) setRegions(config *shard.Config, regions []string) error {
	if slices.Equal(config.GetSettings().GetAllowedRegions(), regions) {
		return nil
	}
	for _, region := range s.config.ListPinnedRegions(config) {
		if len(regions) > 0 && !slices.Contains(regions, region) {
			return fmt.Errorf("shard %q is pinned to %q, which is not among the regions %q: unpin it first", config.Name, region, regions)
		}
	}
	return s.updateSettings(config, func(settings *shard.Settings) {
		settings.AllowedRegions, settings.HasUnannouncedRegions, settings.HasRestoredRegions = regions, true, false
	})
}
