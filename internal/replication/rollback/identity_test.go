package rollback

import (
	"math/rand/v2"
	"testing"

	"sunkv/internal/platform/peer"
	"sunkv/internal/storage"
	"sunkv/internal/storage/memstore"
	"sunkv/internal/topology"
)

func startBoot(t *testing.T, engine storage.Engine, boot topology.BootID) *Identity {
	t.Helper()
	identity := &Identity{}
	id, err := StartBoot(EngineStore{engine}, boot, rand.New(rand.NewPCG(uint64(boot), 0)))
	if err == nil {
		err = storage.LoadMessage(engine, identityKey, identity)
	}
	if err != nil || identity.NodeId != uint64(id) {
		t.Fatalf("boot %d has id %x and the identity %v: %v", boot, id, identity, err)
	}
	return identity
}

func put(t *testing.T, engine storage.Engine, key string, value []byte) {
	t.Helper()
	batch := engine.NewBatch()
	batch.Put([]byte(key), value)
	if err := batch.Commit(true); err != nil {
		t.Fatal(err)
	}
}

func TestDiskContainsOnlyItsOwnHistory(t *testing.T) {
	engine := memstore.New()
	first := startBoot(t, engine, 1)
	put(t, engine, sequenceKey, peer.Marshal(&Position{Sequence: 50}))
	engine = engine.CrashClone(0)
	identity := startBoot(t, engine, 2)
	if identity.NodeId != first.NodeId {
		t.Fatal("a restart changed the node id")
	}
	expectContains := func(boot, sequence uint64, expected bool) {
		t.Helper()
		if isContained, err := containsStoredPosition(engine, identity, &Position{BootId: boot, Sequence: sequence}); err != nil || isContained != expected {
			t.Errorf("containsStoredPosition(boot %d, sequence %d) is not %v: error %v", boot, sequence, expected, err)
		}
	}
	expectContains(1, 50, true)
	expectContains(1, 51, false)
	expectContains(2, 900, true)
	expectContains(7777, 20, false)
	for boot := range topology.BootID(maxBootCount) {
		identity = startBoot(t, engine, 3+boot)
	}
	expectContains(1, 50, true)
	expectContains(1, 51, false)
	expectContains(7777, 20, false)
	expectContains(7777, 100, false)
	if len(identity.Boots) != maxBootCount {
		t.Errorf("the identity lists %d boots", len(identity.Boots))
	}
}

func TestBootsThatFormat3DiscardedCountAsContained(t *testing.T) {
	engine := memstore.New()
	put(t, engine, identityKey, peer.Marshal(&Identity{NodeId: 1, Boots: []*Position{{BootId: 9, Sequence: 500}}}))
	put(t, engine, sequenceKey, peer.Marshal(&Position{Sequence: 510}))
	var identity *Identity
	for boot := range topology.BootID(2 * maxBootCount) {
		identity = startBoot(t, engine, 10+boot)
	}
	for sequence, expected := range map[uint64]bool{499: true, 500: false, 511: false} {
		if isContained, err := containsStoredPosition(engine, identity, &Position{BootId: 7777, Sequence: sequence}); err != nil || isContained != expected {
			t.Errorf("containsStoredPosition of an unknown boot at sequence %d is not %v: error %v", sequence, expected, err)
		}
	}
}

func TestAbandonedDiskKeepsItsReplicasUnderANewID(t *testing.T) {
	engine := memstore.New()
	old := startBoot(t, engine, 1)
	survives := map[string]bool{"r1": true, "l1": true, "d1": true, "s1": true, "c1": true, witnessesKey: false, "f1": true, "nmembership/state": true}
	for key := range survives {
		put(t, engine, key, []byte("value"))
	}
	old.IsAbandoned = true
	put(t, engine, identityKey, peer.Marshal(old))
	if identity := startBoot(t, engine, 2); identity.NodeId == old.NodeId || identity.IsAbandoned || len(identity.Boots) != 1 {
		t.Errorf("the identity is %v", identity)
	}
	for key, expected := range survives {
		if _, found, err := engine.Get([]byte(key), nil); err != nil || found != expected {
			t.Errorf("key %q: found is %v, error %v", key, found, err)
		}
	}
}

func TestQuorumsOfWitnessesIntersect(t *testing.T) {
	for witnessCount := 1; witnessCount <= 12; witnessCount++ {
		if majority, half := countMajority(witnessCount), countHalf(witnessCount); majority+half != witnessCount+1 || witnessCount > 1 && half == witnessCount {
			t.Errorf("%d witnesses have quorums of %d and %d", witnessCount, majority, half)
		}
	}
}
