// Package boundedcache keeps recently used values within a limit on their total size.
package boundedcache

import "sync"

type entry[Value any] struct {
	value     Value
	sizeBytes int
}

// Cache is safe for concurrent use. It keeps two generations, so that most hits need only a shared lock. An entry stays at
// least until others of MaxBytes/2 have been used after it.
type Cache[Value any] struct {
	MaxBytes int

	mutex             sync.RWMutex
	current, previous map[string]entry[Value]
	currentBytes      int
}

// Get returns the value of key.
func (c *Cache[Value]) Get(key []byte) (value Value, found bool) {
	c.mutex.RLock()
	cached, isCurrent := c.current[string(key)]
	if found = isCurrent; !found {
		cached, found = c.previous[string(key)]
	}
	c.mutex.RUnlock()
	if found && !isCurrent {
		c.Put(key, cached.value, cached.sizeBytes)
	}
	return cached.value, found
}

// Put stores a value that takes sizeBytes together with its key.
func (c *Cache[Value]) Put(key []byte, value Value, sizeBytes int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.currentBytes += sizeBytes - c.current[string(key)].sizeBytes; c.current == nil || c.currentBytes > c.MaxBytes/2 {
		c.current, c.previous, c.currentBytes = make(map[string]entry[Value]), c.current, sizeBytes
	}
	c.current[string(key)] = entry[Value]{value, sizeBytes}
}

// Clear removes all entries.
func (c *Cache[Value]) Clear() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.current, c.previous = nil, nil
}
