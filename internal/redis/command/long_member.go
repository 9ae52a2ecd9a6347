package command

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"sunkv/internal/redis/spec"
)

// Since version 6, a member of a sorted set can exceed spec.MaxKeyBytes. Nodes and keys then hold a reference: that many bytes
// of the member, and its hash. The member's record has the whole name after the score. A reference has the order of its member,
// except among references with the same score and prefix.

// referenceBytes exceeds the length of every other name in a rankTree.
const referenceBytes = spec.MaxKeyBytes + sha256.Size

func isReference(storedName []byte) bool { return len(storedName) == referenceBytes }

// encodeName returns name, or the reference of a long one.
func (t *rankTree) encodeName(name []byte) (storedName []byte) {
	if len(name) <= spec.MaxKeyBytes || t.e.version < 6 {
		return name
	}
	t.e.charge(len(name))
	hash := sha256.Sum256(name)
	storedName = slices.Concat(name[:spec.MaxKeyBytes], hash[:])
	t.cacheName(storedName, name)
	return storedName
}

func (t *rankTree) cacheName(reference, name []byte) {
	if t.longNames == nil {
		t.longNames = make(map[[sha256.Size]byte][]byte)
	}
	t.longNames[[sha256.Size]byte(reference[spec.MaxKeyBytes:])] = name
}

// loadName reverses encodeName. It returns storedName for a missing record, which only a read whose result is discarded can find.
func (t *rankTree) loadName(storedName []byte) []byte {
	if !isReference(storedName) {
		return storedName
	} else if name, isCached := t.longNames[[sha256.Size]byte(storedName[spec.MaxKeyBytes:])]; isCached {
		return name
	}
	record, _ := t.e.getRecord(t.encodeMemberKey(storedName))
	name := decodeMemberName(storedName, record)
	t.cacheName(storedName, name)
	return name
}

func decodeMemberName(storedName, record []byte) []byte {
	if len(record) > scoreBytes {
		return record[scoreBytes:]
	}
	return storedName
}

// compareItem orders item relative to a member with the result of encodeName.
func (t *rankTree) compareItem(item *rankedItem, score uint64, storedName []byte) int {
	if !isTied(item, score, storedName) {
		return item.compare(score, storedName)
	}
	// The member that bounds a child may have been deleted with its record. The child's first member is a bound too.
	for depth := treeDepth(0); item.childID != 0; depth = depth.descend() {
		child := t.loadNode(item.childID)
		if len(child) == 0 {
			return 0
		}
		item = &child[0]
	}
	if !isTied(item, score, storedName) || bytes.Equal(item.name, storedName) {
		return item.compare(score, storedName)
	}
	return bytes.Compare(t.loadName(item.name), t.loadName(storedName))
}

// isTied reports whether the order of item and a member depends on more than their references.
func isTied(item *rankedItem, score uint64, storedName []byte) bool {
	return isReference(item.name) && isReference(storedName) && item.score == score &&
		bytes.Equal(item.name[:spec.MaxKeyBytes], storedName[:spec.MaxKeyBytes])
}

// listRange is that of rankTree with whole names.
func (z *sortedSet) listRange(start, end int) ([]rankedItem, error) {
	members, err := z.rankTree.listRange(start, end)
	for index := 0; index < len(members) && err == nil; index++ {
		if isReference(members[index].name) {
			members[index].name, err = z.loadName(members[index].name), z.e.checkWork()
		}
	}
	return members, err
}
