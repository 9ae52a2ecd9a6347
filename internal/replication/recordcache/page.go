package recordcache

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/zeebo/xxh3"
)

const (
	// A change copies its page, and the garbage collector visits every page. A fill therefore creates large pages, and
	// each small change halves its page, down to minPageBytes.
	minPageBytes, maxPageBytes = 2 << 10, 28 << 10

	entryCountOffset, pageHeaderBytes = 4, 6
	offsetBytes                       = 2
	// pageOverheadBytes estimates a page's share of the nodes of its tree, together with a short firstKey.
	pageOverheadBytes = 112
)

// page holds consecutive entries in one allocation without pointers. It describes the keys from firstKey to that of the
// next page. Only its reference flag ever changes.
type page struct {
	// keyPrefix holds the first bytes of firstKey, so that most comparisons need not load that.
	keyPrefix uint64
	firstKey  []byte
	// data holds the reference flag, the entry count, the offset of each entry, and the entries.
	data []byte
	// hash is the result of computeHash. Searches and evictions do not verify it, so they use only the other fields.
	hash uint32
	// lastGap holds the flags of the gap up to the next page.
	lastGap entryFlags
}

// newPivot returns a page that only serves to search for key.
func newPivot(key []byte) page {
	var prefix [8]byte
	copy(prefix[:], key)
	return page{keyPrefix: binary.BigEndian.Uint64(prefix[:]), firstKey: key}
}

func isPageBefore(a, b page) bool {
	if a.keyPrefix != b.keyPrefix {
		return a.keyPrefix < b.keyPrefix
	}
	return bytes.Compare(a.firstKey, b.firstKey) < 0
}

// cutPage encodes the first of entries, and further ones while they fit in targetBytes.
func cutPage(entries []entry, targetBytes int) (created page, rest []entry) {
	entryCount, sizeBytes := 0, 0
	for ; entryCount < len(entries) && sizeBytes < targetBytes; entryCount++ {
		entryBytes := offsetBytes + entries[entryCount].computeEncodedBytes()
		if entryCount > 0 && entryBytes > targetBytes {
			break
		}
		sizeBytes += entryBytes
	}
	data := slices.Grow([]byte(nil), pageHeaderBytes+sizeBytes)[:pageHeaderBytes+offsetBytes*entryCount]
	binary.LittleEndian.PutUint16(data[entryCountOffset:], uint16(entryCount))
	for index, current := range entries[:entryCount] {
		binary.LittleEndian.PutUint16(data[pageHeaderBytes+offsetBytes*index:], uint16(len(data)))
		data = appendEntry(data, current)
	}
	created = newPivot(bytes.Clone(entries[0].key))
	created.data, created.lastGap = data, entries[entryCount-1].flags.computeGapFlags()
	created.hash = created.computeHash()
	return created, entries[entryCount:]
}

func (p *page) computeHash() uint32 { return uint32(xxh3.Hash(p.data[entryCountOffset:])) }

// isDamaged reports whether the entries of p have changed since cutPage, as faulty memory can cause.
func (p *page) isDamaged() bool { return p.computeHash() != p.hash }

func (p *page) entryCount() int { return int(binary.LittleEndian.Uint16(p.data[entryCountOffset:])) }

func (p *page) sizeBytes() int { return cap(p.data) + max(pageOverheadBytes, cap(p.firstKey)) }

func (p *page) findEncoded(index int) []byte {
	return p.data[binary.LittleEndian.Uint16(p.data[pageHeaderBytes+offsetBytes*index:]):]
}

func (p *page) decodeKey(index int) []byte {
	encoded := p.findEncoded(index)
	if length := int(encoded[1]); length < 0x80 {
		return encoded[2 : 2+length : 2+length]
	}
	key, _, _ := cutChunk(encoded[1:])
	return key
}

func (p *page) appendEntries(entries []entry) []entry {
	entries, _ = appendDecoded(entries, p.findEncoded(0))
	return entries
}

// findFloor returns the index of the last entry below key, or at key if isInclusive is set. It is -1 if there is none.
func (p *page) findFloor(key []byte, isInclusive bool) int {
	low, high := 0, p.entryCount()
	for low < high {
		middle := int(uint(low+high) >> 1)
		if order := bytes.Compare(p.decodeKey(middle), key); order < 0 || order == 0 && isInclusive {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low - 1
}

// referenceFlag is 1 if a read has used p since eviction last passed it. An allocation of 8 bytes or more is aligned for it.
func (p *page) referenceFlag() *atomic.Uint32 { return (*atomic.Uint32)(unsafe.Pointer(&p.data[0])) }

func (p *page) markReferenced() {
	if flag := p.referenceFlag(); flag.Load() == 0 {
		flag.Store(1)
	}
}
