package lifecycle_test

import (
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

// startWithCaches returns a cluster whose shard "s" has its voters in asianRegions, and a cache of its key in each of regions.
func startWithCaches(t *testing.T, regions ...string) (*fixture, shard.ID) {
	t.Parallel()
	f := newFixture(t, virtualcluster.Options{})
	id := f.CreateShard(f.Node("singapore"), "s")
	f.waitForHolders(id, asianRegions...)
	f.MustRun(f.Node("singapore"), "SET", "{s}key", "original")
	f.admitAllCaches()
	for _, region := range regions {
		f.expectCachedValue(region, "original")
	}
	return f, id
}

func (f *fixture) readRepeatedly(region, expected string) {
	f.t.Helper()
	for range 8 {
		f.expectReply(region, formatBulk(expected), "GET", "{s}key")
		f.RunFor(200 * time.Millisecond)
	}
}

func (f *fixture) expectCachedValue(region, expected string) {
	f.t.Helper()
	f.readRepeatedly(region, expected)
	if reply, _ := f.TryRead(f.Node(region), "GET", "{s}key"); reply != formatBulk(expected) || !f.Node(region).Host.Caches.HasCacheLease("s") {
		f.t.Fatalf("the cache in %s returned %q, expected %q", region, reply, expected)
	}
}

func (f *fixture) expectNoCachedRecords(id shard.ID) {
	f.t.Helper()
	for _, node := range f.Nodes {
		if node.IsRunning() && node.Host.HasCachedRecords(id) {
			f.t.Fatalf("%s has cached records of the shard", node.Self.Name)
		}
	}
}

func TestRestrictionErasesCaches(t *testing.T) {
	f, id := startWithCaches(t, "virginia", "oregon")
	f.FindLeader(id).Host.Caches.CloseCache(id, f.Node("oregon").ID())
	f.requireSuccess(f.newOperator("tokyo").Restrict(adminapi.Residency{Name: "s", Regions: asianRegions}))
	if f.Node("virginia").Host.HasCachedRecords(id) {
		t.Fatal("the subscribed cache has outlasted the commit of the restriction")
	}
	f.RunFor(5 * time.Second)
	f.expectNoCachedRecords(id)
	f.readRepeatedly("virginia", "original")
	f.expectNoCachedRecords(id)
}

func TestCacheFollowsADropAndARestore(t *testing.T) {
	f, id := startWithCaches(t, "virginia", "oregon")
	operator := f.newOperator("tokyo")
	file := f.writeBackup(operator.Backup("s"))
	f.MustRun(f.Node("singapore"), "SET", "{s}key", "later")
	f.FindLeader(id).Host.Caches.CloseCache(id, f.Node("oregon").ID())
	_, err := operator.Drop(adminapi.Drop{Name: "s"})
	f.requireSuccess(err)
	f.expectNoCachedRecords(id)
	f.expectReply("virginia", nilReply, "GET", "{s}key")
	_, err = restoreBackup(operator, file)
	f.requireSuccess(err)
	f.expectCachedValue("virginia", "original")
}

func TestRecoveryUsesNoCacheAndReplacesAll(t *testing.T) {
	f, id := startWithCaches(t, "virginia")
	f.Kill(f.Node("tokyo"), f.Node("mumbai"))
	f.RunFor(10 * time.Second)
	operator := f.newOperator("virginia")
	_, err := operator.Recover(adminapi.Recover{Name: "s", ID: id.FormatHex(), SourceNode: "singapore-1", Regions: []string{"singapore", "oregon", "frankfurt"}})
	f.requireSuccess(err)
	f.expectNoCachedRecords(id)
	f.runUntilServed("singapore", "SET", "{s}key", "later")
	f.readRepeatedly("virginia", "later")
}

// The voters still have a quorum, and the cache's node exchanges only heartbeats, so it learns of the fence in no way.
func TestFenceIsCompleteOnlyWhenNoCacheAnswers(t *testing.T) {
	f, id := startWithCaches(t, "virginia")
	cache := f.Node("virginia")
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		return packet.To != cache.ID() || packet.Kind&^0xff == peer.KindBaseLiveness
	})
	f.Node("tokyo").Lifecycle.AppendFence(id, f.requireSuccess)
	hasConfirmed := make(map[string]bool)
	for start := f.Now(); len(hasConfirmed) < len(asianRegions); f.RunFor(50 * time.Millisecond) {
		if f.Now()-start > 10*time.Second {
			t.Fatalf("only the voters in %v have confirmed the fence", hasConfirmed)
		}
		for _, region := range asianRegions {
			f.Node(region).Lifecycle.QueryFence(f.Node(region).ID(), id, func(isConfirmed bool) {
				if isConfirmed {
					hasConfirmed[region] = true
				}
			})
		}
	}
	if reply, isLocal := f.TryRead(cache, "GET", "{s}key"); isLocal {
		t.Fatalf("stale read: the cache of a fenced shard returned %q", reply)
	}
}

// The new history reuses the log indexes of the lost one, so an index alone would let the cache resume.
func TestCacheDiscardsAWriteWhoseLossWasAccepted(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id, cache := f.CreateShard(f.Node("tokyo"), "s"), f.Node("virginia")
	f.MustRun(f.Node("tokyo"), "SET", "{s}key", "original")
	f.SetFilter(func(packet *virtualtime.Packet) bool { return packet.Kind&^0xff != peer.KindBasePrefill })
	f.rollBackCatalog(func() {
		f.admitAllCaches()
		f.MustRun(f.Node("tokyo"), "SET", "{s}key", "lost")
		f.readRepeatedly("virginia", "lost")
	})
	f.acceptLoss("tokyo-1")
	f.expectFirstReply("oregon", formatBulk("original"), "GET", "{s}key")
	f.admitAllCaches()
	f.runUntilServed("oregon", "SET", "{s}other", "value")
	if !cache.Host.HasCachedRecords(id) {
		t.Fatal("the cache has discarded its records before the resumption")
	}
	f.FindLeader(id).Host.Caches.InviteCache(id, cache.ID())
	f.WaitUntil("the cache has a lease", waitTimeout, func() bool { return cache.Host.Caches.HasCacheLease("s") })
	f.expectCachedValue("virginia", "original")
}

func (f *fixture) admitAllCaches() {
	for _, node := range f.Nodes {
		node.Host.Caches.SetCachePolicy(func(shard.CacheRequest) bool { return true })
	}
}

// keepAdmittingAllCaches also covers the nodes that restart later.
func (f *fixture) keepAdmittingAllCaches() {
	f.admitAllCaches()
	f.After(time.Second, f.keepAdmittingAllCaches)
}
