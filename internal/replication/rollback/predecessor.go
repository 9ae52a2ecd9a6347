package rollback

import (
	"slices"

	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

// A node that has abandoned its id still answers checks for that id, from what its disk had stored. Otherwise a peer
// that rebooted during the rollback would wait for an id that no longer exists. An empty disk answers for no id,
// because the disk of that id may be intact.

// successorSampleCount is the mean number of nodes that one timeout makes a node ask about an id without a name.
const successorSampleCount = 32

// buildSuccessor returns the identity that follows an abandoned one. It has no node id yet.
func buildSuccessor(store Store, abandoned *Identity) (*Identity, error) {
	successor := &Identity{PredecessorIds: append(abandoned.PredecessorIds, abandoned.NodeId), PredecessorAttestations: abandoned.PredecessorAttestations}
	err := scanContacts(store, func(node topology.NodeID, stored *Contact) {
		if stored.Seen.GetBootId() != 0 {
			successor.PredecessorAttestations = append(successor.PredecessorAttestations, &Attestation{
				Attester: abandoned.NodeId, Subject: uint64(node), Seen: stored.Seen, HasVoidedPosition: stored.HasVoidedPosition,
			})
		}
	})
	return successor, err
}

// HasSuccessor reports whether a disk of node has answered a check under another id.
func (d *Detector) HasSuccessor(node topology.NodeID) bool { return d.ensureContact(node).hasSuccessor }

// checkWithSuccessor sends the check of a silent peer to each member or joining node that now has its name.
func (d *Detector) checkWithSuccessor(c *contact) {
	silent, isKnown := d.config.Cluster.Node(c.node)
	nodes := slices.Clone(d.config.Cluster.Nodes())
	for _, joining := range d.config.Cluster.ListJoiningNodes() {
		nodes = append(nodes, joining.Node)
	}
	for _, node := range nodes {
		// An id that was never admitted has no known name, so a sample of all nodes is asked.
		isSampled := !isKnown && c.isAwaited() && d.config.Loop.Rand().IntN(len(nodes)) < successorSampleCount
		if (node.Name == silent.Name || isSampled) && node.ID != c.node {
			d.sendPredecessorCheck(c, node.ID)
		}
	}
}

// announcePredecessor tells the former peers of a node that is not a member yet, because the catalog that would admit
// it may be waiting for its abandoned id.
func (d *Detector) announcePredecessor() {
	if _, isMember := d.config.Cluster.Node(topology.NodeID(d.identity.NodeId)); isMember {
		return
	}
	for _, attestation := range d.identity.PredecessorAttestations {
		d.config.Network.Send(topology.NodeID(attestation.Subject), peer.ClassLiveness, kindPredecessor, peer.Marshal(&CheckRequest{PredecessorId: attestation.Attester}))
	}
}

func (d *Detector) receivePredecessor(message peer.Message) {
	var announcement CheckRequest
	if announcement.UnmarshalVT(message.Payload) != nil {
		return
	}
	if c := d.contacts[topology.NodeID(announcement.PredecessorId)]; c != nil && c.hasCheckTimedOut && !c.hasSuccessor {
		d.sendPredecessorCheck(c, message.From)
	}
}

func (d *Detector) sendPredecessorCheck(c *contact, successor topology.NodeID) {
	request := &CheckRequest{Boots: d.identity.Boots, PredecessorId: uint64(c.node), ArchivedPosition: c.archivedPosition}
	d.checkMethod.Call(successor, peer.ClassLiveness, peer.Marshal(request), checkReplyTimeout, func(payload []byte, err error) {
		var reply CheckReply
		switch {
		case err != nil || reply.UnmarshalVT(payload) != nil:
		case reply.Missing != nil && d.hasPosition(reply.Missing):
			c.archivedPosition = reply.Missing
			d.sendPredecessorCheck(c, successor)
		// A waiver or an attestation may have verified the peer since.
		case reply.Missing != nil && (!d.isCleared(c) || !d.continuity.HasWitnessVerification):
			d.abandonOldDisk(c.node, reply.Missing)
		case reply.HasVoidedPosition && !d.isCleared(c):
			// The peer's orphans may have writes that this disk lacks, and no operator has given up that peer.
			c.hasSuccessor = true
			d.advanceState()
		default:
			c.hasSuccessor = true
			d.recordMemoryID(c, reply.MemoryId)
			d.recordUncleared(c, true)
			d.markChecked(c)
			d.advanceState()
		}
	})
}

func (d *Detector) servePredecessorCheck(from topology.NodeID, request *CheckRequest, reply func([]byte)) {
	if !slices.Contains(d.identity.PredecessorIds, request.PredecessorId) {
		return
	}
	result := CheckReply{MemoryId: d.continuity.MemoryId}
	for _, attestation := range d.identity.PredecessorAttestations {
		if attestation.Attester != request.PredecessorId || attestation.Subject != uint64(from) {
			continue
		}
		// This also holds without orphans: the predecessor may have moved its vote to a node that from does not know.
		result.HasVoidedPosition = attestation.HasVoidedPosition
		if !containsPosition(request.Boots, attestation.Seen) && !request.hasArchived(attestation.Seen) {
			result.Missing = attestation.Seen
		}
	}
	reply(peer.Marshal(&result))
}
