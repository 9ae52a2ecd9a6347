package replica

import "time"

// All shards of a node share one queue to each peer. The write window keeps a shard's excess writes at its leader,
// where they delay no other shard.
const (
	minWriteWindowBytes = 256 << 10
	// writeWindowSlack is the time that a write spends on disks and in queues, beyond its round trip.
	writeWindowSlack = 100 * time.Millisecond
	// maxQueuedWindowCount bounds the wait for the window to about a second.
	maxQueuedWindowCount = 4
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
func (r *Replica) computeWriteWindow() int {
	mbitS := r.env.ReadLinkMbitS()
	if mbitS <= 0 {
		return unlimitedWindowBytes
	}
	var roundTrip time.Duration
	for _, peer := range r.peers {
		roundTrip = max(roundTrip, r.env.Liveness.BaseRoundTrip(peer.Node))
	}
	return int(min(max(mbitS*1e6/8*(roundTrip+writeWindowSlack).Seconds(), minWriteWindowBytes), unlimitedWindowBytes))
}

func (r *Replica) isWriteQueueFull() bool {
	writeBytes := r.requests.writeBytes
	return writeBytes > minWriteWindowBytes && writeBytes > min(maxShardWriteBytes, maxQueuedWindowCount*r.computeWriteWindow())
}

// reserveWriteWindow returns how many queued writes fit the shard's window and the node's, and counts them as proposed.
func (r *Replica) reserveWriteWindow() (count int) {
	q, windowBytes, nodeWindowCount := r.requests, minWriteWindowBytes, nodeWriteWindowCount
	if q.writeBytes <= reservedWriteBytes {
		nodeWindowCount *= 2
	} else if r.state.Index < r.leadership.abandonedIndex {
		// Entries that outlasted their proposals still load the link, although no window counts them.
		return 0
	}
	if r.env.ProposedBytes+q.writeBytes+entryOverheadBytes*len(q.queued) > windowBytes {
		windowBytes = r.computeWriteWindow()
	}
	for ; count < len(q.queued) && q.proposedBytes < windowBytes; count++ {
		if r.env.ProposedBytes >= nodeWindowCount*windowBytes {
			r.hasReached(r.env.Now.Add(nodeWindowPollInterval))
			break
		}
		r.addProposedBytes(q.queued[count].estimateLinkBytes())
	}
	return count
}

func (r *Replica) addProposedBytes(byteCount int) {
	r.requests.proposedBytes += byteCount
	r.env.ProposedBytes += byteCount
}
