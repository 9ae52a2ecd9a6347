package storage_test

import (
	"testing"

	"sunkv/internal/storage/memstore"
)

func TestShardLockBelongsToOneEngine(t *testing.T) {
	engine := memstore.New()
	other := engine.Clone()
	engine.FindShardLock(7).RLock()
	if engine.FindShardLock(7).TryLock() || !other.FindShardLock(7).TryLock() {
		t.Error("expected a held lock to exclude writers of its own engine, and of no other")
	}
}
