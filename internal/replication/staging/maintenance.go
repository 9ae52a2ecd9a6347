package staging

import (
	"cmp"
	"time"

	"github.com/google/btree"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/shard"
)

// maintenanceInterval is the time between rounds of expiry, eviction and sweeping.
const maintenanceInterval = time.Second

// runMaintenance starts a round, unless the last one is still running. With more than eventloop.VisitBatchCount transfers,
// a round spans callbacks, so each step tests a transfer again before it acts on it.
func (s *Service) runMaintenance() {
	s.maintenanceTimer.Reset(eventloop.AlignDelay(s.config.Loop, maintenanceInterval))
	s.deleteAbandonedArchives()
	if !s.isMaintaining {
		s.runMaintenanceSteps(s.expireTransfers, s.evictCopies, s.allocateDiskSpace, s.quota.enforce, s.checkProgress)
	}
}

func (s *Service) runMaintenanceSteps(steps ...func(done func())) {
	s.isMaintaining = len(steps) > 0
	if s.isMaintaining {
		steps[0](func() { s.runMaintenanceSteps(steps[1:]...) })
	} else {
		s.sweeper.checkShards()
	}
}

// checkProgress commits the overdue bulk batches, and updates the result of CountOversizedCopies.
func (s *Service) checkProgress(done func()) {
	oversizedCount := 0
	s.visitTransfers(s.transferIDs.List(), func(t *transfer) {
		if s.isBulkOverdue(t) {
			s.advance(t)
		}
		if t.isExemptFromQuota() && !s.hasDiskSpace(t) {
			oversizedCount++
		}
	}, func() {
		s.oversizedCount = oversizedCount
		done()
	})
}

// visitTransfers is eventloop.VisitInBatches for those of ids that still have a transfer.
func (s *Service) visitTransfers(ids []shard.ID, visit func(*transfer), done func()) {
	eventloop.VisitInBatches(s.config.Loop, ids, func(id shard.ID) {
		if t := s.transfers[id]; t != nil {
			s.countVisit(t)
			visit(t)
		}
	}, done)
}

func (s *Service) countVisit(t *transfer) { s.config.Loop.CountVisit(&t.visitMark) }

// sortKey orders transfers by its fields.
type sortKey struct {
	value      float64
	updateTime int64
	id         shard.ID
}

func (k sortKey) precedes(other sortKey) bool {
	return cmp.Or(cmp.Compare(k.value, other.value), cmp.Compare(k.updateTime, other.updateTime), cmp.Compare(k.id, other.id)) < 0
}

// sortTransfers gives done the ids in the order of computeKey. It sorts in the batches of visitTransfers.
func (s *Service) sortTransfers(ids []shard.ID, computeKey func(*transfer) sortKey, done func(sortedIDs []shard.ID)) {
	const treeDegree = 32
	keys := btree.NewG(treeDegree, sortKey.precedes)
	s.visitTransfers(ids, func(t *transfer) { keys.ReplaceOrInsert(computeKey(t)) }, func() {
		sortedIDs := make([]shard.ID, 0, keys.Len())
		keys.Ascend(func(key sortKey) bool {
			sortedIDs = append(sortedIDs, key.id)
			return true
		})
		done(sortedIDs)
	})
}
