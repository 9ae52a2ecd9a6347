package multiraft

import (
	"slices"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/topology"
)

const (
	// notifyBatchCount is how many replicas one loop iteration tells of liveness events. Telling all at once would delay
	// heartbeats on a node with many replicas, and so cause more such events.
	notifyBatchCount = 4096
	// After a pass, further events accumulate for passDelay per passDelayGroupCount replicas, which is over ten times the
	// duration of the pass, and at most for maxPassDelay. On congested links, a node has hundreds of events per second.
	passDelay           = 4 * time.Millisecond
	passDelayGroupCount = 1024
	maxPassDelay        = 50 * time.Millisecond
)

// notifier tells the replicas of liveness events, in passes that each cover all waiting nodes. A pass runs through groupOrder
// from the end, because a removal moves the last group forward. Leases expire by the clock, and never depend on it.
type notifier struct {
	// nodes belong to the current pass, and nextNodes have had an event since it began.
	nodes, nextNodes []topology.NodeID
	remainingCount   int
	nextPassTime     mono.Time
	timer            eventloop.Timer
}

func (p *Partition) notifyGroups(node topology.NodeID) {
	n := &p.notifier
	if slices.Contains(n.nextNodes, node) {
		return
	}
	if n.nextNodes = append(n.nextNodes, node); len(n.nextNodes) > 1 || n.remainingCount > 0 {
		return
	}
	if delay := n.nextPassTime.Sub(p.loop.Now()); delay > 0 {
		n.timer.Reset(delay)
	} else {
		p.continuePeerPass()
	}
}

func (p *Partition) continuePeerPass() {
	p.readClock()
	n := &p.notifier
	if n.remainingCount == 0 {
		n.nodes, n.nextNodes, n.remainingCount = n.nextNodes, nil, len(p.groupOrder)
	}
	end := min(n.remainingCount, len(p.groupOrder))
	n.remainingCount = max(end-notifyBatchCount, 0)
	for _, g := range p.groupOrder[n.remainingCount:end] {
		p.countVisit(g)
		switch {
		case !g.NotifyPeerChange(n.nodes):
		case g.IsActive():
			p.markDirtyUnlessBusy(g)
		default:
			p.markBackground(g)
		}
	}
	if n.remainingCount > 0 {
		n.timer.Reset(0)
		return
	}
	delay := min(time.Duration(len(p.groupOrder)/passDelayGroupCount)*passDelay, maxPassDelay)
	if n.nextPassTime = p.loop.Now().Add(delay); len(n.nextNodes) > 0 {
		n.timer.Reset(delay)
	}
}
