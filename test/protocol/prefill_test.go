package protocol

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/testing/virtualcluster"
)

func TestArrivalReadsKeysLocallyThatItNeverRequested(t *testing.T) {
	t.Parallel()
	c := virtualcluster.Start(t, virtualcluster.Options{EnablePlanner: true, LinkMbitS: 40})
	home, visitor := c.Node("tokyo"), c.Node("frankfurt")
	c.CreateShard(home, "team")
	const channelCount = 5
	// The older entries are large, so that the shard is too large to be copied at once.
	for index := range 1000 {
		c.MustRun(home, "XADD", fmt.Sprint("{team}channel", index%channelCount), "*", "text", strings.Repeat("x", 1000+7000*min((999-index)/200, 1)))
	}
	c.RunFor(30 * time.Second)
	start := c.Now()
	for !visitor.Host.Caches.HasCacheLease("team") && c.Now() < start+3*time.Second {
		visitor.Executor.Submit(c.NewRequest(visitor, "GET", "{team}seed"), func(kv.Response) {})
		c.RunFor(50 * time.Millisecond)
	}
	for channel := range channelCount {
		words := []string{"XREVRANGE", fmt.Sprint("{team}channel", channel), "+", "-", "COUNT", "30"}
		reply, isLocal := c.TryRead(visitor, words...)
		for ; !isLocal && c.Now() < start+3*time.Second; reply, isLocal = c.TryRead(visitor, words...) {
			c.RunFor(100 * time.Millisecond)
		}
		if expected := c.MustRun(home, words...); reply != expected {
			t.Fatalf("%q returned %.40q locally after %v, expected %.40q", words, reply, c.Now()-start, expected)
		}
	}
	if stats := visitor.Host.Caches.CacheStats(); stats.HitCount != channelCount || stats.Prefill.ReceivedBytes > 1e6 {
		t.Errorf("the caches have %+v, expected %d hits for at most 1 MB", stats, channelCount)
	}
}
