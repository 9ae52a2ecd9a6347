package lifecycle

import (
	"cmp"
	"errors"
	"slices"

	"sunkv/internal/shard"
)

var errFencePending = errors.New("a node has not fenced the shard yet")

// advanceForcedDrop reports whether nothing is left to do in the catalog for notice. A forced drop leaves no replica that
// could erase its record, so the nodes of the record shard do that if the operator's command is interrupted.
func (s *Service) advanceForcedDrop(notice *Notice) (isComplete bool) {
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

// eraseFencedRecord frees the name in notice if it still belongs to that shard, under the conditions of retireShard.
func (s *Service) eraseFencedRecord(notice *Notice, done func(error)) {
	id, name := shard.ID(notice.ShardId), string(notice.DroppedName)
	s.config.Catalog.Lookup(name, s.computeCatalogDeadline(), func(first *shard.Config, err error) {
		if first.ShardID() != id {
			if errors.Is(err, shard.ErrReserved) {
				err = nil
			}
			done(err)
			return
		}
		first.Settings = cmp.Or(first.Settings, &shard.Settings{})
		first.Settings.AllowedRegions = notice.AllowedRegions
		runSteps(slices.Concat([]step{s.newFenceCheckStep(id)}, s.listPredecessorSteps(first), []step{s.newEraseStep(first)}), done)
	})
}

func (s *Service) newFenceCheckStep(id shard.ID) step {
	return func(done func(error)) {
		s.collectInventory(&Query{ShardId: uint64(id)}, func(result inventory, err error) {
			if slices.ContainsFunc(result.replicaInfos, func(answer nodeReplicaInfo) bool { return !answer.IsRetired }) {
				err = errFencePending
			}
			done(cmp.Or(err, s.requireMajority(result)))
		})
	}
}
