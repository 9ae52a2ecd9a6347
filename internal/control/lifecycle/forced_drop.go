package lifecycle

import (
	"cmp"
	"errors"
	"slices"

	"sunkv/internal/control/inventory"
	"sunkv/internal/control/noticelog"
	"sunkv/internal/control/operation"
	"sunkv/internal/shard"
)

var errFencePending = errors.New("a node has not fenced the shard yet")

// AdvanceForcedDrop reports whether nothing is left to do in the catalog for notice. A forced drop leaves no replica that
// could erase its record, so the nodes of the record shard do that if the operator's command is interrupted.
func (s *Service) AdvanceForcedDrop(notice *noticelog.Notice) (isComplete bool) {
	id, name := shard.ID(notice.ShardId), string(notice.DroppedName)
	if !notice.IsForced || name == "" {
		return true
	}
	isErased, isStarted := s.erasures[id]
	if _, hasRecordShard := s.config.Host.Status(s.config.Catalog.FindRecordShardID(name)); isErased || !hasRecordShard && !isStarted {
		delete(s.erasures, id)
		return true
	}
	if !isStarted {
		s.erasures[id] = false
		s.eraseFencedRecord(notice, func(err error) {
			if s.erasures[id] = true; err != nil {
				delete(s.erasures, id)
			}
		})
	}
	return false
}

// eraseFencedRecord frees the name in notice if it still belongs to that shard, under the conditions of inventory.Operator.RetireShard.
func (s *Service) eraseFencedRecord(notice *noticelog.Notice, done func(error)) {
	id, name := shard.ID(notice.ShardId), string(notice.DroppedName)
	s.config.Catalog.Lookup(name, operation.ComputeCatalogDeadline(s.config.Loop), func(first *shard.Config, err error) {
		if first.ShardID() != id {
			if errors.Is(err, shard.ErrReserved) {
				err = nil
			}
			done(err)
			return
		}
		first.Settings = cmp.Or(first.Settings, &shard.Settings{})
		first.Settings.AllowedRegions = notice.AllowedRegions
		operation.RunSteps(slices.Concat([]operation.Step{s.newFenceCheckStep(id)}, s.listPredecessorSteps(first), []operation.Step{s.newEraseStep(first)}), done)
	})
}

func (s *Service) newFenceCheckStep(id shard.ID) operation.Step {
	return func(done func(error)) {
		s.inventory.Collect(&inventory.Query{ShardId: uint64(id)}, func(result inventory.Inventory, err error) {
			if slices.ContainsFunc(result.ReplicaInfos, func(answer inventory.Answer) bool { return !answer.IsRetired }) {
				err = errFencePending
			}
			done(cmp.Or(err, s.inventory.RequireMajority(result)))
		})
	}
}
