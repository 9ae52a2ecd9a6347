package checksum

import (
	"encoding/binary"
	"slices"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// A check rebuilds only members, but a retained copy on any node may have the same wrong apply. So after a quarantine has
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
	hasAllVoters := s.hasAllVoters(id, status)
	for _, node := range s.config.Topology.Nodes() {
		if node.ID == status.Leader || announcement.confirmedVersions[node.ID] >= version || s.isNodeDown(node.ID) {
			continue
		}
		announcement.isRetryScheduled = true
		if hasAllVoters {
			s.relayNetwork.Send(node.ID, peer.ClassReplication, kindRepairAnnouncement, encodeAnnouncement(id, version))
		}
	}
	if announcement.isRetryScheduled {
		s.runAfter(retryInterval, func() {
			announcement.isRetryScheduled = false
			current, _ := s.config.Host.Status(id)
			s.announceRepair(id, current)
		})
	}
}

// hasAllVoters reports whether every voter is up and caught up, and none was replaced without a comparison. Otherwise the
// others may share copied damage, so that a copy from before the repair has the only intact records.
func (s *Service) hasAllVoters(id shard.ID, leader shard.Status) bool {
	return !leader.Config.HasUncomparedFormerVoter() && !slices.ContainsFunc(leader.Config.ListVoterNodes(leader.Leader), func(node topology.NodeID) bool {
		return s.isNodeDown(node) || !s.config.Host.Progress(id, node).IsCaughtUp
	})
}

func encodeAnnouncement(id shard.ID, version uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(id)), version)
}

func decodeAnnouncement(payload []byte) (id shard.ID, version uint64, isValid bool) {
	if len(payload) != announcementBytes {
		return 0, 0, false
	}
	return shard.ID(binary.BigEndian.Uint64(payload)), binary.BigEndian.Uint64(payload[8:]), true
}

// receiveRepairAnnouncement confirms the announced version if this node has no records from before it.
func (s *Service) receiveRepairAnnouncement(message peer.Message) {
	id, version, isValid := decodeAnnouncement(message.Payload)
	if !isValid {
		return
	}
	// The stored state covers all that can still become such a copy: a lagging replica, an orphan and a removed replica.
	var state *shard.State
	s.config.Loop.Submit(eventloop.QueueScan, func() (err error) {
		state, err = shard.LoadState(s.config.Engine, id)
		return err
	}, func() {
		if !s.config.Copier.SupersedeCopy(id, version) && (state == nil || state.Config.GetSettings().GetQuarantineVersion() >= version) {
			s.relayNetwork.Send(message.From, peer.ClassReplication, kindRepairConfirmation, encodeAnnouncement(id, version))
		}
	})
}

func (s *Service) receiveRepairConfirmation(message peer.Message) {
	id, version, isValid := decodeAnnouncement(message.Payload)
	if announcement := s.announcements[id]; isValid && announcement != nil {
		announcement.confirmedVersions[message.From] = max(announcement.confirmedVersions[message.From], version)
	}
}
