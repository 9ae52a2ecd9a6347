package controller

import (
	"slices"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	reviewBatchCount = 256
	reviewInterval   = 20 * time.Millisecond
	// reviewPeriodPerShard is about ten times the cost of a plan.
	reviewPeriodPerShard = 500 * time.Microsecond
)

// review plans every shard again after a change of health or of a round trip. An overloaded node changes its health
// several times a second, so reviews are spread and spaced: otherwise they would overload its peers too.
type review struct {
	timer     eventloop.Timer
	remaining []shard.ID
	// isRequested reports a change since the last review began. The next one begins at notBefore or later.
	isRequested bool
	notBefore   mono.Time
	startCount  int
	// consulted holds the nodes whose health any plan has depended on.
	consulted map[topology.NodeID]bool
	// usedHealth holds what plans have read since the last poll.
	usedHealth map[nodeHealth]bool
}

func (r *review) recordConsulted(node topology.NodeID, health topology.Health) {
	if r.consulted == nil {
		r.consulted, r.usedHealth = make(map[topology.NodeID]bool), make(map[nodeHealth]bool)
	}
	r.consulted[node], r.usedHealth[nodeHealth{node, health}] = true, true
}

// pollUsedHealth reports whether a plan since the last poll has read a health that is outdated. A comparison of two polls
// misses a health that began and ended between them.
func (s *Service) pollUsedHealth() (isOutdated bool) {
	for used := range s.view.review.usedHealth {
		isOutdated = isOutdated || s.config.Topology.Health(used.id) != used.health
	}
	clear(s.view.review.usedHealth)
	return isOutdated
}

// concernsPlans reports whether the nodes differ from previous in one that matters to this node's shards. In a large
// cluster, most nodes do not.
func (s *Service) concernsPlans(previous []nodeHealth) bool {
	peers := s.config.ListPeers()
	return !slices.EqualFunc(previous, s.view.nodes, func(a, b nodeHealth) bool {
		return a == b || a.id == b.id && !s.view.review.consulted[a.id] && !slices.Contains(peers, a.id)
	})
}

// requestReview plans every shard again soon.
func (s *Service) requestReview() {
	r := &s.view.review
	if r.timer == nil {
		r.timer = s.config.Loop.NewTimer(s.continueReview)
	}
	if r.isRequested = true; len(r.remaining) == 0 {
		r.timer.Reset(r.notBefore.Sub(s.config.Loop.Now()))
	}
}

func (s *Service) continueReview() {
	r, now := &s.view.review, s.config.Loop.Now()
	if len(r.remaining) == 0 {
		r.remaining, r.isRequested = s.ledIDs.List(), false
		r.startCount++
		r.notBefore = now.Add(time.Duration(len(r.remaining)) * reviewPeriodPerShard)
	}
	count := min(len(r.remaining), reviewBatchCount)
	for _, id := range r.remaining[:count] {
		if led := s.shards[id]; led != nil {
			s.config.Demand.RequestReports(led.subscription)
			s.schedule.Add(id, 0)
		}
	}
	if r.remaining = r.remaining[count:]; len(r.remaining) > 0 {
		r.timer.Reset(reviewInterval)
		return
	}
	if r.remaining = nil; r.isRequested {
		s.requestReview()
	}
}
