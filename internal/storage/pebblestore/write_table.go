package pebblestore

import (
	"bytes"
	"hash/maphash"
	"math/bits"
	"sync"
	"unsafe"
)

const (
	// versionOverheadBytes estimates the memory of a version and of its slot.
	versionOverheadBytes = 128
	slabLength           = 256
	minSlotCount         = 64
	// prefetchCount is the number of writes whose cache misses overlap.
	prefetchCount = 32
)

var keySeed = maphash.MakeSeed()

func hashKey(key []byte) uint32 { return uint32(maphash.Bytes(keySeed, key)) }

// version is a point write in a writeTable. Only isReplaced ever changes.
type version struct {
	write
	// sequence is the number of earlier writes in the table.
	sequence int
	// previous is the preceding write of the same key, or nil.
	previous *version
	// wasAbsent reports that the key was absent before the table's first write of it.
	wasAbsent bool
	// isReplaced reports that the table has a later write of the key.
	isReplaced bool
}

// appendValue returns the results of Reader.Get.
func (v *version) appendValue(buffer []byte) ([]byte, bool, error) {
	if v.kind == kindDelete {
		return buffer, false, nil
	}
	return append(buffer, v.value...), true, nil
}

// isFinal reports whether a checkpoint must store v. No write may be added to its table any more.
func (v *version) isFinal() bool { return !v.isReplaced && (v.kind != kindDelete || !v.wasAbsent) }

// estimateStoredBytes returns what a checkpoint adds to a memtable if v is the last write of its key.
func (v *version) estimateStoredBytes() int {
	const nodeBytes = 48
	if v.kind == kindDelete && v.wasAbsent {
		return 0
	}
	return len(v.key) + len(v.value) + nodeBytes
}

// versionSlot refers to the last write of a key. It is empty if nextSequence is 0.
type versionSlot struct {
	hash uint32
	// nextSequence is the sequence of that write plus 1.
	nextSequence uint32
}

// writeTable holds point writes with all their versions. It is a hash table with linear probing, and sorts only the
// keys of the shards that are scanned. It is safe for concurrent use. Unlike a map, it can prefetch its slots.
type writeTable struct {
	mutex sync.RWMutex
	// The length of slots is a power of two, and at most half of them are used.
	slots []versionSlot
	// keys lists the distinct keys in the order of their first writes.
	keys []string
	// slabs holds the versions in order. Their addresses never change.
	slabs      []*[slabLength]version
	writeCount int
	// latestBytes estimates what the last writes of all keys would take in a memtable.
	latestBytes int
	// prefetchSum keeps the compiler from removing the loads of prefetchLocked.
	prefetchSum uint32

	order keyOrder
}

func countSlots(keyCount int) int { return max(1<<bits.Len(uint(2*keyCount)), minSlotCount) }

func newWriteTable(expectedKeyCount int) *writeTable {
	return &writeTable{slots: make([]versionSlot, countSlots(expectedKeyCount)), keys: make([]string, 0, expectedKeyCount)}
}

// reset empties a table that nothing refers to any more. The next use starts with the slots that the last one needed.
func (t *writeTable) reset() {
	if t.writeCount > 0 {
		*t = writeTable{slots: t.slots[:min(countSlots(len(t.keys)), len(t.slots))], keys: t.keys[:0], slabs: t.slabs}
		clear(t.slots)
	}
}

func (t *writeTable) findVersionAt(sequence int) *version {
	return &t.slabs[sequence/slabLength][sequence%slabLength]
}

// findSlotLocked returns the slot of key and its last write, or an empty slot and nil.
func (t *writeTable) findSlotLocked(hash uint32, key []byte) (*versionSlot, *version) {
	for index := int(hash); ; index++ {
		slot := &t.slots[index&(len(t.slots)-1)]
		if slot.nextSequence == 0 {
			return slot, nil
		}
		if slot.hash == hash {
			if latest := t.findVersionAt(int(slot.nextSequence - 1)); bytes.Equal(latest.key, key) {
				return slot, latest
			}
		}
	}
}

func (t *writeTable) growLocked() {
	old := t.slots
	t.slots = make([]versionSlot, 2*len(old))
	for _, slot := range old {
		if slot.nextSequence == 0 {
			continue
		}
		index := int(slot.hash)
		for t.slots[index&(len(t.slots)-1)].nextSequence != 0 {
			index++
		}
		t.slots[index&(len(t.slots)-1)] = slot
	}
}

// addLocked adds w, whose memory must never change. The caller holds the mutex, unless the table is not shared.
func (t *writeTable) addLocked(hash uint32, w write) {
	if 2*len(t.keys) >= len(t.slots) {
		t.growLocked()
	}
	if t.writeCount == len(t.slabs)*slabLength {
		t.slabs = append(t.slabs, new([slabLength]version))
	}
	slot, previous := t.findSlotLocked(hash, w.key)
	added := t.findVersionAt(t.writeCount)
	*added = version{write: w, sequence: t.writeCount, previous: previous, wasAbsent: w.kind == kindInsert}
	if previous != nil {
		previous.isReplaced, added.wasAbsent = true, previous.wasAbsent
		t.latestBytes -= previous.estimateStoredBytes()
	} else {
		t.keys = append(t.keys, unsafe.String(unsafe.SliceData(w.key), len(w.key)))
	}
	t.writeCount++
	t.latestBytes += added.estimateStoredBytes()
	*slot = versionSlot{hash: hash, nextSequence: uint32(t.writeCount)}
}

// prefetchLocked reads the slots, versions and keys that writes with hashes will most likely touch. The loads of each
// loop are independent, so the CPU waits for their cache misses together.
func (t *writeTable) prefetchLocked(hashes []uint32) {
	var slots [prefetchCount]versionSlot
	for index, hash := range hashes {
		slots[index] = t.slots[int(hash)&(len(t.slots)-1)]
	}
	for index, hash := range hashes {
		if slot := slots[index]; slot.hash == hash && slot.nextSequence != 0 {
			if latest := t.findVersionAt(int(slot.nextSequence - 1)); len(latest.key) > 0 {
				t.prefetchSum += uint32(latest.key[0]) + uint32(latest.sequence)
			}
		}
	}
}

// addRecord adds the writes of a redo record atomically, and keeps its memory.
func (t *writeTable) addRecord(record []byte) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	writes, hashes := make([]write, 0, prefetchCount), make([]uint32, 0, prefetchCount)
	addDecoded := func() {
		t.prefetchLocked(hashes)
		for index, w := range writes {
			t.addLocked(hashes[index], w)
		}
		writes, hashes = writes[:0], hashes[:0]
	}
	err := decodeWrites(record, func(w write) {
		if writes, hashes = append(writes, w), append(hashes, hashKey(w.key)); len(writes) == prefetchCount {
			addDecoded()
		}
	})
	addDecoded()
	return err
}

// findLatest returns the last write of key, or nil. A nil table is empty.
func (t *writeTable) findLatest(hash uint32, key []byte) *version {
	if t == nil {
		return nil
	}
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	_, latest := t.findSlotLocked(hash, key)
	return latest
}

// listKeys returns the keys in [lower, upper) in ascending order. The result must not be modified.
func (t *writeTable) listKeys(lower, upper []byte) []string {
	if t == nil {
		return nil
	}
	t.mutex.RLock()
	keys := t.keys
	t.mutex.RUnlock()
	return t.order.selectRange(keys, string(lower), string(upper))
}
