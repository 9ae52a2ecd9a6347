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

// IsRecovering implements shard.Host.
func (h *Host) IsRecovering() bool { return h.config.Liveness.IsRecovering() }

// OnPeerChange implements liveness.Observer.
func (h *Host) OnPeerChange(node topology.NodeID) {
	h.Links.OnPeerChange(node)
	h.notifyCaches(node)
	n := &h.notifier
	if slices.Contains(n.nextNodes, node) {
		return
	}
	if n.nextNodes = append(n.nextNodes, node); len(n.nextNodes) > 1 || n.remainingCount > 0 {
		return
	}
	if delay := n.nextPassTime.Sub(h.config.Loop.Now()); delay > 0 {
		n.timer.Reset(delay)
	} else {
		h.continuePeerPass()
	}
}

func (h *Host) continuePeerPass() {
	h.readClock()
	n := &h.notifier
	if n.remainingCount == 0 {
		n.nodes, n.nextNodes, n.remainingCount = n.nextNodes, nil, len(h.groupOrder)
	}
	end := min(n.remainingCount, len(h.groupOrder))
	n.remainingCount = max(end-notifyBatchCount, 0)
	for _, g := range h.groupOrder[n.remainingCount:end] {
		h.countVisit(g)
		switch {
		case !g.NotifyPeerChange(n.nodes):
		case g.IsActive():
			h.markDirtyUnlessBusy(g)
		default:
			h.markBackground(g)
		}
	}
	if n.remainingCount > 0 {
		n.timer.Reset(0)
		return
	}
	delay := min(time.Duration(len(h.groupOrder)/passDelayGroupCount)*passDelay, maxPassDelay)
	if n.nextPassTime = h.config.Loop.Now().Add(delay); len(n.nextNodes) > 0 {
		n.timer.Reset(delay)
	}
}
