package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"sunkv/internal/replication/lease"
	"sunkv/internal/topology"
)

// readerList names the replicas to which every voter should issue a read grant (rule 26).
type readerList struct {
	// version increases within term. It is 0 until the leader has published a list.
	term, version uint64
	// replicas and caches are never modified, because messages share them.
	replicas []uint64
	caches   []*CacheHolder
	// endedCaches holds the ids in caches whose subscription a follower knows to have ended.
	endedCaches []uint64
}

// adopt keeps the newer of this list and the one in a leader's message.
func (l *readerList) adopt(message *Message) {
	if message.ListVersion != 0 && (message.Term > l.term || message.Term == l.term && message.ListVersion > l.version) {
		*l = readerList{term: message.Term, version: message.ListVersion, replicas: message.Holders, caches: message.Caches}
	}
}

// findVersion returns the version if the list belongs to term, and otherwise 0.
func (l *readerList) findVersion(term uint64) uint64 {
	if l.term != term {
		return 0
	}
	return l.version
}

// followReaderList makes a follower's read grants match its leader's list. Without such a list they stay as they are.
func (s *leases) followReaderList() {
	if s.leader == raft.None || s.list.term != s.term {
		return
	}
	listed := s.list.replicas
	if !s.mayVote {
		listed = nil
	}
	s.grantor.Revoke(s, lease.ReadGrant, func(holder lease.Peer) bool { return !isCache(holder) && !slices.Contains(listed, holder.Replica) })
	for _, replica := range listed {
		if reader := s.findPeer(replica); reader != nil {
			s.grantRead(reader)
		}
	}
}

// isReader reports whether the latest settings list the member on node.
func (l *leadership) isReader(node topology.NodeID) bool {
	settings := l.proposedSettings
	if settings == nil && l.summary.hasReaders {
		settings = l.state.Config.Settings
	}
	return slices.Contains(settings.GetReaderNodes(), uint64(node)) && !slices.Contains(l.removedNodes, node)
}

// isGrantee reports whether peer should hold a read grant of this leader.
func (l *leadership) isGrantee(peer *peerState) bool {
	return peer.isMember && (l.isReader(peer.Node) || l.isReturningHolder(peer) || l.isHandoffTarget(peer))
}

// mayGrant excludes a slow grantee. It is caught up whenever the shard is idle, but the next write would wait too long for it.
func (l *leadership) mayGrant(peer *peerState) bool {
	return l.isGrantee(peer) && !l.env.Liveness.IsSlow(peer.Node)
}

// computePenalty returns the penalty of a late holder, which has been timely for timelyDuration since its previous penalty.
func computePenalty(previous, timelyDuration time.Duration) time.Duration {
	if previous == 0 || timelyDuration >= maxGrantPenalty {
		return grantPenalty
	}
	return min(2*previous, maxGrantPenalty)
}

// penalizeReader is rule 18 for a member. Only the penalty of a node that answers heartbeats grows, so that a restart leaves it short.
func (l *leadership) penalizeReader(peer *peerState) {
	peer.noGrantUntil = l.env.Now.Add(grantPenalty)
	if f := peer.follower; l.env.Liveness.IsResponsive(peer.Node) {
		f.penalty = min(computePenalty(f.penalty, l.env.Now.Sub(f.penalizedUntil)), maxReaderPenalty)
		f.penalizedUntil = l.env.Now.Add(f.penalty)
	}
}

// defersGrant reports whether a new grant to peer waits for a repeated penalty, or for the queue to its node. If so, Process
// runs again later. Neither a handoff nor a reader of the previous leader waits.
func (l *leadership) defersGrant(peer *peerState) bool {
	if l.leases.grantor.HasReader(peer.Replica) || l.handoff != nil || slices.Contains(l.leases.list.replicas, peer.Replica) && l.leases.list.term != l.term {
		return false
	}
	if !l.pollDeadline(peer.follower.penalizedUntil) {
		return true
	}
	if l.env.Links.MeasureQueueDelay(peer.Node) <= maxGrantQueueDelay {
		return false
	}
	l.scheduleWakeup(l.env.Now.Add(l.drawDuration(resendInterval, 4*resendInterval)))
	return true
}

// updateGrants implements the leader's part of rules 14, 18 and 19.
func (l *leadership) updateGrants() {
	l.leases.grantor.Revoke(l.leases, lease.VoteGrant, func(lease.Peer) bool { return true })
	l.leases.grantor.Revoke(l.leases, lease.ReadGrant, func(holder lease.Peer) bool {
		if isCache(holder) {
			return l.findSubscription(holder.Replica) == nil
		}
		peer := l.findPeer(holder.Replica)
		if peer == nil || !l.mayGrant(peer) {
			return true
		}
		if !l.pollAckDeadline(peer) {
			return false
		}
		if !l.env.Liveness.IsIsolated() {
			l.penalizeReader(peer)
		}
		return true
	})
	for _, peer := range l.peers {
		f := peer.follower
		if l.mayGrant(peer) && !f.needsResponse && l.isCaughtUp(peer) && !l.defersGrant(peer) && l.leases.grantRead(peer) && f.commit < l.commit {
			l.sendHeartbeat(peer)
		}
	}
	l.updateReaderList()
}

// updateReaderList lists the readers that hold this leader's grant, and the leader itself if it is a reader.
func (l *leadership) updateReaderList() {
	list := &l.leases.list
	isFirst, replicas := list.term != l.term, make([]uint64, 0, maxMemberCount)
	if l.isReader(l.env.Node) {
		replicas = append(replicas, l.id)
	}
	caches, expiredCount := l.listGrantedCaches()
	for _, peer := range l.peers {
		switch {
		case !l.isListable(peer):
		case l.leases.grantor.HasReader(peer.Replica):
			replicas = append(replicas, peer.Replica)
		case isFirst && peer.follower.ack.Index == 0 && l.env.Liveness.IsResponsive(peer.Node) && !l.pollAckDeadline(peer):
			// The reader may hold the other voters' grants, which a list without it would end.
			return
		case slices.Contains(list.replicas, peer.Replica) && l.env.Liveness.FindIssuedNodeLease(peer.Node) == nil:
			expiredCount++
		}
	}
	if !isFirst && slices.Equal(replicas, list.replicas) && slices.Equal(caches, list.caches) {
		return
	}
	// When a node fails, its grants from the other voters expire too. Telling them would wake every idle shard.
	hasOnlyExpiries := !isFirst && len(replicas)+len(caches)+expiredCount == len(list.replicas)+len(list.caches) && isSubset(replicas, list.replicas) &&
		!slices.ContainsFunc(caches, func(cache *CacheHolder) bool { return !containsCache(list.caches, cache.Id) })
	*list = readerList{term: l.term, version: list.findVersion(l.term) + 1, replicas: append([]uint64(nil), replicas...), caches: caches}
	if hasOnlyExpiries {
		return
	}
	l.requiredListVersion = list.version
	for _, peer := range l.peers {
		if peer.follower.ack.Index != 0 && l.lacksReaderList(peer) && l.env.Liveness.IsResponsive(peer.Node) {
			l.sendHeartbeat(peer)
		}
	}
}

func (l *leadership) lacksReaderList(peer *peerState) bool {
	return peer.follower.listVersion < l.requiredListVersion && l.state.Config.FindReplica(peer.Replica).IsVoter()
}

func isSubset(subset, superset []uint64) bool {
	return !slices.ContainsFunc(subset, func(replica uint64) bool { return !slices.Contains(superset, replica) })
}
