package reconciliation

import (
	"slices"

	"sunkv/internal/control/inventory"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// omitUnrelatedNodes removes from r.silentNodes those that hold none of the record shard's slots. Such a node has at most
// a further copy of a shard that the holders report, unless a quorum of those is gone.
func (r *reconciliation) omitUnrelatedNodes() {
	config := r.service.config
	holders := config.Catalog.ListRecordHolders(int(r.index))
	var absent []topology.Node
	for _, id := range holders {
		if node, _ := config.Topology.Node(id); !r.checkedNodes[id] {
			absent = append(absent, node)
		}
	}
	// The slots of a replaced or removed id are unknown.
	for _, node := range config.Membership.ListLostNodes() {
		isOlderThanLoss := slices.Contains(r.service.lostAtStart, node) && config.Membership.FindMemberVersion(node.ID) <= r.intactStateVersion
		if !isOlderThanLoss && (config.Membership.IsReplaced(node.ID) || config.Membership.IsRetired(node.ID)) {
			absent = append(absent, node)
		}
	}
	if inventory.CountRegions(absent) <= shard.VoterCount/2 {
		r.silentNodes = slices.DeleteFunc(r.silentNodes, func(node topology.Node) bool { return !slices.Contains(holders, node.ID) })
	}
}
