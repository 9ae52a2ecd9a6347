package lifecycle

import (
	"errors"
	"slices"
	"time"

	"sunkv/internal/control/catalog"
	"sunkv/internal/control/noticelog"
	"sunkv/internal/control/operation"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	// followerDelay is how long the followers of a dropped or replaced shard leave the remaining steps to its leader.
	followerDelay = 5 * time.Second
	// recheckDelay follows an attempt to finish a change.
	recheckDelay = time.Second
)

// findUnfinished returns the configuration of id if this node should complete a change that the shard has committed.
// The shard's own replicas do that, so it does not depend on the operator's connection or node.
func (s *Service) findUnfinished(id shard.ID) (config *shard.Config, isLeader bool) {
	replica, _ := s.config.Host.Inspect(id)
	settings := replica.Config.GetSettings()
	isUnannounced := settings.GetHasUnannouncedRegions() || settings.GetPredecessorId() != 0 && settings.Phase == shard.Phase_PHASE_SERVING
	if replica.IsFenced || settings.GetPhase() != shard.Phase_PHASE_DROPPED && settings.GetSuccessorId() == 0 && (!isUnannounced || !replica.IsLeader) {
		return nil, false
	}
	return replica.Config, replica.IsLeader
}

// OnShardChange implements shard.Observer.
func (s *Service) OnShardChange(id shard.ID) {
	s.Reconciliation.UpdateLeadership(id)
	if config, isLeader := s.findUnfinished(id); isLeader {
		s.unfinished.Add(id, 0)
	} else if config != nil {
		s.unfinished.Add(id, followerDelay)
	} else {
		delete(s.announcedSwitches, id)
	}
}

func (s *Service) finishChange(id shard.ID) {
	config, _ := s.findUnfinished(id)
	if config == nil || s.isFinishing[id] {
		return
	}
	steps := s.listAnnouncementSteps(config)
	if config.Phase() == shard.Phase_PHASE_DROPPED {
		steps = []operation.Step{func(done func(error)) { s.finishDrop(config, done) }}
	} else if config.Settings.SuccessorId != 0 {
		steps = []operation.Step{func(done func(error)) { s.copyRemainingTokens(config, done) }, func(done func(error)) { s.finishSwitch(config, done) }}
	}
	s.isFinishing[id] = true
	operation.RunSteps(steps, func(error) {
		operation.RunAfter(s.config.Loop, recheckDelay, func() {
			delete(s.isFinishing, id)
			s.OnShardChange(id)
		})
	})
}

func newDropNotice(config *shard.Config) *noticelog.Notice {
	return &noticelog.Notice{
		ShardId: config.Id, Retires: true, Purges: true, DroppedName: config.Name, Incarnation: config.Incarnation,
		AllowedRegions: config.Settings.GetAllowedRegions(), DropTimestampMs: config.Settings.GetDropTimestampMs(),
	}
}

// newEraseStep first purges the predecessors in the record. A serving shard's own settings no longer list them, although
// a replica that was written to after its fence stays.
func (s *Service) newEraseStep(config *shard.Config) operation.Step {
	eraseRecord := func(done func(error)) {
		s.config.Catalog.Drop(config, operation.ComputeCatalogDeadline(s.config.Loop), done)
	}
	if config.IsDetached() {
		steps := []operation.Step{eraseRecord, s.newReserveStep(config)}
		eraseRecord = func(done func(error)) { operation.RunSteps(steps, done) }
	}
	if config.Settings.GetOrigin() == nil {
		return eraseRecord
	}
	return func(done func(error)) {
		s.config.Catalog.Lookup(string(config.Name), operation.ComputeCatalogDeadline(s.config.Loop), func(first *shard.Config, err error) {
			switch {
			case first.GetId() == config.Id:
				operation.RunSteps(append(s.listPredecessorSteps(first), eraseRecord), done)
			case ignoreReservation(err) == nil && config.IsDetached():
				eraseRecord(done)
			default:
				done(ignoreReservation(err))
			}
		})
	}
}

func (s *Service) listPredecessorSteps(config *shard.Config) (steps []operation.Step) {
	for _, id := range config.ListPredecessorIDs() {
		notice := &noticelog.Notice{ShardId: id, Retires: true, Purges: true}
		if config.Phase() == shard.Phase_PHASE_SERVING {
			notice.FenceTimestampMs = config.Settings.FenceTimestampMs
		}
		steps = append(steps, s.notices.NewAppendStep(notice))
	}
	return steps
}

// listAnnouncementSteps returns the steps that tell all nodes of the settings in config, and then record that.
func (s *Service) listAnnouncementSteps(config *shard.Config) (steps []operation.Step) {
	id, announced := config.ShardID(), config.Settings
	isServing := announced.Phase == shard.Phase_PHASE_SERVING
	if isServing {
		steps = s.listPredecessorSteps(config)
	}
	if announced.HasUnannouncedRegions {
		notice := &noticelog.Notice{ShardId: config.Id, AllowedRegions: announced.AllowedRegions, SettingsVersion: announced.Version, RestrictedName: config.Name}
		steps = append(steps, s.notices.NewAppendStep(notice), func(done func(error)) {
			record := &catalog.Record{Version: announced.Version, Value: peer.Marshal(notice)}
			s.config.Store.Put(topology.ClusterShardName, noticelog.EncodeRegionsKey(id), record, operation.ComputeCatalogDeadline(s.config.Loop), func(_ *catalog.Record, err error) { done(err) })
		})
	}
	return append(steps, s.newClearStep(id, announced))
}

// newClearStep returns the step that removes from the settings the work that announced called for.
func (s *Service) newClearStep(id shard.ID, announced *shard.Settings) operation.Step {
	return s.newSettingsStep(id, func(settings *shard.Settings) {
		if announced.Phase == shard.Phase_PHASE_SERVING {
			settings.PredecessorId, settings.EarlierPredecessorIds = 0, nil
		}
		if announced.HasUnannouncedRegions && slices.Equal(settings.AllowedRegions, announced.AllowedRegions) {
			settings.HasUnannouncedRegions = false
		}
	})
}

// newSettingsStep returns the step that proposes a change of the settings of id. It fails unless this node leads.
func (s *Service) newSettingsStep(id shard.ID, change func(*shard.Settings)) operation.Step {
	return func(done func(error)) {
		status, _ := s.config.Host.Status(id)
		if !status.IsLeader {
			done(shard.ErrBusy)
			return
		}
		settings := status.Config.Settings.CloneVT()
		change(settings)
		if err := s.config.Host.UpdateSettings(id, settings); errors.Is(err, shard.ErrBusy) {
			operation.RunAfter(s.config.Loop, operation.RetryDelay, func() { s.newSettingsStep(id, change)(done) })
		} else {
			done(err)
		}
	}
}
