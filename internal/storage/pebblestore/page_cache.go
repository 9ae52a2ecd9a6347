package pebblestore

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"sunkv/internal/storage"
)

const (
	// maxPageBytes fits a page of 100 short chat messages into a chunk of the cacheTable.
	maxPageBytes = 31 << 10
	// spareRecordCount is the number of records by which a page can grow if its scan has passed its whole range.
	spareRecordCount = 16
	// maxUpdatedPageBytes bounds the pages that one commit copies in order to update them. It only evicts further ones.
	maxUpdatedPageBytes = 1 << 20
	// lengthBytes precedes each field of an encoded page.
	lengthBytes = 2
)

type pageRecord struct{ key, value []byte }

// page holds all records of a collection from lower on, such as the newest entries of a stream. Like a record, it is in the
// recordCache only while no commit that changes its collection is in progress. See journal/page-cache.md.
type page struct {
	lower []byte
	// maxRecordCount is the length at which a new record displaces the lowest one.
	maxRecordCount int
	// records is in descending order.
	records []pageRecord
	// arena holds the keys and values, and encoded the result of encode.
	arena, encoded []byte
	// collectRecord is addScannedRecord, bound once so that a scan allocates nothing. The other fields are its state.
	collectRecord, visit func(key, value []byte) bool
	visitedKey           []byte
	freeBytes            int
}

var pagePool = sync.Pool{New: func() any {
	p := new(page)
	p.collectRecord = p.addScannedRecord
	return p
}}

func (p *page) release() {
	clear(p.records[:cap(p.records)])
	p.lower, p.visit, p.visitedKey, p.arena = nil, nil, nil, p.arena[:0]
	pagePool.Put(p)
}

func appendField(buffer, field []byte) []byte {
	return append(binary.LittleEndian.AppendUint16(buffer, uint16(len(field))), field...)
}

func cutField(encoded []byte) (field, rest []byte) {
	end := lengthBytes + int(binary.LittleEndian.Uint16(encoded))
	return encoded[lengthBytes:end:end], encoded[end:]
}

// encode returns nil if the page exceeds maxPageBytes.
func (p *page) encode() []byte {
	p.encoded = appendField(binary.LittleEndian.AppendUint16(p.encoded[:0], uint16(p.maxRecordCount)), p.lower)
	for _, record := range p.records {
		if len(p.encoded)+len(record.key)+len(record.value) > maxPageBytes {
			return nil
		}
		p.encoded = appendField(appendField(p.encoded, record.key), record.value)
	}
	return p.encoded
}

func (p *page) decode(encoded []byte) {
	p.maxRecordCount, p.records = int(binary.LittleEndian.Uint16(encoded)), p.records[:0]
	for p.lower, encoded = cutField(encoded[lengthBytes:]); len(encoded) > 0; {
		var record pageRecord
		record.key, encoded = cutField(encoded)
		record.value, encoded = cutField(encoded)
		p.records = append(p.records, record)
	}
}

func (p *page) applyWrite(write cacheWrite) {
	if bytes.Compare(write.key, p.lower) < 0 {
		return
	}
	index, exists := slices.BinarySearchFunc(p.records, write.key, func(record pageRecord, key []byte) int { return bytes.Compare(key, record.key) })
	if exists {
		p.records = slices.Delete(p.records, index, index+1)
	}
	if write.isPut {
		p.records = slices.Insert(p.records, index, pageRecord{write.key, write.value})
	}
	if len(p.records) > p.maxRecordCount {
		p.records, p.lower = p.records[:p.maxRecordCount], p.records[p.maxRecordCount-1].key
	}
}

// addScannedRecord copies a record into the page, and passes it to visit if it is below visitedKey.
func (p *page) addScannedRecord(key, value []byte) bool {
	if p.freeBytes -= len(key) + len(value); p.freeBytes >= 0 {
		start := len(p.arena)
		p.arena = append(append(p.arena, key...), value...)
		key = p.arena[start : start+len(key)]
		p.records = append(p.records, pageRecord{key, p.arena[start+len(key):]})
	}
	if bytes.Compare(key, p.visitedKey) >= 0 || p.visit(key, value) {
		return true
	}
	p.lower, p.maxRecordCount = key, len(p.records)
	return false
}

// findCollection returns the prefix that key shares with the other records of its collection, or nil.
func (c *recordCache) findCollection(key []byte) []byte {
	if c.measureCollectionPrefix == nil || len(key) <= storage.ShardPrefixBytes || !isCacheable(key) {
		return nil
	}
	if length := c.measureCollectionPrefix(key[storage.ShardPrefixBytes:]); length > 0 {
		return key[:storage.ShardPrefixBytes+length]
	}
	return nil
}

// hashCollection differs from the hash of a record whose key is prefix.
func hashCollection(prefix []byte) uint64 { return ^xxhash.Sum64(prefix) }

// isPrefixEnd reports whether bound is prefix with its last byte incremented.
func isPrefixEnd(prefix, bound []byte) bool {
	last := len(prefix) - 1
	return last >= 0 && len(bound) == len(prefix) && int(bound[last]) == int(prefix[last])+1 && bytes.Equal(prefix[:last], bound[:last])
}

// visitCached reports whether the page has completed a scan from lower to the end of its collection. If not, it has visited all
// of its records for a descending scan, and none for an ascending one.
func (p *page) visitCached(lower []byte, reverse bool, visit func(key, value []byte) bool) bool {
	isCovered, records := bytes.Compare(p.lower, lower) <= 0, p.records
	for isCovered && len(records) > 0 && bytes.Compare(records[len(records)-1].key, lower) < 0 {
		records = records[:len(records)-1]
	}
	switch {
	case reverse:
		p.visitedKey = p.lower
	case isCovered:
		slices.Reverse(records)
	default:
		return false
	}
	for _, record := range records {
		if !visit(record.key, record.value) {
			return true
		}
	}
	return isCovered
}

// scanPage visits the records from lower to upper, which is the end of collection. Those that the cached page lacks come from
// source, and so possibly from a later time. If the visited ones include the last, it caches them, unless a commit interfered.
func (c *recordCache) scanPage(source pebbleReader, collection, lower, upper []byte, reverse bool, visit func(key, value []byte) bool) error {
	p := pagePool.Get().(*page)
	defer p.release()
	hash, generation := hashCollection(collection), c.generations.load(collection)
	var isHit bool
	p.visitedKey = upper
	if p.arena, _, isHit = c.entries.get(hash, generation, collection, p.arena); isHit {
		p.decode(p.arena)
		if p.visitCached(lower, reverse, visit) {
			return nil
		}
	}
	stripe := c.findStripe(hash)
	version, isQuiet := stripe.readVersion()
	p.lower, p.records, p.maxRecordCount, p.visit, p.freeBytes = lower, p.records[:0], 0, visit, maxPageBytes-len(lower)
	err := source.Scan(lower, upper, reverse, p.collectRecord)
	isStopped := p.maxRecordCount != 0
	if err != nil || !isQuiet || p.freeBytes < 0 || isStopped && !reverse {
		return err
	}
	if !isStopped {
		p.maxRecordCount = len(p.records) + spareRecordCount
	}
	if !reverse {
		slices.Reverse(p.records)
	}
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	if stripe.version == version && c.entries.admit(hash) {
		c.storePage(hash, generation, collection, p)
	}
	return nil
}

func (c *recordCache) storePage(hash uint64, generation uint32, collection []byte, p *page) {
	if encoded := p.encode(); encoded != nil && isGenerationStable(generation) {
		c.entries.set(hash, generation, collection, encoded, true)
	}
}

// pageUpdate is a run of a batch's writes to one collection.
type pageUpdate struct {
	collection []byte
	hash       uint64
	writes     []cacheWrite
	// encoded is the page before the commit, or nil.
	encoded []byte
}

// evictPages appends to updates the collections that batch changes, and takes their pages out of the cache. Unless scratch is
// nil, it keeps copies there.
func (c *recordCache) evictPages(updates []pageUpdate, batch *pebble.Batch, writes []cacheWrite, scratch *page) []pageUpdate {
	var runLength int
	for ; len(writes) > 0; writes = writes[runLength:] {
		collection := c.findCollection(writes[0].key)
		if runLength = 1; collection == nil {
			continue
		}
		for runLength < len(writes) && bytes.HasPrefix(writes[runLength].key, collection) {
			runLength++
		}
		update := pageUpdate{collection: collection, hash: hashCollection(collection), writes: writes[:runLength]}
		c.findStripe(update.hash).begin(batch)
		if scratch != nil && len(scratch.arena) < maxUpdatedPageBytes {
			if arena, _, isHit := c.entries.get(update.hash, writes[0].generation, collection, scratch.arena); isHit {
				scratch.arena, update.encoded = arena, arena[len(scratch.arena):]
			}
		}
		c.entries.delete(update.hash)
		updates = append(updates, update)
	}
	return updates
}

// updatePages ends the commit that evictPages has begun. If that isCommitted, it caches the kept pages with their writes.
func (c *recordCache) updatePages(updates []pageUpdate, batch *pebble.Batch, isCommitted bool, scratch *page) {
	for _, update := range updates {
		stripe := c.findStripe(update.hash)
		stripe.mutex.Lock()
		if stripe.endLocked(batch) && update.encoded != nil && isCommitted {
			scratch.decode(update.encoded)
			for _, write := range update.writes {
				scratch.applyWrite(write)
			}
			c.storePage(update.hash, update.writes[0].generation, update.collection, scratch)
		}
		stripe.mutex.Unlock()
	}
}
