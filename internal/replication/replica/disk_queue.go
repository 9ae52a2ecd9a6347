package replica

import (
	"slices"

	"sunkv/internal/platform/mono"
	"sunkv/internal/topology"
)

// diskWaiter is a leader whose next write waits for the disk of node.
type diskWaiter struct {
	leader   *core
	node     topology.NodeID
	polledAt mono.Time
}

// diskQueue holds a node's waiters, oldest first.
type diskQueue struct {
	waiters  []*diskWaiter
	byLeader map[*core]*diskWaiter
}

func (q *diskQueue) addWaiter(leader *core, node topology.NodeID) {
	if q.byLeader == nil {
		q.byLeader = make(map[*core]*diskWaiter)
	}
	if q.byLeader[leader] == nil {
		q.byLeader[leader] = &diskWaiter{leader: leader}
		q.waiters = append(q.waiters, q.byLeader[leader])
	}
	q.byLeader[leader].node, q.byLeader[leader].polledAt = node, leader.env.Now
}

// removeWaiter reports whether leader was waiting.
func (q *diskQueue) removeWaiter(leader *core) bool {
	waiter := q.byLeader[leader]
	if waiter != nil {
		index := slices.Index(q.waiters, waiter)
		q.waiters = slices.Delete(q.waiters, index, index+1)
		delete(q.byLeader, leader)
	}
	return waiter != nil
}

// findEarlierWaiter returns the first waiter ahead of leader for the disk of one of leader's members, or nil. It forgets
// those that have stopped polling.
func (q *diskQueue) findEarlierWaiter(leader *core) *diskWaiter {
	for index := 0; index < len(q.waiters) && q.waiters[index].leader != leader; {
		switch waiter := q.waiters[index]; {
		case waiter.leader.IsRemoved() || leader.env.Now.Sub(waiter.polledAt) >= 4*diskPollInterval:
			q.removeWaiter(waiter.leader)
		case leader.state.Config.FindNode(waiter.node) != nil:
			return waiter
		default:
			index++
		}
	}
	return nil
}
