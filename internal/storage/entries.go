package storage

import "encoding/binary"

// EntryReader reads Raft log entries. Scans and snapshots of keys do not cover them.
type EntryReader interface {
	// ScanEntries visits the entries of a shard in [low, high) in order, until visit returns false. Its value is valid
	// only during the call, which must not use the engine.
	ScanEntries(shardID, low, high uint64, visit func(index uint64, value []byte) bool) error
}

// EntryWriter changes Raft log entries. Those of a shard are consecutive.
type EntryWriter interface {
	// AppendEntry adds an entry after the shard's last one.
	AppendEntry(shardID, index uint64, value []byte)
	// DeleteEntries deletes [low, high), which must not leave entries on both sides.
	DeleteEntries(shardID, low, high uint64)
}

// AppendEntryKey appends the key under which an engine stores an entry, if it stores it as a key.
func AppendEntryKey(key []byte, shardID, index uint64) []byte {
	return binary.BigEndian.AppendUint64(AppendShardKey(key, PrefixLog, shardID, nil), index)
}

// ScanEntryKeys is ScanEntries for the entries that are stored as keys.
func ScanEntryKeys(reader Reader, shardID, low, high uint64, visit func(index uint64, value []byte) bool) error {
	return reader.Scan(AppendEntryKey(nil, shardID, low), AppendEntryKey(nil, shardID, high), false, func(key, value []byte) bool {
		return visit(binary.BigEndian.Uint64(key[ShardPrefixBytes:]), value)
	})
}
