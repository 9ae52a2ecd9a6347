package rollback

import (
	"slices"

	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/topology"
)

const (
	// maxQueuedBeaconBytes is the backlog to a peer from which beacons are left out.
	maxQueuedBeaconBytes = 4 << 10
	// maxRelayedCount bounds the attestations about third nodes in one beacon.
	maxRelayedCount = 16
)

// beaconState is the part of a contact that paces the attestations of and about third nodes in beacons to the peer. Those only
// let a boot skip a silent attester or fail sooner, so a late one prolongs a wait, and a revoked one is ignored by its subject.
type beaconState struct {
	ownPacer, relayedPacer liveness.ListPacer
	// publishedSequence is that of this node's newest attestation that was sent to the peer in a whole list, and sentSequence in any beacon.
	publishedSequence, sentSequence uint64
	// needsRelayed is Beacon.NeedsRelayedAttestations of the peer's last beacon.
	needsRelayed bool
	heardNonce   heardNonce
}

// sendBeacons tells nodes the durable sequence, which advances with every tick, so that they can detect a rollback
// even if no shard message was sent meanwhile.
func (d *Detector) sendBeacons(nodes ...topology.NodeID) {
	own, unreachedWitnesses, needsRelayed := d.listOwnAttestations(), d.listUnreachedWitnesses(), d.needsRelayedAttestations()
	for _, node := range nodes {
		if d.config.Network.QueuedBytes(node, peer.ClassLiveness) >= maxQueuedBeaconBytes {
			continue
		}
		c := d.ensureContact(node)
		beacon := Beacon{RevokedSequence: c.confirmedRevokedSequence, UnreachedWitnesses: unreachedWitnesses, NeedsRelayedAttestations: needsRelayed}
		// A peer that first heard this boot, and then got the waiver of an earlier one, would take this boot for a lost one.
		if c.recordedSequence != 0 || d.bootKind == bootFirst || d.hasSharedWaivers(c) {
			beacon.Sequence, beacon.Nonce = d.writer.durable, d.ensureNonce()
		}
		d.addOwnAttestations(&beacon, c, own)
		d.addRelayedAttestations(&beacon, c)
		d.config.Network.Send(node, peer.ClassLiveness, kindBeacon, peer.Marshal(&beacon))
	}
}

// publishAttestations sends the attestations of the durable write closeSequence without waiting for the next tick.
func (d *Detector) publishAttestations(closeSequence uint64) {
	now := d.config.Loop.Now()
	d.sendBeacons(slices.DeleteFunc(d.config.Liveness.Peers(), func(node topology.NodeID) bool {
		c := d.ensureContact(node)
		return c.publishedSequence >= closeSequence || !c.ownPacer.IsDue(now, true)
	})...)
}

// addOwnAttestations always adds the element of own about the peer, which cannot reopen contact without it.
// It adds each new element once even if the list is not due, because this node may fail before the next list.
func (d *Detector) addOwnAttestations(beacon *Beacon, c *contact, own []*Attestation) {
	if len(own) == 0 {
		return
	}
	now, byteCount := d.config.Loop.Now(), 0
	isDue := c.ownPacer.IsDue(now, own[0].Sequence > c.publishedSequence)
	for index, attestation := range own {
		if attestation.Subject == uint64(c.node) {
			beacon.Attestations = append(beacon.Attestations, attestation)
		} else if (isDue || attestation.Sequence > c.sentSequence) && index < maxRelayedCount {
			beacon.Attestations = append(beacon.Attestations, attestation)
			byteCount += attestation.SizeVT()
		}
	}
	c.sentSequence = max(c.sentSequence, own[0].Sequence)
	if beacon.OmitsOwnAttestations = !isDue; isDue {
		c.ownPacer.RecordSend(now, byteCount)
		c.publishedSequence = max(c.publishedSequence, own[0].Sequence)
	}
}

// addRelayedAttestations adds the attestations of other nodes about the peer.
func (d *Detector) addRelayedAttestations(beacon *Beacon, c *contact) {
	now, byteCount := d.config.Loop.Now(), 0
	isDue := c.relayedPacer.IsDue(now, false)
	if !isDue && !c.needsRelayed {
		return
	}
	for _, attester := range d.contactOrder {
		for _, attestation := range attester.relayed {
			if attestation.Subject == uint64(c.node) {
				beacon.Attestations = append(beacon.Attestations, attestation)
				byteCount += attestation.SizeVT()
			}
		}
	}
	if isDue {
		c.relayedPacer.RecordSend(now, byteCount)
	}
}

// needsRelayedAttestations reports whether this boot has just begun, and an attestation could verify or fail its disk.
func (d *Detector) needsRelayedAttestations() bool {
	return d.config.Loop.Now().Sub(d.startTime) < gossipDelay &&
		(d.bootKind == bootCold || slices.ContainsFunc(d.contactOrder, func(c *contact) bool { return !c.isVerified }))
}

func (d *Detector) receiveBeacon(message peer.Message) {
	var beacon Beacon
	if beacon.UnmarshalVT(message.Payload) != nil {
		return
	}
	var others []*Attestation
	for _, attestation := range beacon.Attestations {
		isDirect := attestation.Attester == uint64(message.From)
		if attestation.Subject == d.identity.NodeId && attestation.Seen != nil {
			d.receiveAttestation(attestation, isDirect)
		} else if isDirect && len(others) < maxRelayedCount {
			others = append(others, attestation)
		}
	}
	c := d.ensureContact(message.From)
	if beacon.Sequence != 0 && beacon.Sequence == c.seenSequence && c.lastHeardTick != d.tickCount {
		c.stalledTickCount++
	}
	if c.lastHeardTick = d.tickCount; d.recordSequence(c, message.FromBoot, beacon.Sequence) {
		if d.isCleared(c) {
			c.heardStateVersion = d.config.Cluster.Version()
		}
		if beacon.OmitsOwnAttestations {
			d.extendRelayed(c, others)
		} else {
			d.storeRelayed(c, others)
		}
		d.receiveRevocation(c, beacon.RevokedSequence)
		d.relayPosition(c, beacon.UnreachedWitnesses)
		d.recordNonce(c, &beacon)
		if beacon.Sequence != 0 && beacon.Sequence < c.seenSequence {
			// Only the peer can tell whether the beacon was delayed, or its memory was rolled back with its disk.
			d.sendSeenPosition(c, c.node)
		}
	}
	isNewRequest := beacon.NeedsRelayedAttestations && !c.needsRelayed
	if c.needsRelayed = beacon.NeedsRelayedAttestations; isNewRequest {
		d.sendBeacons(c.node)
	}
}
