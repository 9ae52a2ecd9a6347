package multiraft_test

import (
	"flag"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
)

var subscriptionCount = flag.Int("subscription-count", 20_000, "caches in TestRegionFailureWithManySubscriptions; the link rate scales with it")

// cacheRegions hold no replica of a shard that tokyo has created.
var cacheRegions = []string{"frankfurt", "virginia", "mumbai"}

// startWithCachesEverywhere returns idle shards that tokyo leads, each with a cache in all of cacheRegions.
func startWithCachesEverywhere(t *testing.T, shardCount int) *mover {
	c := virtualcluster.Start(t, virtualcluster.Options{LinkMbitS: float64(shardCount) / 200})
	tokyo, m := c.Node("tokyo"), &mover{c: c}
	for index := range shardCount {
		request := c.NewRequest(tokyo, "INCR", formatKey(index))
		tokyo.Executor.Submit(request, func(kv.Response) {
			id, _ := tokyo.Host.FindShard(request.Shard)
			m.ids = append(m.ids, id)
		})
		c.RunFor(5 * time.Second / time.Duration(shardCount))
	}
	c.RunFor(3 * time.Second)
	for _, node := range c.Nodes {
		node.Host.Caches.SetCachePolicy(func(shard.CacheRequest) bool { return true })
	}
	for _, id := range m.ids {
		for _, region := range cacheRegions {
			tokyo.Host.Caches.InviteCache(id, c.Node(region).ID())
		}
		c.RunFor(5 * time.Second / time.Duration(shardCount))
	}
	c.RunFor(3 * time.Second)
	for _, region := range cacheRegions {
		for index := range shardCount {
			if node := c.Node(region); !node.Host.Caches.HasCacheLease(c.NewRequest(node, "GET", formatKey(index)).Shard) {
				t.Fatalf("the cache of shard %d in %s has no lease", index, region)
			}
		}
	}
	return m
}

// measureFirstWrites proposes a write to each shard as soon as it has a leader, and returns when the last was applied.
func (m *mover) measureFirstWrites(t *testing.T) time.Duration {
	start, request := m.c.Now(), m.c.NewRequest(m.c.Node("mumbai"), "SET", "key", "value")
	unsent, pendingCount := m.ids, len(m.ids)
	for ; pendingCount > 0; m.c.RunFor(100 * time.Millisecond) {
		if m.c.Now()-start >= 5*time.Second {
			t.Fatalf("%d of %d shards have applied no write 5s after the failure", pendingCount, len(m.ids))
		}
		ids := unsent
		unsent = nil
		for _, id := range ids {
			leader := m.c.FindLeader(id)
			if leader == nil {
				unsent = append(unsent, id)
				continue
			}
			m.c.After(m.c.RandomDuration(100*time.Millisecond), func() {
				leader.Host.Propose(id, &shard.Write{KeyHashes: request.Keys.Hashes, Payload: request.Payload}, func(outcome shard.Outcome, _ []byte) {
					if outcome == shard.OutcomeDone {
						pendingCount--
					} else {
						unsent = append(unsent, id)
					}
				})
			})
		}
	}
	return m.c.Now() - start
}

func TestRegionFailureWithManySubscriptions(t *testing.T) {
	for name, failure := range map[string]struct {
		regions           []string
		subscriptionCount int
	}{
		"leader":           {[]string{"tokyo"}, *subscriptionCount},
		"cache":            {[]string{"frankfurt"}, *subscriptionCount / 10},
		"leader and cache": {[]string{"tokyo", "frankfurt"}, *subscriptionCount / 10},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := startWithCachesEverywhere(t, failure.subscriptionCount/len(cacheRegions)+1)
			for _, region := range failure.regions {
				m.c.CutPower(m.c.Node(region))
			}
			t.Logf("each of %d shards has applied a write after %v", len(m.ids), m.measureFirstWrites(t))
		})
	}
}
