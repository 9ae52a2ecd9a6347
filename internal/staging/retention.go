package staging

import (
	"cmp"
	"slices"
	"time"

	"sunkv/internal/shard"
)

// DeleteCopy withdraws a Request and deletes the copy, unless a catch-up uses it.
func (s *Service) DeleteCopy(id shard.ID) {
	t := s.transfers[id]
	if t == nil {
		return
	}
	t.request = nil
	if t.catchUp == nil {
		t.copy.discard()
	}
	s.advance(t)
}

// SetUsefulness sets the function that values a copy, as expected reads. The least useful per byte is evicted first.
// Among equals, and without a function, the copy that was updated longest ago is.
func (s *Service) SetUsefulness(computeUsefulness func(Copy) float64) {
	s.computeUsefulness = computeUsefulness
}

// FindCopy returns this node's copy of a shard.
func (s *Service) FindCopy(id shard.ID) (Copy, bool) {
	if t := s.transfers[id]; t != nil && t.copy.cursor != nil {
		return t.describeCopy(), true
	}
	return Copy{}, false
}

// ListCopies returns all copies, sorted by ID.
func (s *Service) ListCopies() []Copy {
	var copies []Copy
	for _, t := range s.listTransfers() {
		if t.copy.cursor != nil {
			copies = append(copies, t.describeCopy())
		}
	}
	return copies
}

func (t *transfer) describeCopy() Copy {
	cursor := t.copy.cursor
	return Copy{ID: t.id, Name: string(cursor.Name), SizeBytes: cursor.SizeBytes, BaseIndex: cursor.BaseIndex, IsRequested: t.isRequested()}
}

// expireTransfers drops requests that were not repeated, spools that no catch-up resumed after a restart, and copies
// that are older than any tombstone.
func (s *Service) expireTransfers(transfers []*transfer) {
	now := s.config.Loop.Now()
	oldestTime := s.config.Liveness.ClusterTime().Add(-2 * s.config.TombstoneLifetime).UnixMilli()
	for _, t := range transfers {
		switch {
		case t.request != nil && now.Sub(t.request.renewalTime) > RequestLifetime:
			s.CancelStage(t.id)
		case t.isRequested() || t.isInstalling:
		case t.spool.cursor != nil && now.Sub(s.startTime) > RequestLifetime:
			s.CancelCatchUp(t.id)
		case t.copy.cursor != nil && t.copy.cursor.UpdateTime < oldestTime && s.config.Liveness.IsClusterTimeAgreed():
			s.DeleteCopy(t.id)
		}
	}
}

type evictionCandidate struct {
	transfer *transfer
	// value is the usefulness per byte.
	value float64
}

// evictCopies deletes unrequested copies until all copies fit the disk budget.
func (s *Service) evictCopies(transfers []*transfer) {
	settings, now := s.config.Topology.Settings(), s.config.Loop.Now()
	// A node that restarts on an old disk has only copies until repair has turned them into replicas again.
	if now.Sub(s.startTime) < 2*time.Duration(settings.RepairAfterSeconds*float64(time.Second)) {
		return
	}
	var candidates []evictionCandidate
	var excessBytes float64
	for _, t := range transfers {
		excessBytes += float64(t.copy.cursor.GetSizeBytes())
		if t.copy.cursor != nil && !t.isRequested() {
			candidates = append(candidates, evictionCandidate{transfer: t})
		}
	}
	// Summing the replicas visits each, so a recent sum suffices to find that nothing must go.
	if len(candidates) == 0 || now.Sub(s.replicaBytesTime) < listInterval && excessBytes <= settings.RetainedShare*float64(s.replicaBytes) {
		return
	}
	s.replicaBytes, s.replicaBytesTime = s.sumReplicaBytes(), now
	if excessBytes -= settings.RetainedShare * float64(s.replicaBytes); excessBytes <= 0 {
		return
	}
	s.sortCandidates(candidates)
	for _, candidate := range candidates {
		if excessBytes <= 0 {
			return
		}
		excessBytes -= float64(candidate.transfer.copy.cursor.GetSizeBytes())
		s.stats.EvictionCount++
		s.DeleteCopy(candidate.transfer.id)
	}
}

func (s *Service) sortCandidates(candidates []evictionCandidate) {
	if s.computeUsefulness != nil {
		for index := range candidates {
			description := candidates[index].transfer.describeCopy()
			candidates[index].value = s.computeUsefulness(description) / float64(max(description.SizeBytes, 1))
		}
	}
	slices.SortStableFunc(candidates, func(a, b evictionCandidate) int {
		return cmp.Or(cmp.Compare(a.value, b.value), cmp.Compare(a.transfer.copy.cursor.GetUpdateTime(), b.transfer.copy.cursor.GetUpdateTime()))
	})
}

func (s *Service) sumReplicaBytes() (totalBytes uint64) {
	for _, id := range s.host.ListShards() {
		status, _ := s.host.Status(id)
		totalBytes += status.UserBytes
	}
	return totalBytes
}
