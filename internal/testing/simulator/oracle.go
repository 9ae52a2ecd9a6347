package simulator

import (
	"fmt"
	"slices"

	"sunkv/internal/shard"
	"sunkv/internal/tools/history"
	"sunkv/internal/topology"
)

// writeRecord is what the oracle knows of one client's write. Its ordinal and index are 0 until a replica applies it.
type writeRecord struct {
	boot           topology.BootID
	key            history.Key
	ordinal, index uint64
}

type sessionKey struct {
	boot       topology.BootID
	shardIndex uint32
}

// shardPoint is a term, a generation or a log index of one shard.
type shardPoint struct {
	id     shard.ID
	number uint64
}

// oracle sees inside every replica, and checks each event against everything that has happened before.
type oracle struct {
	// writes holds the write of value v at index v-1.
	writes      []writeRecord
	writeCounts map[uint32]uint64
	// lastOrdinals holds the last write to each key that any replica has applied.
	lastOrdinals map[history.Key]uint64
	// lastValues holds the last applied write of each boot in each shard. Values increase in the order of Submit.
	lastValues map[sessionKey]uint64
	shardIDs   map[string]shard.ID
	leaders    map[shardPoint]topology.NodeID
	configs    map[shardPoint]*shard.Config
	checksums  map[shardPoint]uint64
}

func newOracle() *oracle {
	return &oracle{
		writeCounts: make(map[uint32]uint64), lastOrdinals: make(map[history.Key]uint64), lastValues: make(map[sessionKey]uint64),
		shardIDs: make(map[string]shard.ID), leaders: make(map[shardPoint]topology.NodeID),
		configs: make(map[shardPoint]*shard.Config), checksums: make(map[shardPoint]uint64),
	}
}

// registerWrite returns the unique value of a new write.
func (o *oracle) registerWrite(boot topology.BootID, key history.Key) uint64 {
	o.writes = append(o.writes, writeRecord{boot: boot, key: key})
	return uint64(len(o.writes))
}

// observeApply checks that all replicas apply one sequence of writes, each once and in the order of its Submit.
func (o *oracle) observeApply(write command, ordinal, index uint64) (isFirst bool, err error) {
	record, name := &o.writes[write.value-1], formatShardName(write.key.Shard)
	if record.ordinal != 0 {
		if record.ordinal != ordinal || record.index != index {
			return false, fmt.Errorf("diverged or duplicated write: value %#x of shard %s is write %d at index %d, and also write %d at index %d",
				write.value, name, record.ordinal, record.index, ordinal, index)
		}
		return false, nil
	}
	if writeCount := o.writeCounts[write.key.Shard]; ordinal != writeCount+1 {
		return false, fmt.Errorf("lost write: value %#x at index %d is write %d of shard %s, which had applied %d", write.value, index, ordinal, name, writeCount)
	}
	session := sessionKey{record.boot, write.key.Shard}
	if later := o.lastValues[session]; later > write.value {
		return false, fmt.Errorf("pipeline order: value %#x of shard %s was applied after the later value %#x of the same node", write.value, name, later)
	}
	record.ordinal, record.index = ordinal, index
	o.writeCounts[write.key.Shard], o.lastOrdinals[write.key], o.lastValues[session] = ordinal, ordinal, write.value
	return true, nil
}

// countWrites returns the number of writes that a shard has applied up to its index in indexes.
func (o *oracle) countWrites(shardIndex uint32, indexes map[shard.ID]uint64) (writeCount uint64) {
	lastIndex := indexes[o.shardIDs[formatShardName(shardIndex)]]
	for _, write := range o.writes {
		if write.key.Shard == shardIndex && write.index <= lastIndex {
			writeCount = max(writeCount, write.ordinal)
		}
	}
	return writeCount
}

// forgetAllButWrites follows a restore of all disks, which may undo elections, changes and the creation of empty shards.
func (o *oracle) forgetAllButWrites() {
	clear(o.leaders)
	clear(o.configs)
	clear(o.checksums)
	writtenIDs := make(map[string]shard.ID)
	for shardIndex := range o.writeCounts {
		writtenIDs[formatShardName(shardIndex)] = o.shardIDs[formatShardName(shardIndex)]
	}
	o.shardIDs = writtenIDs
}

// checkAcknowledgment checks that the result of the write of value is its own.
func (o *oracle) checkAcknowledgment(value, resultValue, resultOrdinal uint64) error {
	if ordinal := o.writes[value-1].ordinal; ordinal == 0 || resultOrdinal != ordinal || resultValue != value {
		return fmt.Errorf("wrong result: value %#x was applied as write %d, and acknowledged as write %d of value %#x", value, ordinal, resultOrdinal, resultValue)
	}
	return nil
}

// checkRefusals checks that no replica has applied a refused write, even one that no read has observed.
func (o *oracle) checkRefusals(log *history.Log) error {
	for operation := range log.All() {
		if operation.Kind.IsWrite() && operation.Outcome == history.Refused && o.writes[operation.Value-1].ordinal != 0 {
			return fmt.Errorf("refused write applied: %v", &operation)
		}
	}
	return nil
}

// recordFirst stores value under key if it is the first, and returns the stored one.
func recordFirst[K comparable, V any](values map[K]V, key K, value V) V {
	if first, exists := values[key]; exists {
		return first
	}
	values[key] = value
	return value
}

// observeStatus checks that replicas agree on a shard's id, on each term's leader and on each generation's members.
func (o *oracle) observeStatus(status shard.Status) error {
	config := status.Config
	id := config.ShardID()
	if first := recordFirst(o.shardIDs, string(config.Name), id); first != id {
		return fmt.Errorf("shard %s has the ids %x and %x", config.Name, first, id)
	}
	if status.IsLeader {
		if first := recordFirst(o.leaders, shardPoint{id, status.Term}, status.Leader); first != status.Leader {
			return fmt.Errorf("shard %s has the leaders %x and %x in term %d", config.Name, first, status.Leader, status.Term)
		}
	}
	first := recordFirst(o.configs, shardPoint{id, config.Generation}, config)
	isEqual := len(first.Members) == len(config.Members)
	for _, member := range config.Members {
		other := first.FindReplica(member.ReplicaId)
		isEqual = isEqual && other != nil && other.NodeId == member.NodeId && other.Role == member.Role
	}
	if !isEqual {
		return fmt.Errorf("shard %s has the members %v and %v in generation %d", config.Name, first.Members, config.Members, config.Generation)
	}
	return checkVoterRegions(config)
}

// checkVoterRegions checks that each half of config has shard.VoterCount voters, or more in a system shard, in different regions.
func checkVoterRegions(config *shard.Config) error {
	for _, otherHalf := range []shard.Role{shard.Role_ROLE_INCOMING, shard.Role_ROLE_OUTGOING} {
		regions, voterCount := make(map[string]bool), 0
		for _, member := range config.Members {
			if member.IsVoter() && member.Role != otherHalf {
				regions[member.Region] = true
				voterCount++
			}
		}
		if voterCount < shard.VoterCount || voterCount > shard.VoterCount && !isSystemShard(config) || len(regions) != voterCount {
			return fmt.Errorf("shard %s has %d voters in %d regions: %v", config.Name, voterCount, len(regions), config.Members)
		}
	}
	return nil
}

// observeChecksum checks that checksum, the result of a scan, equals the record sum of state, and that replicas have
// equal records at equal indexes.
func (o *oracle) observeChecksum(state *shard.State, checksum uint64) error {
	if state.HasRecordSum && state.RecordSum != checksum {
		return fmt.Errorf("corrupt replica: shard %s has the record sum %x at index %d, and a scan yields %x", state.Config.Name, state.RecordSum, state.Index, checksum)
	}
	checksum ^= state.UserBytes
	if first := recordFirst(o.checksums, shardPoint{state.Config.ShardID(), state.Index}, checksum); first != checksum {
		return fmt.Errorf("shard %s has the checksums %x and %x at index %d", state.Config.Name, first, checksum, state.Index)
	}
	return nil
}

// listWrittenKeys returns the keys to which any write was sent, sorted.
func (o *oracle) listWrittenKeys() []history.Key {
	keys := make([]history.Key, len(o.writes))
	for index, write := range o.writes {
		keys[index] = write.key
	}
	slices.SortFunc(keys, history.Key.Compare)
	return slices.Compact(keys)
}
