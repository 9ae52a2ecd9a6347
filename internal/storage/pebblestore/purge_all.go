package pebblestore

import (
	"cmp"
	"context"

	"sunkv/internal/storage"
)

// PurgeAllShards removes the deleted keys of all shards from the files of engine, which must be a result of Open without
// open snapshots. It deletes no key.
func PurgeAllShards(ctx context.Context, engine storage.Engine) error {
	ranges := []keyRange{{[]byte{storage.PrefixRedo}, []byte{storage.PrefixRedo + 1}}}
	for _, prefix := range storage.ShardPrefixes {
		ranges = append(ranges, keyRange{[]byte{prefix}, []byte{prefix + 1}})
	}
	store := engine.(*pebbleEngine)
	err := store.purgeRanges(ctx, ranges)
	for isStale := true; err == nil && isStale; isStale = store.manifests.isStale() {
		err = store.advanceManifestRotation(ctx)
	}
	return cmp.Or(err, store.deleteEarlierManifests())
}
