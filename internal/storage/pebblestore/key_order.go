package pebblestore

import (
	"slices"
	"sync"

	"sunkv/internal/storage"
)

// keyOrder sorts a growing list of distinct keys on demand. It groups them by their first ShardPrefixBytes, so that a
// scan pays only for the keys of its own shard.
type keyOrder struct {
	mutex  sync.Mutex
	groups map[string]*keyGroup
	// groupedCount is the length of the list's prefix that is in groups.
	groupedCount int
}

type keyGroup struct {
	// Scans share the elements of sorted, so those never change.
	sorted, unsorted []string
}

func extractGroupPrefix(key string) string { return key[:min(len(key), storage.ShardPrefixBytes)] }

// selectRange returns the sorted keys in [lower, upper) of the longest list that any call has passed as keys.
func (o *keyOrder) selectRange(keys []string, lower, upper string) []string {
	if lower >= upper {
		return nil
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.groupKeys(keys)
	if isWithinGroup(lower, upper) {
		return o.groups[extractGroupPrefix(lower)].selectRange(lower, upper)
	}
	var selected []string
	for prefix, group := range o.groups {
		if prefix >= extractGroupPrefix(lower) && prefix < upper {
			selected = append(selected, group.selectRange(lower, upper)...)
		}
	}
	slices.Sort(selected)
	return selected
}

// isWithinGroup reports whether all keys in [lower, upper) have the group prefix of lower.
func isWithinGroup(lower, upper string) bool {
	if len(lower) < storage.ShardPrefixBytes {
		return false
	}
	var limit [storage.ShardPrefixBytes]byte
	copy(limit[:], lower)
	for index := len(limit) - 1; index >= 0; index-- {
		if limit[index]++; limit[index] != 0 {
			return upper <= string(limit[:index+1])
		}
	}
	return true
}

func (o *keyOrder) groupKeys(keys []string) {
	if o.groups == nil {
		o.groups = make(map[string]*keyGroup)
	}
	for ; o.groupedCount < len(keys); o.groupedCount++ {
		key := keys[o.groupedCount]
		group := o.groups[extractGroupPrefix(key)]
		if group == nil {
			group = &keyGroup{}
			o.groups[extractGroupPrefix(key)] = group
		}
		group.unsorted = append(group.unsorted, key)
	}
}

func (g *keyGroup) selectRange(lower, upper string) []string {
	if g == nil {
		return nil
	}
	g.sortKeys()
	start, _ := slices.BinarySearch(g.sorted, lower)
	end, _ := slices.BinarySearch(g.sorted, upper)
	return g.sorted[start:end:end]
}

// sortKeys merges unsorted into sorted.
func (g *keyGroup) sortKeys() {
	if len(g.unsorted) == 0 {
		return
	}
	slices.Sort(g.unsorted)
	merged, remaining := make([]string, 0, len(g.sorted)+len(g.unsorted)), g.sorted
	for _, key := range g.unsorted {
		count, _ := slices.BinarySearch(remaining, key)
		merged, remaining = append(append(merged, remaining[:count]...), key), remaining[count:]
	}
	g.sorted, g.unsorted = append(merged, remaining...), g.unsorted[:0]
}
