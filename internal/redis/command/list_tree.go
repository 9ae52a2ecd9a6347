package command

import (
	"encoding/binary"
	"slices"
)

const (
	// A node splits above maxListNodeItemCount items, or above maxListNodeValueBytes of inline values.
	maxListNodeItemCount  = 64
	maxListNodeValueBytes = 1024
	// A value above maxInlineElementBytes has its own record.
	maxInlineElementBytes = 128

	listItemKindBits = 2
)

type listItemKind uint8

const (
	itemInlineElement listItemKind = iota
	itemExternalElement
	itemLeaf
	itemInnerNode
)

// listItem is an element of a list, or a child node.
type listItem struct {
	kind listItemKind
	// valueHash lets a search skip the record of an external element.
	valueHash uint32
	// size is the length of an element's value, or the number of elements under a child.
	size int
	// An inline element has a value, and any other item a recordID.
	recordID uint64
	value    []byte
}

func (i listItem) isChild() bool { return i.kind >= itemLeaf }

func (i listItem) countElements() int {
	if i.isChild() {
		return i.size
	}
	return 1
}

// listNode holds only elements, or only children of one height. The root has elements, then children, then elements.
type listNode []listItem

func (n listNode) countElements() (elementCount int) {
	for index := range n {
		elementCount += n[index].countElements()
	}
	return elementCount
}

func (n listNode) isOverfull() bool {
	valueBytes := 0
	for index := range n {
		valueBytes += len(n[index].value)
	}
	return len(n) > maxListNodeItemCount || valueBytes > maxListNodeValueBytes
}

// listEnd is the end of a list at which an operation starts.
type listEnd bool

const listHead, listTail listEnd = false, true

// findStart returns the lowest index of the count items at this end of a sequence of the given length.
func (end listEnd) findStart(count, length int) int {
	if end == listTail {
		return length - count
	}
	return 0
}

// appendListNode appends each item's size and kind as one varint. An inline element continues with its value, any other
// item with its record id, and an external element then with its hash, as varints.
func appendListNode(buffer []byte, node listNode) []byte {
	for _, item := range node {
		buffer = binary.AppendUvarint(buffer, uint64(item.size)<<listItemKindBits|uint64(item.kind))
		switch item.kind {
		case itemInlineElement:
			buffer = append(buffer, item.value...)
		case itemExternalElement:
			buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, item.recordID), uint64(item.valueHash))
		default:
			buffer = binary.AppendUvarint(buffer, item.recordID)
		}
	}
	return buffer
}

func (e *execution) decodeListNode(record []byte) listNode {
	node := make(listNode, 0, min(len(record)/2, maxListNodeItemCount)+1)
	for input := (decoder{data: record}); input.hasMore(); {
		header := input.readUvarint()
		item := listItem{kind: listItemKind(header % (1 << listItemKindBits)), size: int(header >> listItemKindBits)}
		switch item.kind {
		case itemInlineElement:
			item.size = min(item.size, len(input.data))
			item.value, input.data = input.data[:item.size], input.data[item.size:]
		case itemExternalElement:
			item.recordID, item.valueHash = input.readUvarint(), uint32(input.readUvarint())
		default:
			item.recordID = input.readUvarint()
		}
		node = append(node, item)
	}
	e.charge(len(node) * listItemChargeBytes)
	return node
}

// listTree is a B+ tree of records that is ordered by position. Its root also holds the first and the last elements, so
// that most pushes and pops access no other node. A node is deleted when it is empty, and never merged.
//
// Changes stay in memory. At the work limit the methods give incomplete results, so callers must end with checkWork.
type listTree struct {
	e *execution
	// id is the collection id, or 0 if the root has been the only record. Record ids are never reused.
	id, lastRecordID uint64
	root             listNode
	// changedNodes and changedValues are indexed by record id. An empty one is deleted.
	changedNodes  map[uint64]listNode
	changedValues map[uint64][]byte
}

func (t *listTree) encodeRecordKey(recordID uint64) []byte {
	t.e.keyScratch = binary.BigEndian.AppendUint64(appendCollectionPrefix(t.e.keyScratch[:0], t.id), recordID)
	return t.e.keyScratch
}

// loadRecord returns nil at the work limit, and for a missing record, which only a request whose result is discarded can find.
func (t *listTree) loadRecord(recordID uint64) []byte {
	if t.e.checkWork() != nil {
		return nil
	}
	record, _ := t.e.getRecord(t.encodeRecordKey(recordID))
	return record
}

func (t *listTree) loadNode(recordID uint64) listNode {
	if node, isChanged := t.changedNodes[recordID]; isChanged {
		return node
	}
	return t.e.decodeListNode(t.loadRecord(recordID))
}

func (t *listTree) storeNode(recordID uint64, node listNode) {
	if t.changedNodes == nil {
		t.changedNodes = make(map[uint64]listNode)
	}
	t.changedNodes[recordID] = node
}

// takeNode deletes a node and returns its items.
func (t *listTree) takeNode(recordID uint64) listNode {
	node := t.loadNode(recordID)
	t.storeNode(recordID, nil)
	return node
}

// addNode stores a copy of node, and returns its item for the parent.
func (t *listTree) addNode(node listNode) listItem {
	t.lastRecordID++
	t.storeNode(t.lastRecordID, slices.Clone(node))
	item := listItem{kind: itemLeaf, size: node.countElements(), recordID: t.lastRecordID}
	if node[0].isChild() {
		item.kind = itemInnerNode
	}
	return item
}

// replaceChild stores child as the node of parent[index], and splits or deletes it as needed.
func (t *listTree) replaceChild(parent listNode, index int, child listNode) listNode {
	if len(child) == 0 {
		t.storeNode(parent[index].recordID, nil)
		t.e.charge(memberChargeBytes)
		return slices.Delete(parent, index, index+1)
	}
	if half := len(child) / 2; child.isOverfull() {
		parent, child = slices.Insert(parent, index+1, t.addNode(child[half:])), child[:half]
	}
	t.storeNode(parent[index].recordID, child)
	parent[index].size = child.countElements()
	return parent
}

// visitRange calls visit, until it returns false, for the elements under node whose indexes are in [start, end).
func (t *listTree) visitRange(node listNode, depth treeDepth, start, end int, from listEnd, visit func(element listItem) bool) bool {
	length, passedCount := node.countElements(), 0
	for index := range node {
		item, offset := node[index], passedCount
		if from == listTail {
			item = node[len(node)-1-index]
			offset = length - passedCount - item.countElements()
		}
		if passedCount += item.countElements(); max(start, offset) >= min(end, offset+item.countElements()) {
			continue
		}
		if item.isChild() && !t.visitRange(t.loadNode(item.recordID), depth.descend(), start-offset, end-offset, from, visit) || !item.isChild() && !visit(item) {
			return false
		}
	}
	return true
}

// insertInto inserts element after the first offset elements under node.
func (t *listTree) insertInto(node listNode, depth treeDepth, offset int, element listItem) listNode {
	for index, item := range node {
		if item.isChild() && offset <= item.size {
			return t.replaceChild(node, index, t.insertInto(t.loadNode(item.recordID), depth.descend(), offset, element))
		} else if offset == 0 {
			return slices.Insert(node, index, element)
		}
		offset -= item.countElements()
	}
	return append(node, element)
}

// deleteFrom deletes the elements under node whose indexes are in [start, end).
func (t *listTree) deleteFrom(node listNode, depth treeDepth, start, end int) listNode {
	for index, offset := len(node)-1, node.countElements(); index >= 0 && offset > start; index-- {
		item := node[index]
		switch offset -= item.countElements(); {
		case offset >= end:
		case item.isChild():
			node = t.replaceChild(node, index, t.deleteFrom(t.loadNode(item.recordID), depth.descend(), start-offset, end-offset))
		default:
			if node = slices.Delete(node, index, index+1); item.kind == itemExternalElement {
				t.storeValue(item.recordID, nil)
			}
		}
	}
	return node
}

func (t *listTree) storeValue(recordID uint64, value []byte) {
	if t.changedValues == nil {
		t.changedValues = make(map[uint64][]byte)
	}
	t.e.charge(memberChargeBytes)
	t.changedValues[recordID] = value
}

// attachLeaf adds leaf at one end of the leaves under children.
func (t *listTree) attachLeaf(children listNode, depth treeDepth, end listEnd, leaf listNode) listNode {
	if len(children) == 0 || children[0].kind != itemInnerNode {
		return slices.Insert(children, end.findStart(0, len(children)), t.addNode(leaf))
	}
	index := end.findStart(1, len(children))
	return t.replaceChild(children, index, t.attachLeaf(t.loadNode(children[index].recordID), depth.descend(), end, leaf))
}

// detachLeaf removes the leaf at one end of those under children.
func (t *listTree) detachLeaf(children listNode, depth treeDepth, end listEnd) (remaining, leaf listNode) {
	if len(children) == 0 {
		return nil, nil
	}
	index := end.findStart(1, len(children))
	if children[index].kind != itemInnerNode {
		leaf = t.takeNode(children[index].recordID)
		return slices.Delete(children, index, index+1), leaf
	}
	remaining, leaf = t.detachLeaf(t.loadNode(children[index].recordID), depth.descend(), end)
	return t.replaceChild(children, index, remaining), leaf
}

// balanceRoot follows each change. It bounds the three parts of the root, and keeps elements on both sides of its children.
func (t *listTree) balanceRoot() {
	start := slices.IndexFunc(t.root, listItem.isChild)
	if start < 0 {
		if start, end := len(t.root)/4, len(t.root)*3/4; t.root.isOverfull() {
			t.root = slices.Replace(t.root, start, end, t.addNode(t.root[start:end]))
		}
		return
	}
	end := start
	for end < len(t.root) && t.root[end].isChild() {
		end++
	}
	head, children, tail := t.root[:start], t.root[start:end:end], t.root[end:]
	switch {
	case len(head) == 0:
		children, head = t.detachLeaf(children, 0, listHead)
	case len(tail) == 0:
		children, tail = t.detachLeaf(children, 0, listTail)
	case head.isOverfull():
		head, children = head[:len(head)/2], t.attachLeaf(children, 0, listHead, head[len(head)/2:])
	case tail.isOverfull():
		children, tail = t.attachLeaf(children, 0, listTail, tail[:len(tail)/2]), tail[len(tail)/2:]
	case children.isOverfull():
		children = listNode{t.addNode(children[:len(children)/2]), t.addNode(children[len(children)/2:])}
	case len(children) == 1 && children[0].kind == itemInnerNode:
		children = t.takeNode(children[0].recordID)
	default:
		return
	}
	t.root = slices.Concat(head, children, tail)
	t.balanceRoot()
}
