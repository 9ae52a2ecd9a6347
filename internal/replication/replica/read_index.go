package replica

import "sunkv/internal/replication/lease"

// A follower cannot tell whether an entry in its log has committed, and a slow holder can delay that commit for seconds.
// Asking the leader bounds the wait of a read by the round trip that forwarding it would take (rule 12).

// indexWait is the state of a read that waits for the application of an entry.
type indexWait struct {
	waitIndex uint64
	// queryID identifies the KIND_READ_INDEX that was sent after waitIndex was chosen, or is 0.
	queryID uint64
}

func (w *indexWait) lowerIndex(response *Message) {
	if w.queryID == response.Sequence {
		w.waitIndex = min(w.waitIndex, response.Index)
	}
}

// queryCommitIndex returns the id of a query for a read that waits for waitIndex, or 0 if none would shorten the wait.
func (q *requests) queryCommitIndex(waitIndex uint64, input *readInput) (queryID uint64) {
	leader := q.findPeer(q.leader)
	if waitIndex <= q.commit || leader == nil {
		return 0
	}
	if input.queryID == 0 {
		// A random id matches no response to an earlier query, replica or boot.
		input.queryID = q.env.Rand.Uint64() | 1
		q.send(leader.Peer, &Message{Kind: Kind_KIND_READ_INDEX, Sequence: input.queryID})
	}
	return input.queryID
}

// answerCommitIndex answers a query if this replica could serve the read at its commit index itself.
func (r *Replica) answerCommitIndex(from lease.Peer, query *Message) {
	r.leases.evaluate()
	if r.leadership != nil && r.leases.hasLease() {
		r.leadership.recordBlockedReads(from.Replica, 1)
		r.send(from, &Message{Kind: Kind_KIND_READ_INDEX_RESPONSE, Sequence: query.Sequence, Index: r.leadership.computeVisibleLimit()})
	}
}

// lowerWaitIndexes handles the response to a query. q may be nil.
func (q *requests) lowerWaitIndexes(response *Message) {
	if q == nil || response.Sequence == 0 {
		return
	}
	for _, read := range q.reads {
		read.lowerIndex(response)
	}
	q.waiters.lowerWaitIndexes(response)
}
