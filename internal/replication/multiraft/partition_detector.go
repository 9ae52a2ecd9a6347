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
}

func (d *partitionDetector) DurableSequence() uint64 {
	defer d.partition.UnlockNode(d.partition.LockNode())
	return d.detector.DurableSequence()
}

func (d *partitionDetector) ObserveSequence(from topology.NodeID, boot topology.BootID, sequence uint64) bool {
	defer d.partition.UnlockNode(d.partition.LockNode())
	isAccepted := d.detector.ObserveSequence(from, boot, sequence)
	d.hasStoredSequence = d.detector.HasStoredSequence(from)
	return isAccepted
}

func (d *partitionDetector) MaySend(node topology.NodeID) bool {
	defer d.partition.UnlockNode(d.partition.LockNode())
	return d.detector.MaySend(node)
}
