package router

import (
	"testing"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualtime"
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

func TestStalledLeaderDoesNotEndASearch(t *testing.T) {
	f := newFixture(t, 0)
	group := f.addShard("s")
	f.requireSuccess(f.submitWrites(4, "s", "first")...)
	f.routers[1].config.Liveness.SetLogPendingSince(f.nodes[1].Now())
	f.world.SetFilter(func(packet *virtualtime.Packet) bool { return packet.To != 1 || packet.Kind != kindAttempt })
	calls := f.submitWrites(4, "s", "second")
	f.world.RunFor(2 * attemptTimeout)
	f.electLeader(group, 3)
	f.requireSuccess(calls...)
	if retryCount := f.routers[4].Stats().RetryCount; retryCount != 1 {
		t.Errorf("the write had %d further attempts, expected only the one at the successor", retryCount)
	}
}
