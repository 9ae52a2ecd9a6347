package backup

import (
	"bytes"
	binary "encoding/binary"
	fmt "fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"sunkv/internal/control/operation"
	"sunkv/internal/platform/peer"
	"sunkv/internal/storage"
)

// Each range costs a round trip, so hashes are used only while every range of rangeKeyCount keys is within both limits.
const (
	rangeKeyCount       = 32 << 10
	maxExcludedKeyCount = 4 << 10
	maxRangeBytes       = 64 << 20
)

// minHashedShardBytes is the size below which hashes save too little to risk a second read of the source.
const minHashedShardBytes = 2 << 20

// rangeHasher hashes a sequence of keys and value hashes.
type rangeHasher struct {
	digest *xxhash.Digest
	buffer []byte
}

func (h *rangeHasher) addRecord(key []byte, valueHash uint64) {
	h.buffer = binary.BigEndian.AppendUint64(append(binary.AppendUvarint(h.buffer[:0], uint64(len(key))), key...), valueHash)
	_, _ = h.digest.Write(h.buffer) // Write never fails.
}

// removeEqualCopies removes each copy that has the same records as iterators[0], except for the keys that this has written
// after their common index. isContradiction is false for all keys of such a copy. Any difference or failure keeps a copy.
func (o *Operator) removeEqualCopies(iterators []*digestIterator) []*digestIterator {
	if iterators[0].source.SizeBytes < minHashedShardBytes {
		return iterators
	}
	newest := &digestIterator{operator: o, source: iterators[0].source}
	defer newest.closeDownload()
	equal, pullers := slices.Clone(iterators[1:]), make(map[*digestIterator]*puller)
	for _, other := range equal {
		pullers[other] = &puller{service: o.service, node: other.source.Node}
		defer o.caller.Post(pullers[other].close)
	}
	for startKey, isLast := []byte(nil), false; !isLast && len(equal) > 0; {
		digests, endKey, err := newest.readRange(rangeKeyCount)
		if err != nil {
			return iterators
		}
		equal = slices.DeleteFunc(equal, func(other *digestIterator) bool {
			commonIndex := computeCommonIndex(newest.source.ReplicaInfo, other.source.ReplicaInfo)
			hasher, hashed := rangeHasher{digest: xxhash.New()}, &HashedRange{StartKey: startKey, EndKey: endKey}
			for _, digest := range digests {
				if digest.Index > commonIndex {
					hashed.ExcludedKeyHashes = append(hashed.ExcludedKeyHashes, xxhash.Sum64(digest.Key))
				} else if !digest.IsTombstone {
					hasher.addRecord(digest.Key, digest.ValueHash)
				}
			}
			slices.Sort(hashed.ExcludedKeyHashes)
			return len(hashed.ExcludedKeyHashes) > maxExcludedKeyCount || !o.hasRangeHash(pullers[other], other.source.ShardId, hashed, hasher.digest.Sum64())
		})
		startKey, isLast = endKey, endKey == nil
	}
	return slices.DeleteFunc(iterators, func(iterator *digestIterator) bool { return slices.Contains(equal, iterator) })
}

// hasRangeHash reports whether the node of p replies with expectedHash. The first range starts the export.
func (o *Operator) hasRangeHash(p *puller, shardID uint64, hashed *HashedRange, expectedHash uint64) bool {
	chunk, err := operation.Await(o.caller, func(done func(*Chunk, error)) {
		pull := &Pull{HashedRange: hashed, NeedsChecksums: true, TargetBytes: minChunkBytes}
		if p.exportID == 0 {
			p.exportID, pull.ShardId, pull.IsSalvage = o.service.config.Loop.Rand().Uint64(), shardID, true
		}
		peer.RetryOnTimeout(o.service.config.Topology, p.node.ID, operation.MaxAttemptCount, func(done func(*Chunk, error)) { p.call(pull, done) }, done)
	})
	return err == nil && chunk.RangeHash != nil && *chunk.RangeHash == expectedHash
}

func (r *exportReader) hashRange(hashed *HashedRange) (*Chunk, error) {
	hasher, scannedBytes := rangeHasher{digest: xxhash.New()}, 0
	r.nextKey = hashed.StartKey
	err := r.scanRecords(func(key []byte, record storage.Record) bool {
		if len(hashed.EndKey) > 0 && bytes.Compare(key, hashed.EndKey) >= 0 {
			return false
		}
		if _, isExcluded := slices.BinarySearch(hashed.ExcludedKeyHashes, xxhash.Sum64(key)); !isExcluded && !record.IsTombstone {
			hasher.addRecord(key, record.ComputeDigest().ValueHash)
		}
		scannedBytes += len(key) + len(record.Value)
		return scannedBytes <= maxRangeBytes
	})
	if err != nil || scannedBytes > maxRangeBytes {
		return &Chunk{Error: fmt.Sprintf("the range is unreadable, or exceeds %d bytes", maxRangeBytes)}, err
	}
	return &Chunk{RangeHash: new(hasher.digest.Sum64())}, nil
}
