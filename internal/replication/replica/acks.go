package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/lease"
)

// sentAck is the highest acknowledgement that a follower has sent in term.
type sentAck struct {
	lease.Ack
	term uint64
}

// listHolders returns the holders that an acknowledgement must name now. The result is never modified.
func (s *leases) listHolders() []uint64 {
	holders := s.grantor.AppendHolders(make([]uint64, 0, maxMemberCount), s.env.Now, s.env.VotingStart)
	if slices.Equal(holders, s.lastAck.Holders) {
		return s.lastAck.Holders
	}
	return append([]uint64(nil), holders...)
}

// nameHolders completes a successful append response.
func (s *leases) nameHolders(response *Message) {
	response.Holders = s.listHolders()
	if s.lastAck.term != response.Term {
		s.lastAck = sentAck{term: response.Term}
	}
	s.lastAck.Update(lease.Ack{Index: response.Index, Holders: response.Holders})
}

// repeatAck acknowledges uncommitted entries again once a holder that the last acknowledgement named is gone.
func (r *Replica) repeatAck() {
	last := &r.leases.lastAck
	if len(last.Holders) == 0 || last.Index <= r.commit || last.term != r.term || r.leader == raft.None {
		return
	}
	r.scheduleWakeup(r.env.VotingStart)
	if !isSubset(last.Holders, r.leases.listHolders()) {
		r.sendRaft(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), To: new(r.leader), Term: new(r.term), Index: new(last.Index)})
	}
}

func (l *leadership) recordAck(peer *peerState, response *Message) {
	f := peer.follower
	f.ack.Update(lease.Ack{Index: response.Index, Holders: response.Holders})
	f.resync.isPaused = f.resync.isPaused && f.ack.Index < l.lastIndex
	if f.awaitedIndex != 0 && f.ack.Index >= f.awaitedIndex {
		f.wasTimely, f.awaitedIndex = l.env.Now < l.computeAckDeadline(peer), 0
	}
}

func (l *leadership) awaitAck(peer *peerState) {
	if f := peer.follower; f.awaitedIndex == 0 && f.ack.Index < l.lastIndex {
		f.awaitedIndex, f.awaitedSince = l.lastIndex, l.env.Now
	}
}

func (l *leadership) computeAckDeadline(peer *peerState) mono.Time {
	return l.skipPause(peer.follower.awaitedSince).Add(ackTimeout + peer.follower.appendDelay + l.env.Liveness.BaseRoundTrip(peer.Node))
}

// pollAckDeadline reports whether an acknowledgement of peer is late, and otherwise schedules a wakeup for that time.
func (l *leadership) pollAckDeadline(peer *peerState) (isLate bool) {
	l.awaitAck(peer)
	return peer.follower.awaitedIndex != 0 && l.pollDeadline(l.computeAckDeadline(peer))
}

func (l *leadership) findAcked(replica uint64) uint64 {
	if replica == l.id {
		return l.lastIndex
	}
	if peer := l.findPeer(replica); peer != nil {
		return peer.follower.ack.Index
	}
	return l.findCacheAcked(replica)
}

// computeAckLimit returns the index up to which rules 6, 10 and 32 let the acknowledgement of peer count. The limit spares
// the entries that it cannot commit, because Raft would send those again.
func (l *leadership) computeAckLimit(peer *peerState) uint64 {
	ack := &peer.follower.ack
	limit := l.leases.grantor.ComputeCommitLimit(ack.ComputeLimit(l.findAcked), l.findAcked)
	if l.isColocated(peer) && l.state.Config.FindReplica(peer.Replica).IsVoter() {
		limit = min(limit, l.computeLocationLimit())
	}
	return min(ack.Index, max(limit, l.commit, l.firstIndex-1))
}

func (l *leadership) stepWithheldAcks() {
	for _, peer := range l.peers {
		f := peer.follower
		if f.stepped == f.ack.Index || l.isSettled(peer) {
			continue
		}
		if index := l.computeAckLimit(peer); index > f.stepped {
			f.stepped = index
			l.driver.stepLocal(peer.Replica, &Message{Kind: Kind_KIND_APPEND_RESPONSE, Index: index})
		}
	}
}
