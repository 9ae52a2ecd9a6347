package router

import (
	"testing"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/shard"
)

// unreachableCatalog answers no call.
type unreachableCatalog struct{ Catalog }

func (unreachableCatalog) Lookup(string, mono.Time, func(*shard.Config, error)) {}
func (unreachableCatalog) Create(string, mono.Time, func(*shard.Config, error)) {}

func TestReturnedNodeIsProbedWithoutWaitingForTheCatalog(t *testing.T) {
	f := newFixture(t, 0)
	f.addShard("s")
	f.routers[4].SetCatalog(unreachableCatalog{f.routers[4].catalog})
	f.world.Isolate(4)
	f.world.RunFor(time.Second)
	calls := f.submitWrites(4, "s", "first")
	f.world.RunFor(100 * time.Millisecond)
	f.world.UnblockAll()
	f.requireSuccess(calls...)
}
