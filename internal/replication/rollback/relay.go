package rollback

import (
	"slices"

	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

// A node that reaches too few witnesses still acknowledges writes through its open contacts. The peers that it does
// reach relay its position, so that their own disks are not the only evidence of those writes. A relayed position
// overrules a later verification by that peer. While the peer is silent, an operator can still accept the loss.

// relayState is the stored part of a contact that holds relayed positions.
type relayState struct {
	// relayedPositions holds the highest position of the peer that each other node has relayed.
	relayedPositions []*Attestation
	// missingPosition is a position of this node that the peer has relayed, and that the disk lacks.
	missingPosition *Position
}

// listUnreachedWitnesses returns the witnesses that are silent or overdue, unless the others suffice to store this node's sequence.
func (d *Detector) listUnreachedWitnesses() (nodes []uint64) {
	if !d.hasWitnessVerification || d.hasHalfOfWitnesses(func(node topology.NodeID) bool {
		return d.config.Liveness.IsResponsive(node) && !d.isBeaconOverdue(node)
	}) {
		return nil
	}
	for _, set := range d.witnesses.stored.Sets {
		for _, node := range set.Nodes {
			if d.config.Liveness.SilentFor(topology.NodeID(node)) > 0 || d.isBeaconOverdue(topology.NodeID(node)) {
				nodes = append(nodes, node)
			}
		}
	}
	return nodes
}

// isBeaconOverdue reports whether a whole tick has passed without a beacon of node, which still counts as responsive.
func (d *Detector) isBeaconOverdue(node topology.NodeID) bool {
	return d.config.Liveness.IsResponsive(node) && d.tickCount-d.ensureContact(node).lastHeardTick > 1
}

// relayPosition sends the last position of the peer to those of witnesses that are not silent here.
func (d *Detector) relayPosition(c *contact, witnesses []uint64) {
	for _, witness := range witnesses {
		if node := topology.NodeID(witness); witness != d.identity.NodeId && !d.isSilent(node) && d.hasResponsiveWitnesses() {
			d.sendSeenPosition(c, node)
		}
	}
}

// sendSeenPosition sends an Attestation without a sequence.
func (d *Detector) sendSeenPosition(c *contact, to topology.NodeID) {
	if c.seenBoot != 0 && d.config.Network.QueuedBytes(to, peer.ClassLiveness) < maxQueuedBeaconBytes {
		relayed := &Attestation{Attester: d.identity.NodeId, Subject: uint64(c.node), Seen: c.seenPosition()}
		d.config.Network.Send(to, peer.ClassLiveness, kindRelayedPosition, peer.Marshal(relayed))
	}
}

// receiveRelayedPosition ignores a boot other than the last one that this node has heard, since a waiver may have voided it.
func (d *Detector) receiveRelayedPosition(message peer.Message) {
	relayed := &Attestation{}
	if relayed.UnmarshalVT(message.Payload) != nil || relayed.Seen == nil {
		return
	}
	if relayed.Subject == d.identity.NodeId && relayed.Seen.BootId == d.currentBoot().BootId && (relayed.Seen.Sequence > d.writer.prepared || d.lacksNonce(relayed)) {
		// This process was resumed from a snapshot of its running machine.
		d.abandonOldDisk(message.From, relayed.Seen)
	}
	c := d.contacts[topology.NodeID(relayed.Subject)]
	if c == nil || uint64(c.seenBoot) != relayed.Seen.BootId {
		return
	}
	if index := slices.IndexFunc(c.relayedPositions, func(stored *Attestation) bool { return stored.Attester == relayed.Attester }); index < 0 {
		c.relayedPositions = append(c.relayedPositions, relayed)
	} else if relayed.Seen.Sequence > c.relayedPositions[index].Seen.Sequence || relayed.Seen.BootId != c.relayedPositions[index].Seen.BootId {
		c.relayedPositions[index] = relayed
	}
	d.markDirty(c)
}

// recordMissingPositions takes the positions that peers have relayed to a witness.
func (d *Detector) recordMissingPositions(relayedPositions []*Attestation) {
	for _, relayed := range relayedPositions {
		if relayed.Seen != nil && !d.hasPosition(relayed.Seen) {
			c := d.ensureContact(topology.NodeID(relayed.Attester))
			c.missingPosition = relayed.Seen
			d.markDirty(c)
		}
	}
}

// abandonIfPositionIsMissing abandons the node id if anything but an operator has verified a peer with a missingPosition.
func (d *Detector) abandonIfPositionIsMissing() {
	for _, c := range d.contactOrder {
		if c.missingPosition != nil && c.isVerified && !d.isWaivable(c) && !d.identity.IsAbandoned {
			d.abandonOldDisk(c.node, c.missingPosition)
		}
	}
}

// discardWaivedPosition forgets the missingPosition of a peer that an operator has verified.
func (d *Detector) discardWaivedPosition(c *contact) {
	if c.missingPosition != nil && c.isVerified && d.isWaivable(c) {
		c.missingPosition = nil
		d.markDirty(c)
	}
}
