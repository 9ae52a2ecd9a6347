package storage

import "sync"

// ShardLocks implements Engine.FindShardLock. Each engine has its own, so that the nodes of one process do not affect each other.
type ShardLocks struct{ locks [1024]sync.RWMutex }

// FindShardLock implements Engine.
func (l *ShardLocks) FindShardLock(shardID uint64) *sync.RWMutex {
	return &l.locks[shardID%uint64(len(l.locks))]
}
