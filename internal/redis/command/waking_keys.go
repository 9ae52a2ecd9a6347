package command

import (
	"slices"

	"sunkv/internal/kv"
)

// declareWakingKeys follows the declaration of keys for a read that can block. If that has exceeded maxDeclaredKeys, it lists
// them beside kv.Keys.All, so that a write to other keys does not repeat the read.
func declareWakingKeys(request *kv.Request, keys [][]byte) {
	if !request.Keys.All || len(keys) > maxDeclaredWriteKeyCount {
		return
	}
	request.Keys.Hashes = make([]uint64, len(keys))
	for index, key := range keys {
		request.Keys.Hashes[index] = kv.HashKey(key)
	}
	slices.Sort(request.Keys.Hashes)
}
