package checksum

import (
	"encoding/binary"

	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// A check rebuilds only members, but a retained copy on any node may have the same damage. So after a quarantine has
// ended, each leader sends the shard's quarantine version to every node, until that has no records from an earlier one.

// announcementBytes is the size of a shard id and a quarantine version.
const announcementBytes = 16

// repairAnnouncement is the progress of one shard's announcements since this node became its leader.
type repairAnnouncement struct {
	confirmedVersions map[topology.NodeID]uint64
	isRetryScheduled  bool
}

// announceRepair repeats while a node that is up has not confirmed. The next scan of the schedule covers one that returns.
func (s *Service) announceRepair(id shard.ID, status shard.Status) {
	settings := status.Config.GetSettings()
	version := settings.GetQuarantineVersion()
	if version == 0 || !status.IsLeader || len(settings.QuarantinedReplicas) > 0 {
		delete(s.announcements, id)
		return
	}
	announcement := s.announcements[id]
	if announcement == nil {
		announcement = &repairAnnouncement{confirmedVersions: map[topology.NodeID]uint64{}}
		s.announcements[id] = announcement
	} else if announcement.isRetryScheduled {
		return
	}
	payload := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(id)), version)
	for _, node := range s.config.Topology.Nodes() {
		if node.ID == status.Leader || announcement.confirmedVersions[node.ID] >= version || s.isNodeDown(node.ID) {
			continue
		}
		announcement.isRetryScheduled = true
		s.repaired.Call(node.ID, peer.ClassReplication, payload, callTimeout, func(reply []byte, _ error) {
			if decodeBool(reply) {
				announcement.confirmedVersions[node.ID] = version
			}
		})
	}
	if announcement.isRetryScheduled {
		s.runAfter(retryInterval, func() {
			announcement.isRetryScheduled = false
			current, _ := s.config.Host.Status(id)
			s.announceRepair(id, current)
		})
	}
}

// serveRepaired replies whether this node has no records from before the announced version. A replica that has not
// applied that version can still become such a copy.
func (s *Service) serveRepaired(message peer.Message, reply func([]byte)) {
	if len(message.Payload) != announcementBytes {
		return
	}
	id, version := shard.ID(binary.BigEndian.Uint64(message.Payload)), binary.BigEndian.Uint64(message.Payload[8:])
	hasSupersededCopy := s.config.Copier.SupersedeCopy(id, version)
	// The stored state includes an orphan, and a removed replica whose records the Copier has not received yet.
	state, err := shard.LoadState(s.config.Engine, id)
	reply(encodeBool(err == nil && !hasSupersededCopy && (state == nil || state.Config.GetSettings().GetQuarantineVersion() >= version)))
}
