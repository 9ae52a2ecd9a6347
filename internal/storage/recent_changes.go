package storage

import (
	"encoding/binary"
	"fmt"
)

// ScanRecentChanges visits the keys that a shard's change index lists as written below limitIndex, newest batch first. A key
// is visited once per batch that wrote it. It returns the limitIndex of the batches after the one in which visit returned
// false, or 0 at the end of the index.
func ScanRecentChanges(reader Reader, shardID, limitIndex uint64, visit func(key []byte) bool) (nextLimitIndex uint64, err error) {
	var change changeDecoder
	isCorrupt := false
	err = reader.Scan(appendChangeKey(nil, shardID, 0), appendChangeKey(nil, shardID, limitIndex), true, func(key, list []byte) bool {
		if isCorrupt = !isChangeKey(key); isCorrupt {
			return false
		}
		for change.rest = list; change.advance(); {
			if !change.isDeletion && !visit(change.key) {
				nextLimitIndex = binary.BigEndian.Uint64(key[ShardPrefixBytes:])
				return false
			}
		}
		isCorrupt = len(change.rest) > 0
		return !isCorrupt
	})
	if isCorrupt {
		err = ErrCorruptRecord
	}
	if err != nil {
		return 0, fmt.Errorf("scan recent changes of shard %x: %w", shardID, err)
	}
	return nextLimitIndex, nil
}
