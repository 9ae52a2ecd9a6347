package storage

import (
	"encoding/binary"
	"fmt"
	"strconv"

	"sunkv/internal/version"
)

const (
	// FormatVersion is the version of a new or migrated store. It then rises with the cluster version.
	FormatVersion = version.Min
	// MinFormatVersion is the oldest version that this program opens.
	MinFormatVersion = 2
)

// FormatVersionKey holds the version of a store, in decimal.
const FormatVersionKey = string(PrefixNode) + "format-version"

// UnreliableTombstonesKey exists while tombstones above a shard's horizon may have too low an index. A program for format 3
// could overwrite a tombstone while it moved those of format 2.
const UnreliableTombstonesKey = string(PrefixNode) + "unreliable-tombstones"

// ReadFormatVersion returns the version of a store, or MinFormatVersion if it has none.
func ReadFormatVersion(reader Reader) (int, error) {
	stored, found, err := reader.Get([]byte(FormatVersionKey), nil)
	if err != nil || !found {
		return MinFormatVersion, err
	}
	formatVersion, err := strconv.Atoi(string(stored))
	if err != nil || formatVersion < MinFormatVersion {
		return 0, fmt.Errorf("its format version is %q and this program supports only versions %d to %d: "+
			"run the sunkv that wrote it, and move the data with a backup", stored, MinFormatVersion, version.Max)
	}
	return formatVersion, nil
}

// CheckFormat is ReadFormatVersion, and also fails for a format that is too new for this program.
func CheckFormat(reader Reader) (int, error) {
	formatVersion, err := ReadFormatVersion(reader)
	if formatVersion > version.Max {
		return 0, fmt.Errorf("its format version is %q, because the cluster has finalized that version, and this binary supports only %v: run a newer sunkv",
			strconv.Itoa(formatVersion), version.Supported)
	}
	return formatVersion, err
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
	WriteFormatVersion(batch, FormatVersion)
	return err
}

// WriteFormatVersion makes the programs that lack formatVersion refuse the store.
func WriteFormatVersion(batch Writer, formatVersion int) {
	batch.Put([]byte(FormatVersionKey), []byte(strconv.Itoa(formatVersion)))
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
