package multiraft

import (
	"errors"
	"sync/atomic"
	"testing"

	"sunkv/internal/storage/memstore"
)

func TestOnlyLargeReadsAreLimited(t *testing.T) {
	engine, large, small := memstore.New(), []byte("large"), []byte("small")
	batch := engine.NewBatch()
	batch.Put(large, make([]byte, largeReadBytes+1))
	batch.Put(small, nil)
	if err := batch.Commit(false); err != nil {
		t.Fatal(err)
	}
	var largeReadCount atomic.Int32
	var readers []*meteredReader
	startRead := func() *meteredReader {
		readers = append(readers, newMeteredReader(engine, &largeReadCount))
		return readers[len(readers)-1]
	}
	for index := range maxLargeReadCount + 1 {
		if _, found, err := startRead().Get(large, nil); found != (index < maxLargeReadCount) || found != (err == nil) {
			t.Errorf("large read %d returned %t and %v", index, found, err)
		}
	}
	if err := startRead().Scan(large, small, false, func(_, _ []byte) bool { return true }); !errors.Is(err, errTooManyLargeReads) {
		t.Errorf("a further large scan returned %v", err)
	}
	if _, found, err := startRead().Get(small, nil); !found {
		t.Errorf("a small read failed: %v", err)
	}
	for _, reader := range readers {
		reader.release()
	}
	if count := largeReadCount.Load(); count != 0 {
		t.Errorf("%d large reads remain counted", count)
	}
}
