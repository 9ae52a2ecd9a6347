package rollback

import "slices"

// ListWaivedNodes returns the sorted ids of the nodes that AcceptLoss has named here, or that a stored waiver skips.
func (d *Detector) ListWaivedNodes() (nodes []uint64) {
	for _, waiver := range d.waivers.List {
		nodes = append(nodes, waiver.SkippedNodes...)
	}
	for _, c := range d.contactOrder {
		if c.isLossAccepted {
			nodes = append(nodes, uint64(c.node))
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// LacksWitnesses reports that too few witnesses respond, or were waived, for this node to open a contact.
func (d *Detector) LacksWitnesses() bool {
	return len(d.witnesses.stored.Sets) > 0 && !d.hasResponsiveWitnesses()
}
