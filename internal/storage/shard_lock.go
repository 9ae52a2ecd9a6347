package storage

import "sync"

var shardLocks [1024]sync.RWMutex

// FindShardLock returns the lock that keeps the removal of a shard's tombstones, which holds it exclusively, from
// deleting a record that a concurrent apply has just written. Shards can share a lock.
func FindShardLock(shardID uint64) *sync.RWMutex { return &shardLocks[shardID%uint64(len(shardLocks))] }
