package command

import (
	"encoding/binary"
	"maps"
	"slices"

	"sunkv/internal/redis/spec"
)

// The records of a stream's consumer groups have their own collection. A group's number is never reused.
//
//	e id g group                   a consumerGroup
//	e id r number c consumer       a consumer
//	e id r number n node           a node of the pendingIndex
//	e id r number o consumer entry nothing: the index of a consumer's pending entries, with its name as a chunk
//	e id r number p entry          a pendingEntry
const (
	infixGroup        = 'g'
	infixGroupRecords = 'r'
	infixConsumer     = 'c'
	infixOwner        = 'o'
	infixPending      = 'p'
)

// unknownReadCount is the readCount of a group whose position among all added entries is unknown.
const unknownReadCount = -1

// consumerGroup is a loaded group. Modifications take effect with save, and scans do not see them before.
type consumerGroup struct {
	e             *execution
	stream        *stream
	name          []byte
	number        uint64
	lastDelivered streamID
	// firstPending is the lowest pending id while pendingCount is not 0. Scans start there, and so pass no older tombstones.
	firstPending streamID
	// readCount is the number of entries ever added up to lastDelivered.
	readCount, pendingCount, consumerCount int64
	index                                  pendingIndex

	consumers map[string]*consumer
	// changes holds the records to write, and nil for those to delete.
	changes map[string][]byte
}

type consumer struct {
	// seenMs is the timestamp of the last attempt to read or claim, and activeMs that of the last success, or -1.
	seenMs, activeMs, pendingCount int64
}

// pendingEntry is an entry that was delivered and is not acknowledged.
type pendingEntry struct {
	id                        streamID
	deliveryMs, deliveryCount int64
	owner                     string
}

func appendIntegers(buffer []byte, values ...int64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, uint64(value))
	}
	return buffer
}

func (d *decoder) readInteger() int64 { return int64(d.readUvarint()) }

func decodeConsumer(record []byte) *consumer {
	input := decoder{data: record}
	return &consumer{input.readInteger(), input.readInteger(), input.readInteger()}
}

func decodePendingEntry(id streamID, record []byte) pendingEntry {
	input := decoder{data: record}
	return pendingEntry{id, input.readInteger(), input.readInteger(), string(input.readChunk())}
}

func (s *stream) encodeGroupKey(name []byte) []byte {
	return append(append(appendCollectionPrefix(nil, s.groupsID), infixGroup), name...)
}

func (g *consumerGroup) encodePrefix() []byte {
	return binary.AppendUvarint(append(appendCollectionPrefix(make([]byte, 0, 64), g.stream.groupsID), infixGroupRecords), g.number)
}

func (g *consumerGroup) encodeConsumerKey(name string) []byte {
	return append(append(g.encodePrefix(), infixConsumer), name...)
}

func (g *consumerGroup) encodePendingKey(id streamID) []byte {
	return id.appendBinary(append(g.encodePrefix(), infixPending))
}

func (g *consumerGroup) encodeOwnerKey(owner string, id streamID) []byte {
	return id.appendBinary(appendChunk(append(g.encodePrefix(), infixOwner), owner))
}

func (e *execution) decodeGroup(s *stream, name, record []byte) *consumerGroup {
	input := decoder{data: record}
	return &consumerGroup{
		e: e, stream: s, name: name, number: input.readUvarint(),
		lastDelivered: streamID{input.readUvarint(), input.readUvarint()}, firstPending: streamID{input.readUvarint(), input.readUvarint()},
		readCount: input.readInteger(), pendingCount: input.readInteger(), consumerCount: input.readInteger(), index: decodePendingIndex(&input),
		consumers: make(map[string]*consumer), changes: make(map[string][]byte),
	}
}

// findGroup returns nil if s has no such group.
func (e *execution) findGroup(s *stream, name []byte) *consumerGroup {
	if s.groupCount > 0 && len(name) <= spec.MaxKeyBytes {
		if record, found := e.getRecord(s.encodeGroupKey(name)); found {
			return e.decodeGroup(s, name, record)
		}
	}
	return nil
}

// loadGroup returns an error if the key or the group is missing.
func (e *execution) loadGroup(key, name []byte) (*consumerGroup, error) {
	s, err := e.loadStream(key)
	if err != nil {
		return nil, err
	} else if g := e.findGroup(&s, name); g != nil {
		return g, nil
	}
	suffix := ""
	if e.spec.opcode == opcodeXReadGroup {
		suffix = " in XREADGROUP with GROUP option"
	}
	return nil, spec.Errorf("NOGROUP No such key '%s' or consumer group '%.1024s'%s", key, name, suffix)
}

// listGroups returns the groups of s in the order of their names.
func (e *execution) listGroups(s *stream) (groups []*consumerGroup, err error) {
	if prefix := s.encodeGroupKey(nil); s.groupCount > 0 {
		e.scanRecords(prefix, computePrefixEnd(prefix), false, func(key, record []byte) bool {
			e.charge(pointChargeBytes)
			groups = append(groups, e.decodeGroup(s, slices.Clone(key[len(prefix):]), record))
			return !e.exceedsWorkLimit()
		})
	}
	return groups, e.checkWork()
}

// save writes nothing if the request is past the work limit.
func (g *consumerGroup) save() error {
	err := g.e.checkWork()
	if err == nil {
		g.flush()
	}
	return err
}

func (g *consumerGroup) flush() {
	for name, changed := range g.consumers {
		g.changes[string(g.encodeConsumerKey(name))] = appendIntegers(nil, changed.seenMs, changed.activeMs, changed.pendingCount)
	}
	for _, key := range slices.Sorted(maps.Keys(g.changes)) {
		if record := g.changes[key]; record == nil {
			g.e.deleteRecord([]byte(key))
		} else {
			g.e.putRecord([]byte(key), record)
		}
	}
	if record, isChanged := g.changes[string(g.encodePendingKey(g.firstPending))]; isChanged && record == nil {
		g.firstPending = g.findPendingEnd(false)
	}
	g.flushIndex()
	var record []byte
	for _, field := range [...]uint64{g.number, g.lastDelivered.milliseconds, g.lastDelivered.sequence, g.firstPending.milliseconds, g.firstPending.sequence} {
		record = binary.AppendUvarint(record, field)
	}
	g.e.putRecord(g.stream.encodeGroupKey(g.name), g.index.appendFields(appendIntegers(record, g.readCount, g.pendingCount, g.consumerCount)))
}

// findConsumer returns nil if the group has no such consumer. save stores the result.
func (g *consumerGroup) findConsumer(name string) *consumer {
	if g.consumers[name] == nil && len(name) <= spec.MaxKeyBytes {
		if record, found := g.e.getRecord(g.encodeConsumerKey(name)); found {
			g.consumers[name] = decodeConsumer(record)
		}
	}
	return g.consumers[name]
}

// touchConsumer creates a consumer if it is missing, and updates its seenMs.
func (g *consumerGroup) touchConsumer(name string) (*consumer, error) {
	if g.findConsumer(name) == nil {
		g.consumers[name] = &consumer{activeMs: -1}
		g.consumerCount++
	}
	g.consumers[name].seenMs = g.e.now
	return g.consumers[name], spec.CheckLength("consumer name", len(name), spec.MaxKeyBytes)
}

type namedConsumer struct {
	*consumer
	name string
}

// listConsumers returns the consumers in the order of their names, up to the work limit.
func (g *consumerGroup) listConsumers() (consumers []namedConsumer) {
	prefix := g.encodeConsumerKey("")
	g.e.scanRecords(prefix, computePrefixEnd(prefix), false, func(key, record []byte) bool {
		consumers = append(consumers, namedConsumer{decodeConsumer(record), string(key[len(prefix):])})
		return !g.e.exceedsWorkLimit()
	})
	return consumers
}

func (g *consumerGroup) findPending(id streamID) (entry pendingEntry, found bool) {
	key := g.encodePendingKey(id)
	record, isChanged := g.changes[string(key)]
	if !isChanged && g.pendingCount > 0 && !g.e.exceedsWorkLimit() {
		record, _ = g.e.getRecord(key)
	}
	return decodePendingEntry(id, record), len(record) > 0
}

// putPending adds or replaces a pending entry, whose owner must exist.
func (g *consumerGroup) putPending(entry pendingEntry) {
	g.deletePending(entry.id)
	if g.pendingCount > 0 && entry.id.isBefore(g.firstPending) && g.e.version >= 6 {
		g.index.skippedCount = max(g.index.skippedCount, maxSkippedCount) // The tombstones before firstPending were not counted.
	}
	if g.pendingCount == 0 || entry.id.isBefore(g.firstPending) {
		g.firstPending = entry.id
	}
	g.changePending(entry, 1, appendChunk(appendIntegers(nil, entry.deliveryMs, entry.deliveryCount), entry.owner), []byte{})
}

// deletePending reports whether the entry was pending.
func (g *consumerGroup) deletePending(id streamID) bool {
	entry, found := g.findPending(id)
	if found {
		g.changePending(entry, -1, nil, nil)
	}
	return found
}

func (g *consumerGroup) changePending(entry pendingEntry, countDelta int64, record, indexRecord []byte) {
	g.e.charge(pointChargeBytes + 2*len(entry.owner))
	g.changes[string(g.encodePendingKey(entry.id))], g.changes[string(g.encodeOwnerKey(entry.owner, entry.id))] = record, indexRecord
	g.pendingCount += countDelta
	g.updateIndex(entry, countDelta > 0)
	// A prefetch can see a pending entry without its owner.
	if owner := g.findConsumer(entry.owner); owner != nil {
		owner.pendingCount += countDelta
	}
}

// findPendingEnd returns the lowest pending id, or the highest if reverse is set.
func (g *consumerGroup) findPendingEnd(reverse bool) (id streamID) {
	if g.pendingCount == 0 {
		return id
	}
	id, isIndexed := g.findIndexedEnd(reverse)
	if reverse || !isIndexed {
		g.e.scanRecords(g.encodePendingKey(g.findFirstUnindexedID()), append(g.encodePendingKey(maxStreamID), 0), reverse, func(key, _ []byte) bool {
			id = decodeEntryKey(key)
			return false
		})
	}
	return id
}

// pendingQuery selects up to limit pending entries from first to last inclusive.
type pendingQuery struct {
	first, last      streamID
	limit, minIdleMs int64
	// owner is nil for all consumers.
	owner *string
}

func (g *consumerGroup) computeIdleMs(timestampMs int64) int64 { return max(g.e.now-timestampMs, 0) }

func (g *consumerGroup) listPending(query pendingQuery) (entries []pendingEntry, err error) {
	if query.first.isBefore(g.firstPending) {
		query.first = g.firstPending
	}
	encodeKey := g.encodePendingKey
	if query.owner != nil {
		encodeKey = func(id streamID) []byte { return g.encodeOwnerKey(*query.owner, id) }
	}
	if entries, err = g.listIndexedPending(query, encodeKey); err != nil {
		return nil, err
	} else if query.first.isBefore(g.index.end) {
		query.first = g.index.end
	}
	lower, upper := encodeKey(query.first), append(encodeKey(query.last), 0)
	for hasMore := g.pendingCount > 0 && !query.last.isBefore(query.first); hasMore && int64(len(entries)) < query.limit && !g.e.exceedsWorkLimit(); {
		var page []pendingEntry
		hasMore = false
		g.e.scanRecords(lower, upper, false, func(key, record []byte) bool {
			page = append(page, decodePendingEntry(decodeEntryKey(key), record))
			hasMore = int64(len(entries)+len(page)) == query.limit || g.e.exceedsWorkLimit()
			return !hasMore
		})
		for _, entry := range page {
			if query.owner != nil {
				entry, _ = g.findPending(entry.id)
			}
			if g.computeIdleMs(entry.deliveryMs) >= query.minIdleMs {
				entries = append(entries, entry)
			}
		}
		if hasMore {
			lower = append(encodeKey(page[len(page)-1].id), 0)
		}
	}
	return entries, g.e.checkWork()
}

// advance records the delivery of the entry after lastDelivered.
func (g *consumerGroup) advance(id streamID) {
	if g.hasExactReadCount() && !g.lastDelivered.isBefore(g.stream.first) {
		g.readCount++
	} else {
		g.readCount = g.stream.countAddedUpTo(id)
	}
	g.lastDelivered = id
}

// hasExactReadCount reports whether readCount is known, and XDEL has removed no undelivered entry. As in Valkey, trims do not count.
func (g *consumerGroup) hasExactReadCount() bool {
	return g.readCount != unknownReadCount && !g.stream.hasDeletionFrom(g.lastDelivered)
}

// findFirstID returns the zero id for an empty stream.
func (s *stream) findFirstID() streamID {
	if s.entryCount == 0 {
		return streamID{}
	}
	return s.first
}

func (s *stream) hasDeletionFrom(id streamID) bool {
	return s.entryCount > 0 && s.maxDeleted != streamID{} && !s.maxDeleted.isBefore(id)
}

// countAddedUpTo returns the number of entries ever added up to id, or unknownReadCount.
func (s *stream) countAddedUpTo(id streamID) int64 {
	switch addedCount := s.entryCount + s.removedCount; {
	case addedCount == 0 || id == s.last || s.entryCount == 0 && id.isBefore(s.last):
		return addedCount
	case s.last.isBefore(id) || !s.maxDeleted.isBefore(s.first) || s.first.isBefore(id), id != streamID{} && id.isBefore(s.maxDeleted):
		return unknownReadCount
	case id == s.first:
		return s.removedCount + 1
	}
	return s.removedCount
}
