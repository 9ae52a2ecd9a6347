package rollback

import (
	"cmp"
	"slices"

	"sunkv/internal/platform/mono"
	"sunkv/internal/topology"
)

// attestationState is the part of a contact that lets either node restart while the other one is silent.
//
// A node that closes contact attests what it has seen of the peer, and its other peers store that. The attestation
// answers the peer's check in the node's absence. It stays true because the node resumes contact only after the peer
// has revoked it, in a write that a quorum of the peer's witnesses has stored.
type attestationState struct {
	// attestedSequence identifies this node's attestation about the peer, or is 0. The peer has revoked those up to
	// peerRevokedSequence.
	attestedSequence, peerRevokedSequence uint64

	// revokedSequence is stored, and voids the peer's attestations up to it. It becomes confirmedRevokedSequence when
	// the witnesses have stored the write revocationSequence, which is 0 while no revocation is pending.
	revokedSequence, confirmedRevokedSequence, revocationSequence uint64

	// relayed holds the peer's attestations about other nodes.
	relayed []*Attestation
	// relayedUntil is the earliest time at which a retired peer's contact is deleted, if it has relayed.
	relayedUntil mono.Time
}

func (s *attestationState) awaitsRevocation() bool { return s.peerRevokedSequence < s.attestedSequence }

// createAttestation publishes an attestation once the write closeSequence is durable. A node that was never heard needs none.
func (d *Detector) createAttestation(c *contact, closeSequence uint64) {
	if c.seenBoot != 0 {
		c.attestedSequence = closeSequence
		d.afterDurable(closeSequence, func() { d.publishAttestations(closeSequence) })
	}
}

// listOwnAttestations returns this node's durable attestations. The newest go first, so that those about nodes which never
// return do not use up maxRelayedCount.
func (d *Detector) listOwnAttestations() (own []*Attestation) {
	for _, c := range d.contactOrder {
		if c.attestedSequence != 0 && c.attestedSequence <= d.writer.durable {
			own = append(own, &Attestation{Attester: d.identity.NodeId, Subject: uint64(c.node), Sequence: c.attestedSequence, Seen: c.seenPosition()})
		}
	}
	slices.SortStableFunc(own, func(a, b *Attestation) int { return cmp.Compare(b.Sequence, a.Sequence) })
	return own
}

func (d *Detector) storeRelayed(c *contact, attestations []*Attestation) {
	if !slices.EqualFunc(c.relayed, attestations, func(a, b *Attestation) bool { return a.Subject == b.Subject && a.Sequence == b.Sequence }) {
		c.relayed = attestations
		d.markDirty(c)
	}
}

// extendRelayed stores the peer's new attestations in place of its earlier ones about their subjects. Its next whole list restores maxRelayedCount.
func (d *Detector) extendRelayed(c *contact, added []*Attestation) {
	if len(added) == 0 {
		return
	}
	attestations := slices.Clone(added)
	for _, stored := range c.relayed {
		if len(attestations) < 2*maxRelayedCount && !slices.ContainsFunc(added, func(other *Attestation) bool { return other.Subject == stored.Subject }) {
			attestations = append(attestations, stored)
		}
	}
	d.storeRelayed(c, attestations)
}

// hasPendingAttestations reports whether the subject of one of a retired peer's attestations is silent, or was within
// gossipDelay. Without that attestation, its next cold boot would issue a waiver.
func (d *Detector) hasPendingAttestations(c *contact) bool {
	now := d.config.Loop.Now()
	if slices.ContainsFunc(c.relayed, func(attestation *Attestation) bool {
		subject := topology.NodeID(attestation.Subject)
		return !d.config.Cluster.IsRetired(subject) && (c.relayedUntil == 0 || d.isSilent(subject))
	}) {
		c.relayedUntil = now.Add(gossipDelay)
	}
	return now < c.relayedUntil
}

// receiveAttestation handles an attestation about this node. If the attester has sent it itself, it requests to open contact.
func (d *Detector) receiveAttestation(attestation *Attestation, isDirect bool) {
	c, sequence := d.ensureContact(topology.NodeID(attestation.Attester)), attestation.Sequence
	if !d.hasPosition(attestation.Seen) {
		d.abandonOldDisk(c.node, attestation.Seen)
		return
	}
	if !c.isVerified && sequence > c.revokedSequence {
		d.markVerified(c)
		d.advanceState()
	}
	if isDirect && (sequence > c.revokedSequence || sequence > c.confirmedRevokedSequence && c.revocationSequence == 0) {
		c.revokedSequence, c.revocationSequence = max(c.revokedSequence, sequence), d.markDirty(c)
		d.afterDurable(c.revocationSequence, func() { d.advanceRevocation(c) })
	}
}

func (d *Detector) advanceRevocation(c *contact) {
	if c.revocationSequence == 0 || d.writer.durable < c.revocationSequence || !d.hasWitnessVerification || d.identity.IsAbandoned {
		return
	}
	if d.awaitWitnesses(d.witnesses.stored.Sets, c.revocationSequence, countHalf) {
		c.confirmedRevokedSequence, c.revocationSequence = c.revokedSequence, 0
		d.sendBeacons(c.node)
	}
}

func (d *Detector) receiveRevocation(c *contact, sequence uint64) {
	if sequence > c.peerRevokedSequence {
		c.peerRevokedSequence = sequence
		d.advanceContact(c)
	}
}
