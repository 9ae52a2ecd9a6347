package multiraft

import (
	"cmp"
	"slices"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/shard"
)

const (
	// After a flush with at least minBusyProposalCount proposals, later ones are held for up to maxProposalHold.
	minBusyProposalCount = 64
	maxProposalHold      = 10 * time.Millisecond
	// If they were for at least minBusyShardCount shards, the hold may instead last for holdCostFactor times what
	// proposing them took, up to maxSaturatedHold. So holds grow only while the loop is short of time.
	minBusyShardCount = 32
	holdCostFactor    = 12
	maxSaturatedHold  = 50 * time.Millisecond
)

type heldProposal struct {
	id    shard.ID
	write *shard.Write
	done  func(shard.Outcome, []byte)
	// position is the number of proposals that were held before.
	position int
}

// proposalBatcher makes the batches of a busy node larger, so that more writes to a shard share one round of Raft.
type proposalBatcher struct {
	held      []heldProposal
	heldBytes int
	// runs is reused for the parts of held that belong to one shard each.
	runs      [][]heldProposal
	isHolding bool
	// The hold began at heldSince. Until saturatedUntil, it awaits the next writes of the clients that get a reply.
	heldSince, saturatedUntil mono.Time
	// peakBytes is the most that was held or being replicated during the hold.
	peakBytes int
	timer     eventloop.Timer
	// proposedCount is the number of proposals that have reached their replicas since the last flush, and
	// shardCount that of the replicas.
	proposedCount, shardCount int
}

// Propose implements shard.Host.
func (h *Host) Propose(id shard.ID, write *shard.Write, done func(shard.Outcome, []byte)) {
	b := &h.proposals
	if !b.isHolding {
		h.proposeNow(id, write, done)
		return
	}
	b.held = append(b.held, heldProposal{id, write, done, len(b.held)})
	b.heldBytes += len(write.Payload)
	h.scheduleFlush()
}

func (h *Host) proposeNow(id shard.ID, write *shard.Write, done func(shard.Outcome, []byte)) {
	if g := h.admitRequest(id, done); g != nil && !h.refuseGrowth(g, write, done) {
		if h.proposals.proposedCount++; !g.HasQueuedWrites() {
			h.proposals.shardCount++
		}
		g.Propose(write, done)
	}
}

// proposeHeld hands each replica all of its held proposals at once, so that they share a round of Raft.
func (h *Host) proposeHeld() {
	b := &h.proposals
	slices.SortFunc(b.held, func(first, second heldProposal) int {
		return cmp.Or(cmp.Compare(first.id, second.id), first.position-second.position)
	})
	start := 0
	for end := 1; end <= len(b.held); end++ {
		if end == len(b.held) || b.held[end].id != b.held[start].id {
			b.runs, start = append(b.runs, b.held[start:end]), end
		}
	}
	handleInChunks(h, b.runs, func(run []heldProposal) {
		for _, proposal := range run {
			h.proposeNow(proposal.id, proposal.write, proposal.done)
		}
	})
	b.runs = emptyList(b.runs)
}

// computeHoldEnd returns when the hold ends, unless a proposal arrives or ends first.
func (b *proposalBatcher) computeHoldEnd(replicatingBytes int) (end mono.Time) {
	if b.heldBytes < replicatingBytes {
		end = b.heldSince.Add(maxProposalHold)
	}
	if b.peakBytes = max(b.peakBytes, b.heldBytes+replicatingBytes); b.heldBytes < b.peakBytes-b.peakBytes/16 {
		end = max(end, b.saturatedUntil)
	}
	return end
}

// beginHold follows a flush that took cost for the proposals of shardCount shards.
func (b *proposalBatcher) beginHold(now mono.Time, cost time.Duration, shardCount, replicatingBytes int) {
	b.isHolding, b.heldSince, b.saturatedUntil, b.peakBytes = true, now, 0, replicatingBytes
	if shardCount >= minBusyShardCount {
		b.saturatedUntil = now.Add(min(holdCostFactor*cost, maxSaturatedHold))
	}
}

// releaseProposals hands the held proposals to their replicas if the hold has ended.
func (h *Host) releaseProposals() {
	b := &h.proposals
	if !b.isHolding {
		return
	}
	if end := b.computeHoldEnd(h.env.QueuedWriteBytes); h.env.Now < end {
		b.timer.Reset(end.Sub(h.env.Now))
		return
	}
	h.proposeHeld()
	b.held, b.heldBytes, b.isHolding = emptyList(b.held), 0, false
}

// processProposals starts a flush. It processes the dirty groups with the proposals that are due, and begins a hold
// after many of those.
func (h *Host) processProposals() {
	h.readClock()
	b, startedAt := &h.proposals, h.env.Now
	h.releaseProposals()
	h.scheduler.isFlushScheduled = false
	h.processDirty()
	if b.proposedCount >= minBusyProposalCount {
		now := h.config.Loop.Now()
		b.beginHold(now, now.Sub(startedAt), b.shardCount, h.env.QueuedWriteBytes)
	}
	b.proposedCount, b.shardCount = 0, 0
}
