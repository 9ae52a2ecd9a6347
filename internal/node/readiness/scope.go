package readiness

import (
	"slices"

	"sunkv/internal/control/catalog"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// listRecordShards returns the sorted positions in Cluster.SystemShards of those with the records of slotRanges.
func (g *Gate) listRecordShards(slotRanges ...topology.SlotRange) (positions []uint32) {
	systemShards := g.config.Cluster.SystemShards()
	for _, slots := range slotRanges {
		for index := catalog.FindSlotIndex(systemShards, slots.First); index <= catalog.FindSlotIndex(systemShards, slots.Last); index++ {
			positions = append(positions, uint32(index))
		}
	}
	slices.Sort(positions)
	return slices.Compact(positions)
}

// concernsShard reports whether the stopping node, if x has one, is a voter in config.
func (x *Scan) concernsShard(config *shard.Config) bool {
	return x.StoppingNode == 0 || config.FindNode(topology.NodeID(x.StoppingNode)).IsVoter()
}
