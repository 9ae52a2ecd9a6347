package command

import (
	"slices"
	"sync/atomic"

	"sunkv/internal/kv"
	"sunkv/internal/platform/cpucache"
)

var namePlan = cpucache.NewPlan[string]("*")

// BuildReadHints names the first record of each key whose shard was used recently. It reuses the memory of hints.
func BuildReadHints(loader *cpucache.Loader, hints []kv.ReadHint, keys [][]byte) []kv.ReadHint {
	slots := make([]*atomic.Pointer[string], 0, kv.MaxReadHintCount)
	for _, key := range keys {
		slots = append(slots, findNameSlot(findHashTag(key)))
	}
	for _, slot := range slots {
		namePlan.Queue(loader, slot.Load())
	}
	loader.Run()
	hints = slices.Grow(hints[:0], len(keys))[:len(keys)]
	for index, key := range keys {
		// The name of another shard in the slot only makes the hint useless.
		hints[index] = kv.ReadHint{Shard: DefaultShard, Key: appendObjectKey(hints[index].Key[:0], key)}
		if name := slots[index].Load(); name != nil {
			hints[index].Shard = *name
		}
	}
	return hints
}
