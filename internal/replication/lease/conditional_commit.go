package lease

import (
	"math"

	"sunkv/internal/shard"
)

// This file holds the safety rules of conditional commits, which docs/internals/hot-keys.md numbers.

// Acknowledgements is what a leader has received in its term.
type Acknowledgements struct {
	Leader uint64
	// FindAck returns the highest acknowledgement of another member, and FindAcked the index that any holder has acknowledged.
	FindAck   func(replica uint64) *Ack
	FindAcked func(replica uint64) uint64
}

// ComputeConditionalIndex is rule C1. It returns the index that a quorum of config would commit if receiver held no grant.
// The log of receiver counts only as far as it has acknowledged it.
func (g *Grantor) ComputeConditionalIndex(config *shard.Config, acks Acknowledgements, receiver uint64) (index uint64) {
	findAcked := func(holder uint64) uint64 {
		if holder == receiver {
			return math.MaxUint64
		}
		return acks.FindAcked(holder)
	}
	findCounted := func(member *shard.Member) uint64 {
		if member.ReplicaId == acks.Leader {
			return acks.FindAcked(acks.Leader)
		}
		return g.ComputeCommitLimit(acks.FindAck(member.ReplicaId).ComputeLimit(findAcked), findAcked)
	}
	for _, member := range config.Members {
		if counted := findCounted(member); counted > index && config.HasQuorum(func(other *shard.Member) bool { return findCounted(other) >= counted }) {
			index = counted
		}
	}
	return index
}

// Rule C2. The leader passes the highest conditional index to ComputeVisibleLimit, and publishes that limit first (rule 13).

// Rule C3. Only the receiver gets the index, as the commit index of an append that names the entry. Raft refuses that
// append unless the receiver has the entry, and its reads therefore wait for it too.
