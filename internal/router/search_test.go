package router

import (
	"testing"
	"time"

	"sunkv/internal/kv"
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

// manualCatalog lets a test answer the lookups.
type manualCatalog struct {
	Catalog
	lookups []func(*shard.Config, error)
}

func (c *manualCatalog) Lookup(_ string, _ mono.Time, done func(*shard.Config, error)) {
	c.lookups = append(c.lookups, done)
}

// updateOnlyMachine stores nothing in an empty shard, like SET with XX.
type updateOnlyMachine struct{ missingKeyMachine }

func (updateOnlyMachine) Apply(kv.Txn, []byte) []byte { return []byte("missing") }

func TestLateAbsenceReplyDoesNotSkipWrites(t *testing.T) {
	for name, catalogErr := range map[string]error{"missing": nil, "reserved": shard.ErrReserved} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 0)
			router := f.routers[1]
			catalog := &manualCatalog{Catalog: router.catalog}
			router.SetCatalog(catalog)
			router.config.SelectMachine = func(string) kv.StateMachine { return updateOnlyMachine{} }
			calls := f.submitWrites(1, "s", "first", "second")
			if !f.world.RunUntil(time.Second, func() bool { return len(catalog.lookups) > 0 }) {
				t.Fatal("the router did not look the shard up")
			}
			group := f.addShard("s")
			group.forcedOutcomes = []shard.Outcome{shard.OutcomeDone, shard.OutcomeOverloaded}
			f.notifyMembers(group)
			f.requireSuccess(calls[0])
			catalog.lookups[0](nil, catalogErr)
			f.requireSuccess(calls[1])
			f.requireApplied(group, "second")
		})
	}
}

// slowCatalog delays each creation.
type slowCatalog struct {
	Catalog
	node  *virtualtime.Node
	delay time.Duration
}

func (c slowCatalog) Create(name string, deadline mono.Time, done func(*shard.Config, error)) {
	c.node.NewTimer(func() { c.Catalog.Create(name, deadline, done) }).Reset(c.delay)
}

func TestCreatedShardStartsWithoutWaitingForEarlierProbes(t *testing.T) {
	measureFirstWrite := func(resumesNode bool) time.Duration {
		f := newFixture(t, 0)
		f.routers[1].SetCatalog(slowCatalog{Catalog: f.routers[1].catalog, node: f.nodes[1], delay: time.Second})
		f.nodes[5].Pause()
		f.world.RunFor(time.Second)
		calls := f.submitWrites(1, "s", "first")
		f.world.RunFor(1100 * time.Millisecond)
		if resumesNode {
			f.nodes[5].Resume()
		}
		f.requireSuccess(calls...)
		return calls[0].latency
	}
	if latency, expected := measureFirstWrite(true), measureFirstWrite(false); latency > expected {
		t.Errorf("the first write took %v with a node that resumed just before the catalog's reply, expected at most %v", latency, expected)
	}
}
