package virtualtime

import (
	"fmt"

	"sunkv/internal/platform/eventloop"
)

// visitCounter counts the replicas that the running callback has visited. Callbacks take no virtual time, so no latency
// would reveal one that blocks a real loop.
type visitCounter struct {
	// mark identifies the callback.
	mark              eventloop.VisitMark
	count, totalCount int
	// isActive is false while a test calls the services directly.
	isActive bool
}

func (n *Node) runCallback(callback func()) {
	n.visits = visitCounter{mark: n.visits.mark + 1, totalCount: n.visits.totalCount, isActive: true}
	callback()
	n.visits.isActive = false
}

// TotalVisitCount returns the sum of the replicas that each callback of this boot has visited.
func (n *Node) TotalVisitCount() int { return n.visits.totalCount }

// CountVisit implements eventloop.Loop. It panics beyond eventloop.MaxVisitCount, so that the stack names the callback.
func (n *Node) CountVisit(mark *eventloop.VisitMark) {
	if !n.visits.isActive || *mark == n.visits.mark {
		return
	}
	*mark = n.visits.mark
	n.visits.totalCount++
	if n.visits.count++; n.visits.count > eventloop.MaxVisitCount {
		panic(fmt.Errorf("a callback of node %s has visited more than MaxVisitCount=%d replicas", n.Self.Name, eventloop.MaxVisitCount))
	}
}
