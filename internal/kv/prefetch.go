package kv

import "sunkv/internal/platform/cpucache"

// ReadHint names a record that is about to be read.
type ReadHint struct {
	Shard string
	Key   []byte
}

// MaxReadHintCount bounds the hints of one call of PrefetchReads.
const MaxReadHintCount = 32

// ReadPrefetcher is implemented by an Executor that can prepare for several calls of TryRead.
type ReadPrefetcher interface {
	// PrefetchReads brings the memory of those reads into the CPU's cache, and has no other effect. It is safe for
	// concurrent use.
	PrefetchReads(loader *cpucache.Loader, hints []ReadHint)
}
