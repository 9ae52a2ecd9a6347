package diskspace

import (
	"slices"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/topology"
)

// PollInterval is how often a waiter repeats AddWaiter. One that has not done so for waiterTimeout loses its position.
const (
	PollInterval  = 20 * time.Millisecond
	waiterTimeout = 4 * PollInterval
)

// Waiter is a shard whose leader holds back its next write until that fits on the disk of Node.
type Waiter struct {
	ShardID  uint64
	Node     topology.NodeID
	polledAt mono.Time
}

// Queue holds a node's waiters, oldest first. The zero value is empty.
type Queue struct {
	waiters []*Waiter
	byShard map[uint64]*Waiter
}

// AddWaiter adds shardID at the end, unless it is waiting already.
func (q *Queue) AddWaiter(shardID uint64, node topology.NodeID, now mono.Time) {
	if q.byShard == nil {
		q.byShard = make(map[uint64]*Waiter)
	}
	if q.byShard[shardID] == nil {
		q.byShard[shardID] = &Waiter{ShardID: shardID}
		q.waiters = append(q.waiters, q.byShard[shardID])
	}
	q.byShard[shardID].Node, q.byShard[shardID].polledAt = node, now
}

// RemoveWaiter reports whether shardID was waiting.
func (q *Queue) RemoveWaiter(shardID uint64) bool {
	waiter := q.byShard[shardID]
	if waiter != nil {
		index := slices.Index(q.waiters, waiter)
		q.waiters = slices.Delete(q.waiters, index, index+1)
		delete(q.byShard, shardID)
	}
	return waiter != nil
}

// FindEarlierWaiter returns the first waiter ahead of shardID for a node that isMember accepts, or nil. It removes those that have timed out.
func (q *Queue) FindEarlierWaiter(shardID uint64, now mono.Time, isMember func(topology.NodeID) bool) *Waiter {
	for index := 0; index < len(q.waiters) && q.waiters[index].ShardID != shardID; {
		switch waiter := q.waiters[index]; {
		case now.Sub(waiter.polledAt) >= waiterTimeout:
			q.RemoveWaiter(waiter.ShardID)
		case isMember(waiter.Node):
			return waiter
		default:
			index++
		}
	}
	return nil
}
