package replica

import (
	"slices"

	"go.etcd.io/raft/v3"

	"sunkv/internal/replication/lease"
	"sunkv/internal/topology"
)

// This file has a voter's grants to caches. docs/internals/caches.md numbers the rules.

const minCacheID = 1 << 63

// IsCacheID reports whether a lease holder's id is that of a cache's subscription, and not that of a replica.
func IsCacheID(id uint64) bool { return id >= minCacheID }

func isCache(holder lease.Peer) bool { return IsCacheID(holder.Replica) }

func (x *CacheHolder) peer() lease.Peer {
	return lease.Peer{Replica: x.Id, Node: topology.NodeID(x.Node)}
}

func containsCache(caches []*CacheHolder, id uint64) bool {
	return slices.ContainsFunc(caches, func(cache *CacheHolder) bool { return cache.Id == id })
}

// grantToCache issues a read grant to cache if its node has a node lease.
func (s *leases) grantToCache(cache lease.Peer) {
	if issuedLease := s.env.Liveness.FindIssuedNodeLease(cache.Node); issuedLease != nil {
		s.grantor.GrantRead(s, cache, issuedLease, s.lastIndex, s.lastTerm)
	}
}

// followCacheList is rule L4 for a replica that does not lead: it grants only to the caches that its present leader lists.
func (s *leases) followCacheList() {
	listed := s.list.caches
	if s.leader == raft.None || s.list.term != s.term || !s.mayVote || !s.IsInService() {
		listed = nil
	}
	s.grantor.Revoke(s, lease.ReadGrant, func(holder lease.Peer) bool { return isCache(holder) && !containsCache(listed, holder.Replica) })
	for _, cache := range listed {
		if !slices.Contains(s.list.endedCaches, cache.Id) {
			s.grantToCache(cache.peer())
		}
	}
}

// inviteListedCaches lets the caches of a new leader's predecessor resume before a forwarded read has found this leader.
func (s *leases) inviteListedCaches() {
	for _, cache := range s.list.caches {
		if node := cache.peer().Node; node != s.env.Node && s.env.Liveness.IsResponsive(node) {
			s.send(lease.Peer{Node: node}, &Message{Kind: Kind_KIND_INVITE, Term: s.term})
		}
	}
}

// HasCacheGrants reports whether a cache may still use a grant of this replica.
func (r *Replica) HasCacheGrants() bool { return r.leases.grantor.IsBoundToAny(isCache) }

// hasCacheOn reports whether the replica may have to grant to a cache on one of nodes.
func (r *Replica) hasCacheOn(nodes []topology.NodeID) bool {
	if r.leadership != nil {
		return slices.ContainsFunc(r.leadership.subscriptions, func(s *subscription) bool { return slices.Contains(nodes, s.Node) })
	}
	return slices.ContainsFunc(r.leases.list.caches, func(cache *CacheHolder) bool { return slices.Contains(nodes, topology.NodeID(cache.Node)) })
}

// StepFromCache handles a message of a cache on node, other than KIND_SUBSCRIBE. The replica may be fenced or removed.
func (r *Replica) StepFromCache(node topology.NodeID, message *Message) {
	from := lease.Peer{Replica: message.From, Node: node}
	switch message.Kind {
	case Kind_KIND_GRANT_ACK, Kind_KIND_RELEASE:
		hadGrant := r.leases.grantor.HasReader(from.Replica)
		r.stepLease(from, message)
		if list := &r.leases.list; r.leadership == nil && hadGrant && !r.leases.grantor.HasReader(from.Replica) {
			// A cache refuses a grant only after its subscription has ended.
			list.endedCaches = append(list.endedCaches, from.Replica)
		}
	case Kind_KIND_READ_INDEX:
		if r.IsInService() {
			r.answerCommitIndex(from, message)
		}
	default:
		if r.leadership != nil && r.IsInService() {
			r.leadership.stepSubscriber(from, message)
		}
	}
}
