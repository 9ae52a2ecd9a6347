package reconciliation

import (
	"cmp"
	"slices"

	"sunkv/internal/control/catalog"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

func (s *Service) placeHolds() {
	gate := s.config.Gate
	gate.Hold(shard.HoldForkCheck, s.needsForkCheck)
	gate.Hold(shard.HoldMissedFence, s.hasMissedFence)
	gate.Hold(shard.HoldDropCheck, s.needsDropCheck)
	gate.Hold(shard.HoldUnreconciledRecord, s.hasUnreconciledRecord)
	gate.Hold(shard.HoldUnreadNotices, s.needsUnreadNotices)
}

func (s *Service) needsForkCheck(request shard.GateRequest) bool {
	if request.Config == nil {
		return false
	}
	// The missed notices are read during the check, although the Gate tests no further hold.
	s.config.Notices.LearnSequence(s.config.Detector.PeerFenceSequence())
	return s.forks.holdsReplica(request.Config)
}

func (s *Service) hasMissedFence(request shard.GateRequest) bool {
	sequence := s.config.Detector.PeerFenceSequence()
	if string(request.Config.GetName()) == topology.ClusterShardName {
		// The missed notices are read from this shard, unless a recovery has replaced it.
		return catalog.IsFromLaterEpoch(sequence, request.Config)
	}
	return request.Config != nil && sequence > s.config.Notices.StoredPosition().Sequence
}

func (s *Service) needsDropCheck(request shard.GateRequest) bool {
	// A replica without a configuration is checked when a candidate asks for its vote.
	if !s.config.Detector.HasWaivers() || request.Config == nil && request.Action == shard.ActionStart {
		return false
	}
	candidateConfig := &shard.Config{Id: uint64(request.ID), Members: []*shard.Member{{NodeId: uint64(request.Candidate)}}}
	return s.awaitsDropCheck(cmp.Or(request.Config, candidateConfig), request.NamedVoters...)
}

func (s *Service) hasUnreconciledRecord(request shard.GateRequest) bool {
	indexes := s.config.Notices.StoredPosition().UnreconciledIndexes
	if len(indexes) == 0 || request.Config == nil {
		return false
	}
	name := string(request.Config.Name)
	return !topology.IsSystemShard(name) && slices.Contains(indexes, s.findRecordShardIndex(name))
}

// needsUnreadNotices reports whether this node has waived one of the voters of request, and has not read all notices.
func (s *Service) needsUnreadNotices(request shard.GateRequest) bool {
	_, termEpoch := s.config.Detector.FindTermEpochs(append(request.Config.ListVoterNodes(0), request.NamedVoters...)...)
	if termEpoch == 0 || s.isSystemShard(request.ID) {
		return false
	}
	s.config.Notices.LearnSequence(s.config.Detector.NoticeSequence())
	return s.config.Notices.IsBehind()
}
