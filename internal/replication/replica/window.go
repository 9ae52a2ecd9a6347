package replica

import (
	"cmp"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/shard"
)

// All shards of a node share one queue to each peer. The write window keeps a shard's excess writes at its leader,
// where they delay no other shard.
const (
	minWriteWindowBytes = 256 << 10
	// writeWindowSlack is the time that a write spends on disks and in queues, beyond its round trip.
	writeWindowSlack = 100 * time.Millisecond
	// maxWindowWait ends a write's wait for the window before its sender repeats it.
	maxWindowWait = 500 * time.Millisecond
	// All shards of a node together have nodeWriteWindowCount windows, since they use several links. Shards with at
	// most reservedWriteBytes pending have twice as many.
	nodeWriteWindowCount   = 2
	nodeWindowPollInterval = 25 * time.Millisecond
	entryOverheadBytes     = 64
	// unlimitedWindowBytes is above what a node admits.
	unlimitedWindowBytes = 2 * maxNodeWriteBytes
)

func (p *proposal) estimateLinkBytes() int { return len(p.write.Payload) + entryOverheadBytes }

// computeWriteWindow returns the bytes in flight with which this shard alone fills the link to its farthest peer.
func (q *requests) computeWriteWindow() int {
	mbitS := q.env.ReadLinkMbitS()
	if mbitS <= 0 {
		return q.limitWindow(unlimitedWindowBytes)
	}
	return q.limitWindow(int(min(max(mbitS*1e6/8*(q.findLongestRoundTrip()+writeWindowSlack).Seconds(), minWriteWindowBytes), unlimitedWindowBytes)))
}

func (q *requests) limitWindow(windowBytes int) int {
	return min(windowBytes, cmp.Or(q.env.MaxWriteWindowBytes, unlimitedWindowBytes))
}

// reserveWriteWindow returns how many queued writes fit the shard's window and the node's, and counts them as proposed.
func (q *requests) reserveWriteWindow(abandonedIndex uint64) (count int) {
	windowBytes, nodeLimitFactor := q.limitWindow(minWriteWindowBytes), 1
	if q.writeBytes <= reservedWriteBytes {
		nodeLimitFactor = 2
	} else if q.state.Index < abandonedIndex {
		// Entries that outlasted their proposals still load the link, although no window counts them.
		return 0
	}
	if q.env.window.proposedBytes+q.writeBytes+entryOverheadBytes*len(q.queued) > windowBytes {
		windowBytes = q.computeWriteWindow()
	}
	nodeLimitBytes := nodeLimitFactor * min(nodeWriteWindowCount*windowBytes, q.env.window.readLimit())
	for ; count < len(q.queued) && q.proposedBytes < windowBytes; count++ {
		if q.env.window.proposedBytes >= nodeLimitBytes {
			q.scheduleWakeup(q.env.Now.Add(nodeWindowPollInterval))
			break
		}
		q.addProposedBytes(q.queued[count].estimateLinkBytes())
	}
	return count
}

// refuseHeldWrites empties the queue once its oldest write has waited too long for the window. Each write depends on
// its predecessor, and only their senders know which of them still have time.
func (q *requests) refuseHeldWrites() {
	if len(q.queued) > 0 && q.pollDeadline(q.queued[0].deadline.Add(maxWindowWait-proposalTimeout)) {
		q.finishProposals(&q.queued, len(q.queued), shard.OutcomeOverloaded)
	}
}

func (q *requests) addProposedBytes(byteCount int) {
	q.proposedBytes += byteCount
	q.env.window.proposedBytes += byteCount
}

// releaseWriteWindow ends the reservation of p, whose entry was applied or has timed out.
func (q *requests) releaseWriteWindow(p *proposal) {
	if w := &q.env.window; w.proposedBytes >= w.readLimit()/2 {
		proposedAt := p.deadline.Add(-proposalTimeout)
		w.adjustLimit(p.estimateLinkBytes(), proposedAt, q.env.Now, q.findLongestRoundTrip())
	}
	q.addProposedBytes(-p.estimateLinkBytes())
}

const (
	minNodeLimitBytes     = 1 << 20
	initialNodeLimitBytes = 8 << 20
	// maxWriteDelay is the time beyond the round trip from which a write shows a queue.
	maxWriteDelay = 300 * time.Millisecond
)

// nodeWindow bounds the writes in flight of all shards of a node by the delay that they cause. That covers a disk or
// a processor that cannot keep up, and a link whose capacity is unknown or wrong.
type nodeWindow struct {
	proposedBytes int
	// limitBytes is 0 until its first adjustment.
	limitBytes  int
	decreasedAt mono.Time
}

func (w *nodeWindow) readLimit() int { return cmp.Or(w.limitBytes, initialNodeLimitBytes) }

// adjustLimit grows the limit by a quarter per round trip without delay, and shrinks it by a third with one.
func (w *nodeWindow) adjustLimit(byteCount int, proposedAt, now mono.Time, roundTrip time.Duration) {
	if now.Sub(proposedAt) < roundTrip+maxWriteDelay {
		w.limitBytes = min(w.readLimit()+byteCount/4, maxNodeWriteBytes)
	} else if proposedAt >= w.decreasedAt {
		w.limitBytes, w.decreasedAt = max(w.readLimit()*2/3, minNodeLimitBytes), now
	}
}
