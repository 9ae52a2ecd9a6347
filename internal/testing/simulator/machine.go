package simulator

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"sunkv/internal/kv"
	redis "sunkv/internal/redis/command"
	"sunkv/internal/shard"
	"sunkv/internal/tools/history"
	"sunkv/internal/version"
)

// The first byte of a record's key.
const (
	// recordWriteCount and recordDigest are single records that every write updates and no read returns.
	recordWriteCount = iota
	recordDigest
	// recordHead holds a key's last value, its entry count, and the ordinal of the write that set them.
	recordHead
	recordEntry
	// recordScratch records are written and deleted in turn, so that copies must carry tombstones.
	recordScratch
)

const (
	// commandMarker starts a command, and no payload of the Redis state machine.
	commandMarker      = 0xff
	commandBytes       = 18
	scratchRecordCount = 5
)

// command is the payload of a request.
type command struct {
	kind history.Kind
	key  history.Key
	// value is what a write stores, or the entry limit of history.ReadTail.
	value        uint64
	paddingBytes int
}

func (c command) encode() []byte {
	payload := append(make([]byte, 0, commandBytes+c.paddingBytes), commandMarker, byte(c.kind))
	payload = binary.BigEndian.AppendUint32(payload, c.key.Shard)
	payload = binary.BigEndian.AppendUint32(payload, c.key.Index)
	payload = binary.BigEndian.AppendUint64(payload, c.value)
	return payload[:cap(payload)]
}

func decodeCommand(payload []byte) (decoded command, ok bool) {
	if len(payload) < commandBytes || payload[0] != commandMarker {
		return command{}, false
	}
	return command{
		kind:  history.Kind(payload[1]),
		key:   history.Key{Shard: binary.BigEndian.Uint32(payload[2:]), Index: binary.BigEndian.Uint32(payload[6:])},
		value: binary.BigEndian.Uint64(payload[10:]), paddingBytes: len(payload) - commandBytes,
	}, true
}

func (c command) listKeys() kv.Keys {
	return kv.Keys{Hashes: []uint64{kv.HashKey(encodeKey(recordHead, c.key, 0))}}
}

func encodeKey(record byte, key history.Key, position uint64) []byte {
	return binary.BigEndian.AppendUint32(append(make([]byte, 0, 6), record, byte(key.Index)), uint32(position))
}

func appendWords(buffer []byte, words ...uint64) []byte {
	for _, word := range words {
		buffer = binary.BigEndian.AppendUint64(buffer, word)
	}
	return buffer
}

// decodeWord returns the word at index, or 0 if data is too short.
func decodeWord(data []byte, index int) uint64 {
	if len(data) < 8*(index+1) {
		return 0
	}
	return binary.BigEndian.Uint64(data[8*index:])
}

// The words of a head record. A result is a head record, followed by the values of any entries, newest first.
const (
	wordValue = iota
	wordEntryCount
	wordOrdinal
	headWordCount
)

func readWord(reader kv.Reader, key []byte, index int) uint64 {
	value, _ := reader.Get(key)
	return decodeWord(value, index)
}

func hashRecord(key, value []byte) uint64 { return xxhash.Sum64(key)*31 ^ xxhash.Sum64(value) }

// machine is the state machine of the simulated clients' shards. It numbers a shard's writes with ordinals from 1, and
// keeps a digest of the shard's other records, so that a skipped entry or a faulty copy shows on one replica alone.
// Other payloads go to the production state machine.
type machine struct {
	redis.Machine
	simulation *simulation
	// isOldBinary makes Apply ignore nextVersion, so that the replica diverges if it gets an entry of that version.
	isOldBinary bool
}

// Apply implements kv.StateMachine.
func (m machine) Apply(txn kv.Txn, payload []byte) []byte {
	m.simulation.applyCount++
	write, ok := decodeCommand(payload)
	if isTimeReset := bytes.HasPrefix(payload, m.EncodeTimeReset(0)[:1]); isTimeReset && txn.ShardID() != uint64(m.simulation.oracle.shardIDs[redisShardName]) {
		return nil // The other shards hold no records of the Redis state machine.
	}
	if !ok {
		defer m.simulation.observeRedisApply(txn)
		return m.Machine.Apply(txn, payload)
	}
	digest := readWord(txn, []byte{recordDigest}, 0)
	replace := func(key, value []byte) {
		if old, found := txn.Get(key); found {
			digest ^= hashRecord(key, old)
		}
		if value == nil {
			txn.Delete(key)
			return
		}
		digest ^= hashRecord(key, value)
		txn.Put(key, value)
	}
	headKey := encodeKey(recordHead, write.key, 0)
	ordinal, entryCount := readWord(txn, []byte{recordWriteCount}, 0)+1, readWord(txn, headKey, wordEntryCount)+1
	head := appendWords(nil, write.value, entryCount, ordinal)
	replace([]byte{recordWriteCount}, appendWords(nil, ordinal))
	replace(headKey, head)
	if txn.Version() >= nextVersion && !m.isOldBinary {
		m.simulation.coverage["next_version_entry"]++
		replace(encodeKey(recordScratch, write.key, scratchRecordCount), head)
	}
	if write.kind == history.Append {
		replace(encodeKey(recordEntry, write.key, entryCount), appendWords(nil, write.value))
	} else {
		replace(encodeKey(recordScratch, write.key, entryCount%scratchRecordCount), payload)
		replace(encodeKey(recordScratch, write.key, (entryCount+2)%scratchRecordCount), nil)
	}
	txn.Put([]byte{recordDigest}, appendWords(nil, digest))
	m.simulation.observeApply(shard.ID(txn.ShardID()), write, ordinal, txn.Index())
	return head
}

// Read implements kv.StateMachine.
func (m machine) Read(reader kv.Reader, now int64, payload, buffer []byte) ([]byte, kv.ReadStatus) {
	read, ok := decodeCommand(payload)
	if !ok {
		return m.Machine.Read(reader, now, payload, buffer)
	}
	head, found := reader.Get(encodeKey(recordHead, read.key, 0))
	if !found {
		return buffer, kv.ReadEmpty
	}
	buffer = append(buffer, head...)
	if read.kind == history.ReadTail {
		remainingCount := read.value
		reader.Scan(encodeKey(recordEntry, read.key, 0), encodeKey(recordEntry, read.key, 1<<31), true, func(_, value []byte) bool {
			buffer = append(buffer, value...)
			remainingCount--
			return remainingCount > 0
		})
	}
	return buffer, kv.ReadDone
}

// AlwaysConflicts implements kv.ConflictTester.
func (m machine) AlwaysConflicts(payload []byte) bool {
	_, isCommand := decodeCommand(payload)
	return isCommand || m.Machine.AlwaysConflicts(payload)
}

// verifyDigest checks that a replica's records are the ones that its writes produced.
func verifyDigest(reader kv.Reader) error {
	var stored, computed uint64
	reader.Scan(nil, nil, false, func(key, value []byte) bool {
		if key[0] == recordDigest {
			stored = decodeWord(value, 0)
		} else {
			computed ^= hashRecord(key, value)
		}
		return true
	})
	if stored != computed {
		return fmt.Errorf("records have digest %x, but their writes produced %x", computed, stored)
	}
	return nil
}

// FindMinVersion implements kv.VersionChecker.
func (m machine) FindMinVersion(payload []byte) version.Number {
	if _, isCommand := decodeCommand(payload); isCommand {
		return 0
	}
	return m.Machine.FindMinVersion(payload)
}
