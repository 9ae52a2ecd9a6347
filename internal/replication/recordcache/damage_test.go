package recordcache

import (
	"bytes"
	"fmt"
	"testing"
)

const damageRecordCount, damageValueBytes = 12, 20

// newPagedCache returns a cache with a page for every few records.
func newPagedCache(t *testing.T) (cache *Cache, pages []page) {
	cache = NewPool(&manualClock{}, 1<<30).NewCache(1, 0)
	entries, err := buildFill(0, damageRecordCount, damageValueBytes).appendEntries(nil)
	requireNoError(t, err)
	for len(entries) > 0 {
		var created page
		created, entries = cutPage(entries, 150)
		cache.tree.insertPage(created)
		pages = append(pages, created)
	}
	cache.publishView()
	return cache, pages
}

// expectOriginalHits requires that every read of the records of buildFill misses, or returns them unchanged.
func expectOriginalHits(t *testing.T, cache *Cache, description string) (missCount int) {
	t.Helper()
	expectedValue := make([]byte, damageValueBytes)
	checkRead := func(name string, isCorrect func(*Reader) bool) {
		reader := cache.NewReader()
		defer reader.Release()
		if isOriginal := isCorrect(reader); reader.IsMiss() {
			missCount++
		} else if !isOriginal {
			t.Fatalf("damage was served: %s is wrong %s", name, description)
		}
	}
	for number := range damageRecordCount {
		checkRead(fmt.Sprint("the record ", number), func(reader *Reader) bool {
			value, _ := reader.Get(appendNumberedKey(nil, number))
			return bytes.Equal(value, expectedValue)
		})
	}
	for _, reverse := range []bool{false, true} {
		checkRead(fmt.Sprint("the scan with reverse=", reverse), func(reader *Reader) bool {
			actual := map[string]bool{}
			reader.Scan(appendNumberedKey(nil, 0), appendNumberedKey(nil, damageRecordCount), reverse, func(key, value []byte) bool {
				actual[string(key)] = bytes.Equal(value, expectedValue)
				return true
			})
			for number := range damageRecordCount {
				if !actual[string(appendNumberedKey(nil, number))] {
					return false
				}
			}
			return len(actual) == damageRecordCount
		})
	}
	return missCount
}

func TestChangedPageIsNeverServed(t *testing.T) {
	_, layout := newPagedCache(t)
	for pageIndex := range layout {
		for bit := 8 * entryCountOffset; bit < 8*len(layout[pageIndex].data); bit++ {
			cache, pages := newPagedCache(t)
			pages[pageIndex].data[bit/8] ^= 1 << (bit % 8)
			description := fmt.Sprintf("after a change of bit %d of page %d", bit, pageIndex)
			expectOriginalHits(t, cache, description)
			for number := 0; number < damageRecordCount; number += 2 {
				requireNoError(t, cache.Apply(cache.Index()+1, Effects{}.AppendPut(appendNumberedKey(nil, number), make([]byte, damageValueBytes))))
			}
			expectOriginalHits(t, cache, description+" and effects")
			requireNoError(t, cache.Install(cache.Index(), buildFill(0, damageRecordCount, damageValueBytes)))
			if missCount := expectOriginalHits(t, cache, description+" and a fill"); missCount > 0 {
				t.Fatalf("%d reads missed %s and a fill, expected 0", missCount, description)
			}
		}
	}
}

func TestChangedBufferIsNotInstalled(t *testing.T) {
	fill := buildFill(0, damageRecordCount, damageValueBytes)
	cache := NewPool(&manualClock{}, 1<<30).NewCache(1, 0)
	requireNoError(t, cache.Install(1, fill))
	cache.pending[0].fill[len(fill)/damageRecordCount-damageValueBytes/2] ^= 1
	requireNoError(t, cache.Apply(1, nil))
	expectOriginalHits(t, cache, "after a change of a pending fill")

	effects := Effects{}.AppendPut(appendNumberedKey(nil, 0), make([]byte, damageValueBytes))
	requireNoError(t, cache.Apply(2, effects))
	cache.recent[0].effects[len(effects)-1] ^= 1
	requireNoError(t, cache.Install(1, fill))
	expectOriginalHits(t, cache, "after a change of recent effects")
}
