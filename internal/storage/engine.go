// Package storage defines the interface of a node's ordered key-value store, and the layout of shards' records in it.
package storage

import (
	"errors"
	"sync"
)

// RebuildAdvice tells an operator what to do about ErrCorruptStore.
const RebuildAdvice = "start on an empty directory to rebuild this node from the others"

// ErrCorruptStore classifies damage to the files of a store.
var ErrCorruptStore = errors.New("the store is corrupt")

// The first byte of a key names its owner. These values are part of the stored format.
const (
	// PrefixNode holds the format version, the node's identity, the slot map and what it knows of peers' disks.
	PrefixNode = 'n'
	// PrefixReplica holds each replica's Raft state and applied state, and replica tombstones.
	PrefixReplica = 'r'
	// PrefixLog holds the Raft log entries that have outlived their segment of the write-ahead log.
	PrefixLog = 'l'
	// PrefixData holds the records of replicas and of copies.
	PrefixData = 'd'
	// PrefixTombstone holds the index of each recent deletion of a record. A record of the same key is newer.
	PrefixTombstone = 't'
	// PrefixChanges holds the change indexes, which list the recently written keys by Raft index.
	PrefixChanges = 'i'
	// PrefixUnmigrated marks the shards that may have tombstones of format 2 under PrefixData.
	PrefixUnmigrated = 'm'
	// PrefixSpool holds the records that a lagging replica has received and not yet installed.
	PrefixSpool = 's'
	// PrefixArchive holds the former records of replicas that differed from the others.
	PrefixArchive = 'a'
	// PrefixCopy holds the progress of copies, and tombstone horizons.
	PrefixCopy = 'c'
	// PrefixForecast holds forecast models and hints.
	PrefixForecast = 'f'
	// PrefixPurge holds the unfinished requests of RequestPurge.
	PrefixPurge = 'p'
	// PrefixRedo holds the batches that format 2 had not stored under their own keys yet.
	PrefixRedo = 'w'
	// PrefixPadding has only deletions, with which an engine forces the rotation of its manifest.
	PrefixPadding = 'z'
)

// Reader reads keys. One call sees each batch completely or not at all.
type Reader interface {
	// Get appends the value of key to buffer.
	Get(key, buffer []byte) (value []byte, found bool, err error)
	// Scan visits the keys in [lower, upper), in descending order if reverse is set, until visit returns false. The
	// arguments of visit are valid only during that call.
	Scan(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) error
}

// Snapshot is a Reader of one point in time.
type Snapshot interface {
	Reader
	Close()
}

// Writer collects writes of single keys. It copies its arguments, and is not safe for concurrent use.
type Writer interface {
	Put(key, value []byte)
	Delete(key []byte)
	// DeleteSized is Delete for a value of valueBytes. It tells the engine how much space a compaction would free.
	DeleteSized(key []byte, valueBytes int)
	// SizeBytes returns the approximate size of the writes so far.
	SizeBytes() int
}

// Batch is an atomic group of writes.
type Batch interface {
	Writer
	EntryWriter
	// DeleteRange deletes [lower, upper). It slows later reads, so use it only for large ranges.
	DeleteRange(lower, upper []byte)
	// Commit makes the writes visible and releases the batch. A crash keeps a prefix of the committed batches, which
	// includes every batch up to the last one committed with sync.
	Commit(sync bool) error
	// Discard releases a batch that is not committed.
	Discard()
}

// RecordBatch is what a ShardWriter needs of a batch.
type RecordBatch interface {
	Reader
	Writer
	// SkipCache keeps a commit from caching the written records, so that they evict no others.
	SkipCache()
}

// Reverter is implemented by a batch that can undo its latest writes.
type Reverter interface {
	// CountWrites returns the number of writes so far.
	CountWrites() int
	// RevertWrites undoes the writes after the call of CountWrites that has returned keptCount.
	RevertWrites(keptCount int)
}

// IndexedBatch is a Batch that reads the engine's current state with its own writes on top.
type IndexedBatch interface {
	Batch
	RecordBatch
	Reverter
}

// MaxBulkBatchCount bounds the open bulk batches of an Engine, and so their files and memory.
const MaxBulkBatchCount = 64

// BulkBatch is an atomic group of many new records, which are written to the disk only once and are not held in memory.
// Its keys under PrefixData or PrefixSpool must ascend, and be no deletions. It may have a few other keys, in any order.
type BulkBatch interface {
	Writer
	// Commit is Batch.Commit with sync. No batch may delete its records before it returns, because a restart checks
	// for one of them.
	Commit() error
	Discard()
}

// ReadProgressReporter is implemented by an Engine whose reads can wait for a disk.
type ReadProgressReporter interface {
	// CountDiskReads returns how many such reads have started and finished. It never blocks.
	CountDiskReads() (startedCount, finishedCount uint64)
	// FindOldestDiskRead returns the startedCount of the earliest read that the disk is working on, or 0. It never blocks.
	FindOldestDiskRead() uint64
}

// Engine is safe for concurrent use, but two batches that write the same key must not be committed concurrently.
type Engine interface {
	Reader
	EntryReader
	NewBatch() Batch
	NewIndexedBatch() IndexedBatch
	NewBulkBatch() BulkBatch
	// NewSnapshot returns a snapshot that must read the keys of only one shard, because a purge can remove those of any other from it.
	NewSnapshot() Snapshot
	// IsOverloaded reports whether compactions lag, so that writes which can wait should. It can block briefly.
	IsOverloaded() bool
	// ComputeCopyRateLimit returns the bytes per second beyond which such writes would now delay reads, or 0 if there is
	// no limit. It can block briefly.
	ComputeCopyRateLimit() float64
	// ReclaimSpace starts to free the disk space that the engine uses only for speed. It never blocks.
	ReclaimSpace()
	// FreeRange frees the disk space of the deleted range [lower, upper) now, without a compaction. Open snapshots may lose
	// its keys, and no batch may write to it meanwhile.
	FreeRange(lower, upper []byte) error
	// FindShardLock returns the lock that keeps the removal of a shard's tombstones, which holds it exclusively, from
	// deleting a record that a concurrent apply has just written. Shards can share a lock.
	FindShardLock(shardID uint64) *sync.RWMutex
	Close() error
}
