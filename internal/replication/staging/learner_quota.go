package staging

import (
	"cmp"
	"slices"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/shard"
)

const (
	// MaxExemptLearnerBytes is the size up to which a learner is added without admission, and is never evicted.
	MaxExemptLearnerBytes = 1 << 20
	// Within learnerGrace, a leader promotes a new learner, or removes one that this node has refused.
	learnerGrace = 10 * time.Second
	// refusalInterval separates the refusals of a learner that its leader keeps, for a pin or as an incoming voter.
	refusalInterval = time.Minute
)

// learnerTimes holds when a replica was first seen as a learner, and when this node last asked for its removal, or 0.
type learnerTimes struct{ addedAt, refusedAt mono.Time }

type rankedLearner struct {
	id                      shard.ID
	times                   *learnerTimes
	sizeBytes, readsPerByte float64
}

// refuseExcessLearners keeps the learners with the most reads per byte that fit the quota, and asks for the removal of the others.
func (q *quota) refuseExcessLearners(done func()) {
	s, now := q.service, q.service.config.Loop.Now()
	var candidates []rankedLearner
	var exemptBytes uint64
	q.visitLearners(func(status shard.Status, times *learnerTimes) {
		id := status.Config.ShardID()
		isKept := times.refusedAt != 0 && now.Sub(times.refusedAt) > learnerGrace && now.Sub(times.refusedAt) < refusalInterval
		switch {
		case now.Sub(times.addedAt) < learnerGrace:
		case isKept || status.UserBytes <= MaxExemptLearnerBytes:
			exemptBytes += status.UserBytes
		default:
			candidate := rankedLearner{id: id, times: times, sizeBytes: float64(status.UserBytes)}
			if s.computeUsefulness != nil {
				candidate.readsPerByte = s.computeUsefulness(Copy{ID: id, Name: string(status.Config.Name)}) / candidate.sizeBytes
			}
			candidates = append(candidates, candidate)
		}
	}, func() {
		q.refuseLeastUseful(candidates, q.limitBytes-float64(exemptBytes))
		done()
	})
}

// refuseLeastUseful asks for the removal of the candidates that do not fit in freeBytes.
func (q *quota) refuseLeastUseful(candidates []rankedLearner, freeBytes float64) {
	s, now := q.service, q.service.config.Loop.Now()
	slices.SortFunc(candidates, func(a, b rankedLearner) int {
		return cmp.Or(cmp.Compare(b.readsPerByte, a.readsPerByte), cmp.Compare(a.id, b.id))
	})
	for _, candidate := range candidates {
		// As in an admission, one shard may exceed the quota by itself.
		if times := candidate.times; min(candidate.sizeBytes, idleQuotaShare*q.limitBytes) <= freeBytes {
			freeBytes -= candidate.sizeBytes
		} else if times.refusedAt == 0 || now.Sub(times.refusedAt) >= refusalInterval {
			times.refusedAt = now
			s.config.Loop.Defer(func() { s.onRefusal(candidate.id) })
		}
	}
}
