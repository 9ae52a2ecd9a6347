package controller_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/placement/demand"
	"sunkv/internal/placement/demandcsv"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

// largeShardBytes exceeds planner.Tuning.WorkingSetBytes.
const largeShardBytes = 5 << 20

// startLargeFixture stores a few large values, which is faster than fillShard.
func startLargeFixture(t *testing.T, options virtualcluster.Options) *fixture {
	f := startFixture(t, options)
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, 1<<19)
	for index := range largeShardBytes / len(value) {
		_, _ = random.Read(value)
		f.MustRun(f.findOwner("tokyo"), "SET", fmt.Sprint("{acme}large", index), string(value))
	}
	return f
}

func (f *fixture) submitReads(node *virtualcluster.Node, count uint32) {
	request := f.NewRequest(node, "GET", "{acme}seed")
	request.MergedReadCount = count
	node.Executor.Submit(request, func(kv.Response) {})
}

func (f *fixture) hasCache(node *virtualcluster.Node) bool {
	return node.Host.Caches.HasCacheLease("acme")
}

func TestShortVisitGetsACacheAndNoCopy(t *testing.T) {
	f := startLargeFixture(t, virtualcluster.Options{Seed: 41})
	f.updateSettings(`{"link_mbit_s": 0.1}`)
	frankfurt := f.findOwner("frankfurt")
	f.startClient(f.findOwner("tokyo"))
	f.RunFor(time.Minute)
	f.submitReads(frankfurt, 1)
	if f.RunUntil(2*time.Second, func() bool { return f.hasCache(frankfurt) }) {
		t.Fatal("a single read beside a write a second opened a cache")
	}
	f.submitReads(frankfurt, 30)
	f.WaitUntil("frankfurt has a cache", 300*time.Millisecond, func() bool { return f.hasCache(frankfurt) })
	for range 20 {
		f.submitReads(frankfurt, 2)
		f.RunFor(time.Second)
	}
	if description := f.describe(); !slices.Equal(description.CacheRegions, []string{"frankfurt"}) {
		t.Errorf("expected a cache in frankfurt: %+v", description)
	}
	f.WaitUntil("the cache closes", 70*time.Second, func() bool { return !f.hasCache(frankfurt) })
	f.RunFor(time.Second)
	if latency := f.measureWrite("tokyo"); latency > 80*time.Millisecond || f.hasReplica(frankfurt) || frankfurt.Staging.HasCopy(f.id) {
		t.Errorf("after the visit, a write takes %v and the shard is %+v", latency, f.describe())
	}
}

func TestOnlyMissesEarnACopy(t *testing.T) {
	// A cache holds no value of the size of large0.
	for key, isCopyExpected := range map[string]bool{"{acme}seed": false, "{acme}large0": true} {
		t.Run(key, func(t *testing.T) {
			f := startLargeFixture(t, virtualcluster.Options{Seed: 46, NodesPerRegion: 2, Settings: `{"link_mbit_s": 5, "pause_balancing": true}`})
			owner, other := f.findOwner("frankfurt"), f.findSubstitute("frankfurt")
			f.RunFor(time.Minute)
			f.repeat(500*time.Millisecond, func() bool {
				other.Executor.Submit(f.NewRequest(other, "STRLEN", key), func(kv.Response) {})
				return true
			})
			if isCopied := f.RunUntil(time.Minute, func() bool { return f.hasLease(owner) }); isCopied != isCopyExpected || !isCopied && !f.hasCache(owner) {
				t.Errorf("frankfurt has a replica: %t, expected %t or else a cache: %+v", isCopied, isCopyExpected, f.describe())
			}
		})
	}
}

func TestSparseBurstsOpenACacheOnlyOnce(t *testing.T) {
	f := startLargeFixture(t, virtualcluster.Options{Seed: 42})
	frankfurt, cachedSeconds := f.findOwner("frankfurt"), 0
	for range 2 {
		f.startClient(f.findOwner("tokyo"))
	}
	f.RunFor(time.Minute)
	for second := range 480 {
		if second%80 == 0 {
			f.submitReads(frankfurt, 20)
		}
		f.RunFor(time.Second)
		if f.hasCache(frankfurt) {
			cachedSeconds++
		}
	}
	if cachedSeconds == 0 || cachedSeconds > 11 {
		t.Errorf("frankfurt had a cache for %d s, expected one trial of 10 s", cachedSeconds)
	}
}

func TestStaticPolicyAndPinAdmitNoOtherCache(t *testing.T) {
	for _, policy := range []string{"static", "predictive"} {
		t.Run(policy, func(t *testing.T) {
			f := startLargeFixture(t, virtualcluster.Options{Seed: 43, Settings: fmt.Sprintf(`{"policy": %q}`, policy)})
			if policy == "predictive" {
				f.pin("tokyo")
			}
			frankfurt := f.findOwner("frankfurt")
			f.startClient(frankfurt)
			if f.RunUntil(10*time.Second, func() bool { return f.hasCache(frankfurt) }) {
				t.Error("frankfurt has a cache")
			}
		})
	}
}

func TestLateCopyOfAHintHasACacheBeforeTheFirstRead(t *testing.T) {
	f := startLargeFixture(t, virtualcluster.Options{Seed: 44})
	f.updateSettings(`{"link_mbit_s": 0.1}`)
	f.RunFor(time.Minute)
	tokyo, frankfurt := f.findOwner("tokyo"), f.findOwner("frankfurt")
	hints, start := demand.NewImport(tokyo.Topology), virtualtime.WallOrigin.Add(f.Now()+30*time.Second)
	hints.AddHint(demandcsv.Hint{Shard: "acme", Region: "frankfurt", Start: start, End: start.Add(2 * time.Hour), ReadsPerHour: 10_000})
	f.mustAwait(func(done func(error)) { tokyo.Demand.Distribute(hints, done) })
	f.WaitUntil("frankfurt has a cache", 2*time.Second, func() bool { return f.hasCache(frankfurt) })
	f.RunUntil(10*time.Minute, func() bool { return !f.hasCache(frankfurt) })
	if !f.hasLease(frankfurt) || f.hasCache(frankfurt) {
		t.Errorf("expected the cache to close once the learner has its lease: %+v", f.describe())
	}
}

func TestSubstituteCachesUntilItsOwnerServesAgain(t *testing.T) {
	for role, region := range map[string]string{"leader": "tokyo", "reader": "singapore"} {
		t.Run(role, func(t *testing.T) {
			f := startLargeFixture(t, virtualcluster.Options{Seed: 45, NodesPerRegion: 2, Settings: `{"pause_balancing": true}`})
			f.updateSettings(`{"link_mbit_s": 0.3}`)
			owner, substitute := f.findOwner(region), f.findSubstitute(region)
			f.startClient(owner, substitute)
			for range 3 {
				f.startClient(f.findOwner("tokyo"))
			}
			f.RunFor(30 * time.Second)
			owner.Crash()
			start := f.Now()
			f.WaitUntil("the substitute has a cache", 4*time.Second, func() bool { return f.hasCache(substitute) })
			t.Logf("the substitute has a cache after %v", f.Now()-start)
			if f.RunUntil(20*time.Second, func() bool { return !f.hasCache(substitute) }) {
				t.Fatalf("the cache closed %v after the crash: %+v", f.Now()-start, f.describe())
			}
			f.Restart(owner)
			f.WaitUntil("the owner has a lease", 5*time.Second, func() bool { return f.hasLease(owner) || !f.hasCache(substitute) })
			if !f.hasLease(owner) {
				t.Error("the cache closed before the owner had a lease")
			}
		})
	}
}
