package server

import (
	"bytes"
	"sync"

	"sunkv/internal/kv"
	"sunkv/internal/platform/cpucache"
	"sunkv/internal/redis/command"
)

// minPrefetchedReadCount is the number of pipelined reads from which prefetching pays.
const minPrefetchedReadCount = 4

// prefetchMemory is shared by the connections, so that it stays in the CPU's cache.
type prefetchMemory struct {
	loader cpucache.Loader
	hints  []kv.ReadHint
}

var prefetchMemoryPool = sync.Pool{New: func() any { return new(prefetchMemory) }}

func isReadOfFirstArgument(name []byte) bool {
	spec := command.FindSpec(name)
	return spec != nil && !spec.Write && spec.FirstKey == 1
}

// prefetchReads lets the cache misses of the current command and of the buffered ones overlap.
func (c *connection) prefetchReads(words [][]byte) {
	if c.peekedCount > 0 {
		c.peekedCount--
		return
	}
	if c.reader.Buffered() == 0 || len(words) < 2 || !c.isAuthenticated || c.reader.IsEnlarged() || !isReadOfFirstArgument(words[0]) {
		return
	}
	keys := append(make([][]byte, 0, kv.MaxReadHintCount), words[1])
	for name, key := range c.reader.PeekCommands() {
		if bytes.Equal(name, words[0]) || isReadOfFirstArgument(name) {
			keys = append(keys, key)
		}
		if c.peekedCount++; c.peekedCount == kv.MaxReadHintCount-1 {
			break
		}
	}
	if prefetcher, ok := c.server.config.Executor.(kv.ReadPrefetcher); ok && len(keys) >= minPrefetchedReadCount {
		memory := prefetchMemoryPool.Get().(*prefetchMemory)
		memory.hints = command.BuildReadHints(&memory.loader, memory.hints, keys)
		prefetcher.PrefetchReads(&memory.loader, memory.hints)
		prefetchMemoryPool.Put(memory)
	}
}
