package rollback

import (
	"cmp"
	"slices"

	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

const (
	// maxQueuedBeaconBytes is the backlog to a peer from which beacons are left out.
	maxQueuedBeaconBytes = 4 << 10
	// maxRelayedCount bounds the attestations about third nodes in one beacon.
	maxRelayedCount = 16
)

// sendBeacons tells nodes the durable sequence, which advances with every tick, so that they can detect a rollback
// even if no shard message was sent meanwhile.
func (d *Detector) sendBeacons(nodes ...topology.NodeID) {
	own, relayed := d.listAttestations()
	// The newest go first, so that those about nodes which never return do not use up maxRelayedCount.
	slices.SortStableFunc(own, func(a, b *Attestation) int { return cmp.Compare(b.Sequence, a.Sequence) })
	attestations, unreachedWitnesses := slices.Concat(own, relayed), d.listUnreachedWitnesses()
	for _, node := range nodes {
		if d.config.Network.QueuedBytes(node, peer.ClassLiveness) >= maxQueuedBeaconBytes {
			continue
		}
		c := d.ensureContact(node)
		beacon := Beacon{RevokedSequence: c.confirmedRevokedSequence, UnreachedWitnesses: unreachedWitnesses}
		// A peer that first heard this boot, and then got the waiver of an earlier one, would take this boot for a lost one.
		if c.recordedSequence != 0 || d.bootKind == bootFirst || d.hasSharedWaivers(c) {
			beacon.Sequence = d.writer.durable
		}
		for index, attestation := range attestations {
			if attestation.Subject == uint64(node) || index < min(len(own), maxRelayedCount) {
				beacon.Attestations = append(beacon.Attestations, attestation)
			}
		}
		d.config.Network.Send(node, peer.ClassLiveness, kindBeacon, peer.Marshal(&beacon))
	}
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
		d.storeRelayed(c, others)
		d.receiveRevocation(c, beacon.RevokedSequence)
		d.relayPosition(c, beacon.UnreachedWitnesses)
		if beacon.Sequence != 0 && beacon.Sequence < c.seenSequence {
			// Only the peer can tell whether the beacon was delayed, or its memory was rolled back with its disk.
			d.sendSeenPosition(c, c.node)
		}
	}
}
