package pebblestore

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"unsafe"

	"sunkv/internal/storage"
)

const (
	// These limit the writeSet that returns to its pool. They cover the batches of a saturated applier.
	maxPooledWriteCount, maxPooledBatchBytes = 16 << 10, 2 << 20
	// Deleting one key from a map takes as long as clearing slotsPerDeletion of its slots.
	slotsPerDeletion = 32
	// Comparing a write with the bounds of maxRangeCheckCount scans takes as long as sorting it.
	maxRangeCheckCount = 32
)

type pendingWrite struct {
	key, value []byte
	// deletedBytes is the argument of DeleteSized, or 0.
	deletedBytes           int
	isDeletion, isReplaced bool
}

func (w *pendingWrite) addTo(batch storage.Writer) {
	switch {
	case !w.isDeletion:
		batch.Put(w.key, w.value)
	case w.deletedBytes > 0:
		batch.DeleteSized(w.key, w.deletedBytes)
	default:
		batch.Delete(w.key)
	}
}

// writeSet is the reused memory of an indexedBatch.
type writeSet struct {
	writes []pendingWrite
	// latest holds the index in writes of each key's last write.
	latest map[string]int
	// arena holds the most recent keys and values. Its bytes never change while the batch is open.
	arena []byte
}

// reset takes time in proportion to the current writes, and not to the most that s has ever held.
func (s *writeSet) reset() {
	if len(s.writes) < cap(s.writes)/slotsPerDeletion {
		for _, write := range s.writes {
			delete(s.latest, string(write.key))
		}
	} else {
		clear(s.latest)
	}
	clear(s.writes)
	s.writes, s.arena = s.writes[:0], s.arena[:0]
}

var writeSetPool = sync.Pool{New: func() any { return &writeSet{latest: make(map[string]int)} }}

// indexedBatch commits only the last write of each key. Unlike Pebble's own, it reads other keys from the record cache.
type indexedBatch struct {
	*pebbleBatch
	*writeSet
	// sorted holds the first sortedCount writes in an indexed batch of Pebble. It is nil until a scan needs it.
	sorted      *pebbleBatch
	sortedCount int
	// rangeCheckCount counts the scans that have compared all writes with their bounds.
	rangeCheckCount int
	// maxRecordKey is the greatest written key under storage.PrefixData.
	maxRecordKey []byte
}

func (e *pebbleEngine) NewIndexedBatch() storage.IndexedBatch {
	// An indexed batch holds what clients have just written, which is worth caching.
	return &indexedBatch{pebbleBatch: e.newBatch(true), writeSet: writeSetPool.Get().(*writeSet)}
}

func (b *indexedBatch) add(write pendingWrite) {
	start := len(b.arena)
	b.arena = append(append(b.arena, write.key...), write.value...)
	write.key, write.value = b.arena[start:start+len(write.key)], b.arena[start+len(write.key):]
	key := unsafe.String(unsafe.SliceData(write.key), len(write.key))
	if index, exists := b.latest[key]; exists {
		b.writes[index].isReplaced = true
	}
	if isCacheable(write.key) && key > string(b.maxRecordKey) {
		b.maxRecordKey = write.key
	}
	b.latest[key], b.writes = len(b.writes), append(b.writes, write)
}

func (b *indexedBatch) Put(key, value []byte) { b.add(pendingWrite{key: key, value: value}) }

func (b *indexedBatch) Delete(key []byte) { b.DeleteSized(key, 0) }

func (b *indexedBatch) DeleteSized(key []byte, valueBytes int) {
	b.add(pendingWrite{key: key, deletedBytes: valueBytes, isDeletion: true})
}

// DeleteRange deletes the keys that exist now, one by one.
func (b *indexedBatch) DeleteRange(lower, upper []byte) {
	b.err = cmp.Or(b.err, b.Scan(lower, upper, false, func(key, _ []byte) bool {
		b.Delete(key)
		return true
	}))
}

func (b *indexedBatch) SkipCache() { b.keepValues = false }

func (b *indexedBatch) CountWrites() int { return len(b.writes) }

func (b *indexedBatch) RevertWrites(keptCount int) {
	b.writes = slices.Delete(b.writes, keptCount, len(b.writes))
	clear(b.latest)
	for index, write := range slices.Backward(b.writes) {
		if _, b.writes[index].isReplaced = b.latest[string(write.key)]; !b.writes[index].isReplaced {
			b.latest[string(write.key)] = index
		}
	}
	if b.sorted != nil {
		b.sorted.Discard()
		b.sorted, b.sortedCount = nil, 0
	}
}

func (b *indexedBatch) SizeBytes() int { return len(b.arena) }

func (b *indexedBatch) Get(key, buffer []byte) ([]byte, bool, error) {
	if index, exists := b.latest[string(key)]; exists {
		return append(buffer, b.writes[index].value...), !b.writes[index].isDeletion, nil
	}
	// A batch that reads ahead for a write must leave its records in the cache, or that write waits for the disk again.
	return b.engine.getRecord(key, buffer, true)
}

// mayHaveWrite reports false only if no write has a key from lower to before upper.
func (b *indexedBatch) mayHaveWrite(lower, upper []byte) bool {
	if isCacheable(lower) && isCacheable(upper) && bytes.Compare(lower, b.maxRecordKey) > 0 {
		return false
	}
	b.rangeCheckCount++
	return b.rangeCheckCount > maxRangeCheckCount || slices.ContainsFunc(b.writes, func(write pendingWrite) bool {
		return bytes.Compare(write.key, lower) >= 0 && bytes.Compare(write.key, upper) < 0
	})
}

func (b *indexedBatch) Scan(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) error {
	if !b.mayHaveWrite(lower, upper) {
		return b.engine.Scan(lower, upper, reverse, visit)
	}
	if b.sorted == nil {
		b.sorted = &pebbleBatch{engine: b.engine, batch: b.engine.db.NewIndexedBatch()}
	}
	for ; b.sortedCount < len(b.writes); b.sortedCount++ {
		b.writes[b.sortedCount].addTo(b.sorted)
	}
	return cmp.Or(b.sorted.err, pebbleReader{b.sorted.batch, b.engine.reclaimer}.Scan(lower, upper, reverse, visit))
}

func (b *indexedBatch) Commit(sync bool) error {
	defer b.Discard()
	// A memtable inserts ascending keys without a search from its top.
	final := slices.DeleteFunc(b.writes, func(write pendingWrite) bool { return write.isReplaced })
	slices.SortFunc(final, func(a, b pendingWrite) int { return bytes.Compare(a.key, b.key) })
	for index := range final {
		final[index].addTo(b.pebbleBatch)
	}
	return b.pebbleBatch.Commit(sync)
}

func (b *indexedBatch) Discard() {
	if set := b.writeSet; set != nil && len(set.writes) <= maxPooledWriteCount && cap(set.arena) <= maxPooledBatchBytes {
		set.reset()
		writeSetPool.Put(set)
	}
	if b.writeSet = nil; b.sorted != nil {
		b.sorted.Discard()
	}
	b.pebbleBatch.Discard()
}
