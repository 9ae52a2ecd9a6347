package pebblestore

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"sunkv/internal/storage"

	"github.com/cespare/xxhash/v2"
)

func TestRarelyReadRecordsDoNotDisplaceBusyOnes(t *testing.T) {
	const keyCount, readCount = 1_000_000, 400_000
	table, err := newCacheTable(5 << 20)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = table.close() }()
	keys, hitCount := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.01, 100, keyCount), 0
	for read := range 2 * readCount {
		key := binary.BigEndian.AppendUint64(nil, keys.Uint64())
		hash, expected := xxhash.Sum64(key), bytes.Repeat(key, 20+int(key[7]%40))
		if value, _, isHit := table.get(hash, 0, key, nil); !isHit && table.admit(hash) {
			table.set(hash, 0, key, expected, true)
		} else if isHit && !bytes.Equal(value, expected) {
			t.Fatalf("key %x has the value %x", key, value)
		} else if isHit && read >= readCount {
			hitCount++
		}
	}
	// A cache that admits every miss reaches 0.34.
	if hitShare := float64(hitCount) / readCount; hitShare < 0.42 {
		t.Errorf("the share of hits is %.2f, expected at least 0.42", hitShare)
	}
}

func TestFullCacheKeepsTheFirstReadOfABatch(t *testing.T) {
	engine := openPagedEngine(t)
	for range 10_000 {
		engine.cache.entries.set(rand.Uint64(), 0, nil, make([]byte, 4000), true)
	}
	batch := engine.NewIndexedBatch()
	defer batch.Discard()
	for element, reader := range []storage.Reader{engine, batch} {
		key := encodeElementKey(1, 0, element)
		_, _, err := reader.Get(key, nil)
		if _, _, isHit := engine.cache.entries.get(xxhash.Sum64(key), engine.cache.generations.load(key), key, nil); err != nil || isHit != (reader == batch) {
			t.Errorf("after a read of %T with the error %v, isHit is %v", reader, err, isHit)
		}
	}
}
