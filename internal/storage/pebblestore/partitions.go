package pebblestore

import (
	"github.com/cockroachdb/pebble/v2"

	"sunkv/internal/storage"
)

// newPartitionPolicy ends all tables of a bulk load at the same partitionCount ranges of shard ids, which are
// random. Otherwise the tables of level 0 overlap in a chain, and Pebble's limit of 500 MiB per compaction takes only a
// few of its sublevels at a time.
func newPartitionPolicy(partitionCount int, isLoading func() bool) pebble.SpanPolicyFunc {
	const idPrefixCount = 256
	width := idPrefixCount / max(partitionCount, 1)
	return func(startKey []byte) (policy pebble.SpanPolicy, endKey []byte, err error) {
		for idPrefix := width; idPrefix < idPrefixCount && isLoading(); idPrefix += width {
			if endKey = []byte{storage.PrefixData, byte(idPrefix)}; string(startKey) < string(endKey) {
				return policy, endKey, nil
			}
		}
		return policy, nil, nil
	}
}
