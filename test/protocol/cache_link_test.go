package protocol

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/testing/virtualcluster"
)

// The effects of these writes have several times the link's capacity, and their entries under 5% of it.
func TestAmplifiedEffectsDoNotSaturateALink(t *testing.T) {
	const shardCount = 8
	members := []string{"SADD", "{%d}source"}
	for index := range 300 {
		members = append(members, fmt.Sprintf("%0200d", index))
	}
	for name, commands := range map[string]struct{ setup, write, read []string }{
		"large value":  {[]string{"SET", "{%d}key", strings.Repeat("v", 15000)}, []string{"APPEND", "{%d}key", "x"}, []string{"STRLEN", "{%d}key"}},
		"many records": {members, []string{"SUNIONSTORE", "{%d}key", "{%d}source"}, []string{"SCARD", "{%d}key"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := virtualcluster.Start(t, virtualcluster.Options{LinkMbitS: 2, Settings: `{"link_mbit_s": 2}`})
			leader, reader := c.Node("tokyo"), c.Node("frankfurt")
			admitAllCaches(c.Nodes)
			formatWords := func(words []string, index int) []string {
				return strings.Fields(strings.ReplaceAll(strings.Join(words, " "), "%d", fmt.Sprint(index)))
			}
			for index := range shardCount {
				c.MustRun(leader, formatWords(commands.setup, index)...)
				repeatCommand(c, reader, 100*time.Millisecond, func(kv.Response) {}, "GET", fmt.Sprintf("{%d}other", index))
			}
			c.RunFor(5 * time.Second)
			if stats := reader.Host.Caches.CacheStats(); stats.OpenCount != shardCount {
				t.Fatalf("the counters are %+v, expected %d caches", stats, shardCount)
			}
			for range 20 {
				for index := range shardCount {
					start := c.Now()
					leader.Executor.Submit(c.NewRequest(leader, formatWords(commands.write, index)...), func(response kv.Response) {
						if latency := c.Now() - start; response.Err != nil || latency > time.Second {
							t.Fatalf("outage: a write returned the error %v after %v, expected none within 1s", response.Err, latency)
						}
					})
				}
				c.RunFor(50 * time.Millisecond)
			}
			c.RunFor(3 * time.Second)
			for index := range shardCount {
				words := formatWords(commands.read, index)
				if reply, expected := c.MustRun(reader, words...), c.MustRun(leader, words...); reply != expected {
					t.Errorf("wrong hit: %q returned %q, expected %q", words, reply, expected)
				}
			}
		})
	}
}
