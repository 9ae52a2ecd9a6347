package multiraft

import (
	"bytes"
	"encoding/binary"

	"sunkv/internal/shard"
	"sunkv/internal/storage"
)

// replicaRecords holds the records of one shard under storage.PrefixReplica, by suffix. Its Get reads only those, and
// saves a start the lookups in the engine.
type replicaRecords struct {
	storage.Reader
	id       shard.ID
	suffixes []byte
	values   [][]byte
}

// scanReplicaRecords reads the records of all shards in one pass, in order of their ids.
func scanReplicaRecords(reader storage.Reader) (shards []replicaRecords, err error) {
	err = reader.Scan([]byte{storage.PrefixReplica}, []byte{storage.PrefixReplica + 1}, false, func(key, value []byte) bool {
		if id := shard.ID(binary.BigEndian.Uint64(key[1:])); len(shards) == 0 || shards[len(shards)-1].id != id {
			shards = append(shards, replicaRecords{Reader: reader, id: id})
		}
		last := &shards[len(shards)-1]
		last.suffixes, last.values = append(last.suffixes, key[len(key)-1]), append(last.values, bytes.Clone(value))
		return true
	})
	return shards, err
}

func (r *replicaRecords) hasRecord(suffix byte) bool { return bytes.IndexByte(r.suffixes, suffix) >= 0 }

// Get implements storage.Reader for the keys that shard.EncodeReplicaKey returns for r.id.
func (r *replicaRecords) Get(key, buffer []byte) ([]byte, bool, error) {
	if index := bytes.IndexByte(r.suffixes, key[len(key)-1]); index >= 0 {
		return append(buffer, r.values[index]...), true, nil
	}
	return buffer, false, nil
}
