package replica

import (
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/lease"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// A commit waits for the farthest lease holder only so that it stops serving the old value. Once a quorum and all other
// holders have an entry, that holder may therefore apply it on arrival. docs/internals/hot-keys.md has the rules.

const (
	// minConditionalSaving is above the jitter of round trips.
	minConditionalSaving = 15 * time.Millisecond
	// blockedReadCost is the write latency that is worth as much as one read that waits.
	blockedReadCost = 33 * time.Millisecond
	// Conditional commits are suspended for conditionalSuspension once they have cost maxExcessCost more than they saved.
	maxExcessCost         = 32 * blockedReadCost
	conditionalSuspension = 30 * time.Second
)

// conditionalCommits is a leader's state of conditional commits.
type conditionalCommits struct {
	// receiver is the farthest holder as of the last proposal, and session that of the writes that its node forwards.
	receiver, session uint64
	// requestedIndex is the last entry that receiver should apply early, and checkedIndex the last that satisfied rule C1.
	requestedIndex, checkedIndex uint64
	// sentIndex is the highest index that any holder was sent.
	sentIndex uint64
	// excessCost is the cost of blocked reads that later savings have not offset.
	excessCost     time.Duration
	suspendedUntil mono.Time
}

// planCommit decides how proposals, which are about to be appended with command, reach the lease holders.
func (l *leadership) planCommit(command *Command, proposals []proposal) {
	times := l.predictCommitTimes()
	if times.commit == 0 || topology.IsSystemShard(string(l.state.Config.Name)) {
		return
	}
	l.stampVisibility(command, &times, proposals)
	if times.computeSaving() == 0 {
		return
	}
	issuedLease := l.env.Liveness.FindIssuedNodeLease(times.farthest.Node)
	if issuedLease == nil {
		return
	}
	c := &l.conditional
	c.receiver, c.session = times.farthest.Replica, uint64(issuedLease.Boot)
	isWorthwhile := times.computeSaving() >= minConditionalSaving && l.env.Now >= c.suspendedUntil
	for position := range proposals {
		if p := &proposals[position]; command.VisibleAtNs != 0 || isWorthwhile && p.write.Session == c.session {
			c.requestedIndex, c.excessCost = p.index, max(c.excessCost-times.computeSaving(), 0)
		}
	}
}

// sendConditionalCommit implements rules C1 to C3.
func (l *leadership) sendConditionalCommit() {
	c := &l.conditional
	startIndex := max(c.checkedIndex, l.commit)
	// changeIndex is at least the first entry of the term. Until it is applied, the quorum may be another one.
	if c.requestedIndex <= startIndex || l.changeIndex > l.state.Index {
		return
	}
	// If the receiver has failed, reads of these entries wait until its grants have ended.
	receiver := l.findPeer(c.receiver)
	if receiver == nil || !l.leases.grantor.HasReader(c.receiver) || l.isAckOverdue(receiver) {
		return
	}
	acks := lease.Acknowledgements{Leader: l.id, FindAcked: l.findAcked, FindAck: func(replica uint64) *lease.Ack { return &l.findPeer(replica).follower.ack }}
	c.checkedIndex = min(l.leases.grantor.ComputeConditionalIndex(l.state.Config, acks, c.receiver), receiver.follower.sentIndex, c.requestedIndex)
	if l.isColocated(receiver) {
		c.checkedIndex = min(c.checkedIndex, l.computeLocationLimit())
	}
	for index := c.checkedIndex; index > startIndex; index-- {
		if last := l.findUnapplied(index); last.command.VisibleAtNs != 0 || last.write.Session == c.session {
			c.sentIndex = max(c.sentIndex, index)
			l.env.HotKeys.ConditionalCommitCount++
			message := l.env.spareMessages.take()
			message.Kind, message.Term, message.Index, message.LogTerm, message.Commit = Kind_KIND_APPEND, l.term, index, last.term, index
			l.sendToFollower(receiver, message)
			return
		}
	}
}

func (l *leadership) isAckOverdue(peer *peerState) bool {
	f := peer.follower
	return f.awaitedIndex != 0 && l.env.Now.Sub(f.awaitedSince) > l.env.Liveness.BaseRoundTrip(peer.Node)+resendInterval
}

// computeVisibleLimit returns the highest index that any replica may have applied (rules 12 and C2).
func (l *leadership) computeVisibleLimit() uint64 {
	return lease.ComputeVisibleLimit(max(l.commit, l.conditional.sentIndex), l.firstIndex)
}

// recordBlockedReads reports that readCount reads have begun to wait for an entry, here or at the replica holder.
func (l *leadership) recordBlockedReads(holder uint64, readCount int) {
	l.recordReadConflict()
	c := &l.conditional
	if c.sentIndex <= l.commit || holder == c.receiver {
		return
	}
	if c.excessCost += time.Duration(readCount) * blockedReadCost; c.excessCost > maxExcessCost {
		c.excessCost, c.suspendedUntil = 0, l.env.Now.Add(conditionalSuspension)
	}
}

// reportOwnWrite is rule C4. A holder hands its node the result of a write that the node has forwarded.
func (r *Replica) reportOwnWrite(write *shard.Write, result []byte) {
	if observer := &r.env.SessionObserver; write.Session == observer.Session && r.leadership == nil && r.CanRead() && r.leases.hasLease() {
		config, sequence := r.state.Config, write.Sequence
		r.reply(func(_ shard.Outcome, result []byte) { observer.OnApply(config, sequence, result) }, shard.OutcomeDone, result)
	}
}

// SessionObserver receives the results of the writes of one session from the replicas that hold a lease and do not lead.
type SessionObserver struct {
	Session uint64
	OnApply func(config *shard.Config, sequence uint64, result []byte)
}

// HotKeyStats counts the events of a node's replicas since its start.
type HotKeyStats struct {
	// ConditionalCommitCount counts messages, and TimedWriteCount the proposed entries with a visibility time.
	ConditionalCommitCount, TimedWriteCount uint64
	// BlockedReadCount counts the reads that have waited for an entry.
	BlockedReadCount uint64
}
