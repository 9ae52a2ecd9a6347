package lifecycle

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/s2"

	"sunkv/internal/shard"
	"sunkv/internal/storage"
)

// checksumRangeBytes is the size of the records that one Chunk covers with Pull.NeedsChecksums.
const checksumRangeBytes = 1 << 20

// requireEqualSources returns an error if findDifferentReplica finds one for the source of plan.
func (o *Operator) requireEqualSources(plan recovery) error {
	held, err := o.findDifferentReplica(plan.first.Name, plan.source, plan.inventory.replicaInfos)
	if held == nil {
		return err
	}
	return newError(ErrConflict, "two replicas of shard %q differ at index %d, so one is damaged: choose with sunkv shard recover --archive %s for node %s, "+
		"or --archive %s for node %s. sunkv backup --archive saves either", plan.first.Name, held.Index,
		plan.source.formatSelectionID(), plan.source.node.Name, held.formatSelectionID(), held.node.Name)
}

// requireEqualCatalogSources is requireEqualSources for each of lostShards.
func (o *Operator) requireEqualCatalogSources(lostShards []lostSystemShard) error {
	for _, lost := range lostShards {
		if held, err := o.findDifferentReplica(lost.first.Name, lost.source, lost.replicaInfos); err != nil {
			return err
		} else if held != nil {
			return newError(ErrConflict, "the replicas of the catalog shard %q on the nodes %s and %s differ at index %d, so one is damaged: "+
				"stop the node whose replica must not be used, and run the recovery again", lost.first.Name, lost.source.node.Name, held.node.Name, held.Index)
		}
	}
	return nil
}

// findDifferentReplica returns one of replicaInfos that ends at the same entry as source and has other records, or nil.
// A recovery gives any damage of its source to all new voters, and deletes those replicas.
func (o *Operator) findDifferentReplica(name []byte, source nodeReplicaInfo, replicaInfos []nodeReplicaInfo) (*nodeReplicaInfo, error) {
	if source.ReplicaInfo == nil || source.mayBeDamaged() {
		return nil, nil
	}
	candidates := []nodeReplicaInfo{source}
	for _, held := range replicaInfos {
		if held.node.ID != source.node.ID && held.ReplicaId != 0 && !held.mayBeDamaged() && !held.IsInstalling &&
			held.Term == source.Term && held.Index == source.Index {
			candidates = append(candidates, held)
		}
	}
	if len(candidates) == 1 {
		return nil, nil
	}
	var expected exportChecksum
	for index, held := range candidates {
		switch actual, err := o.fetchChecksum(held); {
		case err != nil:
			return nil, fmt.Errorf("compare the newest replicas of shard %q: %w", name, err)
		case index == 0:
			expected = actual
		case actual.index != expected.index:
			return nil, newError(ErrConflict, "a replica of shard %q has advanced during the comparison: run the recovery again", name)
		case actual.sum != expected.sum:
			return &held, nil
		}
	}
	return nil, nil
}

// formatSelectionID returns an id that selects the replica only in its present state, and so not after a rebuild.
func (h nodeReplicaInfo) formatSelectionID() string {
	return formatArchiveID(xxhash.Sum64String(fmt.Sprint(h.ShardId, uint64(h.node.ID), h.Term, h.Index)))
}

// formatQuarantineID returns the id of a quarantined replica. ReplicaId alone repeats in each incarnation of a name.
func (h nodeReplicaInfo) formatQuarantineID() string {
	return formatArchiveID(xxhash.Sum64String(fmt.Sprint(h.ShardId, h.ReplicaId)))
}

// exportChecksum is the sum of the hashes of all live records at index.
type exportChecksum struct{ index, sum uint64 }

func (o *Operator) fetchChecksum(source nodeReplicaInfo) (exportChecksum, error) {
	download, err := o.openDownload(source.node, &Pull{ShardId: source.ShardId, IsSalvage: true, NeedsChecksums: true})
	if err != nil {
		return exportChecksum{}, err
	}
	defer download.Close()
	result := exportChecksum{index: download.Header().Origin.Index}
	for {
		switch encoded, err := download.ReadRecords(); {
		case errors.Is(err, io.EOF):
			return result, nil
		case err != nil:
			return result, err
		default:
			sum, _ := binary.Uvarint(encoded)
			result.sum += sum
		}
	}
}

// hashChunk adds up the hashes of the next records. A total does not depend on the ends of chunks, which tombstones move.
func (r *exportReader) hashChunk() (*Chunk, error) {
	chunk := &Chunk{StartKey: r.nextKey}
	var sum uint64
	var encoded []byte
	scanCount, sizeBytes := 0, 0
	err := r.scanRecords(func(key []byte, record storage.Record) bool {
		if scanCount++; sizeBytes >= checksumRangeBytes || scanCount > maxScanCount {
			chunk.NextKey = bytes.Clone(key)
			return false
		}
		if !record.IsTombstone {
			encoded = shard.AppendRecord(encoded[:0], key, record.Value)
			sum, sizeBytes = sum+xxhash.Sum64(encoded), sizeBytes+len(encoded)
		}
		return true
	})
	chunk.Records, r.nextKey, r.hasReadAll = s2.Encode(nil, binary.AppendUvarint(nil, sum)), chunk.NextKey, len(chunk.NextKey) == 0
	return chunk, err
}
