package demand

import (
	"cmp"
	"slices"
)

const minCountSlotCount = 16

// countSlot is unused while name is empty.
type countSlot struct {
	hash uint64
	name string
	requestCounts
}

// countTable is a hash table with linear probing. Counting a request touches one slot, where a map has three cache
// misses. The zero value is empty.
type countTable struct {
	// The length of slots is a power of two, and at most half of them are used.
	slots     []countSlot
	usedCount int
}

func (t *countTable) findSlot(hash uint64, name string) *countSlot {
	for index := hash; ; index++ {
		if slot := &t.slots[index&uint64(len(t.slots)-1)]; slot.name == "" || slot.hash == hash && slot.name == name {
			return slot
		}
	}
}

// ensureCounts returns the counts of name, or nil if it is new and the table has maxShardsPerStripe others.
func (t *countTable) ensureCounts(hash uint64, name string) *requestCounts {
	if old := t.slots; 2*t.usedCount >= len(old) && t.usedCount < maxShardsPerStripe {
		t.slots = make([]countSlot, max(2*len(old), minCountSlotCount))
		for _, slot := range old {
			*t.findSlot(slot.hash, slot.name) = slot
		}
	}
	slot := t.findSlot(hash, name)
	if slot.name == "" {
		if t.usedCount >= maxShardsPerStripe {
			return nil
		}
		*slot = countSlot{hash: hash, name: name}
		t.usedCount++
	}
	return &slot.requestCounts
}

// sortSlots returns the used slots in the order of their names. Only reset may follow.
func (t *countTable) sortSlots() []countSlot {
	if t.usedCount == 0 {
		return nil
	}
	used := slices.DeleteFunc(t.slots, func(slot countSlot) bool { return slot.name == "" })
	slices.SortFunc(used, func(first, second countSlot) int { return cmp.Compare(first.name, second.name) })
	return used
}

func (t *countTable) reset() {
	if t.usedCount > maxReusedShardCount {
		t.slots = nil
	} else if t.usedCount > 0 {
		clear(t.slots)
	}
	t.usedCount = 0
}
