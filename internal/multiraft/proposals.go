package multiraft

import (
	"cmp"
	"slices"
	"time"

	"sunkv/internal/cpucache"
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
	// position is the number of proposals that were held before.
	position int
}

var writePlan = cpucache.NewPlan[shard.Write]("KeyHashes", "Payload")

// proposalBatcher makes the batches of a busy node larger, so that more writes to a shard share one round of Raft. It
// holds fewer bytes than are being replicated, so clients that await their replies never leave the node idle.
type proposalBatcher struct {
	held      []heldProposal
	heldBytes int
	// runs is reused for the parts of held that belong to one shard each.
	runs      [][]heldProposal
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
	b.held = append(b.held, heldProposal{id, write, done, len(b.held)})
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
		h.preloadShard(run[0].id)
		for _, proposal := range run {
			writePlan.Queue(&h.loader, proposal.write)
		}
	}, func(run []heldProposal) {
		for _, proposal := range run {
			h.proposeNow(proposal.id, proposal.write, proposal.done)
		}
	})
	b.runs = emptyList(b.runs)
}

// releaseProposals starts a flush. It hands the held proposals to their replicas if the hold has ended, and begins
// another hold after a large batch.
func (h *Host) releaseProposals() {
	b := &h.proposals
	if b.isHolding {
		if !b.hasTimedOut && b.heldBytes < h.env.QueuedWriteBytes {
			return
		}
		h.proposeHeld()
		clear(b.held)
		b.held, b.heldBytes, b.isHolding = b.held[:0], 0, false
	}
	if b.proposedCount >= minBusyProposalCount {
		b.isHolding, b.hasTimedOut = true, false
		b.timer.Reset(maxProposalHold)
	}
	b.proposedCount = 0
}
