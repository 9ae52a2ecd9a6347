package replica

import (
	"slices"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/lease"
	"sunkv/internal/replication/recordcache"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// This file has the start and the end of a leader's subscriptions.

const (
	maxSubscriptionCount = 8
	// subscriptionTimeout is how long a subscription may remain without its leader's grant, or its cache without a lease.
	subscriptionTimeout = 2 * time.Second
)

type subscriptionPhase uint8

const (
	// subscriptionAccepted waits until the leader has applied an entry of its term, and runs no ApplyTask.
	subscriptionAccepted subscriptionPhase = iota
	// subscriptionResuming collects effects until its ChangeScan is finished.
	subscriptionResuming
	subscriptionOpen
	subscriptionClosed
)

// subscription is what a leader knows of a cache. It belongs to one term.
type subscription struct {
	lease.Peer
	region     string
	phase      subscriptionPhase
	acceptedAt mono.Time
	// base identifies the records that the cache has kept from an earlier subscription, or is nil.
	base *shard.FillOrigin
	scan *ChangeScan
	// isGranted reports that the leader has issued its grant.
	isGranted bool
	// refusedUntil keeps a closed subscription, and so its node from opening another.
	refusedUntil mono.Time
	// penalty is the length of that refusal, or of the last one before this subscription. It doubles with each repetition.
	penalty time.Duration
	updateStream
}

// ChangeScan asks the host for the records that were written or deleted after BaseIndex.
type ChangeScan struct {
	BaseIndex uint64
	// The host sets the other fields, and then calls Process. Index is that of its snapshot, or 0 if it lacks the changes.
	IsFinished bool
	Index      uint64
	Changes    recordcache.Effects
}

// AcceptSubscription handles KIND_SUBSCRIBE from node, which is in region. It calls admit if nothing else forbids the cache.
func (r *Replica) AcceptSubscription(node topology.NodeID, region string, message *Message, admit func(shard.CacheRequest) bool) {
	l, from, data := r.leadership, lease.Peer{Replica: message.From, Node: node}, message.Subscription
	if l != nil {
		if l.findSubscription(from.Replica) != nil {
			return
		}
		l.closeSubscriptions(func(s *subscription) bool { return s.Node == node }, false)
	}
	isPenalized := func(s *subscription) bool { return s.Node == node && r.env.Now < s.refusedUntil }
	switch {
	case l == nil || !l.mayServeCache(node, region) || len(l.subscriptions) >= maxSubscriptionCount || slices.ContainsFunc(l.subscriptions, isPenalized),
		r.env.Links.MeasureQueueDelay(node) > maxGrantQueueDelay:
		r.send(from, &Message{Kind: Kind_KIND_CLOSE})
	case !l.keepsCache(l.proposedSettings, region):
		// The cache would not acknowledge that entry, so each new subscription's grants would delay its commit again.
		r.send(from, &Message{Kind: Kind_KIND_CLOSE})
	case !admit(shard.CacheRequest{ID: r.shardID, Node: node, Region: region, IsResumption: data.GetIsResumption(), ForwardedReadCount: data.GetForwardedReadCount()}):
		r.send(from, &Message{Kind: Kind_KIND_CLOSE, Reject: true, Subscription: &SubscriptionData{ForwardedReadCount: data.GetForwardedReadCount()}})
	default:
		added := &subscription{Peer: from, region: region, acceptedAt: r.env.Now, base: data.GetBase()}
		for _, closed := range l.subscriptions {
			if closed.Node == node {
				added.penalty, closed.penalty = max(added.penalty, closed.penalty), 0
			}
		}
		l.subscriptions = append(l.subscriptions, added)
		r.lastActive, r.ensureOutput().IsChanged = r.env.Now, true
	}
}

// ListCaches returns the subscriptions of a leader.
func (r *Replica) ListCaches() (caches []shard.CacheInfo) {
	if r.leadership == nil {
		return nil
	}
	for _, s := range r.leadership.subscriptions {
		if s.phase != subscriptionClosed {
			_, hasGrant := r.leases.grantor.FindAcknowledged(s.Replica)
			caches = append(caches, shard.CacheInfo{Node: s.Node, Region: s.region, Age: r.env.Now.Sub(s.acceptedAt), HasGrant: hasGrant})
		}
	}
	return caches
}

// CloseCache ends the subscription of node, if this replica leads and has one.
func (r *Replica) CloseCache(node topology.NodeID) {
	if r.leadership != nil {
		r.leadership.closeSubscriptions(func(s *subscription) bool { return s.Node == node }, true)
	}
}

func (l *leadership) mayServeCache(node topology.NodeID, region string) bool {
	// A link that cannot carry the shard's entries cannot carry their effects either.
	hasFlooded := slices.ContainsFunc(l.peers, func(peer *peerState) bool { return peer.Node == node && peer.follower.resync.hasFlooded })
	return l.CanRead() && l.ServesClients() && l.state.Config.AllowsRegion(region) && !l.env.Liveness.IsSlow(node) && !hasFlooded
}

// findSubscription returns the subscription with id unless it is closed, or nil.
func (l *leadership) findSubscription(id uint64) *subscription {
	for _, s := range l.subscriptions {
		if s.Replica == id && s.phase != subscriptionClosed {
			return s
		}
	}
	return nil
}

func (l *leadership) stepSubscriber(from lease.Peer, message *Message) {
	switch s := l.findSubscription(from.Replica); {
	case s == nil || s.Node != from.Node:
	case message.Kind == Kind_KIND_CLOSE:
		l.endSubscription(s)
	case message.Kind == Kind_KIND_UPDATE_ACK && message.Term == l.term && s.phase == subscriptionOpen:
		s.recordAck(message)
		if message.HasReadConflict {
			l.recordReadConflict()
		}
	}
}

func (l *leadership) processSubscriptions() {
	if len(l.subscriptions) == 0 {
		return
	}
	for _, s := range l.subscriptions {
		l.processSubscription(s)
	}
	l.subscriptions = slices.DeleteFunc(l.subscriptions, func(s *subscription) bool {
		return s.phase == subscriptionClosed && l.pollDeadline(s.refusedUntil.Add(s.penalty))
	})
}

func (l *leadership) processSubscription(s *subscription) {
	switch {
	case s.phase == subscriptionClosed:
	case !l.mayServeCache(s.Node, s.region), s.isGranted && !l.leases.grantor.HasReader(s.Replica),
		!s.isGranted && l.pollDeadline(s.acceptedAt.Add(subscriptionTimeout)):
		l.closeSubscription(s, false)
	case l.pollUpdateDeadline(s):
		l.penalizeSubscription(s)
	}
	if s.phase == subscriptionAccepted && l.state.Index >= l.firstIndex && !l.io.isApplying {
		l.startChangeScan(s)
	}
	if s.phase == subscriptionResuming && s.scan.IsFinished && l.state.Index >= s.scan.Index {
		l.openSubscription(s)
	}
	if s.phase == subscriptionOpen {
		l.sendDueUpdate(s)
	}
	if s.phase == subscriptionOpen && !s.isGranted {
		l.leases.grantToCache(s.Peer)
		s.isGranted = l.leases.grantor.HasReader(s.Replica)
	}
}

// startChangeScan starts rule D6. From here on, the subscription gets the effects of every entry.
func (l *leadership) startChangeScan(s *subscription) {
	s.phase, s.scan = subscriptionResuming, &ChangeScan{BaseIndex: s.base.GetIndex()}
	switch {
	case !l.state.SharesHistory(s.base) || s.base.Index > l.state.Index:
		s.scan.IsFinished = true
	case s.base.Index == l.state.Index:
		s.scan.IsFinished, s.scan.Index = true, l.state.Index
	default:
		output := l.ensureOutput()
		output.ChangeScans = append(output.ChangeScans, s.scan)
	}
}

// openSubscription sends KIND_OPEN. The scan's snapshot lies within the collected effects, so the changes followed by
// those effects lead to the applied state.
func (l *leadership) openSubscription(s *subscription) {
	state := l.state
	data := &SubscriptionData{State: &shard.State{Index: state.Index, Term: state.Term, TimestampMs: state.TimestampMs, Version: state.Version, Config: state.Config}}
	if s.scan.Index != 0 {
		data.Base, data.Effects = s.base, append([][]byte{s.scan.Changes}, s.effects...)
	}
	s.phase, s.scan, s.updateStream = subscriptionOpen, nil, updateStream{noticedIndex: state.Index}
	l.sendUpdate(s, &Message{Kind: Kind_KIND_OPEN, Subscription: data}, l.lastIndex, state.Index)
}

// endSubscription leaves the revocation of the leader's grant to updateGrants.
func (l *leadership) endSubscription(s *subscription) {
	s.phase, s.scan, s.updateStream = subscriptionClosed, nil, updateStream{}
	l.ensureOutput().IsChanged = true
}

// closeSubscription ends s and tells its cache. isRejected reports that the cache is no longer useful.
func (l *leadership) closeSubscription(s *subscription, isRejected bool) {
	l.endSubscription(s)
	l.send(s.Peer, &Message{Kind: Kind_KIND_CLOSE, Reject: isRejected})
}

// penalizeSubscription is rule 18 for a cache that does not keep up.
func (l *leadership) penalizeSubscription(s *subscription) {
	l.closeSubscription(s, false)
	if l.env.Liveness.IsIsolated() {
		return
	}
	s.penalty = computePenalty(s.penalty, l.env.Now.Sub(s.acceptedAt))
	s.refusedUntil = l.env.Now.Add(s.penalty)
}

func (l *leadership) closeSubscriptions(matches func(*subscription) bool, isRejected bool) {
	for _, s := range l.subscriptions {
		if s.phase != subscriptionClosed && matches(s) {
			l.closeSubscription(s, isRejected)
		}
	}
}

// listGrantedCaches returns the caches of the reader list. expiredCount counts the listed ones whose node lease has ended.
func (l *leadership) listGrantedCaches() (caches []*CacheHolder, expiredCount int) {
	listed, count, isSame := l.leases.list.caches, 0, true
	for _, s := range l.subscriptions {
		if l.leases.grantor.HasReader(s.Replica) {
			count, isSame = count+1, isSame && containsCache(listed, s.Replica)
		}
	}
	if isSame && count == len(listed) {
		return listed, 0
	}
	for _, s := range l.subscriptions {
		if l.leases.grantor.HasReader(s.Replica) {
			caches = append(caches, &CacheHolder{Id: s.Replica, Node: uint64(s.Node)})
		}
	}
	for _, cache := range listed {
		if !containsCache(caches, cache.Id) && l.env.Liveness.FindIssuedNodeLease(cache.peer().Node) == nil {
			expiredCount++
		}
	}
	return caches, expiredCount
}
