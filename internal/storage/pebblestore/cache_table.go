package pebblestore

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	partitionCount = 64
	// chunkBytes is the contiguous part of a ring, and the limit of an entry. The chunks of the partitions alternate in
	// memory, so that the resident size grows with the entries, even with huge pages.
	chunkBytes = 32 << 10
	// ringBytesPerSlot is the mean entry size below which the index fills before the rings do.
	ringBytesPerSlot = 96
	entryAlignment   = 16
	// setsPerPage is the number of slotSets in 4 KiB.
	setsPerPage = 64
	// An entry is the lengths of its key and value as two uint16, its entryState, its generation
	// as a uint32, key and value.
	entryHeaderBytes = 9
	// A slot holds the upper bits of a key's hash, and below them its entry's position divided by entryAlignment.
	slotPositionBits = 48
	maxPosition      = entryAlignment << slotPositionBits
)

// entryState tells whether a record exists, or that its entry was deleted and only offers its memory to the next one.
type entryState = byte

const (
	entryAbsent entryState = iota
	entryFound
	entryDeleted
)

// slotSet is one cache line of the index. A key can be in any slot of one set. 0 is an empty slot.
type slotSet [8]uint64

// partition is an index and a ring of entries. A position counts the bytes that were appended to the ring before.
type partition struct {
	mutex sync.RWMutex
	// sets is nil once the table is closed.
	sets []slotSet
	// The entries from position tail up to head are intact. tail is positive, so that an empty slot is never live.
	tail, head uint64
	// allocationCount counts the calls of allocate.
	allocationCount int
}

// cacheTable is a concurrent hash table of bounded size, outside the garbage-collected heap. It evicts the oldest
// entries first. A lookup touches one cache line of the index, and then the entry.
type cacheTable struct {
	mapping []byte
	// rings and index are the two parts of mapping.
	rings, index []byte
	// collapse runs collapseHugePages on index.
	collapse sync.WaitGroup
	// ringBytes is the size of each partition's ring.
	ringBytes  uint64
	partitions [partitionCount]partition
}

// newCacheTable returns a table of about totalBytes, and at least one chunk per partition.
func newCacheTable(totalBytes int64) (*cacheTable, error) {
	const slotBytes = 8
	chunkCount := max(totalBytes*ringBytesPerSlot/(ringBytesPerSlot+slotBytes)/(partitionCount*chunkBytes), 1)
	ringBytes := int(chunkCount) * chunkBytes
	setCount := ringBytes / ringBytesPerSlot / len(slotSet{})
	allRingBytes := partitionCount * ringBytes
	mapping, err := unix.Mmap(-1, 0, allRingBytes+partitionCount*setCount*int(unsafe.Sizeof(slotSet{})),
		unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE|unix.MAP_NORESERVE)
	if err != nil {
		return nil, fmt.Errorf("map a record cache of %d bytes: %w", totalBytes, err)
	}
	table := &cacheTable{mapping: mapping, rings: mapping[:allRingBytes], index: mapping[allRingBytes:], ringBytes: uint64(ringBytes)}
	adviseHugePages(table.rings)
	// The index is addressed by hash, so nearly every early key would fault in a huge page of its own.
	adviseSmallPages(table.index)
	sets := unsafe.Slice((*slotSet)(unsafe.Pointer(&mapping[allRingBytes])), partitionCount*setCount)
	for index := range table.partitions {
		p := &table.partitions[index]
		p.sets, p.tail, p.head = sets[index*setCount:][:setCount], table.ringBytes, table.ringBytes
	}
	return table, nil
}

// findSet returns nil once the table is closed. The partition and the tag take the other bits of hash.
func (p *partition) findSet(hash uint64) *slotSet {
	if p.sets == nil {
		return nil
	}
	index, _ := bits.Mul64(hash<<(64-slotPositionBits), uint64(len(p.sets)))
	return &p.sets[index]
}

func hasTag(slot, hash uint64) bool { return (slot^hash)>>slotPositionBits == 0 }

func encodeSlot(hash, position uint64) uint64 {
	return hash>>slotPositionBits<<slotPositionBits | position/entryAlignment
}

func decodePosition(slot uint64) uint64 { return slot * entryAlignment % maxPosition }

// findEntry returns the memory from position up to the end of its chunk, in the partition of hash.
func (t *cacheTable) findEntry(hash, position uint64) []byte {
	offset := position % t.ringBytes
	chunkStart := (offset/chunkBytes*partitionCount + hash%partitionCount) * chunkBytes
	return t.rings[chunkStart+offset%chunkBytes : chunkStart+chunkBytes]
}

// get appends the cached value of key to buffer, if it was set with generation. found is what set was given.
func (t *cacheTable) get(hash uint64, generation uint32, key, buffer []byte) (value []byte, found, isHit bool) {
	p := &t.partitions[hash%partitionCount]
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	set := p.findSet(hash)
	if set == nil {
		return buffer, false, false
	}
	for _, slot := range set {
		if !hasTag(slot, hash) || decodePosition(slot) < p.tail {
			continue
		}
		entry := t.findEntry(hash, decodePosition(slot))
		if binary.LittleEndian.Uint32(entry[5:]) != generation || entry[4] == entryDeleted {
			continue
		}
		if body := entry[entryHeaderBytes:]; int(binary.LittleEndian.Uint16(entry)) == len(key) && string(body[:len(key)]) == string(key) {
			return append(buffer, body[len(key):][:binary.LittleEndian.Uint16(entry[2:])]...), entry[4] == entryFound, true
		}
	}
	return buffer, false, false
}

// admit reports whether a miss of hash is worth an entry. Once the ring is full, a first miss leaves only a slot with the
// key's tag, as an eviction does. A later miss that finds such a slot is admitted. See journal/page-cache.md.
func (t *cacheTable) admit(hash uint64) bool {
	p := &t.partitions[hash%partitionCount]
	p.mutex.Lock()
	defer p.mutex.Unlock()
	set := p.findSet(hash)
	if set == nil || p.tail == t.ringBytes || set.findPosition(hash) != 0 {
		return true
	}
	*set.findOldest() = encodeSlot(hash, p.tail-entryAlignment)
	return false
}

// set replaces the entry of key. It only deletes the entry if the new one exceeds chunkBytes.
func (t *cacheTable) set(hash uint64, generation uint32, key, value []byte, found bool) {
	p := &t.partitions[hash%partitionCount]
	p.mutex.Lock()
	defer p.mutex.Unlock()
	set, entryBytes := p.findSet(hash), uint64(entryHeaderBytes+len(key)+len(value))
	position := set.findPosition(hash)
	set.deleteTag(hash)
	if set == nil || entryBytes > chunkBytes {
		return
	}
	// A recent entry is overwritten, so that the versions of a busy key neither evict other keys nor touch new memory.
	if position < max(p.tail, p.head-t.ringBytes/2) || alignEntry(measureEntry(t.findEntry(hash, position))) < entryBytes {
		position = p.allocate(entryBytes, t.ringBytes)
		// Most small pages of the index are resident by then.
		if p.allocationCount++; p == &t.partitions[0] && p.allocationCount == max(len(p.sets)/setsPerPage, 1) {
			t.collapse.Go(func() { collapseHugePages(t.index) })
		}
	}
	entry := t.findEntry(hash, position)
	binary.LittleEndian.PutUint16(entry, uint16(len(key)))
	binary.LittleEndian.PutUint16(entry[2:], uint16(len(value)))
	binary.LittleEndian.PutUint32(entry[5:], generation)
	if entry[4] = entryAbsent; found {
		entry[4] = entryFound
	}
	copy(entry[entryHeaderBytes+copy(entry[entryHeaderBytes:], key):], value)
	*set.findOldest() = encodeSlot(hash, position)
}

func measureEntry(entry []byte) uint64 {
	return entryHeaderBytes + uint64(binary.LittleEndian.Uint16(entry)) + uint64(binary.LittleEndian.Uint16(entry[2:]))
}

func alignEntry(entryBytes uint64) uint64 {
	return (entryBytes + entryAlignment - 1) / entryAlignment * entryAlignment
}

// allocate returns the position of entryBytes bytes within one chunk, and evicts the entries that they overlap.
func (p *partition) allocate(entryBytes, ringBytes uint64) (position uint64) {
	if p.head >= maxPosition-2*chunkBytes {
		clear(p.sets)
		p.tail, p.head = ringBytes, ringBytes
	}
	if position = p.head; position%chunkBytes+entryBytes > chunkBytes {
		position += chunkBytes - position%chunkBytes
	}
	p.head = position + alignEntry(entryBytes)
	p.tail = max(p.tail, p.head-ringBytes)
	return position
}

func (s *slotSet) findOldest() *uint64 {
	oldest := &s[0]
	for index := range s {
		if decodePosition(s[index]) < decodePosition(*oldest) {
			oldest = &s[index]
		}
	}
	return oldest
}

// findPosition returns the position in the one slot with the tag of hash, or 0. s may be nil.
func (s *slotSet) findPosition(hash uint64) uint64 {
	for index := 0; s != nil && index < len(s); index++ {
		if s[index] != 0 && hasTag(s[index], hash) {
			return decodePosition(s[index])
		}
	}
	return 0
}

// deleteTag reads no entry, so it can also evict another key with the same tag. s may be nil.
func (s *slotSet) deleteTag(hash uint64) {
	for index := 0; s != nil && index < len(s); index++ {
		if hasTag(s[index], hash) {
			s[index] = 0
		}
	}
}

func (t *cacheTable) delete(hash uint64) {
	p := &t.partitions[hash%partitionCount]
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if position := p.findSet(hash).findPosition(hash); position >= p.tail {
		t.findEntry(hash, position)[4] = entryDeleted
	}
}

// close releases the memory. Later lookups miss.
func (t *cacheTable) close() error {
	for index := range t.partitions {
		p := &t.partitions[index]
		p.mutex.Lock()
		p.sets = nil
		p.mutex.Unlock()
	}
	t.collapse.Wait()
	mapping := t.mapping
	t.mapping = nil
	return unix.Munmap(mapping)
}
