package checksum

import (
	"slices"

	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// quarantineIfDamaged makes a local replica that does not match its record sum stop serving at once. It queues the
// repair, and asks for the quarantine until a leader has committed that.
func (s *Service) quarantineIfDamaged(id shard.ID) {
	isDamaged := s.config.Copier.IsDamaged(id)
	s.config.Host.SetDamaged(id, isDamaged)
	if !isDamaged || s.pendingQuarantines[id] {
		return
	}
	status, _ := s.config.Host.Status(id)
	replicaID := status.Config.FindNode(s.config.Topology.Self().ID).GetReplicaId()
	if replicaID == 0 || status.Config.IsQuarantined(replicaID) {
		return
	}
	name := string(status.Config.Name)
	if s.recordDifference(name) {
		s.runAfter(confirmationDelay, func() { s.schedule.repairs.add(name) })
	}
	if status.Leader != 0 {
		update := &SettingsUpdate{ShardId: uint64(id), BaseVersion: status.Config.GetSettings().GetQuarantineVersion(), QuarantinedReplicas: []uint64{replicaID}}
		s.settings.Call(status.Leader, peer.ClassReplication, peer.Marshal(update), retryInterval, func([]byte, error) {})
	}
	s.pendingQuarantines[id] = true
	s.runAfter(permitInterval, func() {
		delete(s.pendingQuarantines, id)
		s.quarantineIfDamaged(id)
	})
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
		delete(s.quarantinedShards, id)
		if exists {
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
