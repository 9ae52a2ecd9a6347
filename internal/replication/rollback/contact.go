package rollback

import (
	"slices"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/topology"
)

const (
	// closeAfterSilence is how long a peer is silent before contact with it is closed.
	closeAfterSilence = 900 * time.Millisecond
	// drainDuration separates the last accepted message of a peer from the record that contact is closed, so that the
	// writes that the message caused precede that record.
	drainDuration = 200 * time.Millisecond
	// gossipDelay is how long a new boot takes to learn which nodes are silent.
	gossipDelay = 10 * time.Second
)

// phase is the state of contact with a peer. Shard messages are accepted only in phaseOpen.
type phase uint8

const (
	phaseOpen phase = iota
	// phaseDraining precedes phaseClosed. The disk still shows contact as open.
	phaseDraining
	// phaseClosed is stored on the disk.
	phaseClosed
	// phaseResuming waits until a quorum of witnesses has stored phaseSequence.
	phaseResuming
)

// contact is this node's relation to one peer.
type contact struct {
	node topology.NodeID
	// seenBoot changes only when a check has shown that the peer's new boot contains seenSequence.
	seenBoot     topology.BootID
	seenSequence uint64

	phase      phase
	phaseStart mono.Time
	// phaseSequence is the sequence of the write that entered the phase.
	phaseSequence   uint64
	wasClosedAtBoot bool
	// needsWitnesses reports that some version of the disk shows contact as closed, and that it has not resumed since.
	needsWitnesses bool
	// recordedSequence is the highest sequence of this boot that the peer has stored, or 0 if it has not checked it.
	recordedSequence uint64
	// isAwaited reports that a replica waits for the peer's check, and isSkipped that the wait was given up.
	isAwaited, isSkipped bool
	// hasCheckTimedOut reports that the peer has answered no check since one timed out.
	hasCheckTimedOut, hasWarned bool
	attestationState

	pendingCheckCount    int
	nextCheck            mono.Time
	nextCheckPrompt      mono.Time
	isDirty, isForgotten bool
}

func (c *contact) seenPosition() *Position {
	return &Position{BootId: uint64(c.seenBoot), Sequence: c.seenSequence}
}

func (g *Detector) ensureContact(node topology.NodeID) *contact {
	c := g.contacts[node]
	if c == nil {
		c = &contact{node: node}
		g.contacts[node] = c
		g.contactOrder = append(g.contactOrder, c)
	}
	return c
}

// hasClearance reports whether the peer knows of no write that the disk lacks, provided that the witnesses do not.
func (g *Detector) hasClearance(c *contact) bool {
	return g.isFirstBoot || c.recordedSequence > 0 || c.wasClosedAtBoot || c.isAttested || c.isSkipped || g.config.Cluster.IsRetired(c.node)
}

// closeSilentContacts lets the next boot skip the peers that are silent now. An isolated node closes nothing, because
// resuming needs witnesses that may not return together with the peer.
func (g *Detector) closeSilentContacts() {
	monitor, now := g.config.Liveness, g.config.Loop.Now()
	silentNodes := g.config.Cluster.ListSilentNodes()
	if g.hasWitnessClearance && g.hasResponsiveWitnesses() {
		for _, node := range silentNodes {
			c, silence := g.ensureContact(node), monitor.SilentFor(node)
			isSilent := !monitor.IsResponsive(node) && (silence == 0 || silence >= closeAfterSilence)
			if isSilent && g.hasClearance(c) && (c.phase == phaseOpen || c.phase == phaseResuming) {
				c.phase, c.phaseStart, c.phaseSequence = phaseDraining, now, g.writer.prepared+1
			}
		}
	}
	if now.Sub(g.started) < gossipDelay {
		return
	}
	for _, c := range g.contactOrder {
		if c.phase != phaseOpen && monitor.SilentFor(c.node) == 0 && !slices.Contains(silentNodes, c.node) {
			g.resumeContact(c)
		}
	}
}

// resumeContact starts to reopen contact with a peer that was heard again.
func (g *Detector) resumeContact(c *contact) {
	switch {
	case c.phase == phaseDraining && !c.needsWitnesses:
		c.phase = phaseOpen
	case c.phase == phaseDraining || c.phase == phaseClosed:
		c.phase, c.phaseSequence = phaseResuming, g.markDirty(c)
		g.afterDurable(c.phaseSequence, func() { g.advanceContact(c) })
		if c.awaitsRevocation() {
			g.sendBeacons(c.node)
		}
	}
}

func (g *Detector) advanceContact(c *contact) {
	if c.phase == phaseOpen || c.phase == phaseClosed || g.writer.durable < c.phaseSequence {
		return
	}
	if c.phase == phaseResuming {
		if g.awaitWitnesses(g.witnesses.stored.Sets, c.phaseSequence, countRecordQuorum) && !c.awaitsRevocation() {
			c.phase, c.needsWitnesses, c.attestedSequence = phaseOpen, false, 0
			g.markDirty(c)
		}
	} else if g.config.Loop.Now().Sub(c.phaseStart) >= drainDuration {
		c.phase, c.needsWitnesses = phaseClosed, true
		g.attest(c, g.markDirty(c))
	}
}
