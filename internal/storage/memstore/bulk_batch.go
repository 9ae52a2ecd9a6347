package memstore

import (
	"fmt"

	"sunkv/internal/storage"
)

type bulkBatch struct {
	memoryBatch
	lastKey string
}

// NewBulkBatch implements storage.Engine.
func (e *Engine) NewBulkBatch() storage.BulkBatch {
	return &bulkBatch{memoryBatch: memoryBatch{engine: e}}
}

// Put panics if a record is out of order.
func (b *bulkBatch) Put(key, value []byte) {
	if key[0] == storage.PrefixData || key[0] == storage.PrefixSpool {
		if string(key) <= b.lastKey {
			panic(fmt.Sprintf("key %x of a bulk batch follows key %x", key, b.lastKey))
		}
		b.lastKey = string(key)
	}
	b.memoryBatch.Put(key, value)
}

func (b *bulkBatch) Commit() error { return b.memoryBatch.Commit(true) }
