package controller

import (
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// deferredStage is a request for a copy of a shard that still has an orphan on this node.
type deferredStage struct {
	leader  topology.NodeID
	request *StageBatch_Request
}

// resumeStage starts the deferred copy of a shard whose orphan may be gone. The leader would ask again only after
// minRequestInterval.
func (s *Service) resumeStage(id shard.ID) {
	deferred, ok := s.deferredStages[id]
	if !ok {
		return
	}
	delete(s.deferredStages, id)
	if _, progress := s.startStaging(deferred.leader, deferred.request); progress.IsReady {
		s.readyNotices.Add(deferred.leader, stageOutcome{id: id})
	}
}
