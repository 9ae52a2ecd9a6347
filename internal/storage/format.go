package storage

import (
	"encoding/binary"
	"fmt"
	"strconv"
)

// FormatVersion is the version of the stored format that this program writes. It also opens the one before.
const FormatVersion = 3

// FormatVersionKey holds the version of a store, in decimal.
const FormatVersionKey = string(PrefixNode) + "format-version"

// CheckFormat reports whether a store needs MigrateFormat. It fails for a format that this program cannot open.
func CheckFormat(reader Reader) (needsMigration bool, err error) {
	stored, found, err := reader.Get([]byte(FormatVersionKey), nil)
	switch {
	case err != nil || string(stored) == strconv.Itoa(FormatVersion):
		return false, err
	case !found || string(stored) == strconv.Itoa(FormatVersion-1):
		return true, nil
	}
	return false, fmt.Errorf("its format version is %q and this program supports only versions %d and %d: "+
		"run the sunkv that wrote it, and move the data with a backup", stored, FormatVersion-1, FormatVersion)
}

// MigrateFormat turns an empty store or one of format 2 into format 3, in one batch and with one seek per shard.
//
// Format 2 has its tombstones among the records. They stay valid there, so this only marks each shard under
// PrefixUnmigrated. Its tombstones are moved later, while it serves.
func MigrateFormat(reader Reader, batch Writer) error {
	shardIDs, err := ListShards(reader, PrefixData)
	for _, shardID := range shardIDs {
		batch.Put(AppendShardKey(nil, PrefixUnmigrated, shardID, nil), nil)
	}
	batch.Put([]byte(FormatVersionKey), []byte(strconv.Itoa(FormatVersion)))
	return err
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
