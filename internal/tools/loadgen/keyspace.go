package loadgen

import (
	"encoding/binary"
	"strconv"

	"sunkv/internal/tools/history"
	"sunkv/internal/topology"
)

const (
	// StreamCount is the number of streams in a shard. They have the key indexes below it; strings have the rest.
	StreamCount = 16
	// MinValueBytes holds a value's number and 8 bytes that depend on it.
	MinValueBytes = 16
)

// Shard is the layout of one shard's keys.
type Shard struct {
	Name string
	// Number is the shard's index in a Keyspace with all shards. Values and records depend on it.
	Number uint32
	Slot   uint16
	// HomeRegion is an index of Client.Regions.
	HomeRegion int
	ValueBytes int
	// StringCount and EntryCount are the numbers of preloaded values.
	StringCount, EntryCount int
}

// Keyspace lists the shards of a load. A history.Key's Shard is an index of it.
type Keyspace []Shard

// AddShard appends shard, with the slot of its name.
func (k *Keyspace) AddShard(shard Shard) {
	shard.Slot = topology.ComputeSlot(shard.Name)
	*k = append(*k, shard)
}

// CountInitialValues returns the number of values that the preload gives key.
func (k Keyspace) CountInitialValues(key history.Key) int {
	if key.Index >= StreamCount {
		return 1
	}
	return (k[key.Shard].EntryCount + StreamCount - 1 - int(key.Index)) / StreamCount
}

func (k Keyspace) appendKey(buffer []byte, key history.Key) []byte {
	buffer = append(append(buffer, '{'), k[key.Shard].Name...)
	if key.Index < StreamCount {
		return strconv.AppendUint(append(buffer, "}x"...), uint64(key.Index), 10)
	}
	return strconv.AppendUint(append(buffer, "}s"...), uint64(key.Index-StreamCount), 10)
}

// FormatKey returns the name of key.
func (k Keyspace) FormatKey(key history.Key) string { return string(k.appendKey(nil, key)) }

// AppendValue appends the bytes that stand for a numbered value of key: the number, then incompressible bytes that
// depend on the key and the number. A reader can therefore verify a value without knowing who wrote it.
func (k Keyspace) AppendValue(buffer []byte, key history.Key, number uint64) []byte {
	shard := &k[key.Shard]
	return AppendRandomBytes(binary.BigEndian.AppendUint64(buffer, number), uint64(shard.Number)<<32|uint64(key.Index), number, shard.ValueBytes-8)
}
