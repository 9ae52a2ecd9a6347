package topology

import "strings"

// SlotCount is the number of hash slots, as in Redis Cluster.
const SlotCount = 16384

// SystemShardPrefix starts the name of every internal shard. No hash tag contains it, so no client can address one.
const SystemShardPrefix = "}"

// ClusterShardName names the system shard that holds the nodes and the settings.
const ClusterShardName = SystemShardPrefix + "cluster"

var crc16Table = func() (table [256]uint16) {
	for index := range table {
		crc := uint16(index) << 8
		for range 8 {
			crc = crc<<1 ^ crc>>15*0x1021
		}
		table[index] = crc
	}
	return table
}()

// ComputeSlot returns the hash slot of a shard.
func ComputeSlot(shardName string) uint16 { return HashToSlot(FindBaseName(shardName)) }

// HashToSlot returns the CRC-16/XMODEM of text modulo SlotCount.
func HashToSlot(text string) uint16 {
	var crc uint16
	for index := range len(text) {
		crc = crc<<8 ^ crc16Table[byte(crc>>8)^text[index]]
	}
	return crc % SlotCount
}

// IsSystemShard reports whether shardName names an internal shard.
func IsSystemShard(shardName string) bool { return strings.HasPrefix(shardName, SystemShardPrefix) }
