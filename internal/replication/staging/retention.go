package staging

import (
	"slices"
	"time"

	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// evictionGrace is how long a copy whose request was withdrawn is evicted only for disk space or for the quota. Every
// change of the leader withdraws the requests, and the successor repeats them once it knows the shard's demand.
const evictionGrace = time.Minute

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

// ExcludeCopy is DeleteCopy for a shard that does not allow this region. A complete copy stays until the redundancy check passes.
func (s *Service) ExcludeCopy(id shard.ID) {
	t := s.transfers[id]
	if t == nil {
		return
	}
	if t.request, t.isExcluded = nil, true; s.mayEvict(t) {
		s.DeleteCopy(id)
	} else {
		s.advance(t)
	}
}

// SetUsefulness sets the function that values a copy, as expected reads. The least useful per byte is evicted first.
// Among equals, and without a function, the copy that was updated longest ago is.
func (s *Service) SetUsefulness(computeUsefulness func(Copy) float64) {
	s.computeUsefulness = computeUsefulness
}

// SetRedundancyCheck sets the function that reports whether a quorum of a copy's shard is known to have its data. A
// complete copy is neither evicted nor expired without that, and the function is called again in each round.
func (s *Service) SetRedundancyCheck(isRedundant func(Copy) bool) { s.isRedundant = isRedundant }

// mayEvict is true for an incomplete copy, from which no shard can be recovered.
func (s *Service) mayEvict(t *transfer) bool {
	cursor := t.copy.cursor
	return cursor.GetBaseIndex() == 0 || !cursor.isExact() || s.isRedundant == nil || s.isRedundant(s.describeCopy(t))
}

// FindCopy returns this node's copy of a shard.
func (s *Service) FindCopy(id shard.ID) (Copy, bool) {
	if t := s.transfers[id]; t != nil && t.copy.cursor != nil {
		return s.describeCopy(t), true
	}
	return Copy{}, false
}

func (s *Service) describeCopy(t *transfer) Copy {
	s.countVisit(t)
	cursor := t.copy.cursor
	return Copy{
		ID: t.id, Name: string(cursor.Name), SizeBytes: cursor.SizeBytes, BaseIndex: cursor.BaseIndex, Incarnation: cursor.Incarnation,
		ReplacedID: cursor.Residency.GetReplacedId(), IsRecoverable: cursor.isRecoverable(), IsRequested: t.isRequested(), IsExcluded: t.isExcluded || cursor.IsExcluded,
	}
}

// hasSlotMoved reports whether this node has given the shard's slot to another member, so that no plan will use its copy.
func (s *Service) hasSlotMoved(config *shard.Config) bool {
	clusterView, slot := s.config.Topology, topology.ComputeSlot(string(config.Name))
	self := clusterView.Self()
	return slices.ContainsFunc(config.Members, func(member *shard.Member) bool {
		return member.Region == self.Region && member.Node() != self.ID && member.Node() == clusterView.SlotOwner(self.Region, slot)
	}) && clusterView.Health(self.ID) == topology.Live && slices.Contains(clusterView.EarlierOwners(self.Region, slot), self.ID)
}

func (s *Service) mayBeDamaged(t *transfer) bool {
	return t.copy.cursor != nil && s.IsDamaged(t.id) || t.isSuperseded()
}

// expireTransfers drops requests that were not repeated, spools that no catch-up resumed after a restart, and copies
// that are excluded, vacated, damaged or older than any tombstone.
func (s *Service) expireTransfers(done func()) {
	now := s.config.Loop.Now()
	oldestTime := s.config.Liveness.ClusterTime().Add(-2 * s.config.TombstoneLifetime).UnixMilli()
	s.visitTransfers(s.transferIDs.List(), func(t *transfer) {
		switch {
		case t.request != nil && now.Sub(t.request.renewalTime) > RequestLifetime:
			s.CancelStage(t.id)
		case t.isRequested() || t.isInstalling:
		case t.copy.cursor != nil && (t.isExcluded || t.copy.cursor.IsExcluded):
			s.ExcludeCopy(t.id)
		case t.isVacated && t.copy.cursor != nil && s.mayEvict(t):
			s.DeleteCopy(t.id)
		case s.mayBeDamaged(t) && s.mayEvict(t):
			s.config.Logger.Info("deleting a copy that is damaged or precedes a repair", "shard", string(t.copy.cursor.Name))
			s.DeleteCopy(t.id)
		case t.spool.cursor != nil && now.Sub(s.startTime) > RequestLifetime:
			s.CancelCatchUp(t.id)
		case t.copy.cursor != nil && t.copy.cursor.UpdateTime < oldestTime && s.config.Liveness.IsClusterTimeAgreed() && s.mayEvict(t):
			s.DeleteCopy(t.id)
		}
	}, done)
}

// evictCopies deletes unrequested copies until all copies fit topology.Settings.RetainedShare.
func (s *Service) evictCopies(done func()) {
	var candidateIDs []shard.ID
	var excessBytes float64
	now, deficitBytes := s.config.Loop.Now(), s.computeDiskDeficit()
	isCandidate := func(t *transfer) bool {
		return t.copy.cursor != nil && !t.isRequested() && (now >= t.graceEndTime || deficitBytes > 0)
	}
	evictIfExcess := func(t *transfer) {
		if excessBytes <= 0 || !isCandidate(t) {
			return
		}
		excessBytes -= float64(t.copy.cursor.GetSizeBytes())
		if s.mayEvict(t) {
			s.evictCopy(t)
		}
	}
	s.visitTransfers(s.ListCopyIDs(), func(t *transfer) {
		excessBytes += float64(t.copy.cursor.GetSizeBytes())
		if isCandidate(t) {
			candidateIDs = append(candidateIDs, t.id)
		}
	}, func() {
		excessBytes -= s.config.Topology.Settings().RetainedShare * float64(s.host.ReplicaBytes())
		excessBytes = max(excessBytes, deficitBytes)
		if excessBytes <= 0 || s.isEvictionSuspended() {
			done()
			return
		}
		s.sortTransfers(candidateIDs, s.computeUsefulnessKey, func(ids []shard.ID) { s.visitTransfers(ids, evictIfExcess, done) })
	})
}

// isEvictionSuspended protects a node that restarts on an old disk. It has only copies until repair has turned them
// into replicas again.
func (s *Service) isEvictionSuspended() bool {
	return s.config.Loop.Now().Sub(s.startTime) < 2*convertSeconds(s.config.Topology.Settings().RepairAfterSeconds)
}

func (s *Service) evictCopy(t *transfer) {
	if t.copy.cursor.GetSizeBytes() > 0 {
		s.stats.EvictionCount++
	}
	s.DeleteCopy(t.id)
}

// computeUsefulnessKey puts the copy with the fewest expected reads per byte first.
func (s *Service) computeUsefulnessKey(t *transfer) sortKey {
	key := sortKey{updateTime: t.copy.cursor.GetUpdateTime(), id: t.id}
	if s.computeUsefulness != nil && t.copy.cursor != nil {
		key.value = s.computeUsefulness(s.describeCopy(t)) / max(t.computeFinalBytes(), 1)
	}
	return key
}
