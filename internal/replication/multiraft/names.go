package multiraft

import (
	"hash/maphash"
	"math/bits"
	"sync/atomic"
)

var nameSeed = maphash.MakeSeed()

// nameTable maps a shard's name to its group. Only the event loop changes it, and any goroutine can call Load. It uses
// linear probing, so a lookup has one cache miss where that of a sync.Map has five. The zero value is empty.
type nameTable struct {
	// slots has a power of two as its length, and at least half of them are unused.
	slots     atomic.Pointer[[]nameSlot]
	usedCount int
}

// nameSlot is unused while hash is 0. A deletion clears only group, so that probes continue past the slot.
type nameSlot struct {
	hash  atomic.Uint64
	group atomic.Pointer[group]
}

func hashName(name string) uint64 { return maphash.String(nameSeed, name) | 1<<63 }

// findSlot returns the slot and the group of name, or the unused slot that ends the probe and nil.
func findSlot(slots []nameSlot, hash uint64, name string) (*nameSlot, *group) {
	for index := hash; ; index++ {
		slot := &slots[index&uint64(len(slots)-1)]
		switch slot.hash.Load() {
		case 0:
			return slot, nil
		case hash:
			if g := slot.group.Load(); g != nil && g.name == name {
				return slot, g
			}
		}
	}
}

func (t *nameTable) loadSlots() []nameSlot {
	if slots := t.slots.Load(); slots != nil {
		return *slots
	}
	return emptyNameSlots
}

var emptyNameSlots = make([]nameSlot, 1)

// Load returns the group of name, or nil.
func (t *nameTable) Load(name string) *group {
	_, g := findSlot(t.loadSlots(), hashName(name), name)
	return g
}

// Store adds g, or replaces the group of the same name. name equals g.name, which never changes afterwards.
func (t *nameTable) Store(name string, g *group) {
	if 2*(t.usedCount+1) > len(t.loadSlots()) {
		t.rebuild()
	}
	hash := hashName(name)
	slot, replaced := findSlot(t.loadSlots(), hash, name)
	slot.group.Store(g)
	if replaced == nil {
		slot.hash.Store(hash)
		t.usedCount++
	}
}

// CompareAndDelete deletes name if its group is g.
func (t *nameTable) CompareAndDelete(name string, g *group) {
	if slot, current := findSlot(t.loadSlots(), hashName(name), name); current == g {
		slot.group.Store(nil)
	}
}

// rebuild publishes a copy without the deleted slots, in which at most a third of the slots are used.
func (t *nameTable) rebuild() {
	previous := t.loadSlots()
	t.usedCount = 0
	for index := range previous {
		if previous[index].group.Load() != nil {
			t.usedCount++
		}
	}
	slots := make([]nameSlot, 1<<bits.Len(uint(3*t.usedCount+3)))
	for index := range previous {
		if hash, g := previous[index].hash.Load(), previous[index].group.Load(); g != nil {
			slot, _ := findSlot(slots, hash, "")
			slot.group.Store(g)
			slot.hash.Store(hash)
		}
	}
	t.slots.Store(&slots)
}
