package rollback

import (
	"math"
	"slices"

	"sunkv/internal/topology"
)

// ListWaivedNodes returns the sorted ids of the nodes that AcceptLoss has named here, or that a stored waiver skips.
// It omits those that have returned since.
func (d *Detector) ListWaivedNodes() (nodes []uint64) {
	for index, waiver := range d.waivers.List {
		for _, node := range waiver.SkippedNodes {
			if c := d.contacts[topology.NodeID(node)]; node != d.identity.NodeId && (c == nil || c.sharedWaiverCount <= index) {
				nodes = append(nodes, node)
			}
		}
	}
	for _, c := range d.contactOrder {
		if c.isLossAccepted {
			nodes = append(nodes, uint64(c.node))
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// probeWaivedNodes finds the waived nodes that have returned, also if this node shares no shard with them.
func (d *Detector) probeWaivedNodes() {
	for _, id := range d.ListWaivedNodes() {
		node := topology.NodeID(id)
		if _, isKnown := d.config.Cluster.Node(node); isKnown && !d.config.Cluster.IsRetired(node) && !d.isSilent(node) && d.maySendCheck(d.ensureContact(node)) {
			d.sendCheck(d.contacts[node], true)
		}
	}
}

// FindIntactStateVersion returns a version of the cluster state that is older than every write which the waivers after
// termEpoch may have discarded in a shard with these members.
func (d *Detector) FindIntactStateVersion(members []topology.NodeID, termEpoch uint32) uint64 {
	version := uint64(math.MaxUint64)
	for _, waiver := range d.waivers.List[min(int(termEpoch), len(d.waivers.List)):] {
		for index, heardVersion := range waiver.HeardStateVersions {
			if heardVersion != 0 && slices.Contains(members, topology.NodeID(waiver.NodeId)) && slices.Contains(members, topology.NodeID(waiver.SkippedNodes[index])) {
				version = min(version, heardVersion)
			}
		}
	}
	return version
}

// LacksWitnesses reports that too few witnesses respond, or were waived, for this node to open a contact.
func (d *Detector) LacksWitnesses() bool {
	return len(d.witnesses.stored.Sets) > 0 && !d.hasResponsiveWitnesses()
}
