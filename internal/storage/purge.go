package storage

// ShardPrefixes lists the prefixes whose keys continue with a shard id and can hold users' keys or values.
var ShardPrefixes = []byte{PrefixData, PrefixTombstone, PrefixChanges, PrefixLog, PrefixSpool, PrefixArchive}

// RequestPurge makes the engine remove every key of the shard that is deleted by the end of batch from all its files.
// It does so in the background, and continues after a restart. It deletes no key.
func RequestPurge(batch Batch, shardID uint64) {
	batch.Put(AppendShardKey(nil, PrefixPurge, shardID, nil), nil)
}
