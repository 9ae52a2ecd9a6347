package recordcache

import (
	"bytes"

	"github.com/google/btree"
)

const treeDegree = 6

// pageTree is a sorted list of entries. A clone shares its memory, and can be read concurrently with changes to the original.
type pageTree struct {
	pages     *btree.BTreeG[page]
	sizeBytes int
}

// emptyFreeList replaces the list that each tree would allocate.
var emptyFreeList = btree.NewFreeListG[page](0)

func newPageTree() pageTree {
	return pageTree{pages: btree.NewWithFreeListG(treeDegree, isPageBefore, emptyFreeList)}
}

// findFloor returns the last page that starts below key, or at key if isInclusive is set.
func (t *pageTree) findFloor(key []byte, isInclusive bool) (floor page, found bool) {
	t.pages.DescendLessOrEqual(newPivot(key), func(candidate page) bool {
		floor, found = candidate, isInclusive || !bytes.Equal(candidate.firstKey, key)
		return !found
	})
	return floor, found
}

// findNext returns the first page that starts above key.
func (t *pageTree) findNext(key []byte) (next page, found bool) {
	t.pages.AscendGreaterOrEqual(newPivot(key), func(candidate page) bool {
		next, found = candidate, !bytes.Equal(candidate.firstKey, key)
		return !found
	})
	return next, found
}

// findGapBefore returns the flags of the gap before current.
func (t *pageTree) findGapBefore(current page) entryFlags {
	if previous, found := t.findFloor(current.firstKey, false); found {
		return previous.lastGap
	}
	return 0
}

// insertPage replaces any page with the same first key.
func (t *pageTree) insertPage(inserted page) {
	t.sizeBytes += inserted.sizeBytes()
	if replaced, found := t.pages.ReplaceOrInsert(inserted); found {
		t.sizeBytes -= replaced.sizeBytes()
	}
}

func (t *pageTree) deletePage(deleted page) {
	t.pages.Delete(deleted)
	t.sizeBytes -= deleted.sizeBytes()
}

// evictPage uncovers the keys of evicted.
func (t *pageTree) evictPage(evicted page) {
	if t.findGapBefore(evicted) == 0 {
		t.deletePage(evicted)
		return
	}
	gapEnd, _ := cutPage([]entry{{key: evicted.firstKey}}, minPageBytes)
	t.insertPage(gapEnd)
}

// evictDamagedPage evicts the first of pages that isDamaged, so that no rewrite gives its entries a valid hash.
func (t *pageTree) evictDamagedPage(pages []page) (hasEvicted bool) {
	for _, current := range pages {
		if current.isDamaged() {
			t.evictPage(current)
			return true
		}
	}
	return false
}

// mergeScratch holds the buffers of mergeOverlay.
type mergeScratch struct {
	pages        []page
	base, merged []entry
	// workBytes is what the running update counts against maxUpdateWorkBytes.
	workBytes int
}

// mergeOverlay replaces what the sorted overlay covers.
func (t *pageTree) mergeOverlay(overlay []entry, kind overlayKind, scratch *mergeScratch) {
	for len(overlay) > 0 {
		var entryCount int
		scratch.pages, entryCount = t.appendAffectedPages(scratch.pages[:0], overlay)
		if scratch.workBytes <= maxUpdateWorkBytes {
			if t.evictDamagedPage(scratch.pages) {
				clear(scratch.pages)
				continue
			}
			scratch.workBytes += t.rewritePages(overlay[:entryCount], kind, scratch)
		} else if kind == overlayEffects {
			for _, affected := range scratch.pages {
				t.evictPage(affected)
			}
		}
		overlay = overlay[entryCount:]
		clear(scratch.pages)
	}
}

// appendAffectedPages appends the fewest consecutive pages that contain all that the first entryCount entries of overlay cover.
func (t *pageTree) appendAffectedPages(pages []page, overlay []entry) (_ []page, entryCount int) {
	current, found := t.findFloor(overlay[0].key, true)
	if !found {
		current, found = t.pages.Min()
	}
	for found {
		pages = append(pages, current)
		if current, found = t.findNext(current.firstKey); found {
			if entryCount = countBelow(overlay, current.firstKey); overlay[entryCount-1].flags&flagGapCovered == 0 {
				return pages, entryCount
			}
		}
	}
	return pages, len(overlay)
}

// rewritePages merges overlay into scratch.pages, and returns their former size.
func (t *pageTree) rewritePages(overlay []entry, kind overlayKind, scratch *mergeScratch) (formerBytes int) {
	base, former, isReferenced := scratch.base[:0], scratch.pages, false
	var baseGap entryFlags
	if len(former) > 0 {
		baseGap = t.findGapBefore(former[0])
	}
	for _, current := range former {
		base, formerBytes = current.appendEntries(base), formerBytes+len(current.data)
		isReferenced = isReferenced || current.referenceFlag().Load() != 0
	}
	merged, mergedBytes := appendMerged(scratch.merged[:0], base, baseGap, overlay, kind), 0
	for index := range merged {
		mergedBytes += offsetBytes + merged[index].computeEncodedBytes()
	}
	limitBytes := min(max(mergedBytes-formerBytes, mergedBytes*2/3, minPageBytes), maxPageBytes)
	if mergedBytes-formerBytes > minPageBytes {
		limitBytes = maxPageBytes
	}
	targetBytes := mergedBytes/(mergedBytes/(limitBytes+1)+1) + 1
	for index, current := range former {
		if isReplaced := index == 0 && len(merged) > 0 && bytes.Equal(merged[0].key, current.firstKey); !isReplaced {
			t.deletePage(current)
		}
	}
	for rest := merged; len(rest) > 0; {
		var created page
		if created, rest = cutPage(rest, targetBytes); isReferenced {
			created.markReferenced()
		}
		t.insertPage(created)
	}
	clear(base)
	clear(merged)
	scratch.base, scratch.merged = base, merged
	return formerBytes
}
