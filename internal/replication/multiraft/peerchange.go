package multiraft

import (
	"slices"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/topology"
)

// notifyBatchCount is how many replicas one loop iteration tells of liveness events. Telling all at once would delay
// heartbeats on a node with many replicas, and so cause more such events.
const notifyBatchCount = 4096

// peerPass tells the replicas of a liveness event of node. It runs through groupOrder from the end, because a
// removal moves the last group forward.
type peerPass struct {
	node           topology.NodeID
	remainingCount int
	// mustRepeat reports a later event, which the replicas behind this pass have missed.
	mustRepeat bool
}

// notifier holds the unfinished passes, which run round-robin. Leases expire by the clock, and never depend on them.
type notifier struct {
	passes []peerPass
	timer  eventloop.Timer
}

// IsRecovering implements shard.Host.
func (h *Host) IsRecovering() bool { return h.config.Liveness.IsRecovering() }

// OnPeerChange implements liveness.Observer.
func (h *Host) OnPeerChange(node topology.NodeID) {
	h.cancelResync(node)
	h.notifyCaches(node)
	n := &h.notifier
	if index := slices.IndexFunc(n.passes, func(pass peerPass) bool { return pass.node == node }); index >= 0 {
		n.passes[index].mustRepeat = true
		return
	}
	if n.passes = append(n.passes, peerPass{node: node, remainingCount: len(h.groupOrder)}); len(n.passes) == 1 {
		h.continuePeerPass()
	}
}

func (h *Host) continuePeerPass() {
	h.readClock()
	n := &h.notifier
	pass := n.passes[0]
	n.passes = slices.Delete(n.passes, 0, 1)
	end := min(pass.remainingCount, len(h.groupOrder))
	pass.remainingCount = max(end-notifyBatchCount, 0)
	for _, g := range h.groupOrder[pass.remainingCount:end] {
		h.countVisit(g)
		switch {
		case !g.NotifyPeerChange(pass.node):
		case g.IsActive():
			h.markDirtyUnlessBusy(g)
		default:
			h.markBackground(g)
		}
	}
	if pass.remainingCount == 0 && pass.mustRepeat {
		pass.remainingCount, pass.mustRepeat = len(h.groupOrder), false
	}
	if pass.remainingCount > 0 {
		n.passes = append(n.passes, pass)
	}
	if len(n.passes) > 0 {
		n.timer.Reset(0)
	}
}
