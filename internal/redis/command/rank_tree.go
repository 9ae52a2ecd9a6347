package command

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"sort"
)

// A node splits above maxNodeItemCount items, or above maxNodeNameBytes once it has minSplitItemCount.
const (
	maxNodeItemCount  = 32
	maxNodeNameBytes  = 2048
	minSplitItemCount = 8
)

// rankedItem is a member in a leaf, or a child in an inner node. The score and name of a child are a lower bound on
// its members, except in the first child.
type rankedItem struct {
	score uint64
	name  []byte
	// childID is 0 in a leaf, where memberCount is 1.
	childID     uint64
	memberCount int
}

func (i *rankedItem) compare(score uint64, name []byte) int {
	return cmp.Or(cmp.Compare(i.score, score), bytes.Compare(i.name, name))
}

type rankNode []rankedItem

func (n rankNode) isLeaf() bool { return len(n) == 0 || n[0].childID == 0 }

func (n rankNode) countMembers() (memberCount int) {
	for index := range n {
		memberCount += n[index].memberCount
	}
	return memberCount
}

func (n rankNode) isOverfull() bool {
	nameBytes := 0
	for index := range n {
		nameBytes += len(n[index].name)
	}
	return len(n) > maxNodeItemCount || nameBytes > maxNodeNameBytes && len(n) >= minSplitItemCount
}

// rankBound is true of a prefix of the order.
type rankBound func(item *rankedItem) bool

// newMemberBound takes the result of encodeName.
func (t *rankTree) newMemberBound(score uint64, storedName []byte, isInclusive bool) rankBound {
	return func(item *rankedItem) bool {
		order := t.compareItem(item, score, storedName)
		return order < 0 || order == 0 && isInclusive
	}
}

func newScoreBound(score uint64, isInclusive bool) rankBound {
	return func(item *rankedItem) bool { return item.score < score || item.score == score && isInclusive }
}

// findIndex returns the number of a leaf's members within bound, or the index of the child in which bound ends.
func (n rankNode) findIndex(bound rankBound) int {
	if !n.isLeaf() {
		n = n[1:]
	}
	return sort.Search(len(n), func(index int) bool { return !bound(&n[index]) })
}

// appendRankNode appends each item's score, name, child id and, in an inner node, member count.
func appendRankNode(buffer []byte, node rankNode) []byte {
	for _, item := range node {
		buffer = binary.AppendUvarint(appendChunk(binary.BigEndian.AppendUint64(buffer, item.score), item.name), item.childID)
		if item.childID != 0 {
			buffer = binary.AppendUvarint(buffer, uint64(item.memberCount))
		}
	}
	return buffer
}

func (e *execution) decodeRankNode(record []byte) rankNode {
	node := make(rankNode, 0, min(len(record)/scoreBytes, maxNodeItemCount)+1)
	for input := (decoder{data: record}); len(input.data) > scoreBytes; {
		item := rankedItem{score: binary.BigEndian.Uint64(input.data), memberCount: 1}
		input.data = input.data[scoreBytes:]
		if item.name, item.childID = input.readChunk(), input.readUvarint(); item.childID != 0 {
			item.memberCount = int(input.readUvarint())
		}
		node = append(node, item)
	}
	e.charge(len(node) * stepChargeBytes)
	return node
}

// rankTree is a B+ tree of records whose inner nodes count their members, so that a rank takes one lookup per level,
// and no query passes a tombstone. A node is deleted when it is empty, and never merged. Changes stay in memory until flush.
type rankTree struct {
	e *execution
	// id is the collection id, or 0 if the root has been the only node.
	id, lastNodeID uint64
	// keyPrefix, unless it is nil, replaces the prefix of the collection.
	keyPrefix  []byte
	root       rankNode
	nodes      map[uint64]rankNode
	changedIDs map[uint64]bool
	// longNames holds members by the hashes in their references.
	longNames map[[sha256.Size]byte][]byte
}

func (t *rankTree) encodeNodeKey(nodeID uint64) []byte {
	prefix := append(t.e.keyScratch[:0], t.keyPrefix...)
	if t.keyPrefix == nil {
		prefix = appendCollectionPrefix(prefix, t.id)
	}
	t.e.keyScratch = binary.AppendUvarint(append(prefix, infixNode), nodeID)
	return t.e.keyScratch
}

// loadNode returns an empty leaf for a missing record, which only a read whose result is discarded can find.
func (t *rankTree) loadNode(nodeID uint64) rankNode {
	node, isLoaded := t.nodes[nodeID]
	if !isLoaded {
		record, _ := t.e.getRecord(t.encodeNodeKey(nodeID))
		node = t.e.decodeRankNode(record)
		t.cacheNode(nodeID, node)
	}
	return node
}

func (t *rankTree) cacheNode(nodeID uint64, node rankNode) {
	if t.nodes == nil {
		t.nodes, t.changedIDs = make(map[uint64]rankNode), make(map[uint64]bool)
	}
	t.nodes[nodeID] = node
}

func (t *rankTree) storeNode(nodeID uint64, node rankNode) {
	t.cacheNode(nodeID, node)
	t.changedIDs[nodeID] = true
}

// addNode stores a new node, and returns its item for the parent.
func (t *rankTree) addNode(node rankNode) rankedItem {
	t.lastNodeID++
	t.storeNode(t.lastNodeID, node)
	return rankedItem{score: node[0].score, name: node[0].name, childID: t.lastNodeID, memberCount: node.countMembers()}
}

func (t *rankTree) countMembers() int { return t.root.countMembers() }

// countWithin returns the number of members within bound.
func (t *rankTree) countWithin(bound rankBound) (memberCount int) {
	for node, depth := t.root, treeDepth(0); ; depth = depth.descend() {
		index := node.findIndex(bound)
		if memberCount += node[:index].countMembers(); node.isLeaf() {
			return memberCount
		}
		node = t.loadNode(node[index].childID)
	}
}

// listRange returns the members whose ranks are in [start, end).
func (t *rankTree) listRange(start, end int) ([]rankedItem, error) {
	if t.e.workBytes()+(end-start)*(stepChargeBytes+scoreBytes) > maxWorkBytes {
		return nil, errTooMuchWork
	}
	return t.appendRange(make([]rankedItem, 0, max(end-start, 0)), t.root, 0, start, end)
}

func (t *rankTree) appendRange(members []rankedItem, node rankNode, depth treeDepth, start, end int) ([]rankedItem, error) {
	err := t.e.checkWork()
	for index := 0; index < len(node) && max(start, 0) < end && err == nil; index++ {
		item := node[index]
		switch {
		case start >= item.memberCount:
		case item.childID == 0:
			members = append(members, item)
		default:
			members, err = t.appendRange(members, t.loadNode(item.childID), depth.descend(), start, end)
		}
		start, end = start-item.memberCount, end-item.memberCount
	}
	return members, err
}

// findScoreAt returns the score of the member with the given rank, or 0 if there is none.
func (t *rankTree) findScoreAt(rank int) uint64 { return t.findItemAt(rank).score }

// findItemAt returns the member with the given rank, or the zero value if there is none.
func (t *rankTree) findItemAt(rank int) rankedItem {
	for node, depth := t.root, treeDepth(0); len(node) > 0; {
		switch first := node[0]; {
		case rank >= first.memberCount:
			node, rank = node[1:], rank-first.memberCount
		case first.childID == 0:
			return first
		default:
			node, depth = t.loadNode(first.childID), depth.descend()
		}
	}
	return rankedItem{}
}

// insertItem adds a member that is absent.
func (t *rankTree) insertItem(score uint64, name []byte) {
	t.root = t.insertInto(t.root, 0, rankedItem{score: score, name: name, memberCount: 1})
	if half := len(t.root) / 2; t.root.isOverfull() {
		t.root = rankNode{t.addNode(t.root[:half:half]), t.addNode(t.root[half:])}
	}
}

func (t *rankTree) insertInto(node rankNode, depth treeDepth, member rankedItem) rankNode {
	index := node.findIndex(t.newMemberBound(member.score, member.name, true))
	if node.isLeaf() {
		return slices.Insert(node, index, member)
	}
	child := t.insertInto(t.loadNode(node[index].childID), depth.descend(), member)
	if half := len(child) / 2; child.isOverfull() {
		node, child = slices.Insert(node, index+1, t.addNode(child[half:])), child[:half:half]
	}
	node[index].memberCount = child.countMembers()
	t.storeNode(node[index].childID, child)
	return node
}

// deleteItem deletes a member that exists.
func (t *rankTree) deleteItem(score uint64, name []byte) {
	t.root = t.deleteFrom(t.root, 0, t.newMemberBound(score, name, true))
	for len(t.root) == 1 && !t.root.isLeaf() {
		childID := t.root[0].childID
		t.root = t.loadNode(childID)
		t.storeNode(childID, nil)
	}
}

func (t *rankTree) deleteFrom(node rankNode, depth treeDepth, bound rankBound) rankNode {
	index := node.findIndex(bound)
	if node.isLeaf() {
		return slices.Delete(node, max(index-1, 0), index)
	}
	child := t.deleteFrom(t.loadNode(node[index].childID), depth.descend(), bound)
	t.storeNode(node[index].childID, child)
	if node[index].memberCount--; len(child) == 0 {
		return slices.Delete(node, index, index+1)
	}
	return node
}

// flushNodes writes the changed nodes other than the root.
func (t *rankTree) flushNodes() {
	for _, nodeID := range slices.Sorted(maps.Keys(t.changedIDs)) {
		if node := t.nodes[nodeID]; len(node) == 0 {
			t.e.deleteRecord(t.encodeNodeKey(nodeID))
		} else {
			t.e.recordScratch = appendRankNode(t.e.recordScratch[:0], node)
			t.e.putRecord(t.encodeNodeKey(nodeID), t.e.recordScratch)
		}
	}
	clear(t.changedIDs)
}
