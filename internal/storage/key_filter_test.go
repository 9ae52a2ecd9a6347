package storage_test

import (
	"math/rand/v2"
	"testing"

	"sunkv/internal/storage"
	"sunkv/internal/storage/memstore"
)

type lookupCounter struct {
	storage.IndexedBatch
	lookupCount int
}

func (c *lookupCounter) Get(key, buffer []byte) ([]byte, bool, error) {
	c.lookupCount++
	return c.IndexedBatch.Get(key, buffer)
}

func TestKeyScanChangesNoResult(t *testing.T) {
	engine, random, expected := memstore.New(), rand.New(rand.NewPCG(1, 2)), map[byte]bool{}
	var totalBytes int64
	for round := range 20 {
		batch := engine.NewIndexedBatch()
		writer := storage.NewShardWriter(batch, 1)
		writer.AllowKeyScan()
		for range 50 {
			key := byte(random.Uint32())
			switch random.IntN(4) {
			case 0:
				writer.Delete([]byte{key})
				delete(expected, key)
			case 1:
				if _, found := writer.Get([]byte{key}); found != expected[key] {
					t.Fatalf("round %d: found is %v for key %d, expected %v", round, found, key, expected[key])
				}
			default:
				writer.Put([]byte{key}, []byte{key})
				expected[key] = true
			}
		}
		if totalBytes += writer.ByteDelta(); totalBytes != int64(2*len(expected)) {
			t.Fatalf("round %d: the shard has %d bytes, expected %d", round, totalBytes, 2*len(expected))
		}
		if err := batch.Commit(false); err != nil {
			t.Fatal(err)
		}
		writer.Release()
	}
}

func TestNewKeysNeedFewLookups(t *testing.T) {
	const expectedLookupCount = 8
	batch := &lookupCounter{IndexedBatch: memstore.New().NewIndexedBatch()}
	scanning, inserting := storage.NewShardWriter(batch, 1), storage.NewShardWriter(batch, 2)
	scanning.AllowKeyScan()
	for key := range byte(100) {
		scanning.Put([]byte{key}, []byte{key})
		inserting.Insert([]byte{key}, []byte{key})
	}
	if batch.lookupCount != expectedLookupCount || inserting.ByteDelta() != 200 {
		t.Errorf("got %d lookups and %d inserted bytes, expected %d and 200", batch.lookupCount, inserting.ByteDelta(), expectedLookupCount)
	}
}
