package rollback

import (
	"slices"

	"sunkv/internal/topology"
)

// A witness that has rebooted may have been restored too, so its check proves nothing about a silent peer. A boot is
// confirmed once a quorum of witnesses has checked it whose memory has been continuous since before that boot. Until
// then, which may be for ever, a peer is cleared only by its own check or by an operator.

// maxProbesPerTick paces the checks that an unconfirmed boot sends to the nodes that no replica waits for.
const maxProbesPerTick = 8

// confirmationState is the part of a contact that decides whether a boot is confirmed, and whether that matters.
type confirmationState struct {
	// memoryID is the peer's Continuity.MemoryId, which this node first stored in its write memorySequence.
	memoryID, memorySequence uint64
	// checkedSequence is the first sequence of the last boot that the peer itself, or an operator, has cleared.
	checkedSequence uint64
	// requiredSequence is Contact.RequiredSequence, and loadedRequiredSequence its value when this boot began.
	requiredSequence, loadedRequiredSequence uint64
}

func (d *Detector) recordMemoryID(c *contact, memoryID uint64) {
	if c.memoryID != memoryID {
		c.memoryID, c.memorySequence = memoryID, d.markDirty(c)
	}
}

// markChecked clears the peer without relying on any witness.
func (d *Detector) markChecked(c *contact) {
	c.checkedSequence = d.currentBoot().Sequence
	d.markVerified(c)
}

// isInDoubt reports whether the witnesses cannot rule out that the disk lacks a write which the peer has.
func (d *Detector) isInDoubt(c *contact) bool {
	boots := d.continuity.UnconfirmedBoots
	return len(boots) > 0 && c.checkedSequence < boots[len(boots)-1].Sequence || d.maySucceedRequiredWitness(c)
}

// confirmBoots reports whether it has confirmed any boot.
func (d *Detector) confirmBoots() bool {
	count := len(d.continuity.UnconfirmedBoots)
	d.continuity.UnconfirmedBoots = slices.DeleteFunc(d.continuity.UnconfirmedBoots, func(boot *UnconfirmedBoot) bool {
		isConfirmed := d.isConfirmed(boot)
		if isConfirmed && !boot.IsWarm {
			d.minimalQuorumBoots = append(d.minimalQuorumBoots, boot)
		}
		return isConfirmed
	})
	d.updateRequiredWitnesses()
	return len(d.continuity.UnconfirmedBoots) < count
}

func (d *Detector) isConfirmed(boot *UnconfirmedBoot) bool {
	for _, set := range boot.WitnessSets {
		neededCount := countMajority(len(set.Nodes))
		if boot.IsWarm {
			neededCount = countHalf(len(set.Nodes))
		}
		neededCount -= len(d.listConfirmingWitnesses(boot, set))
		if neededCount > 0 {
			return false
		}
	}
	// A disk without witnesses may be a snapshot from before the join, unless the id was admitted only after this boot began.
	return len(boot.WitnessSets) > 0 || slices.ContainsFunc(d.identity.Boots, func(start *Position) bool {
		return start.Sequence >= boot.Sequence && start.BootId == d.config.Cluster.AdmittedBootID()
	})
}

// listConfirmingWitnesses returns the nodes of set that have checked the disk, and whose memory is older than boot.
func (d *Detector) listConfirmingWitnesses(boot *UnconfirmedBoot, set *WitnessSet) (nodes []topology.NodeID) {
	for _, node := range set.Nodes {
		if c := d.contacts[topology.NodeID(node)]; c != nil && c.recordedSequence != 0 && c.memorySequence < boot.Sequence {
			nodes = append(nodes, c.node)
		}
	}
	return nodes
}

// isConfirmationOverdue reports whether the witnesses have had time to confirm this boot.
func (d *Detector) isConfirmationOverdue() bool {
	return d.hasWitnessVerification && d.config.Loop.Now().Sub(d.startTime) >= checkTimeout
}

// probeMembers asks all members for a check while they answer. Otherwise this node could not replace one that fails later.
func (d *Detector) probeMembers() {
	if len(d.continuity.UnconfirmedBoots) == 0 || !d.isConfirmationOverdue() {
		return
	}
	probeCount, silentNodes := 0, d.config.Cluster.ListSilentNodes()
	for _, node := range d.config.Cluster.Nodes() {
		if uint64(node.ID) == d.identity.NodeId || d.config.Cluster.IsRetired(node.ID) {
			continue
		}
		// A silent node gets a contact too, so that AcceptLoss finds it.
		c := d.ensureContact(node.ID)
		if probeCount < maxProbesPerTick && d.isInDoubt(c) && d.maySendCheck(c) && !slices.Contains(silentNodes, c.node) && !d.config.Cluster.IsReplaced(c.node) {
			d.sendCheck(c, true)
			probeCount++
		}
	}
}
