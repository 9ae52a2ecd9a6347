package command

import (
	"bytes"
	"slices"
	"sort"

	"github.com/google/btree"

	"sunkv/internal/kv"
)

// uncachedScanCount is the number of a request's scans that bypass its scanCache, so that most requests build none.
const uncachedScanCount = 4

type cachedRecord struct{ key, value []byte }

// keyRange is [lower, upper).
type keyRange struct{ lower, upper []byte }

// scanCache keeps the live records of the ranges that one request has scanned, so that the request does not pass the
// tombstones between them again. It changes no result. maxWorkBytes bounds its memory.
type scanCache struct {
	// ranges are sorted, and neither overlap nor touch. records holds exactly the live records in them.
	ranges  []keyRange
	records *btree.BTreeG[cachedRecord]
}

func newScanCache() *scanCache {
	return &scanCache{records: btree.NewG(16, func(a, b cachedRecord) bool { return bytes.Compare(a.key, b.key) < 0 })}
}

// findRange returns the index of the first range that ends after key.
func (c *scanCache) findRange(key []byte) int {
	return sort.Search(len(c.ranges), func(index int) bool { return bytes.Compare(key, c.ranges[index].upper) < 0 })
}

// notePut and noteDelete must follow every write of the request. c may be nil.
func (c *scanCache) notePut(key, value []byte) {
	if c == nil {
		return
	}
	if index := c.findRange(key); index < len(c.ranges) && bytes.Compare(c.ranges[index].lower, key) <= 0 {
		c.records.ReplaceOrInsert(cachedRecord{bytes.Clone(key), bytes.Clone(value)})
	}
}

func (c *scanCache) noteDelete(key []byte) {
	if c != nil {
		c.records.Delete(cachedRecord{key: key})
	}
}

// scan is kv.Reader.Scan for bounds that are not nil.
func (c *scanCache) scan(reader kv.Reader, remaining keyRange, reverse bool, visit func(key, value []byte) bool) {
	for isComplete := true; isComplete && bytes.Compare(remaining.lower, remaining.upper) < 0; {
		segment, isCached := c.findSegment(remaining, reverse)
		if isCached {
			isComplete = c.scanCached(segment, reverse, visit)
		} else {
			isComplete = c.scanStored(reader, segment, reverse, visit)
		}
		if reverse {
			remaining.upper = segment.lower
		} else {
			remaining.lower = segment.upper
		}
	}
}

// findSegment returns the longest start of a scan that is either entirely cached or not cached at all.
func (c *scanCache) findSegment(bounds keyRange, reverse bool) (segment keyRange, isCached bool) {
	end := sort.Search(len(c.ranges), func(index int) bool { return bytes.Compare(bounds.upper, c.ranges[index].lower) <= 0 })
	overlapping := c.ranges[c.findRange(bounds.lower):end]
	if len(overlapping) == 0 {
		return bounds, false
	}
	nearest := overlapping[0]
	if reverse {
		nearest = overlapping[len(overlapping)-1]
	}
	cached := keyRange{maxKey(bounds.lower, nearest.lower), minKey(bounds.upper, nearest.upper)}
	gap := keyRange{bounds.lower, cached.lower}
	if reverse {
		gap = keyRange{cached.upper, bounds.upper}
	}
	if bytes.Equal(gap.lower, gap.upper) {
		return cached, true
	}
	return gap, false
}

// scanCached and scanStored report whether visit accepted every record.
func (c *scanCache) scanCached(segment keyRange, reverse bool, visit func(key, value []byte) bool) (isComplete bool) {
	isComplete = true
	step := func(record cachedRecord) bool {
		isComplete = visit(record.key, record.value)
		return isComplete
	}
	if !reverse {
		c.records.AscendRange(cachedRecord{key: segment.lower}, cachedRecord{key: segment.upper}, step)
		return isComplete
	}
	c.records.DescendLessOrEqual(cachedRecord{key: segment.upper}, func(record cachedRecord) bool {
		return bytes.Equal(record.key, segment.upper) || bytes.Compare(segment.lower, record.key) <= 0 && step(record)
	})
	return isComplete
}

func (c *scanCache) scanStored(reader kv.Reader, segment keyRange, reverse bool, visit func(key, value []byte) bool) (isComplete bool) {
	isComplete = true
	var last cachedRecord
	reader.Scan(segment.lower, segment.upper, reverse, func(key, value []byte) bool {
		last = cachedRecord{bytes.Clone(key), bytes.Clone(value)}
		c.records.ReplaceOrInsert(last)
		isComplete = visit(key, value)
		return isComplete
	})
	switch {
	case isComplete:
	case reverse:
		segment.lower = last.key
	default:
		segment.upper = append(slices.Clip(last.key), 0)
	}
	c.addRange(keyRange{bytes.Clone(segment.lower), bytes.Clone(segment.upper)})
	return isComplete
}

// addRange inserts a range that overlaps no other.
func (c *scanCache) addRange(added keyRange) {
	start := c.findRange(added.lower)
	end := start
	if start > 0 && bytes.Equal(c.ranges[start-1].upper, added.lower) {
		start--
		added.lower = c.ranges[start].lower
	}
	if end < len(c.ranges) && bytes.Equal(c.ranges[end].lower, added.upper) {
		added.upper = c.ranges[end].upper
		end++
	}
	c.ranges = slices.Replace(c.ranges, start, end, added)
}

func minKey(keys ...[]byte) []byte { return slices.MinFunc(keys, bytes.Compare) }
func maxKey(keys ...[]byte) []byte { return slices.MaxFunc(keys, bytes.Compare) }
