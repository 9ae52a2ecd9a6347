package replica

import (
	"cmp"
	"time"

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
	maxWindowWait = 500 * time.Millisecond
	// All shards of a node together have nodeWriteWindowCount windows, since they use several links.
	nodeWriteWindowCount = 2
	entryOverheadBytes   = 64
	// maxExemptWriteBytes is about what the creation of a shard sends on a link anyway.
	maxExemptWriteBytes = 1 << 10
	// unlimitedWindowBytes is above what a node admits.
	unlimitedWindowBytes = 2 * maxNodeWriteBytes
)

func (p *proposal) estimateLinkBytes() int { return len(p.write.Payload) + entryOverheadBytes }

// computeWriteWindow returns the bytes in flight with which this shard alone fills the link to its farthest peer.
func (c *core) computeWriteWindow() int {
	mbitS := c.env.ReadLinkMbitS()
	if mbitS <= 0 {
		return c.limitWindow(unlimitedWindowBytes)
	}
	return c.limitWindow(int(min(max(mbitS*1e6/8*(c.findLongestRoundTrip()+writeWindowSlack).Seconds(), minWriteWindowBytes), unlimitedWindowBytes)))
}

func (c *core) limitWindow(windowBytes int) int {
	return min(windowBytes, cmp.Or(c.env.MaxWriteWindowBytes, unlimitedWindowBytes))
}

// reserveWriteWindow returns how many queued writes fit the shard's window and the node's, and counts them as proposed.
func (q *requests) reserveWriteWindow(l *leadership) (count int) {
	if l.isQuorumPaused() {
		return 0 // A new entry would only lengthen the resync that all commits wait for.
	}
	w := &q.env.window
	class := &w.busy
	// A leader without a lease may be unable to commit, and would then hold the share of quiet shards for proposalTimeout.
	if q.writeBytes <= reservedWriteBytes && l.leases.hasLease() {
		class = &w.quiet
	} else if q.state.Index < l.abandonedIndex {
		// Entries that outlasted their proposals still load the link, although no window counts them.
		return 0
	}
	windowBytes := q.limitWindow(minWriteWindowBytes)
	if w.sumUsedBytes()+q.writeBytes+entryOverheadBytes*len(q.queued) > windowBytes {
		windowBytes = q.computeWriteWindow()
	}
	linkLimitBytes, disk := nodeWriteWindowCount*windowBytes, diskAdmission{}
	for grantedBytes := q.releaseGrantedTurn(); count < len(q.queued) && q.proposedBytes < windowBytes && l.admitProposal(&disk, &q.queued[count]); count++ {
		if grantedBytes <= 0 && (len(class.waiting) > 0 || !w.hasCapacity(class, linkLimitBytes)) && !q.isExemptFromNodeWindow() {
			q.requestTurn(class, linkLimitBytes, q.queued[count:])
			break
		}
		p := &q.queued[count]
		p.class = class
		q.addProposedBytes(class, p.estimateLinkBytes())
		grantedBytes -= p.estimateLinkBytes()
	}
	w.grantTurns()
	return count
}

// isExemptFromNodeWindow keeps shards creatable through an overload. A creation leaves its first write no time for a turn.
func (q *requests) isExemptFromNodeWindow() bool {
	isNew := q.state.UserBytes == 0 && q.state.DeletionCount == 0
	return isNew && q.writeBytes <= maxExemptWriteBytes || topology.IsSystemShard(string(q.state.Config.Name))
}

func (q *requests) requestTurn(class *windowClass, linkLimitBytes int, held []proposal) {
	if q.windowTurn != nil {
		return
	}
	turn := &windowTurn{replica: q.core, class: class, linkLimitBytes: linkLimitBytes}
	for ; len(held) > 0 && turn.byteCount < maxWindowTurnBytes; held = held[1:] {
		turn.byteCount += held[0].estimateLinkBytes()
	}
	q.windowTurn, class.waiting = turn, append(class.waiting, turn)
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

func (q *requests) addProposedBytes(class *windowClass, byteCount int) {
	q.env.window.activeShardCount += min(q.proposedBytes+byteCount, 1) - min(q.proposedBytes, 1)
	q.proposedBytes += byteCount
	class.usedBytes += byteCount
}

// releaseWriteWindow ends the reservation of p, whose entry was applied or has timed out.
func (q *requests) releaseWriteWindow(p *proposal) {
	if w := &q.env.window; w.sumUsedBytes() >= min(w.readLimit()/2, minWriteWindowBytes) {
		proposedAt, roundTrip, windowBytes := p.deadline.Add(-proposalTimeout), q.findLongestRoundTrip(), q.computeWriteWindow()
		// On a slow link, the smallest window can keep a queue that looks like a longer path.
		if !isSlowLinkWindow(windowBytes) {
			for _, peer := range q.peers {
				roundTrip = max(roundTrip, q.env.Liveness.EstimatePathRoundTrip(peer.Node))
			}
		}
		w.adjustLimit(p.estimateLinkBytes(), windowBytes, proposedAt, q.env.Now, roundTrip)
	}
	q.addProposedBytes(p.class, -p.estimateLinkBytes())
	q.env.window.grantTurns()
}
