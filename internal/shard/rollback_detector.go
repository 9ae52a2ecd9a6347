package shard

import (
	"sunkv/internal/topology"
)

// RecordWriter is the part of storage.Batch that a RollbackDetector needs.
type RecordWriter interface {
	Put(key, value []byte)
	Delete(key []byte)
}

// RollbackDetector keeps a node that restarted on an old copy of its disk out of its shards. Methods are called on the event
// loop.
type RollbackDetector interface {
	// PrepareSync is called for each synced batch of Raft state. write adds the next write sequence to the batch on a
	// worker, and the Host calls onDurable on the loop afterwards, before it sends any message that depends on the batch.
	PrepareSync() (write func(RecordWriter), onDurable func())
	// DurableSequence returns the write sequence that outgoing batches of shard messages carry.
	DurableSequence() uint64
	// ObserveSequence records the sequence of an incoming batch. If it returns false, the batch is dropped, except for releases of grants.
	ObserveSequence(from topology.NodeID, boot topology.BootID, sequence uint64) bool
	// HasStoredSequence reports whether the last sequence observed from node is durable. If not, it is once the batch of
	// the next PrepareSync is. Until then, no acknowledgment from node may commit an entry.
	HasStoredSequence(node topology.NodeID) bool
	// MaySend reports whether a batch of shard messages may be sent to node. If it returns false, the batch is dropped.
	MaySend(node topology.NodeID) bool
	// NeedsLearnerLog reports whether a replica with these other voters must not elect a leader whose log is behind that of
	// learner, because this node and one of voters have rebooted together.
	NeedsLearnerLog(voters []topology.NodeID, learner topology.NodeID) bool
	// SetUncomparedLearners lists the nodes whose learners may still be ahead of a local replica, and whether a replica waits
	// for an answer of each. For all other nodes, NeedsLearnerLog is false until the next cold boot.
	SetUncomparedLearners(isAwaited map[topology.NodeID]bool)
	// FindTermEpochs returns zeros unless this node serves without the check of one of nodes. Otherwise own is above the
	// term epoch of any entry that it has lost, and first is the term epoch of the earliest such waiver of any node.
	FindTermEpochs(nodes ...topology.NodeID) (first, own uint32)
	// Abandon restarts the node under a new id. Its replicas become orphans.
	Abandon(cause error)
}
