package checksum

import (
	"cmp"
	"slices"

	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// updateQuarantine stops the members of added from serving, lets those of released serve, and then calls done. If no
// leader confirms that within maxAttemptCount retry intervals, the next pass repeats it. If the quarantine has changed since
// the pass began, another pass replaces done.
func (c *check) updateQuarantine(added, released []*memberSum, done func()) {
	s := c.service
	request := &Quarantine{ShardId: uint64(c.id), AddedReplicas: listReplicaIDs(added), ReleasedReplicas: listReplicaIDs(released), BaseVersion: c.tally.quarantineVersion}
	if kept := c.findRequestedMember(); kept != nil {
		request.KeptReplica = kept.replicaID
	}
	deadline := s.config.Loop.Now().Add(maxAttemptCount * retryInterval)
	var sendRequest func(isRetry bool)
	receiveReply := func(encoded []byte, _ error) {
		reply := &QuarantineReply{}
		switch isValid := reply.UnmarshalVT(encoded) == nil; {
		case isValid && reply.IsOutdated:
			c.startPass()
		case isValid && reply.IsApplied || s.config.Loop.Now() >= deadline:
			done()
		default:
			s.runAfter(permitInterval, func() { sendRequest(true) })
		}
	}
	sendRequest = func(isRetry bool) {
		s.config.Resolve(c.request.Name, isRetry, func(_ shard.ID, leader topology.NodeID, err error) {
			if err != nil {
				receiveReply(nil, err)
				return
			}
			s.quarantine.Call(leader, peer.ClassReplication, peer.Marshal(request), retryInterval, receiveReply)
		})
	}
	sendRequest(false)
}

func listReplicaIDs(members []*memberSum) (ids []uint64) {
	for _, member := range members {
		ids = append(ids, member.replicaID)
	}
	return ids
}

// serveQuarantine replies with a QuarantineReply.
func (s *Service) serveQuarantine(message peer.Message, reply func([]byte)) {
	request := &Quarantine{}
	if request.UnmarshalVT(message.Payload) != nil {
		return
	}
	status, _ := s.config.Host.Status(shard.ID(request.ShardId))
	if !status.IsLeader {
		reply(nil)
		return
	}
	settings := cmp.Or(status.Config.Settings.CloneVT(), &shard.Settings{})
	archiveID := cmp.Or(request.ConflictingArchive, settings.ConflictingArchive)
	if request.KeptReplica != 0 {
		archiveID = 0
	} else if archiveID != 0 {
		request.ReleasedReplicas, settings.KeptReplica = nil, 0
		for _, member := range status.Config.Members {
			request.AddedReplicas = append(request.AddedReplicas, member.ReplicaId)
		}
	}
	ids := slices.DeleteFunc(slices.Concat(settings.QuarantinedReplicas, request.AddedReplicas), func(id uint64) bool {
		return slices.Contains(request.ReleasedReplicas, id) || status.Config.FindReplica(id) == nil
	})
	slices.Sort(ids)
	ids = slices.Compact(ids)
	keptID := cmp.Or(request.KeptReplica, settings.KeptReplica)
	if len(ids) == 0 {
		keptID = 0
	}
	isApplied := slices.Equal(ids, settings.QuarantinedReplicas) && keptID == settings.KeptReplica && archiveID == settings.ConflictingArchive
	isOutdated := !isApplied && settings.QuarantineVersion > request.BaseVersion
	if !isApplied && settings.QuarantineVersion == request.BaseVersion {
		settings.QuarantinedReplicas, settings.KeptReplica, settings.QuarantineVersion = ids, keptID, request.BaseVersion+1
		if settings.ConflictingArchive = archiveID; request.ConflictingArchive != 0 {
			settings.ReportedArchives = append(settings.ReportedArchives, archiveID)
		}
		// If the leader is busy, the next request tries again.
		_ = s.config.Host.UpdateSettings(status.Config.ShardID(), settings)
	}
	reply(peer.Marshal(&QuarantineReply{IsApplied: isApplied, IsOutdated: isOutdated}))
}

// trackQuarantine follows a change of a local replica. The end of a quarantine ends this node's warning, whichever node
// has coordinated the repair.
func (s *Service) trackQuarantine(id shard.ID) {
	status, exists := s.config.Host.Status(id)
	s.announceRepair(id, status)
	if len(status.Config.GetSettings().GetQuarantinedReplicas()) > 0 {
		s.quarantinedShards[id] = true
		s.handOffIfQuarantined(id)
	} else if s.quarantinedShards[id] {
		if delete(s.quarantinedShards, id); exists {
			delete(s.divergent, string(status.Config.Name))
		}
	}
}

// handOffIfQuarantined moves the leadership of a quarantined replica to a voter that serves, if there is one.
func (s *Service) handOffIfQuarantined(id shard.ID) {
	status, _ := s.config.Host.Status(id)
	isQuarantined := func(node topology.NodeID) bool {
		return status.Config.IsQuarantined(status.Config.FindNode(node).GetReplicaId())
	}
	if !status.IsLeader || !isQuarantined(status.Leader) || s.pendingHandoffs[id] {
		return
	}
	targets := slices.DeleteFunc(status.Config.ListVoterNodes(status.Leader), isQuarantined)
	if len(targets) == 0 {
		return
	}
	s.pendingHandoffs[id] = true
	_ = slices.ContainsFunc(targets, func(node topology.NodeID) bool { return s.config.Host.TransferLeader(id, node) == nil })
	s.runAfter(permitInterval, func() {
		delete(s.pendingHandoffs, id)
		s.handOffIfQuarantined(id)
	})
}
