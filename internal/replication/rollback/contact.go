package rollback

import (
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

const (
	// closeAfterSilence is how long a peer is silent before contact with it is closed.
	closeAfterSilence = 1150 * time.Millisecond
	// maxStalledTickCount is the same for a peer that answers heartbeats, but syncs no write and so answers no check.
	maxStalledTickCount = int(3 * time.Second / tickInterval)
	// gossipDelay is how long a new boot takes to learn which nodes are silent.
	gossipDelay = 10 * time.Second
)

// phase is the state of contact with a peer. Shard messages are sent and accepted only in phaseOpen.
type phase uint8

const (
	// phaseClosed is also the phase of a peer for which the disk has no Contact.
	phaseClosed phase = iota
	// phaseOpening waits until half of the witnesses have stored openSequence.
	phaseOpening
	phaseOpen
)

// contact is this node's relation to one peer.
type contact struct {
	node topology.NodeID
	// seenBoot changes only when a check has shown that the peer's new boot contains seenSequence.
	seenBoot     topology.BootID
	seenSequence uint64
	// seenWriteSequence is this node's write that stores seenSequence.
	seenWriteSequence uint64
	// archivedPosition is CheckRequest.ArchivedPosition for the checks of the peer and of its successor.
	archivedPosition *Position

	phase phase
	// openSequence is the write that entered phaseOpening.
	openSequence uint64
	// isVerified reports that the peer knows of no write that the disk lacks, provided that the witnesses do not.
	isVerified bool
	// recordedSequence is the highest sequence of this boot that the peer has stored, or 0 if it has not checked it.
	recordedSequence uint64
	// isPeerUnverified is CheckReply.IsUnverified of the peer's last reply.
	isPeerUnverified bool
	// sharedWaiverCount is how many of this node's waivers the peer has stored.
	sharedWaiverCount int
	// needsClearance reports that a replica waits for isCleared, and needsConfirmation that one waits until !isInDoubt.
	needsClearance, needsConfirmation bool
	// lastNeededTick is Detector.tickCount when a replica or a message last waited for either. lastVoterTick omits those of learners.
	lastNeededTick, lastVoterTick int
	// isLossAccepted is set by an operator's command, until the peer answers a check.
	isLossAccepted bool
	// hasSuccessor reports that a disk of the peer runs under another id, until a newer disk answers a check.
	hasSuccessor bool
	// hasVoidedPosition is Contact.HasVoidedPosition.
	hasVoidedPosition bool
	// heardStateVersion is Contact.HeardStateVersion.
	heardStateVersion uint64
	// hasCheckTimedOut reports that the peer has answered no check since one timed out.
	hasCheckTimedOut, hasWarned bool
	// lastHeardTick is Detector.tickCount at the last beacon, check or reply to a check from the peer.
	lastHeardTick int
	// stalledTickCount is the number of ticks in which a beacon has repeated seenSequence.
	stalledTickCount int
	attestationState
	beaconState
	confirmationState
	learnerState
	relayState

	pendingCheckCount  int
	nextCheck          mono.Time
	nextCheckPrompt    mono.Time
	isDirty, isDeleted bool
}

func (c *contact) isAwaited() bool { return c.needsClearance || c.needsConfirmation || c.needsLog }

// mayClose reports whether no earlier boot still has to wait for the peer.
func (c *contact) mayClose() bool { return c.isVerified && c.uncomparedSequence == 0 }

func (c *contact) seenPosition() *Position {
	return &Position{BootId: uint64(c.seenBoot), Sequence: c.seenSequence}
}

// hasSeenBeyond reports whether the peer has made a write that a disk with these boots lacks.
func (c *contact) hasSeenBeyond(boots []*Position) bool {
	return c.seenBoot != 0 && !containsPosition(boots, c.seenPosition())
}

func newContact(node topology.NodeID) *contact {
	return &contact{node: node, isVerified: true, lastVoterTick: -obsoleteWaitTickCount}
}

func (d *Detector) ensureContact(node topology.NodeID) *contact {
	c := d.contacts[node]
	if c == nil {
		c = newContact(node)
		d.contacts[node] = c
		d.contactOrder = append(d.contactOrder, c)
	}
	return c
}

func (d *Detector) loadContact(node topology.NodeID, stored *Contact) {
	c := d.ensureContact(node)
	c.seenBoot, c.seenSequence = topology.BootID(stored.Seen.GetBootId()), stored.Seen.GetSequence()
	c.attestedSequence, c.revokedSequence, c.relayed = stored.AttestedSequence, stored.RevokedSequence, stored.Attestations
	c.sharedWaiverCount, c.heardStateVersion = int(stored.SharedWaiverCount), stored.HeardStateVersion
	c.memoryID, c.memorySequence, c.checkedSequence = stored.MemoryId, stored.MemorySequence, stored.CheckedSequence
	c.uncomparedSequence, c.relayedPositions, c.missingPosition = stored.UncomparedSequence, stored.RelayedPositions, stored.MissingPosition
	c.unclearedSequence, c.requiredSequence, c.loadedRequiredSequence = stored.UnclearedSequence, stored.RequiredSequence, stored.RequiredSequence
	if stored.IsClosed {
		return
	}
	c.phase, c.isVerified = phaseOpen, stored.VerifiedSequence >= d.continuity.ColdBootSequence
	if stored.NeedsWitnesses {
		c.phase, c.openSequence = phaseOpening, d.markDirty(c)
	}
}

func (d *Detector) encodeContact(c *contact) []byte {
	stored := &Contact{
		Seen: c.seenPosition(), IsClosed: c.phase == phaseClosed, NeedsWitnesses: c.phase != phaseOpen, SharedWaiverCount: uint32(c.sharedWaiverCount),
		AttestedSequence: c.attestedSequence, RevokedSequence: c.revokedSequence, Attestations: c.relayed,
		MemoryId: c.memoryID, MemorySequence: c.memorySequence, CheckedSequence: c.checkedSequence, UncomparedSequence: c.uncomparedSequence,
		RelayedPositions: c.relayedPositions, MissingPosition: c.missingPosition, UnclearedSequence: c.unclearedSequence,
		RequiredSequence: c.requiredSequence, HasVoidedPosition: c.hasVoidedPosition, HeardStateVersion: c.heardStateVersion,
	}
	if c.isVerified {
		stored.VerifiedSequence = d.continuity.ColdBootSequence
	}
	return peer.Marshal(stored)
}

func (d *Detector) markVerified(c *contact) {
	c.isVerified = true
	d.markDirty(c)
}

// isCleared reports whether a replica with a voter on the peer may start without a further check.
func (d *Detector) isCleared(c *contact) bool { return c.isVerified && !d.isInDoubt(c) }

// ensureExchange reports whether shard messages may pass between this node and the peer. It sends missing waivers.
func (d *Detector) ensureExchange(c *contact) bool {
	return d.shareWaivers(c.node) && c.phase == phaseOpen && !d.identity.IsAbandoned
}

// CloseContacts ends all exchange of shard messages that the next boot could not account for, and calls done once that
// is durable. After it, a confirmed cold boot waits for no voter.
func (d *Detector) CloseContacts(done func()) {
	d.isStopping = true
	for _, c := range d.contactOrder {
		if d.hasWitnessVerification && c.mayClose() {
			c.phase = phaseClosed
			d.markDirty(c)
		}
	}
	d.afterDurable(d.writer.prepared+1, done)
}

// closeSilentContacts lets the next boot skip the peers that are silent or stalled now. An isolated node closes nothing,
// because opening needs witnesses that may not return together with the peer.
func (d *Detector) closeSilentContacts() {
	if !d.hasWitnessVerification || !d.hasResponsiveWitnesses() {
		return
	}
	monitor := d.config.Liveness
	for _, node := range d.config.Cluster.ListSilentNodes() {
		c, silence := d.contacts[node], monitor.SilentFor(node)
		isSilent := !monitor.IsResponsive(node) && (silence == 0 || silence >= closeAfterSilence)
		if c != nil && isSilent {
			d.closeContact(c)
		}
	}
	for _, c := range d.contactOrder {
		if c.isStalled() && !monitor.IsLogStalled() {
			d.closeContact(c)
		}
	}
}

func (d *Detector) closeContact(c *contact) {
	if c.mayClose() && c.phase != phaseClosed {
		c.phase = phaseClosed
		d.createAttestation(c, d.markDirty(c))
	}
}

func (c *contact) isStalled() bool { return c.stalledTickCount >= maxStalledTickCount }

// resetStallCount records that the peer's sequence has advanced, and reopens a contact that its stall has closed.
func (d *Detector) resetStallCount(c *contact) {
	wasStalled := c.isStalled()
	if c.stalledTickCount = 0; wasStalled {
		d.openContact(c)
	}
}

// openContact starts to open contact with a peer, if it is closed.
func (d *Detector) openContact(c *contact) {
	if c.phase != phaseClosed || c.isStalled() || d.isStopping || d.config.Cluster.IsRetired(c.node) {
		return
	}
	c.phase, c.openSequence = phaseOpening, d.markDirty(c)
	d.afterDurable(c.openSequence, func() { d.advanceContact(c) })
	if c.awaitsRevocation() {
		d.sendBeacons(c.node)
	}
}

func (d *Detector) advanceContact(c *contact) {
	if c.phase != phaseOpening || d.writer.durable < c.openSequence {
		return
	}
	if d.awaitWitnesses(d.listOpeningSets(c), c.openSequence, countHalf) && !c.awaitsRevocation() {
		c.phase, c.attestedSequence = phaseOpen, 0
		d.markDirty(c)
	}
}
