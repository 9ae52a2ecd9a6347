package multiraft

import (
	"time"

	"sunkv/internal/eventloop"
	"sunkv/internal/shard"
)

const (
	// After a flush with at least minBusyProposalCount proposals, later ones are held for up to maxProposalHold.
	minBusyProposalCount = 64
	maxProposalHold      = 10 * time.Millisecond
)

type heldProposal struct {
	id    shard.ID
	write *shard.Write
	done  func(shard.Outcome, []byte)
}

// proposalBatcher makes the batches of a busy node larger, so that more writes to a shard share one round of Raft. It
// holds fewer bytes than are being replicated, so clients that await their replies never leave the node idle.
type proposalBatcher struct {
	held      []heldProposal
	heldBytes int
	isHolding bool
	// hasTimedOut reports that timer has fired since the hold began.
	hasTimedOut bool
	timer       eventloop.Timer
	// proposedCount is the number of proposals that have reached their replicas since the last flush.
	proposedCount int
}

// Propose implements shard.Host.
func (h *Host) Propose(id shard.ID, write *shard.Write, done func(shard.Outcome, []byte)) {
	b := &h.proposals
	if !b.isHolding {
		h.proposeNow(id, write, done)
		return
	}
	b.held = append(b.held, heldProposal{id, write, done})
	b.heldBytes += len(write.Payload)
	h.scheduleFlush()
}

func (h *Host) proposeNow(id shard.ID, write *shard.Write, done func(shard.Outcome, []byte)) {
	if g := h.admitRequest(id, done); g != nil {
		h.proposals.proposedCount++
		g.Propose(write, done)
	}
}

func (h *Host) expireProposalHold() {
	h.proposals.hasTimedOut = true
	h.scheduleFlush()
}

// releaseProposals starts a flush. It hands the held proposals to their replicas if the hold has ended, and begins
// another hold after a large batch.
func (h *Host) releaseProposals() {
	b := &h.proposals
	if b.isHolding {
		if !b.hasTimedOut && b.heldBytes < h.env.QueuedWriteBytes {
			return
		}
		for _, proposal := range b.held {
			h.preloadShard(proposal.id)
		}
		h.preloader.Run()
		for _, proposal := range b.held {
			h.proposeNow(proposal.id, proposal.write, proposal.done)
		}
		clear(b.held)
		b.held, b.heldBytes, b.isHolding = b.held[:0], 0, false
	}
	if b.proposedCount >= minBusyProposalCount {
		b.isHolding, b.hasTimedOut = true, false
		b.timer.Reset(maxProposalHold)
	}
	b.proposedCount = 0
}
