package staging

import (
	"cmp"
	"slices"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/shard"
)

// idleQuotaShare is the share of the quota that retained and standby copies may hold. The rest is for copies that are
// about to become voters, and for demoted voters until their eviction.
const idleQuotaShare = 0.8

// quota enforces topology.Settings.MaxCopies. Each node holds its copies and learners to a share of the bytes in its
// voters, so the sum over all nodes is bounded without a message.
type quota struct {
	service *Service
	// learners holds the replicas of user shards on this node that are not voters.
	learners   map[shard.ID]*learnerTimes
	learnerIDs shard.IDSet
	// limitBytes is as of the last round. freeBytes is what that round left of it, less the admissions since.
	limitBytes, freeBytes float64
	// admittedBytes counts the admissions during a round, which may have visited their transfers already.
	admittedBytes float64
	// blocked is the most urgent copy that admit has refused. No other takes its capacity, and the next round evicts for it.
	blocked *transfer
}

func (q *quota) initialize(service *Service) {
	q.service, q.learners = service, make(map[shard.ID]*learnerTimes)
}

// OnShardChange implements shard.Observer.
func (q *quota) OnShardChange(id shard.ID) {
	if status, ok := q.service.host.Status(id); ok && !isSystemShard(status.Config.Name) && !status.Config.FindNode(q.service.config.Topology.Self().ID).IsVoter() {
		q.learners[id] = cmp.Or(q.learners[id], &learnerTimes{addedAt: q.service.config.Loop.Now()})
	} else {
		delete(q.learners, id)
	}
	q.learnerIDs.Set(id, q.learners[id] != nil)
}

func (q *quota) isEnabled() bool { return q.service.config.Topology.Settings().MaxCopies > 0 }

// isExemptFromQuota reports that a member waits for the records, or that they serve repair or a pin.
func (t *transfer) isExemptFromQuota() bool {
	return t.catchUp != nil || t.request != nil &&
		(t.request.IsPinned || t.request.Priority == PriorityRepair || t.request.Priority == PriorityRegionRepair)
}

// isIdle reports that the copy is not about to become a replica.
func (t *transfer) isIdle() bool {
	return !t.isExemptFromQuota() && (t.request == nil || t.request.IsStandby)
}

// computeFinalBytes returns the size of the copy once its request is fulfilled.
func (t *transfer) computeFinalBytes() float64 {
	sizeBytes := t.copy.cursor.GetSizeBytes()
	if t.request != nil {
		sizeBytes = max(sizeBytes, t.request.SizeBytes)
	}
	return float64(sizeBytes)
}

// computeMissingBytes returns what the admission of a request adds to the quota's use.
func (t *transfer) computeMissingBytes() float64 {
	if t.request == nil || t.request.isAdmitted {
		return 0
	}
	return t.computeFinalBytes() - float64(t.copy.cursor.GetSizeBytes())
}

// computeAdmittedBytes returns what t holds of the quota.
func (t *transfer) computeAdmittedBytes() float64 {
	return t.computeFinalBytes() - t.computeMissingBytes()
}

// computeNeededBytes returns the free bytes that the admission of t requires. A shard that exceeds the quota by itself
// needs the whole idle share, so that it can still move.
func (q *quota) computeNeededBytes(t *transfer) float64 {
	if t == nil {
		return 0
	}
	return min(t.computeMissingBytes(), idleQuotaShare*q.limitBytes)
}

// admit reports whether a pass may start, and reserves its bytes. The scheduler calls it once a link has capacity, so a
// queued copy holds none of the quota. Only enforce admits a standby copy.
func (q *quota) admit(t *transfer) bool {
	if t.request == nil || t.request.isAdmitted {
		return true
	}
	if q.isEnabled() && !t.isExemptFromQuota() && (t.isIdle() || !q.hasCapacity(t)) {
		return false
	}
	q.freeBytes -= t.computeMissingBytes()
	q.admittedBytes += t.computeMissingBytes()
	t.request.isAdmitted = true
	return true
}

// hasCapacity reports whether t fits beside a blocked copy that goes before it. If not, t may become the blocked copy.
func (q *quota) hasCapacity(t *transfer) bool {
	isFirst := q.blocked == nil || q.blocked == t || t.position.class < q.blocked.position.class
	neededBytes := q.computeNeededBytes(t)
	if !isFirst {
		neededBytes += q.computeNeededBytes(q.blocked)
	}
	// An update of a complete copy always fits.
	if t.copy.cursor.GetBaseIndex() > 0 || neededBytes <= q.freeBytes {
		return true
	}
	if isFirst {
		q.blocked = t
	}
	return false
}

// enforce gives the capacity that learners and incoming voters leave to the idle copies with the most reads per byte, and
// deletes the others.
func (q *quota) enforce(done func()) {
	if !q.isEnabled() {
		done()
		return
	}
	s := q.service
	learnerShare := s.config.Topology.Settings().MaxCopies/shard.VoterCount - 1
	var learnerBytes float64
	q.visitLearners(func(status shard.Status, _ *learnerTimes) { learnerBytes += float64(status.UserBytes) }, func() {
		q.limitBytes = learnerShare * max(float64(s.host.ReplicaBytes())-learnerBytes, 0)
		allocateRest := func() { q.allocateCapacity(q.limitBytes-learnerBytes, done) }
		if learnerBytes > q.limitBytes && s.onRefusal != nil && !s.isEvictionSuspended() {
			q.refuseExcessLearners(allocateRest)
		} else {
			allocateRest()
		}
	})
}

// allocateCapacity divides freeBytes among the transfers.
func (q *quota) allocateCapacity(freeBytes float64, done func()) {
	s := q.service
	var idleIDs []shard.ID
	var idleBytes, availableBytes float64
	keepIdleCopies := func(ids []shard.ID) {
		s.visitTransfers(ids, func(t *transfer) {
			keptBytes := t.computeAdmittedBytes()
			if t.isIdle() {
				keptBytes = q.keepOrEvict(t, availableBytes)
			}
			availableBytes, freeBytes = availableBytes-keptBytes, freeBytes-keptBytes
		}, func() {
			q.finishRound(freeBytes)
			done()
		})
	}
	q.admittedBytes = 0
	s.visitTransfers(s.transferIDs.List(), func(t *transfer) {
		if !t.isIdle() {
			freeBytes -= t.computeAdmittedBytes()
		} else if t.copy.cursor != nil || t.request != nil {
			idleIDs, idleBytes = append(idleIDs, t.id), idleBytes+t.computeFinalBytes()
		}
	}, func() {
		availableBytes = min(idleQuotaShare*q.limitBytes, freeBytes-q.computeNeededBytes(q.blocked))
		if idleBytes <= availableBytes {
			keepIdleCopies(idleIDs)
			return
		}
		s.sortTransfers(idleIDs, s.computeUsefulnessKey, func(ids []shard.ID) {
			slices.Reverse(ids)
			keepIdleCopies(ids)
		})
	})
}

// finishRound offers freeBytes to the blocked copy, and then to the scheduler.
func (q *quota) finishRound(freeBytes float64) {
	q.freeBytes = freeBytes - q.admittedBytes
	if blocked := q.blocked; blocked != nil && (blocked.isIdle() || q.admit(blocked)) {
		q.blocked = nil
	}
	q.service.scheduler.wake()
}

// keepOrEvict admits an idle copy if it fits in availableBytes, and returns the bytes that it holds from now on.
func (q *quota) keepOrEvict(t *transfer, availableBytes float64) float64 {
	s, sizeBytes := q.service, t.computeFinalBytes()
	if sizeBytes <= availableBytes || t.copy.cursor.GetSizeBytes() > 0 && (s.isEvictionSuspended() || !s.mayEvict(t)) {
		if t.request != nil {
			t.request.isAdmitted = true
		}
		return sizeBytes
	}
	if t.request != nil && s.onRefusal != nil {
		s.config.Loop.Defer(func() { s.onRefusal(t.id) })
	}
	s.evictCopy(t)
	return 0
}

// visitLearners is eventloop.VisitInBatches for the replicas that are learners both now and then.
func (q *quota) visitLearners(visit func(shard.Status, *learnerTimes), done func()) {
	eventloop.VisitInBatches(q.service.config.Loop, q.learnerIDs.List(), func(id shard.ID) {
		if status, exists := q.service.host.Status(id); exists && q.learners[id] != nil {
			visit(status, q.learners[id])
		}
	}, done)
}
