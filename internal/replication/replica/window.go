package replica

import (
	"cmp"
	"math"
	"slices"
	"time"

	"sunkv/internal/platform/flow"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// All shards of a node share one queue to each peer. The write window keeps a shard's excess writes at its leader,
// where they delay no other shard.
const (
	minWriteWindowBytes = 32 << 10
	// writeWindowSlack is the time that a write spends on disks and in queues, beyond its round trip.
	writeWindowSlack = 100 * time.Millisecond
	// maxWindowWait ends a write's wait for the window before its sender repeats it.
	maxWindowWait      = 500 * time.Millisecond
	entryOverheadBytes = 64
	// maxExemptWriteBytes is about what the creation of a shard sends on a link anyway.
	maxExemptWriteBytes = 1 << 10
	// unlimitedWindowBytes is above what a node admits.
	unlimitedWindowBytes = 2 * flow.MaxNodeWriteBytes
	// maxWaiterBytes is the size from which a flow.Waiter includes no further write.
	maxWaiterBytes = 64 << 10
)

func (p *proposal) estimateLinkBytes() int { return len(p.write.Payload) + entryOverheadBytes }

// computeWriteWindow returns the bytes in flight with which this shard alone fills a link, if its commits take roundTrip.
func (c *core) computeWriteWindow(roundTrip time.Duration) int {
	rate := c.env.Links.ReadLinkRate()
	if !rate.IsKnown() {
		return c.limitWindow(unlimitedWindowBytes)
	}
	return c.limitWindow(int(min(max(rate.ComputeBytes(roundTrip+writeWindowSlack), minWriteWindowBytes), unlimitedWindowBytes)))
}

// findCommitRoundTrip returns the round trip to the farthest member or cache that a commit can wait for.
func (l *leadership) findCommitRoundTrip() time.Duration {
	return max(l.findLongestRoundTrip(), l.findCacheRoundTrip())
}

func (c *core) limitWindow(windowBytes int) int {
	return min(windowBytes, cmp.Or(c.env.MaxWriteWindowBytes, unlimitedWindowBytes))
}

// reserveWriteWindow returns how many queued writes fit the shard's window and the node's, and counts them as proposed.
func (q *requests) reserveWriteWindow(l *leadership) (count int) {
	if l.isQuorumPaused() {
		return 0 // A new entry would only lengthen the resync that all commits wait for.
	}
	w, class := q.env.WriteWindow, flow.Busy
	// A leader without a lease may be unable to commit, and would then hold the share of quiet shards for proposalTimeout.
	if q.writeBytes <= reservedWriteBytes && l.leases.hasLease() {
		class = flow.Quiet
	} else if q.state.Index < l.abandonedIndex {
		// Entries that outlasted their proposals still load the link, although no window counts them.
		return 0
	}
	q.cacheRoundTrip = l.findCacheRoundTrip()
	windowBytes := q.limitWindow(minWriteWindowBytes)
	if w.Used+q.writeBytes+entryOverheadBytes*len(q.queued) > windowBytes {
		windowBytes = min(q.computeWriteWindow(l.findCommitRoundTrip()), l.findQuorumQueueLimit())
	}
	linkLimitBytes, disk := flow.ShardWindowCount*windowBytes, diskAdmission{}
	for grantedBytes := q.releaseGrantedBytes(); count < len(q.queued) && q.proposedBytes < windowBytes && l.admitProposal(&disk, &q.queued[count]); count++ {
		if grantedBytes <= 0 && !w.CanAdmit(class, linkLimitBytes) && !q.isExemptFromNodeWindow() {
			q.waitForWindow(class, linkLimitBytes, q.queued[count:])
			break
		}
		p := &q.queued[count]
		p.class = class
		q.addProposedBytes(class, p.estimateLinkBytes())
		grantedBytes -= p.estimateLinkBytes()
	}
	w.GrantWaiters()
	return count
}

// findQuorumQueueLimit returns the highest queue limit that the links to some quorum all have. The node's window would react to
// a flood only once a write has crossed its queue.
func (l *leadership) findQuorumQueueLimit() int {
	if !slices.ContainsFunc(l.peers, func(peer *peerState) bool { return peer.isMember && l.findQueueLimit(peer) != math.MaxInt }) {
		return math.MaxInt // Each member would cost a cache miss.
	}
	findLimit := func(member *shard.Member) int {
		if member.ReplicaId == l.id {
			return math.MaxInt
		}
		return l.findQueueLimit(l.findPeer(member.ReplicaId))
	}
	highestBytes := flow.MinBacklogBytes
	for _, candidate := range l.state.Config.Members {
		limitBytes := findLimit(candidate)
		if limitBytes > highestBytes && l.state.Config.HasQuorum(func(member *shard.Member) bool { return findLimit(member) >= limitBytes }) {
			highestBytes = limitBytes
		}
	}
	return highestBytes
}

// findQueueLimit returns 0 if peer is nil or gets no appends.
func (l *leadership) findQueueLimit(peer *peerState) int {
	if peer == nil || peer.follower.resync.isPaused {
		return 0
	}
	return l.env.Links.FindQueueLimit(peer.Node)
}

// isExemptFromNodeWindow keeps shards creatable through an overload. A creation leaves its first write no time to wait.
func (q *requests) isExemptFromNodeWindow() bool {
	isNew := q.state.UserBytes == 0 && q.state.DeletionCount == 0
	return isNew && q.writeBytes <= maxExemptWriteBytes || topology.IsSystemShard(string(q.state.Config.Name))
}

func (q *requests) waitForWindow(class flow.Class, linkLimitBytes int, held []proposal) {
	if q.windowWaiter != nil {
		return
	}
	q.windowWaiter = &flow.Waiter{ShardID: uint64(q.shardID), Class: class, MaxLimitBytes: linkLimitBytes}
	for ; len(held) > 0 && q.windowWaiter.ByteCount < maxWaiterBytes; held = held[1:] {
		q.windowWaiter.ByteCount += held[0].estimateLinkBytes()
	}
	q.env.WriteWindow.Enqueue(q.windowWaiter)
}

// releaseGrantedBytes returns the bytes of windowWaiter to the window if that is granted. The caller must then call GrantWaiters.
func (c *core) releaseGrantedBytes() (byteCount int) {
	waiter := c.windowWaiter
	if !waiter.IsGranted() {
		return 0
	}
	c.env.WriteWindow.AddBytes(waiter.Class, -waiter.ByteCount)
	c.windowWaiter = nil
	return waiter.ByteCount
}

// refuseHeldWrites ends all clients' queued writes once the oldest has waited too long for the window. Each write depends on
// its predecessor, and only their senders know which of them still have time.
func (q *requests) refuseHeldWrites() {
	maintenanceCount := q.countQueuedMaintenance()
	if held := q.queued[maintenanceCount:]; len(held) > 0 && q.pollDeadline(held[0].deadline.Add(maxWindowWait-proposalTimeout)) {
		q.finishProposals(&held, len(held), shard.OutcomeOverloaded)
		q.queued = q.queued[:maintenanceCount]
	}
}

func (q *requests) addProposedBytes(class flow.Class, byteCount int) {
	q.env.WriteWindow.ActiveShardCount += min(q.proposedBytes+byteCount, 1) - min(q.proposedBytes, 1)
	q.proposedBytes += byteCount
	q.env.WriteWindow.AddBytes(class, byteCount)
}

// releaseWriteWindow ends the reservation of p, whose entry was applied or has timed out.
func (q *requests) releaseWriteWindow(p *proposal) {
	if w := q.env.WriteWindow; w.Used >= min(w.Limit()/2, minWriteWindowBytes) {
		proposedAt, roundTrip := p.deadline.Add(-proposalTimeout), max(q.findLongestRoundTrip(), q.cacheRoundTrip)
		windowBytes := q.computeWriteWindow(roundTrip)
		// On a slow link, the smallest window can keep a queue that looks like a longer path.
		if !flow.IsSlowLinkWindow(windowBytes) {
			for _, peer := range q.peers {
				roundTrip = max(roundTrip, q.env.Liveness.EstimatePathRoundTrip(peer.Node))
			}
		}
		w.RecordWrite(p.estimateLinkBytes(), windowBytes, proposedAt, q.env.Now, max(roundTrip, p.minDuration))
	}
	q.addProposedBytes(p.class, -p.estimateLinkBytes())
	q.env.WriteWindow.GrantWaiters()
}
