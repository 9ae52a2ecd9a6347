package systemloop

import "sunkv/internal/platform/mono"

// heapArity makes the children of a slot share one or two cache lines.
const heapArity = 4

// timerHeap is a min-heap by deadline. Unlike container/heap, it compares the timers of thousands of shards without loading them.
type timerHeap []timerSlot

type timerSlot struct {
	deadline mono.Time
	timer    *timer
}

func (h timerHeap) storeSlot(index int, slot timerSlot) { h[index], slot.timer.index = slot, index }

// placeSlot overwrites the slot at index with slot, and restores the order.
func (h timerHeap) placeSlot(index int, slot timerSlot) {
	for parent := (index - 1) / heapArity; index > 0 && slot.deadline < h[parent].deadline; parent = (index - 1) / heapArity {
		h.storeSlot(index, h[parent])
		index = parent
	}
	for first := heapArity*index + 1; first < len(h); first = heapArity*index + 1 {
		earliest := first
		for child := first + 1; child < min(first+heapArity, len(h)); child++ {
			if h[child].deadline < h[earliest].deadline {
				earliest = child
			}
		}
		if h[earliest].deadline >= slot.deadline {
			break
		}
		h.storeSlot(index, h[earliest])
		index = earliest
	}
	h.storeSlot(index, slot)
}

// removeTimer stops and returns the timer at index.
func (h *timerHeap) removeTimer(index int) *timer {
	lastIndex := len(*h) - 1
	removed, last := (*h)[index].timer, (*h)[lastIndex]
	if (*h)[lastIndex], *h = (timerSlot{}), (*h)[:lastIndex]; index < lastIndex {
		h.placeSlot(index, last)
	}
	removed.index = -1
	return removed
}
