package checksum

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// memberSum accumulates the digests of one member.
type memberSum struct {
	name            string
	node, replicaID uint64
	isVoter         bool
	// isQuarantined is as of the last range.
	isQuarantined bool
	// isUnverified is set if it was in any range.
	isUnverified bool
	// isComplete reports that the member has answered for every range so far.
	isComplete                     bool
	checksum, sizeBytes, userBytes uint64
	// newerThan holds the members that differed from this one in a range, with a lower sum of indexes.
	newerThan map[*memberSum]bool
}

// tally accumulates one pass over a shard, for the members that it had in the first range.
type tally struct {
	members []*memberSum
	// firstIndex and lastIndex are the indexes of the first and the last range.
	firstIndex, lastIndex uint64
	// keptReplicaID, conflictingArchiveID and quarantineVersion are those of shard.Settings, and the same in all ranges.
	keptReplicaID, conflictingArchiveID, quarantineVersion uint64
	// hasUncomparedFormerVoter is that of the first Comparison.
	hasUncomparedFormerVoter bool
}

func newTally(first *Comparison, findNodeName func(uint64) string) *tally {
	t := &tally{
		firstIndex: first.Index, keptReplicaID: first.KeptReplica, conflictingArchiveID: first.ConflictingArchive,
		quarantineVersion: first.QuarantineVersion, hasUncomparedFormerVoter: first.HasUncomparedFormerVoter,
	}
	for _, digest := range first.Digests {
		t.members = append(t.members, &memberSum{
			name: findNodeName(digest.NodeId), node: digest.NodeId, replicaID: digest.ReplicaId, isVoter: digest.IsVoter,
			isComplete: true, newerThan: map[*memberSum]bool{},
		})
	}
	return t
}

// findDigest returns the valid digest of member, or nil.
func (c *Comparison) findDigest(member *memberSum) *Digest {
	for _, digest := range c.Digests {
		if digest.IsValid && digest.ReplicaId == member.replicaID {
			return digest
		}
	}
	return nil
}

func (t *tally) listMembers(matches func(*memberSum) bool) []*memberSum {
	return slices.DeleteFunc(slices.Clone(t.members), func(member *memberSum) bool { return !matches(member) })
}

// lacksDigest reports whether adding comparison would make a member incomplete.
func (t *tally) lacksDigest(comparison *Comparison) bool {
	return slices.ContainsFunc(t.members, func(member *memberSum) bool { return member.isComplete && comparison.findDigest(member) == nil })
}

func (t *tally) addRange(comparison *Comparison) {
	t.lastIndex = comparison.Index
	for _, member := range t.members {
		digest := comparison.findDigest(member)
		if digest == nil {
			member.isComplete = false
			continue
		}
		member.checksum = xxhash.Sum64(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, member.checksum), digest.Checksum))
		member.sizeBytes, member.userBytes, member.isQuarantined = member.sizeBytes+digest.SizeBytes, digest.UserBytes, digest.IsQuarantined
		member.isUnverified = member.isUnverified || digest.IsUnverified
		for _, other := range t.members {
			if otherDigest := comparison.findDigest(other); otherDigest != nil && otherDigest.Checksum != digest.Checksum && otherDigest.IndexSum < digest.IndexSum {
				member.newerThan[other] = true
			}
		}
	}
}

// listEqual returns the complete members with the records of reference, and listDifferent the other complete ones.
func (t *tally) listEqual(reference *memberSum) []*memberSum {
	return t.listMembers(func(member *memberSum) bool { return member.isComplete && member.checksum == reference.checksum })
}

func (t *tally) listDifferent(reference *memberSum) []*memberSum {
	return t.listMembers(func(member *memberSum) bool { return member.isComplete && member.checksum != reference.checksum })
}

func (t *tally) hasDifference() bool {
	return slices.ContainsFunc(t.members, func(member *memberSum) bool { return member.isComplete && len(t.listDifferent(member)) > 0 })
}

// hasExpectedSize reports whether the records of member are known to add up to the size that applying entries has
// counted. That is known only if the pass read all ranges at one index.
func (t *tally) hasExpectedSize(member *memberSum) bool {
	return t.firstIndex == t.lastIndex && member.sizeBytes == member.userBytes
}

// findServingVoter returns a voter that is not quarantined and differs only from quarantined members, or nil.
func (t *tally) findServingVoter() *memberSum {
	isServing := func(member *memberSum) bool { return member.isComplete && !member.isQuarantined }
	for _, member := range t.members {
		if member.isVoter && isServing(member) && !slices.ContainsFunc(t.listDifferent(member), isServing) {
			return member
		}
	}
	return nil
}

// listKeptMembers returns the complete members that had the records which an operator chose, when they were last compared.
// A new learner has not been compared.
func (t *tally) listKeptMembers() []*memberSum {
	return t.listMembers(func(member *memberSum) bool {
		return t.keptReplicaID != 0 && member.isComplete && (member.replicaID == t.keptReplicaID || member.isVoter && !member.isQuarantined)
	})
}

// selectReference returns a member whose records may replace those of all others. A majority of the voters is not proof
// enough, because one of them may have been copied from a damaged one. So evidence for another member overrules it, and
// without evidence for either side, only a check that an operator has requested follows it.
func (t *tally) selectReference(isRequested bool) (*memberSum, error) {
	if kept := t.listKeptMembers(); len(kept) > 0 && !slices.ContainsFunc(kept, func(member *memberSum) bool { return member.checksum != kept[0].checksum }) {
		if !isRequested {
			return nil, fmt.Errorf("%s was kept, and its repair is unfinished", kept[0].name)
		}
		return kept[0], nil
	}
	voters := t.listMembers(func(member *memberSum) bool { return member.isVoter })
	position := slices.IndexFunc(voters, func(voter *memberSum) bool {
		equalVoters := slices.DeleteFunc(t.listEqual(voter), func(member *memberSum) bool { return !member.isVoter })
		return voter.isComplete && 2*len(equalVoters) > len(voters)
	})
	// An earlier majority or an operator has decided against the quarantined replicas, so they cannot outvote the others.
	if serving := t.findServingVoter(); serving != nil && isRequested && (position < 0 || voters[position].checksum != serving.checksum) {
		return serving, nil
	} else if serving != nil && position >= 0 && voters[position].checksum != serving.checksum {
		return nil, fmt.Errorf("%s was kept against the majority", serving.name)
	} else if position < 0 {
		return nil, errors.New("no majority of the voters has equal records")
	}
	reference := voters[position]
	for _, member := range t.listDifferent(reference) {
		switch isMemberWhole, isReferenceWhole := t.hasExpectedSize(member), t.hasExpectedSize(reference); {
		case isMemberWhole && !isReferenceWhole:
			return nil, fmt.Errorf("the records on %s have the expected size, and those of the majority do not", member.name)
		case isMemberWhole == isReferenceWhole && member.newerThan[reference]:
			return nil, fmt.Errorf("%s has newer records than the majority", member.name)
		case !t.isOutvotedIndependently(member, reference):
			return nil, fmt.Errorf("%s differs from a majority in which a voter has copied records, and may have copied damage", member.name)
		case isMemberWhole == isReferenceWhole && !reference.newerThan[member] && !isRequested:
			return nil, fmt.Errorf("%s differs from the majority, and neither sizes nor indexes show which is damaged", member.name)
		}
	}
	return reference, nil
}
