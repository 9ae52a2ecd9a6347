package multiraft

import (
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// partitionDetector is a peerlink.Detector that holds the node lock during each call.
type partitionDetector struct {
	detector  shard.RollbackDetector
	partition eventloop.Partition
	// hasStoredSequence is HasStoredSequence for the sender of the current batch.
	hasStoredSequence bool
	// openAt holds the result of CountStops when MaySend was last true. Only the node loop closes a contact.
	openAt map[topology.NodeID]int64
}

func (d *partitionDetector) DurableSequence() uint64 {
	return d.detector.DurableSequence()
}

func (d *partitionDetector) ObserveSequence(from topology.NodeID, boot topology.BootID, sequence uint64) bool {
	defer d.partition.UnlockNode(d.partition.LockNode())
	isAccepted := d.detector.ObserveSequence(from, boot, sequence)
	d.hasStoredSequence = d.detector.HasStoredSequence(from)
	return isAccepted
}

func (d *partitionDetector) MaySend(node topology.NodeID) bool {
	stopCount := d.partition.CountStops()
	if stopCount != 0 && d.openAt[node] == stopCount {
		return true
	}
	defer d.partition.UnlockNode(d.partition.LockNode())
	isOpen := d.detector.MaySend(node)
	if isOpen && stopCount != 0 {
		d.openAt[node] = stopCount
	}
	return isOpen
}
