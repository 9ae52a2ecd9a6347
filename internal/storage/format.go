package storage

import (
	"encoding/binary"
	"fmt"
	"strconv"
)

const (
	// FormatVersion is the version of the stored format that this program writes.
	FormatVersion = 5
	// MinFormatVersion is the oldest version that this program opens.
	MinFormatVersion = 2
)

// FormatVersionKey holds the version of a store, in decimal.
const FormatVersionKey = string(PrefixNode) + "format-version"

// UnreliableTombstonesKey exists while tombstones above a shard's horizon may have too low an index. A program for format 3
// could overwrite a tombstone while it moved those of format 2.
const UnreliableTombstonesKey = string(PrefixNode) + "unreliable-tombstones"

// CheckFormat returns the version of a store, or MinFormatVersion if it has none. It fails for a format that this
// program cannot open.
func CheckFormat(reader Reader) (version int, err error) {
	stored, found, err := reader.Get([]byte(FormatVersionKey), nil)
	if err != nil || !found {
		return MinFormatVersion, err
	}
	if version, err = strconv.Atoi(string(stored)); err != nil || version < MinFormatVersion || version > FormatVersion {
		return 0, fmt.Errorf("its format version is %q and this program supports only versions %d to %d: "+
			"run the sunkv that wrote it, and move the data with a backup", stored, MinFormatVersion, FormatVersion)
	}
	return version, nil
}

// MigrateFormat turns an empty store or one of format 2 into FormatVersion, in one batch and with one seek per shard.
//
// Format 2 has its tombstones among the records. They stay valid there, so this only marks each shard under
// PrefixUnmigrated. Its tombstones are moved later, while it serves.
func MigrateFormat(reader Reader, batch Writer) error {
	shardIDs, err := ListShards(reader, PrefixData)
	for _, shardID := range shardIDs {
		batch.Put(AppendShardKey(nil, PrefixUnmigrated, shardID, nil), nil)
	}
	WriteFormatVersion(batch)
	return err
}

// WriteFormatVersion stores FormatVersion. Formats 4 and 5 add data that an earlier program would misread, and need no rewrite.
func WriteFormatVersion(batch Writer) {
	batch.Put([]byte(FormatVersionKey), []byte(strconv.Itoa(FormatVersion)))
}

// ListShards returns the ids of the shards that have a key under prefix, in order.
func ListShards(reader Reader, prefix byte) (shardIDs []uint64, err error) {
	for lower := []byte{prefix}; ; {
		count := len(shardIDs)
		err := reader.Scan(lower, []byte{prefix + 1}, false, func(key, _ []byte) bool {
			if len(key) >= ShardPrefixBytes {
				shardIDs = append(shardIDs, binary.BigEndian.Uint64(key[1:]))
			}
			return len(shardIDs) == count
		})
		if err != nil || len(shardIDs) == count {
			return shardIDs, err
		}
		lower = AppendShardLimit(nil, prefix, shardIDs[count])
	}
}
