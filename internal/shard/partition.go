package shard

import (
	"github.com/cespare/xxhash/v2"

	"sunkv/internal/topology"
)

// HashPartitionName returns the value that selects the partition of a name. The prototype stores it in each new id, so
// it cannot open the shards of another build.
func HashPartitionName(name string) uint8 {
	if topology.IsSystemShard(name) {
		return 0
	}
	return uint8(xxhash.Sum64String(topology.FindBaseName(name)))
}

// FindPartition returns the index of the partition of id.
func (id ID) FindPartition(partitionCount int) int { return int(uint8(id>>8)) % partitionCount }

// FindNamePartition returns the index of the partition of name.
func FindNamePartition(name string, partitionCount int) int {
	if partitionCount == 1 {
		return 0
	}
	return int(HashPartitionName(name)) % partitionCount
}
