package boundedcache

import "testing"

func TestCacheEvictsOnlyUnusedEntries(t *testing.T) {
	cache, usedKey := Cache[int]{MaxBytes: 100}, []byte("used")
	cache.Put(usedKey, -1, 10)
	for index := range 200 {
		cache.Put([]byte{byte(index)}, index, 10)
		if value, found := cache.Get(usedKey); !found || value != -1 {
			t.Fatalf("Get returned %d, %t after %d other entries, expected -1, true", value, found, index+1)
		}
		if entryCount := len(cache.current) + len(cache.previous); entryCount > 10 {
			t.Fatalf("the cache holds %d entries, expected at most 10", entryCount)
		}
	}
	cache.Clear()
	if _, found := cache.Get(usedKey); found {
		t.Error("Get found an entry after Clear")
	}
}
