package rollback

import (
	"slices"

	"sunkv/internal/platform/peer"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
)

// A node that has abandoned its id still answers checks for that id, from what its disk had stored. Otherwise a peer
// that rebooted during the rollback would wait for an id that no longer exists. An empty disk answers for no id,
// because the disk of that id may be intact.

// buildSuccessor returns the identity that follows an abandoned one. It has no node id yet.
func buildSuccessor(engine storage.Engine, abandoned *Identity) (*Identity, error) {
	successor := &Identity{PredecessorId: abandoned.NodeId}
	err := scanContacts(engine, func(node topology.NodeID, stored *Contact) {
		if stored.Seen.GetBootId() != 0 {
			successor.PredecessorAttestations = append(successor.PredecessorAttestations, &Attestation{Subject: uint64(node), Seen: stored.Seen})
		}
	})
	return successor, err
}

// findSuccessor looks for another id with the name of a silent peer: among the members, and at the peer's address,
// since the catalog may be waiting for that peer too.
func (d *Detector) findSuccessor(c *contact) {
	silent, isKnown := d.config.Cluster.Node(c.node)
	if !isKnown {
		return
	}
	isSuccessor := func(node topology.Node) bool { return node.Name == silent.Name && node.ID != silent.ID }
	members := d.config.Cluster.Nodes()
	if index := slices.IndexFunc(members, isSuccessor); index >= 0 {
		d.sendPredecessorCheck(c, members[index].ID)
		return
	}
	d.config.Network.Discover(silent.PeerAddress, func(found topology.Node, _ uint64, err error) {
		if err == nil && isSuccessor(found) {
			d.sendPredecessorCheck(c, found.ID)
		}
	})
}

func (d *Detector) sendPredecessorCheck(c *contact, successor topology.NodeID) {
	request := &CheckRequest{Boots: d.identity.Boots, PredecessorId: uint64(c.node)}
	d.checkMethod.Call(successor, peer.ClassLiveness, peer.Marshal(request), checkTimeout, func(payload []byte, err error) {
		var reply CheckReply
		switch {
		case err != nil || reply.UnmarshalVT(payload) != nil:
		// A waiver or an attestation may have cleared the peer since.
		case reply.Missing != nil && (!c.isCleared || !d.continuity.HasWitnessClearance):
			d.abandonOldDisk(c.node, reply.Missing)
		default:
			c.hasSuccessor = true
			d.markCleared(c)
			d.advance()
		}
	})
}

func (d *Detector) servePredecessorCheck(from topology.NodeID, request *CheckRequest, reply func([]byte)) {
	if request.PredecessorId != d.identity.PredecessorId {
		return
	}
	var result CheckReply
	for _, attestation := range d.identity.PredecessorAttestations {
		if attestation.Subject == uint64(from) && !containsPosition(request.Boots, attestation.Seen) {
			result.Missing = attestation.Seen
		}
	}
	reply(peer.Marshal(&result))
}
