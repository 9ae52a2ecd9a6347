package rollback

import (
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
func (g *Detector) sendBeacons(nodes ...topology.NodeID) {
	own, relayed := g.listAttestations()
	for _, node := range nodes {
		if g.config.Network.QueuedBytes(node, peer.ClassLiveness) >= maxQueuedBeaconBytes {
			continue
		}
		beacon := Beacon{Sequence: g.writer.durable}
		if c := g.contacts[node]; c != nil {
			beacon.RevokedSequence = c.confirmedRevokedSequence
		}
		for index, attestation := range slices.Concat(own, relayed) {
			if attestation.Subject == uint64(node) || index < min(len(own), maxRelayedCount) {
				beacon.Attestations = append(beacon.Attestations, attestation)
			}
		}
		g.config.Network.Send(node, peer.ClassLiveness, kindBeacon, peer.Marshal(&beacon))
	}
}

func (g *Detector) receiveBeacon(message peer.Message) {
	var beacon Beacon
	if beacon.UnmarshalVT(message.Payload) != nil {
		return
	}
	var others []*Attestation
	for _, attestation := range beacon.Attestations {
		isDirect := attestation.Attester == uint64(message.From)
		if attestation.Subject == g.identity.NodeId && attestation.Seen != nil {
			g.receiveAttestation(attestation, isDirect)
		} else if isDirect && len(others) < maxRelayedCount {
			others = append(others, attestation)
		}
	}
	if c := g.ensureContact(message.From); g.observe(c, message.FromBoot, beacon.Sequence) {
		g.storeRelayed(c, others)
		g.receiveRevocation(c, beacon.RevokedSequence)
	}
}
