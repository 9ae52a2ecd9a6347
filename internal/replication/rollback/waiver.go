package rollback

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"sunkv/internal/topology"
)

// A waiver records that a node serves without a verification, because an operator has accepted the risk. If its disk was
// rolled back, its shards reuse log indexes at which an absent node has applied other entries. That node must not
// rejoin them. A node therefore exchanges shard messages only with peers that have stored all of its waivers, so a
// waiver reaches a node before any entry that depends on it does.

// ErrVoidedWrites is the cause with which a waiver makes a node abandon its id.
var ErrVoidedWrites = errors.New("lacks writes that this node has seen, and an operator has accepted their loss")

// issueWaiver declares this node's disk current, except to the voters that a replica still waits for. The caller
// sets Boots and SkippedNodes.
func (d *Detector) issueWaiver(waiver *Waiver) {
	waiver.NodeId, waiver.Id = d.identity.NodeId, d.config.Loop.Rand().Uint64()
	for _, c := range d.contactOrder {
		if c.isAwaited() {
			waiver.AwaitedNodes = append(waiver.AwaitedNodes, uint64(c.node))
		} else if c.missingPosition != nil {
			c.missingPosition = nil
			d.markDirty(c)
		}
	}
	d.storeWaiver(waiver)
}

func (d *Detector) storeWaiver(waiver *Waiver) {
	d.waivers.List, d.writer.areWaiversDirty = append(d.waivers.List, waiver), true
	waiverCount := len(d.waivers.List)
	d.afterDurable(d.writer.prepared+1, func() {
		d.durableWaiverCount = waiverCount
		d.advanceState()
	})
}

// FindTermEpochs implements shard.RollbackDetector. The term epoch of a waiver is its position in this node's list, which
// holds every waiver that preceded an entry here. A waiver ceases to count for a node that has returned and stored it.
func (d *Detector) FindTermEpochs(nodes ...topology.NodeID) (first, own uint32) {
	if !d.HasWaivers() {
		return 0, 0
	}
	for _, node := range nodes {
		var firstOfNode uint32
		index := 0
		if c := d.contacts[node]; c != nil {
			index = c.sharedWaiverCount
		}
		for ; index < len(d.waivers.List); index++ {
			if waiver, termEpoch := d.waivers.List[index], uint32(index+1); slices.Contains(waiver.SkippedNodes, uint64(node)) {
				if firstOfNode = cmp.Or(firstOfNode, termEpoch); waiver.NodeId == d.identity.NodeId {
					first, own = max(first, firstOfNode), max(own, termEpoch)
				}
			}
		}
	}
	return first, own
}

// receiveWaivers stores the waivers that are new, and abandons the node id if one of them voids a write that this node
// has seen. Its replicas cannot tell whether that concerns them, because the lost entries may have removed the issuer.
func (d *Detector) receiveWaivers(waivers []*Waiver) {
	for _, waiver := range waivers {
		if len(waiver.Boots) == 0 || slices.ContainsFunc(d.waivers.List, func(stored *Waiver) bool { return stored.Id == waiver.Id }) {
			continue
		}
		c := d.contacts[topology.NodeID(waiver.NodeId)]
		if c != nil && c.hasSeenBeyond(waiver.Boots) && !slices.Contains(waiver.AwaitedNodes, d.identity.NodeId) {
			// Otherwise the successor of this id would report the waived writes as missing, and the issuer would abandon its id.
			start := waiver.Boots[len(waiver.Boots)-1]
			c.seenBoot, c.seenSequence = topology.BootID(start.BootId), start.Sequence
			c.hasVoidedPosition = !slices.Contains(waiver.SkippedNodes, d.identity.NodeId)
			d.markDirty(c)
			d.Abandon(fmt.Errorf("node %s %w", d.formatName(c.node), ErrVoidedWrites))
			return
		}
		if c != nil {
			c.relayedPositions = slices.DeleteFunc(c.relayedPositions, func(relayed *Attestation) bool { return !slices.Contains(waiver.AwaitedNodes, relayed.Attester) })
			d.markDirty(c)
		}
		d.hasMissedWaivers = d.hasMissedWaivers || !d.hasWitnessVerification
		d.storeWaiver(waiver)
	}
}

func (d *Detector) hasSharedWaivers(c *contact) bool {
	return c.sharedWaiverCount >= len(d.waivers.List)
}

// shareWaivers sends node the waivers that it lacks, and reports whether it has stored all.
func (d *Detector) shareWaivers(node topology.NodeID) bool {
	c := d.ensureContact(node)
	if !d.hasSharedWaivers(c) {
		d.requestCheck(c)
	}
	return d.hasSharedWaivers(c)
}

// RequestWaivers sends node a check, whose reply carries its waivers.
func (d *Detector) RequestWaivers(node topology.NodeID) { d.requestCheck(d.ensureContact(node)) }

// HasWaivers reports whether any log on this node may have reused the index of a committed entry.
func (d *Detector) HasWaivers() bool { return len(d.waivers.List) > 0 }

// ListWaiverIssuers returns the other nodes that have issued a waiver after termEpoch, newest first. It repeats an issuer of several.
func (d *Detector) ListWaiverIssuers(termEpoch uint32) (issuers []topology.NodeID) {
	for _, waiver := range slices.Backward(d.waivers.List[min(int(termEpoch), len(d.waivers.List)):]) {
		if waiver.NodeId != d.identity.NodeId {
			issuers = append(issuers, topology.NodeID(waiver.NodeId))
		}
	}
	return issuers
}

// HasMissedWaivers reports whether this boot has learned of a waiver before its witnesses had verified it.
func (d *Detector) HasMissedWaivers() bool { return d.hasMissedWaivers }

// LastWaiverID returns the id of the waiver that this node has received or issued last, or 0.
func (d *Detector) LastWaiverID() uint64 {
	if !d.HasWaivers() {
		return 0
	}
	return d.waivers.List[len(d.waivers.List)-1].Id
}
