package command

// A scan of pending entries passes a tombstone for each acknowledged entry between them. Since version 6, a group therefore lists
// the entries that outlast many later ones in a rankTree. A group whose entries are acknowledged in order has no such tree.
const (
	// maxSkippedCount is the number of tombstones from which a write extends the index.
	maxSkippedCount = 1024
	// One write adds at most maxIndexedCount entries to the index, or about maxIndexedNameBytes of their owners' names.
	maxIndexedCount, maxIndexedNameBytes = 1024, 64 << 10
	// indexPageCount is the number of entries that a query takes from the index at once.
	indexPageCount = 128
	// rootNodeID is below the ids that a rankTree assigns.
	rootNodeID = 0
)

// pendingIndex holds the keys of the two records of each pending entry before end, without the group's prefix.
type pendingIndex struct {
	end        streamID
	lastNodeID uint64
	// skippedCount counts the deletions between pending entries from end on.
	skippedCount int64

	// tree is nil until it is needed.
	tree      *rankTree
	isChanged bool
	// deletedIDs holds those since the last flush.
	deletedIDs []streamID
}

func decodePendingIndex(input *decoder) pendingIndex {
	return pendingIndex{end: streamID{input.readUvarint(), input.readUvarint()}, lastNodeID: input.readUvarint(), skippedCount: input.readInteger()}
}

// appendFields appends nothing for a group that has never needed an index.
func (i *pendingIndex) appendFields(record []byte) []byte {
	if i.end == (streamID{}) && i.skippedCount == 0 {
		return record
	}
	return appendIntegers(record, int64(i.end.milliseconds), int64(i.end.sequence), int64(i.lastNodeID), i.skippedCount)
}

func (g *consumerGroup) loadIndexTree() *rankTree {
	if g.index.tree == nil {
		g.index.tree = &rankTree{e: g.e, keyPrefix: g.encodePrefix(), lastNodeID: g.index.lastNodeID}
		g.index.tree.root = g.index.tree.loadNode(rootNodeID)
	}
	return g.index.tree
}

// findFirstUnindexedID returns where a scan for the entries outside the index starts.
func (g *consumerGroup) findFirstUnindexedID() streamID {
	if g.firstPending.isBefore(g.index.end) {
		return g.index.end
	}
	return g.firstPending
}

// updateIndex follows the addition or the deletion of a pending entry.
func (g *consumerGroup) updateIndex(entry pendingEntry, isAdded bool) {
	if !entry.id.isBefore(g.index.end) {
		if !isAdded && g.e.version >= 6 {
			g.index.deletedIDs = append(g.index.deletedIDs, entry.id)
		}
		return
	}
	tree := g.loadIndexTree()
	for _, key := range [][]byte{g.encodePendingKey(entry.id), g.encodeOwnerKey(entry.owner, entry.id)} {
		if g.e.charge(pointChargeBytes); isAdded {
			tree.insertItem(0, key[len(tree.keyPrefix):])
		} else {
			tree.deleteItem(0, key[len(tree.keyPrefix):])
		}
	}
	g.index.isChanged = true
}

// flushIndex follows the writes of the group's pending entries, and the update of firstPending.
func (g *consumerGroup) flushIndex() {
	index := &g.index
	for _, id := range index.deletedIDs {
		if g.firstPending.isBefore(id) {
			index.skippedCount++
		}
	}
	if index.deletedIDs = nil; g.pendingCount > 0 && index.skippedCount >= maxSkippedCount {
		g.extendIndex()
	}
	if index.isChanged {
		index.tree.storeNode(rootNodeID, index.tree.root)
		index.tree.flushNodes()
		index.lastNodeID, index.isChanged = index.tree.lastNodeID, false
	}
	if g.pendingCount == 0 {
		*index = pendingIndex{}
	}
}

// extendIndex passes the tombstones after the index for the last time.
func (g *consumerGroup) extendIndex() {
	var entries []pendingEntry
	nameBytes, isComplete := 0, true
	// This omits maxStreamID, after which the index could not end.
	g.e.scanRecords(g.encodePendingKey(g.findFirstUnindexedID()), g.encodePendingKey(maxStreamID), false, func(key, record []byte) bool {
		entry := decodePendingEntry(decodeEntryKey(key), record)
		entries, nameBytes = append(entries, entry), nameBytes+len(entry.owner)
		isComplete = len(entries) < maxIndexedCount && nameBytes < maxIndexedNameBytes
		return isComplete
	})
	if len(entries) > 0 {
		g.index.end = entries[len(entries)-1].id.increment()
	}
	if g.index.skippedCount -= int64(len(entries)); isComplete {
		if g.index.skippedCount = 0; g.index.end.isBefore(g.lastDelivered) {
			g.index.end = g.lastDelivered
		}
	}
	for _, entry := range entries {
		g.updateIndex(entry, true)
	}
}

// findIndexedRanks returns the ranks [start, end) of the indexed entries from first to last inclusive, by the keys from encodeKey.
func (g *consumerGroup) findIndexedRanks(first, last streamID, encodeKey func(streamID) []byte) (start, end int) {
	if !first.isBefore(g.index.end) {
		return 0, 0
	}
	tree := g.loadIndexTree()
	return tree.countWithin(tree.newMemberBound(0, encodeKey(first)[len(tree.keyPrefix):], false)),
		tree.countWithin(tree.newMemberBound(0, encodeKey(last)[len(tree.keyPrefix):], true))
}

// findIndexedEnd returns the lowest id in the index, or the highest if reverse is set.
func (g *consumerGroup) findIndexedEnd(reverse bool) (id streamID, found bool) {
	start, end := g.findIndexedRanks(g.firstPending, maxStreamID, g.encodePendingKey)
	if start >= end {
		return id, false
	} else if reverse {
		start = end - 1
	}
	return decodeEntryKey(g.index.tree.findItemAt(start).name), true
}

// listIndexedPending returns the part of the result of query that is in the index.
func (g *consumerGroup) listIndexedPending(query pendingQuery, encodeKey func(streamID) []byte) (entries []pendingEntry, err error) {
	start, end := g.findIndexedRanks(query.first, query.last, encodeKey)
	for start < end && int64(len(entries)) < query.limit {
		pageEnd := start + int(min(int64(end-start), indexPageCount, query.limit-int64(len(entries))))
		items, err := g.index.tree.listRange(start, pageEnd)
		if err != nil {
			return nil, err
		}
		for _, item := range items {
			if entry, _ := g.findPending(decodeEntryKey(item.name)); g.computeIdleMs(entry.deliveryMs) >= query.minIdleMs {
				entries = append(entries, entry)
			}
		}
		start = pageEnd
	}
	return entries, nil
}
