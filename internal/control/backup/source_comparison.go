package backup

import (
	"bytes"
	fmt "fmt"

	"sunkv/internal/control/inventory"
	"sunkv/internal/shard"
)

// FindDifferentReplica returns one of ReplicaInfos whose records contradict those of source, or nil.
// A recovery gives any damage of its source to all new voters, and deletes those replicas and copies.
func (o *Operator) FindDifferentReplica(name []byte, source inventory.Answer, replicaInfos []inventory.Answer) (*inventory.Answer, error) {
	if source.ReplicaInfo == nil || source.MayBeDamaged() {
		return nil, nil
	}
	iterators := []*digestIterator{{operator: o, source: source}}
	for _, held := range replicaInfos {
		if held.Node.ID != source.Node.ID && !held.MayBeDamaged() && !held.IsInstalling && computeCommonIndex(source.ReplicaInfo, held.ReplicaInfo) > 0 {
			iterators = append(iterators, &digestIterator{operator: o, source: held})
		}
	}
	if iterators = o.removeEqualCopies(removeSupersededCopies(iterators)); len(iterators) == 1 {
		return nil, nil
	}
	held, err := findContradiction(iterators)
	for _, iterator := range iterators {
		iterator.closeDownload()
	}
	if err != nil {
		return nil, fmt.Errorf("compare the copies of shard %q: %w", name, err)
	}
	return held, nil
}

// removeSupersededCopies removes the copies from before the last quarantine, because a check rebuilds only members.
// It removes none unless two verified replicas remain to reveal damage in iterators[0].
func removeSupersededCopies(iterators []*digestIterator) []*digestIterator {
	remaining := []*digestIterator{iterators[0]}
	for _, iterator := range iterators[1:] {
		verifiedCount := 0
		for _, other := range iterators {
			if !other.source.IsUnverified && other.source.Config.GetSettings().GetQuarantineVersion() > iterator.source.CopyQuarantineVersion {
				verifiedCount++
			}
		}
		if iterator.source.Config != nil || verifiedCount < 2 {
			remaining = append(remaining, iterator)
		}
	}
	return remaining
}

// computeCommonIndex returns an index up to which the exports of a and b are known to include the same entries, or 0.
func computeCommonIndex(a, b *inventory.ReplicaInfo) uint64 {
	switch {
	case a.ShardId != b.ShardId, shard.ComputeTermEpoch(a.Term) != shard.ComputeTermEpoch(b.Term):
		return 0
	case a.Term == b.Term:
		return min(a.Index, b.Index)
	}
	return min(a.FindCommittedIndex(), b.FindCommittedIndex())
}

// findContradiction merges iterators by key. It returns the source of one that contradicts iterators[0], or nil.
func findContradiction(iterators []*digestIterator) (_ *inventory.Answer, err error) {
	digests := make([]*shard.KeyDigest, len(iterators))
	for {
		var lowest *shard.KeyDigest
		for index, iterator := range iterators {
			if digests[index], err = iterator.peekDigest(); err != nil {
				return nil, err
			} else if digest := digests[index]; digest != nil && (lowest == nil || bytes.Compare(digest.Key, lowest.Key) < 0) {
				lowest = digest
			}
		}
		if lowest == nil {
			return nil, nil
		}
		for index, iterator := range iterators {
			if digests[index] != nil && bytes.Equal(digests[index].Key, lowest.Key) {
				iterator.consumeDigest()
			} else {
				digests[index] = nil
			}
			if index > 0 && isContradiction(iterators[0], iterator, digests[0], digests[index]) {
				return &iterator.source, nil
			}
		}
	}
}

// isContradiction reports whether the digests of one key in newest and in other differ in a way that no entry after
// their common index explains. A nil digest is an absent key.
func isContradiction(newest, other *digestIterator, newestDigest, otherDigest *shard.KeyDigest) bool {
	commonIndex := min(computeCommonIndex(newest.source.ReplicaInfo, other.source.ReplicaInfo), newest.stateIndex, other.stateIndex)
	switch {
	case newestDigest != nil && newestDigest.Index > commonIndex, otherDigest != nil && otherDigest.Index > commonIndex:
		return false
	case otherDigest == nil || otherDigest.IsTombstone:
		return newestDigest != nil && !newestDigest.IsTombstone && other.stateIndex == commonIndex
	case newestDigest == nil || newestDigest.IsTombstone:
		// A copy from before data format 4 has no term, and may hold deleted keys.
		hasTerm := other.source.Term%(1<<shard.TermEpochShift) != 0
		return hasTerm && (newest.stateIndex == commonIndex || newestDigest != nil || newest.tombstoneHorizon <= commonIndex)
	}
	return newestDigest.ValueHash != otherDigest.ValueHash
}
