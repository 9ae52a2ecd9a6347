package frontend

import (
	"bytes"
	"sync"

	"sunkv/internal/command"
	"sunkv/internal/cpucache"
	"sunkv/internal/kv"
)

// minPreloadedReadCount is the number of pipelined reads from which preloading pays.
const minPreloadedReadCount = 4

// preloadMemory is shared by the connections, so that it stays in the CPU's cache.
type preloadMemory struct {
	loader cpucache.Loader
	hints  []kv.ReadHint
}

var preloadMemoryPool = sync.Pool{New: func() any { return new(preloadMemory) }}

func isReadOfFirstArgument(name []byte) bool {
	spec := command.FindSpec(name)
	return spec != nil && !spec.Write && spec.FirstKey == 1
}

// preloadReads lets the cache misses of the current command and of the buffered ones overlap.
func (c *connection) preloadReads(words [][]byte) {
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
	if preloader, ok := c.server.config.Executor.(kv.ReadPreloader); ok && len(keys) >= minPreloadedReadCount {
		memory := preloadMemoryPool.Get().(*preloadMemory)
		memory.hints = command.BuildReadHints(&memory.loader, memory.hints, keys)
		preloader.PreloadReads(&memory.loader, memory.hints)
		preloadMemoryPool.Put(memory)
	}
}
