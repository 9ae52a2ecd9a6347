package controller

import (
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// ReviewCount returns how often the Service has begun to plan all its shards after a change of health.
func (s *Service) ReviewCount() int { return s.view.review.startCount }

type resizingHost struct {
	shard.Host
	id        shard.ID
	sizeBytes uint64
}

func (h resizingHost) Status(id shard.ID) (shard.Status, bool) {
	status, ok := h.Host.Status(id)
	if id == h.id {
		status.UserBytes = h.sizeBytes
	}
	return status, ok
}

// OverrideShardBytes makes the Service plan and request copies as if the shard had sizeBytes.
func (s *Service) OverrideShardBytes(id shard.ID, sizeBytes uint64) {
	s.config.Host = resizingHost{s.config.Host, id, sizeBytes}
}

type suspectingTopology struct {
	topology.Topology
	suspect topology.NodeID
}

func (t suspectingTopology) Health(node topology.NodeID) topology.Health {
	if node == t.suspect {
		return topology.Suspect
	}
	return t.Topology.Health(node)
}

// SuspectNode makes only this Service suspect node, until the result is called.
func (s *Service) SuspectNode(node topology.NodeID) (endSuspicion func()) {
	original := s.config.Topology
	s.config.Topology = suspectingTopology{original, node}
	return func() { s.config.Topology, s.view.nextSequence = original, 0 }
}
