package checksum

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// updateSettings sends update to the leader for up to maxAttemptCount retry intervals, and then calls done. If the
// quarantine has changed since comparison began, another pass replaces done, because members may have been rebuilt.
func (c *check) updateSettings(comparison *Comparison, update *SettingsUpdate, done func(isApplied bool)) {
	s := c.service
	update.ShardId, update.BaseVersion = uint64(c.id), comparison.Config.GetSettings().GetQuarantineVersion()
	deadline := s.config.Loop.Now().Add(maxAttemptCount * retryInterval)
	var sendRequest func(isRetry bool)
	receiveReply := func(encoded []byte, _ error) {
		reply := &SettingsReply{}
		switch isValid := reply.UnmarshalVT(encoded) == nil; {
		case isValid && reply.IsOutdated:
			c.startPass()
		case isValid && reply.IsApplied || s.config.Loop.Now() >= deadline:
			done(reply.IsApplied)
		default:
			s.runAfter(permitInterval, func() { sendRequest(true) })
		}
	}
	sendRequest = func(isRetry bool) {
		s.config.Resolve(c.request.Name, c.id, isRetry, func(_ shard.ID, leader topology.NodeID, err error) {
			if err != nil {
				receiveReply(nil, err)
				return
			}
			s.settings.Call(leader, peer.ClassReplication, peer.Marshal(update), retryInterval, receiveReply)
		})
	}
	sendRequest(false)
}

// serveSettingsUpdate replies with a SettingsReply.
func (s *Service) serveSettingsUpdate(message peer.Message, reply func([]byte)) {
	update := &SettingsUpdate{}
	if update.UnmarshalVT(message.Payload) != nil {
		return
	}
	status, _ := s.config.Host.Status(shard.ID(update.ShardId))
	if !status.IsLeader {
		reply(nil)
		return
	}
	current := cmp.Or(status.Config.Settings, &shard.Settings{})
	next := current.CloneVT()
	update.applyArchiveConflict(status.Config, next)
	update.applyQuarantine(status.Config, next)
	if update.KeptReplica != 0 && next.QuarantineVersion != current.QuarantineVersion {
		next.KeptVersion = next.QuarantineVersion
	}
	update.applySumEpoch(next)
	isApplied := proto.Equal(next, current)
	if !isApplied && current.QuarantineVersion == update.BaseVersion {
		// If the leader is busy, the next request tries again.
		_ = s.config.Host.UpdateSettings(status.Config.ShardID(), next)
	}
	reply(peer.Marshal(&SettingsReply{IsApplied: isApplied, IsOutdated: !isApplied && current.QuarantineVersion > update.BaseVersion}))
}

func (u *SettingsUpdate) applyQuarantine(config *shard.Config, settings *shard.Settings) {
	ids := slices.DeleteFunc(slices.Concat(settings.QuarantinedReplicas, u.QuarantinedReplicas), func(id uint64) bool {
		return slices.Contains(u.ReleasedReplicas, id) || config.FindReplica(id) == nil
	})
	slices.Sort(ids)
	ids = slices.Compact(ids)
	keptID := cmp.Or(u.KeptReplica, settings.KeptReplica)
	if len(ids) == 0 {
		keptID = 0
	}
	if !slices.Equal(ids, settings.QuarantinedReplicas) || keptID != settings.KeptReplica {
		settings.QuarantinedReplicas, settings.KeptReplica = ids, keptID
		settings.QuarantineVersion++
	}
}

// applyArchiveConflict makes u quarantine all members while an archive contradicts them, until an operator keeps one.
func (u *SettingsUpdate) applyArchiveConflict(config *shard.Config, settings *shard.Settings) {
	if u.ConflictingArchive != 0 {
		if u.BaseVersion = settings.QuarantineVersion; !slices.Contains(settings.ReportedArchives, u.ConflictingArchive) {
			settings.ConflictingArchive, settings.ReportedArchives = u.ConflictingArchive, append(settings.ReportedArchives, u.ConflictingArchive)
		}
	}
	if u.KeptReplica != 0 {
		settings.ConflictingArchive = 0
		settings.OverruledReplicas = slices.DeleteFunc(slices.Clone(settings.UncomparedReplicas), func(id uint64) bool { return config.FindReplica(id).IsVoter() })
	} else if settings.ConflictingArchive != 0 {
		u.QuarantinedReplicas, u.ReleasedReplicas, settings.KeptReplica = listReplicaIDs(config.Members), nil, 0
	}
}

func (u *SettingsUpdate) applySumEpoch(settings *shard.Settings) {
	if u.SumBase == nil && u.SumEpoch > settings.SumEpoch || u.SumEpoch == settings.SumEpoch && settings.AwaitsSumBase() {
		settings.SumEpoch, settings.SumBase, settings.AcceptsDamage = u.SumEpoch, u.SumBase, u.SumBase == nil && u.KeptReplica != 0
	}
}
