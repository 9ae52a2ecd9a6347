package campaign

import (
	"cmp"
	"slices"
	"time"

	"github.com/google/btree"

	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/replica"
	"sunkv/internal/topology"
)

const (
	// yieldDuration is how long second choices wait for the next batch of the preferred voter, beyond a round trip.
	yieldDuration = 400 * time.Millisecond
	treeDegree    = 16
)

type entry[Group any] struct {
	group Group
	replica.CampaignRequest
	sequence uint64
}

// isBusier orders shards by their last write, which is all that a follower knows of their load, and then by their log's length.
func isBusier[Group any](a, b entry[Group]) bool {
	return cmp.Or(cmp.Compare(b.LastActive, a.LastActive), cmp.Compare(b.LastIndex, a.LastIndex), cmp.Compare(a.sequence, b.sequence)) < 0
}

// pairQueue holds the groups whose elections need the same other node, so that their messages share batches.
type pairQueue[Group any] struct {
	voter topology.NodeID
	// isSecondChoice reports that voter should lead these shards. They then wait until yieldUntil.
	isSecondChoice bool
	yieldUntil     mono.Time
	entries        *btree.BTreeG[entry[Group]]
}

func (q *pairQueue[Group]) peekBusiest() entry[Group] {
	busiest, _ := q.entries.Min()
	return busiest
}

func (s *Scheduler[Group]) findQueue(voter topology.NodeID, isSecondChoice bool) *pairQueue[Group] {
	for _, q := range s.queues {
		if q.voter == voter && q.isSecondChoice == isSecondChoice {
			return q
		}
	}
	return nil
}

// Add queues group, which must not be queued already, for a call of Config.Permit.
func (s *Scheduler[Group]) Add(group Group, request replica.CampaignRequest) {
	q := s.findQueue(request.Voter, request.IsSecondChoice)
	if q == nil {
		q = &pairQueue[Group]{voter: request.Voter, isSecondChoice: request.IsSecondChoice, entries: btree.NewG(treeDegree, isBusier[Group])}
		if q.isSecondChoice {
			s.extendYield(q)
		}
		s.queues = append(s.queues, q)
		s.scheduleBatch()
	}
	s.sequence++
	q.entries.ReplaceOrInsert(entry[Group]{group: group, CampaignRequest: request, sequence: s.sequence})
}

// RecordRivalCampaign reports that voter has begun to campaign for a shard that is queued here. While it works through its own
// queue, the shards for which this node is the second choice keep waiting.
func (s *Scheduler[Group]) RecordRivalCampaign(voter topology.NodeID) {
	if q := s.findQueue(voter, true); q != nil {
		s.extendYield(q)
	}
}

func (s *Scheduler[Group]) extendYield(q *pairQueue[Group]) {
	q.yieldUntil = s.clock.Now.Add(yieldDuration + s.config.Liveness.BaseRoundTrip(q.voter))
}

// selectQueue returns the queue with the busiest shard among those that do not yield, or nil.
func (s *Scheduler[Group]) selectQueue() (selected *pairQueue[Group]) {
	s.queues = slices.DeleteFunc(s.queues, func(q *pairQueue[Group]) bool { return q.entries.Len() == 0 })
	for _, q := range s.queues {
		if s.clock.Now >= q.yieldUntil && (selected == nil || isBusier(q.peekBusiest(), selected.peekBusiest())) {
			selected = q
		}
	}
	return selected
}

// scheduleBatch sets the timer to the first time at which the pace and a queue allow a batch.
func (s *Scheduler[Group]) scheduleBatch() {
	if len(s.queues) > 0 {
		first := slices.MinFunc(s.queues, func(a, b *pairQueue[Group]) int { return cmp.Compare(a.yieldUntil, b.yieldUntil) })
		s.timer.Reset(max(s.nextBatchAt, first.yieldUntil, s.clock.Now).Sub(s.clock.Now))
	}
}
