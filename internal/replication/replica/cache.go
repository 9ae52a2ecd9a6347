package replica

import (
	"math"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/lease"
	"sunkv/internal/replication/recordcache"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	// A subscription ends after cacheIdleTimeout without a read, which is checked every cacheIdleCheckInterval.
	cacheIdleTimeout, cacheIdleCheckInterval = time.Minute, 10 * time.Second
	// cacheRetention is how long a cache without a subscription keeps its records.
	cacheRetention = 30 * time.Second
	// forwardedReadHalfLife is that of shard.CacheRequest.ForwardedReadCount.
	forwardedReadHalfLife = 10 * time.Second
)

// Cache is a lease holder that is no member of its shard, and has some of its records in memory. It is driven like a
// Replica. docs/internals/caches.md numbers the rules that the comments cite.
type Cache struct {
	// base is a follower without Raft and without a disk. Its log is the notices, and its id that of the subscription, or 0.
	base    Replica
	region  string
	machine kv.StateMachine
	pool    *recordcache.Pool
	// records is nil, or at the index of base.state.
	records atomic.Pointer[recordcache.Cache]
	// wasRead reports a read since lastReadAt.
	wasRead    atomic.Bool
	lastReadAt mono.Time

	// leaderNode got the last KIND_SUBSCRIBE, at requestedAt and with requestedReadCount.
	leaderNode         topology.NodeID
	requestedReadCount uint32
	requestedAt        mono.Time
	// termEpoch is the highest of any message to the subscription.
	termEpoch uint32
	// isResumed reports that the open subscription has kept the records of an earlier one.
	isOpen, isResumed bool
	// isInterrupted is shard.CacheRequest.IsResumption. wasRefused reports that the last subscription did not open.
	isInterrupted, wasRefused bool
	// leaselessSince is 0 while an open subscription has a lease. closedAt is when the last open one ended.
	leaselessSince, closedAt mono.Time
	// forwardedReadCount is as of forwardedAt.
	forwardedReadCount float64
	forwardedAt        mono.Time
}

// NewCache returns a cache in region without a subscription.
func NewCache(env *Environment, id shard.ID, region string, machine kv.StateMachine, pool *recordcache.Pool) *Cache {
	c := &Cache{region: region, machine: machine, pool: pool}
	r := &c.base
	r.core = core{env: env, shardID: id, state: &shard.State{}, ReplicaState: ReplicaState{participation: inService, contents: complete, trust: trusted}}
	r.leases, r.readState.clock = leases{core: &r.core}, env.Liveness.BoundedClock()
	return c
}

// SubscriptionID returns the id of the requested or open subscription, or 0.
func (c *Cache) SubscriptionID() uint64 { return c.base.id }

// IsOpen reports whether a leader has opened the subscription.
func (c *Cache) IsOpen() bool { return c.isOpen }

// IsResumed reports whether the open subscription has kept the records of an earlier one.
func (c *Cache) IsResumed() bool { return c.isResumed }

// HasLease reports whether the cache may answer reads.
func (c *Cache) HasLease() bool { return c.base.leases.hasLease() }

// NeedsFills reports whether a fill that is requested now will probably find an open subscription.
func (c *Cache) NeedsFills() bool { return c.isOpen || c.base.id != 0 && !c.wasRefused }

// Leader returns the node of the last subscription's leader.
func (c *Cache) Leader() topology.NodeID { return c.leaderNode }

// Config returns the applied configuration, or nil before the first subscription has opened.
func (c *Cache) Config() *shard.Config { return c.base.state.Config }

// Records returns the contents, or nil. It is safe for concurrent use.
func (c *Cache) Records() *recordcache.Cache { return c.records.Load() }

// Subscribe reports readCount forwarded reads, and asks leader, which is believed to lead in term, for a subscription
// unless the cache has one or has just asked.
func (c *Cache) Subscribe(leader topology.NodeID, term uint64, readCount uint32) {
	now := c.base.env.Now
	c.forwardedReadCount = c.forwardedReadCount*math.Exp2(-now.Sub(c.forwardedAt).Seconds()/forwardedReadHalfLife.Seconds()) + float64(readCount)
	c.forwardedAt, c.lastReadAt = now, now
	c.subscribeIfDue(leader, term)
}

// FollowLeader subscribes at the new leader of term, if the cache has answered a read recently.
func (c *Cache) FollowLeader(leader topology.NodeID, term uint64) {
	if (c.isOpen || c.isInterrupted) && (c.wasRead.Load() || c.base.env.Now.Sub(c.lastReadAt) < activeDuration) {
		if c.base.id == 0 {
			c.wasRefused = false // The node may have refused as a candidate.
		}
		c.subscribeIfDue(leader, term)
	}
}

func (c *Cache) subscribeIfDue(leader topology.NodeID, term uint64) {
	r := &c.base
	now := r.env.Now
	if c.isOpen && term <= r.term {
		return
	}
	if c.isOpen || leader != c.leaderNode {
		c.unsubscribe()
	} else if now < c.requestedAt.Add(resendInterval+r.env.Liveness.RoundTrip(leader)) && (r.id != 0 || c.wasRefused) && !c.hasReadCountDoubled() {
		return
	}
	c.requestSubscription(leader)
}

// hasReadCountDoubled reports whether a leader that refuses the last request could decide differently at once.
func (c *Cache) hasReadCountDoubled() bool {
	return math.Round(c.forwardedReadCount) >= 2*float64(max(c.requestedReadCount, 1))
}

func (c *Cache) requestSubscription(leader topology.NodeID) {
	r := &c.base
	if !r.env.Links.MaySend(leader) {
		return
	}
	if r.id == 0 {
		r.id = minCacheID | r.env.Rand.Uint64()>>2
	}
	data := &SubscriptionData{IsResumption: c.isInterrupted, ForwardedReadCount: uint32(min(math.Round(c.forwardedReadCount), math.MaxUint32))}
	if c.Records() != nil {
		data.Base = r.state.FillOrigin()
	} else {
		data.PushRate = r.env.Host.OfferPush(leader)
	}
	c.leaderNode, c.requestedAt, c.requestedReadCount = leader, r.env.Now, data.ForwardedReadCount
	r.send(lease.Peer{Node: leader}, &Message{Kind: Kind_KIND_SUBSCRIBE, Subscription: data})
}

// Step handles a message to the subscription from a replica on node.
func (c *Cache) Step(node topology.NodeID, message *Message) {
	r, from := &c.base, lease.Peer{Replica: message.From, Node: node}
	c.termEpoch = max(c.termEpoch, message.TermEpoch)
	switch message.Kind {
	case Kind_KIND_GRANT, Kind_KIND_REVOKE, Kind_KIND_RELEASE_ACK:
		r.stepLease(from, message)
	case Kind_KIND_OPEN:
		c.stepOpen(from, message)
	case Kind_KIND_UPDATE:
		c.stepUpdate(from, message)
	case Kind_KIND_READ_INDEX_RESPONSE:
		r.requests.lowerWaitIndexes(message)
	case Kind_KIND_CLOSE:
		if refused := message.Subscription; !c.isOpen && refused != nil && refused.ForwardedReadCount < c.requestedReadCount {
			break // The leader will also answer the later request.
		}
		c.endSubscription()
		c.isInterrupted = c.isInterrupted && !message.Reject
		if message.Reject && c.wasRefused && c.hasReadCountDoubled() {
			c.requestSubscription(c.leaderNode)
		}
	default:
	}
	if c.isOpen && c.termEpoch > r.appliedTermEpoch() {
		c.Erase() // Its entries may be among those whose loss an operator has accepted.
	}
}

// NotifyPeerChange is Replica.NotifyPeerChange.
func (c *Cache) NotifyPeerChange(nodes []topology.NodeID) bool { return c.base.NotifyPeerChange(nodes) }

// unsubscribe ends the subscription, if there is one, and tells its leader.
func (c *Cache) unsubscribe() {
	if r := &c.base; r.id != 0 {
		r.send(lease.Peer{Replica: r.leader, Node: c.leaderNode}, &Message{Kind: Kind_KIND_CLOSE})
		c.endSubscription()
	}
}

// endSubscription releases all grants once. The id is never used again, so the host can answer for it from now on.
func (c *Cache) endSubscription() {
	r := &c.base
	r.leases.holder.Release(&r.leases, func(lease.Peer, lease.Class) bool { return true })
	if c.wasRefused = !c.isOpen; c.isOpen {
		c.isInterrupted, c.closedAt = true, r.env.Now
	}
	c.isOpen, c.termEpoch = false, 0
	r.id, r.leader, r.unapplied, r.lastIndex, r.leases = 0, raft.None, nil, r.state.Index, leases{core: &r.core}
	r.removePeers(func(*peerState) bool { return true })
	r.abandonRequests(0)
	r.publishReadState()
}

// Erase ends the subscription and discards the records.
func (c *Cache) Erase() {
	c.unsubscribe()
	c.replaceRecords(nil)
}

func (c *Cache) replaceRecords(records *recordcache.Cache) {
	if old := c.records.Swap(records); old != nil {
		old.Close()
	}
}

// Process is Replica.Process. Its output has only messages, reads, callbacks and a wakeup.
func (c *Cache) Process() *Output {
	r := &c.base
	r.wakeAt = never
	if c.wasRead.Swap(false) {
		c.lastReadAt = r.env.Now
	}
	if c.isOpen {
		c.processSubscription()
	}
	if !c.isOpen {
		if c.Records() != nil && r.pollDeadline(c.closedAt.Add(cacheRetention)) {
			c.replaceRecords(nil)
			c.isInterrupted = false
		}
		if r.id != 0 && r.pollDeadline(c.requestedAt.Add(subscriptionTimeout)) {
			c.unsubscribe()
		}
		r.scheduleWakeup(c.forwardedAt.Add(cacheRetention))
	}
	r.leases.holder.Resend(&r.leases)
	r.publishReadState()
	r.processRequests()
	return r.takeOutput()
}

// processSubscription ends an open subscription that is idle or stays without a lease.
func (c *Cache) processSubscription() {
	r := &c.base
	r.leases.evaluate()
	if c.HasLease() {
		c.leaselessSince = 0
	} else if c.leaselessSince == 0 {
		c.leaselessSince = r.env.Now
	}
	switch {
	case r.env.Now.Sub(c.lastReadAt) >= cacheIdleTimeout:
		c.unsubscribe()
		c.isInterrupted = false
	case c.leaselessSince != 0 && r.pollDeadline(c.leaselessSince.Add(subscriptionTimeout)):
		c.unsubscribe()
	default:
		r.scheduleWakeup(r.env.Now.Add(cacheIdleCheckInterval))
	}
}

// CanDestroy reports, after Process, whether the cache holds nothing of use.
func (c *Cache) CanDestroy() bool {
	r := &c.base
	return r.id == 0 && c.Records() == nil && r.requests == nil && r.env.Now >= c.forwardedAt.Add(cacheRetention)
}
