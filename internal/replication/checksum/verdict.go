package checksum

import (
	"errors"
	"fmt"
	"slices"

	"sunkv/internal/shard"
)

var (
	errAllDamaged = errors.New("no replica that answered matches its record sum")
	errOnlyCopies = errors.New("every replica that matches its record sum has copied records, possibly from a damaged one")
)

// findDigest returns nil if the replica has not answered.
func (c *Comparison) findDigest(replicaID uint64) *Digest {
	if index := slices.IndexFunc(c.Digests, func(digest *Digest) bool { return digest.ReplicaId == replicaID }); index >= 0 {
		return c.Digests[index]
	}
	return nil
}

func (c *Comparison) listDigests(matches func(*Digest) bool) []*Digest {
	return slices.DeleteFunc(slices.Clone(c.Digests), func(digest *Digest) bool { return !matches(digest) })
}

func (c *Comparison) listMissingMembers() []*shard.Member {
	return slices.DeleteFunc(slices.Clone(c.Config.Members), func(member *shard.Member) bool { return c.findDigest(member.ReplicaId) != nil })
}

func (c *Comparison) hasAllVoters() bool {
	return !slices.ContainsFunc(c.listMissingMembers(), (*shard.Member).IsVoter)
}

// hasMajority reports whether the digests of a quorum of the voters satisfy matches.
func (c *Comparison) hasMajority(matches func(*Digest) bool) bool {
	return c.Config.HasQuorum(func(member *shard.Member) bool {
		digest := c.findDigest(member.ReplicaId)
		return digest != nil && matches(digest)
	})
}

func (c *Comparison) isVoter(digest *Digest) bool {
	return c.Config.FindReplica(digest.ReplicaId).IsVoter()
}

func (c *Comparison) isServing(digest *Digest) bool { return !c.Config.IsQuarantined(digest.ReplicaId) }

func (d *Digest) equals(other *Digest) bool {
	return d.RecordSum == other.RecordSum && d.ScannedSum == other.ScannedSum && d.HasDamagedRecord == other.HasDamagedRecord
}

func (d *Digest) differsFrom(other *Digest) bool { return !d.equals(other) }

// isDamaged reports whether a scanned member contradicts its own applied state. Without a record sum, that state has
// only the size, which counts if a member with other records has its expected size.
func (c *Comparison) isDamaged(digest *Digest) bool {
	if digest.HasDamagedRecord || digest.HasRecordSum {
		return digest.HasDamagedRecord || digest.ScannedSum != digest.RecordSum
	}
	return digest.ScannedBytes != digest.UserBytes && c.Config.GetSettings().GetKeptReplica() == 0 &&
		slices.ContainsFunc(c.Digests, func(other *Digest) bool { return other.ScannedBytes == other.UserBytes && other.differsFrom(digest) })
}

func (c *Comparison) isIntact(digest *Digest) bool { return !c.isDamaged(digest) }

func areEqual(digests []*Digest) bool {
	return len(digests) > 0 && !slices.ContainsFunc(digests, digests[0].differsFrom)
}

// listKeptDigests returns the members that had the records which an operator chose, when they were last compared.
// A new learner has not been compared.
func (c *Comparison) listKeptDigests() []*Digest {
	keptID := c.Config.GetSettings().GetKeptReplica()
	return c.listDigests(func(digest *Digest) bool {
		return keptID != 0 && (digest.ReplicaId == keptID || c.isVoter(digest) && c.isServing(digest))
	})
}

// selectReference returns a member whose records may replace those of all others. isProven reports that every other
// member is equal or contradicts its own state, so that no vote was needed.
func (c *Comparison) selectReference(formatNode func(*Digest) string) (reference *Digest, isProven bool, err error) {
	intact := c.listDigests(c.isIntact)
	if len(intact) == 0 {
		return nil, false, errAllDamaged
	}
	if kept := slices.DeleteFunc(c.listKeptDigests(), c.isDamaged); areEqual(kept) {
		return kept[0], areEqual(intact), nil
	}
	// An earlier check or an operator has decided against the quarantined replicas, so they cannot outvote the others.
	serving := c.listDigests(func(digest *Digest) bool { return c.isIntact(digest) && c.isServing(digest) })
	isTrusted := len(intact) == len(c.Digests) || slices.ContainsFunc(serving, (*Digest).isVerified)
	if isTrusted && areEqual(serving) && (areEqual(intact) || slices.ContainsFunc(serving, c.isVoter)) {
		return serving[0], areEqual(intact), nil
	}
	if reference, err = c.selectMajority(intact, formatNode); err != nil && areEqual(intact) && !slices.ContainsFunc(intact, (*Digest).isVerified) {
		err = errOnlyCopies
	}
	return reference, areEqual(intact), err
}

// selectMajority decides among members that match their own states: one has applied an entry wrongly, or the damage
// predates the record sum. A voter with an unverified copy may have that from its source, and so outvotes nobody.
func (c *Comparison) selectMajority(intact []*Digest, formatNode func(*Digest) string) (*Digest, error) {
	for _, candidate := range intact {
		// A damaged voter with the same record sum has made the same writes.
		agrees := func(digest *Digest) bool {
			return digest.equals(candidate) || digest.HasRecordSum && digest.RecordSum == candidate.RecordSum
		}
		if !c.hasMajority(agrees) {
			continue
		}
		if !c.hasMajority(func(digest *Digest) bool { return agrees(digest) && !digest.IsUnverified }) {
			return nil, fmt.Errorf("%s is in a majority in which a voter has copied records, and may have copied damage", formatNode(candidate))
		}
		return candidate, nil
	}
	return nil, errors.New("no majority of the voters has equal records")
}
