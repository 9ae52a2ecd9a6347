package lifecycle

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"sunkv/internal/shard"
)

// requireEqualSources returns an error if findDifferentReplica finds one for the source of plan.
func (o *Operator) requireEqualSources(plan recovery) error {
	held, err := o.findDifferentReplica(plan.first.Name, plan.source, plan.inventory.replicaInfos)
	if held == nil {
		return err
	}
	return newError(ErrConflict, "two copies of shard %q differ at index %d, so one is damaged: choose with sunkv shard recover --archive %s for node %s, "+
		"or --archive %s for node %s. sunkv backup --archive saves either", plan.first.Name, held.Index,
		plan.source.formatSelectionID(), plan.source.node.Name, held.formatSelectionID(), held.node.Name)
}

// hasUncomparedSources reports whether r has another source than compared, or a copy in a state that compared lacks.
func (r recovery) hasUncomparedSources(compared recovery) bool {
	return r.source.node.ID != compared.source.node.ID || slices.ContainsFunc(r.inventory.replicaInfos, func(held nodeReplicaInfo) bool {
		previous := compared.inventory.findReplicaInfo(held.node.ID)
		return held.Index > 0 && (held.Index != previous.GetIndex() || held.Term != previous.GetTerm() || held.IsInstalling != previous.GetIsInstalling())
	})
}

// requireEqualCatalogSources is requireEqualSources for each of lostShards.
func (o *Operator) requireEqualCatalogSources(lostShards []lostSystemShard) error {
	for _, lost := range lostShards {
		if held, err := o.findDifferentReplica(lost.first.Name, lost.source, lost.replicaInfos); err != nil {
			return err
		} else if held != nil {
			return newError(ErrConflict, "the copies of the catalog shard %q on the nodes %s and %s differ at index %d, so one is damaged: "+
				"stop the node whose copy must not be used, and run the recovery again", lost.first.Name, lost.source.node.Name, held.node.Name, held.Index)
		}
	}
	return nil
}

// findDifferentReplica returns one of replicaInfos whose records contradict those of source, or nil.
// A recovery gives any damage of its source to all new voters, and deletes those replicas and copies.
func (o *Operator) findDifferentReplica(name []byte, source nodeReplicaInfo, replicaInfos []nodeReplicaInfo) (*nodeReplicaInfo, error) {
	if source.ReplicaInfo == nil || source.mayBeDamaged() {
		return nil, nil
	}
	iterators := []*digestIterator{{operator: o, source: source}}
	for _, held := range replicaInfos {
		if held.node.ID != source.node.ID && !held.mayBeDamaged() && !held.IsInstalling && computeCommonIndex(source.ReplicaInfo, held.ReplicaInfo) > 0 {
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
func computeCommonIndex(a, b *ReplicaInfo) uint64 {
	switch {
	case a.ShardId != b.ShardId, shard.ComputeTermEpoch(a.Term) != shard.ComputeTermEpoch(b.Term):
		return 0
	case a.Term == b.Term:
		return min(a.Index, b.Index)
	}
	return min(a.findCommittedIndex(), b.findCommittedIndex())
}

// findCommittedIndex returns the last entry of the export that is known to be committed. A copy has no others.
func (r *ReplicaInfo) findCommittedIndex() uint64 {
	if r.Config == nil {
		return r.Index
	}
	return min(r.Index, r.CommitIndex)
}

// findContradiction merges iterators by key. It returns the source of one that contradicts iterators[0], or nil.
func findContradiction(iterators []*digestIterator) (_ *nodeReplicaInfo, err error) {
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

// formatSelectionID returns an id that selects the replica only in its present state, and so not after a rebuild.
func (h nodeReplicaInfo) formatSelectionID() string {
	return formatArchiveID(xxhash.Sum64String(fmt.Sprint(h.ShardId, uint64(h.node.ID), h.Term, h.Index)))
}

// formatQuarantineID returns the id of a quarantined replica. ReplicaId alone repeats in each incarnation of a name.
func (h nodeReplicaInfo) formatQuarantineID() string {
	return formatArchiveID(xxhash.Sum64String(fmt.Sprint(h.ShardId, h.ReplicaId)))
}
